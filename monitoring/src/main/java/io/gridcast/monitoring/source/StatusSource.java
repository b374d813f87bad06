package io.gridcast.monitoring.source;

import io.gridcast.monitoring.status.DeploymentStatus;
import io.gridcast.monitoring.status.HostHistory;
import io.gridcast.monitoring.status.HostReport;
import io.gridcast.monitoring.status.PlacementHistory;
import io.gridcast.provisioning.bundle.HostBundle;
import java.util.List;
import java.util.function.Supplier;

/** The hosts that {@code status} and the dashboard observe. */
public interface StatusSource extends Supplier<DeploymentStatus>, AutoCloseable {
  default HostHistory getHistory(HostBundle host) {
    return HostHistory.EMPTY;
  }

  /** Returns the time since the host's last report was obtained. */
  default long getReportAgeMillis(HostBundle host) {
    return 0;
  }

  default PlacementHistory getPlacementHistory(HostReport host) {
    return new PlacementHistory(host.shards(), List.of());
  }

  default List<HostHistory> listHistories(DeploymentStatus status) {
    return status.hosts().stream()
        .map(
            host ->
                host.status() == null
                    ? getHistory(host.bundle()).dropUnconfirmedIncidents()
                    : getHistory(host.bundle()))
        .toList();
  }

  @Override
  default void close() {}
}
