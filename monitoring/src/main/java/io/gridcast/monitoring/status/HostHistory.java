package io.gridcast.monitoring.status;

import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.wormhole.admin.AuditEvent;
import java.io.IOException;
import java.util.List;

/** The recent audit events and incidents of a cell, as one of its hosts has recorded them. */
public record HostHistory(List<AuditEvent> events, List<Incident> incidents) {
  public static final HostHistory EMPTY = new HostHistory(List.of(), List.of());

  private static final StatusFile<HostHistory> FILE =
      new StatusFile<>("history", HostHistory.class, EMPTY);

  /** For a host that does not answer: its active incidents may have ended since. */
  public HostHistory dropUnconfirmedIncidents() {
    return new HostHistory(
        events,
        incidents.stream()
            .filter(incident -> !incident.isActive() || incident.isHostRecord())
            .toList());
  }

  public void publishHistory(HostBundle bundle) throws IOException {
    FILE.writeValue(bundle, this);
  }

  public static HostHistory readHistory(HostBundle bundle) {
    return FILE.readValue(bundle);
  }
}
