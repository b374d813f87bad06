package io.gridcast.monitoring.source;

import io.gridcast.monitoring.status.DeploymentStatus;
import io.gridcast.monitoring.status.StatusCollector;
import io.gridcast.provisioning.bundle.HostBundle;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Limits status calls to one a second however many clients ask, since they cost a wormhole time.
 */
public final class StatusCache implements Supplier<DeploymentStatus> {
  private static final long LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final List<HostBundle> hosts;
  private @Nullable DeploymentStatus status;
  private long collectedNanos;

  public StatusCache(List<HostBundle> hosts) {
    this.hosts = List.copyOf(hosts);
  }

  @Override
  public synchronized DeploymentStatus get() {
    if (status == null || System.nanoTime() - collectedNanos >= LIFETIME_NANOS) {
      status = StatusCollector.collectStatus(hosts);
      collectedNanos = System.nanoTime();
    }
    return status;
  }
}
