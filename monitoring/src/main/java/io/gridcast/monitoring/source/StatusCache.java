package io.gridcast.monitoring.source;

import io.gridcast.monitoring.status.DeploymentStatus;
import io.gridcast.monitoring.status.HostHistory;
import io.gridcast.monitoring.status.HostReport;
import io.gridcast.monitoring.status.PlacementHistory;
import io.gridcast.monitoring.status.StatusCollector;
import io.gridcast.provisioning.bundle.HostBundle;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Limits status calls to one a second however many clients ask, since they cost a wormhole time.
 */
public final class StatusCache implements StatusSource {
  private static final long LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final List<HostBundle> hosts;
  private @Nullable DeploymentStatus status;
  private long requestedNanos;
  private long collectedNanos;

  public StatusCache(List<HostBundle> hosts) {
    this.hosts = List.copyOf(hosts);
  }

  @Override
  public HostHistory getHistory(HostBundle host) {
    return HostHistory.readHistory(host);
  }

  @Override
  public PlacementHistory getPlacementHistory(HostReport host) {
    return PlacementHistory.readHistory(host.bundle());
  }

  @Override
  public synchronized long getReportAgeMillis(HostBundle host) {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - requestedNanos);
  }

  @Override
  public synchronized DeploymentStatus get() {
    if (status == null || System.nanoTime() - collectedNanos >= LIFETIME_NANOS) {
      requestedNanos = System.nanoTime();
      status = StatusCollector.collectStatus(hosts);
      collectedNanos = System.nanoTime();
    }
    return status;
  }
}
