package io.gridcast.monitoring.status;

import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.wormhole.admin.AuditEvent;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;

/** Accumulates a bounded {@link HostHistory}. Not thread-safe. */
public final class HistoryRecorder {
  /** For each type, so that planned rebuilds cannot evict an exclusion. */
  private static final int MAX_EVENT_COUNT = 50;

  private static final StatusFile<Long> OBSERVED_MILLIS_FILE =
      new StatusFile<>("history-time", Long.class, 0L);

  private final Map<AuditEvent.Type, Deque<AuditEvent>> eventsByType = new LinkedHashMap<>();
  private final IncidentLog incidents = new IncidentLog();
  private final HostBundle host;

  /** Continues the incidents that {@code host} recorded before its restart. */
  public HistoryRecorder(HostBundle host) {
    this.host = host;
    long observedMillis = OBSERVED_MILLIS_FILE.readValue(host);
    if (observedMillis != 0) {
      incidents.restoreIncidents(
          host.host().cell(), HostHistory.readHistory(host).incidents(), observedMillis);
    }
  }

  public void recordEvent(AuditEvent event) {
    if (event.type() == AuditEvent.Type.VIEW || event.type() == AuditEvent.Type.SUCCESSOR) {
      return;
    }
    Deque<AuditEvent> events =
        eventsByType.computeIfAbsent(event.type(), type -> new ArrayDeque<>());
    events.add(event);
    if (events.size() > MAX_EVENT_COUNT) {
      events.remove();
    }
  }

  public void recordStatus(DeploymentStatus status, long nowMillis) {
    incidents.recordOwnStatus(status, host, nowMillis);
  }

  public void publishHistory() throws IOException {
    getHistory().publishHistory(host);
    OBSERVED_MILLIS_FILE.writeValue(host, incidents.getObservedMillis());
  }

  public HostHistory getHistory() {
    return new HostHistory(
        eventsByType.values().stream().flatMap(Deque::stream).toList(), incidents.listIncidents());
  }
}
