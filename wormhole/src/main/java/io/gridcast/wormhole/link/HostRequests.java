package io.gridcast.wormhole.link;

import io.gridcast.wormhole.admin.RefusedException;
import io.gridcast.wormhole.config.ReplicaEndpoint;
import io.gridcast.wormhole.core.AdminCommands;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Holds back the agent's requests that add a record to the cell log. Its limits outlast a
 * connection.
 */
final class HostRequests {
  /** Between two changes of the transfer rate, or two replacements in one shard. */
  private static final long MIN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final long maxBytesPerSecond;
  private final Set<ReplicaEndpoint> replacements = new LinkedHashSet<>();
  private final Map<Integer, Long> replacementAtNanos = new HashMap<>();
  private long reportedBytesPerSecond;
  private long bytesPerSecond;
  private long rateChangeAtNanos = Long.MIN_VALUE;

  HostRequests(long maxBytesPerSecond) {
    this.maxBytesPerSecond = maxBytesPerSecond;
  }

  long getTransferRate() {
    return bytesPerSecond;
  }

  /** 0 means that the host has not measured it yet. */
  void requestTransferRate(long measuredBytesPerSecond) {
    reportedBytesPerSecond = Math.min(measuredBytesPerSecond, maxBytesPerSecond);
  }

  void requestReplacement(ReplicaEndpoint endpoint) {
    replacements.add(endpoint);
  }

  void submitDueRequests(AdminCommands commands, long nowNanos) {
    if (reportedBytesPerSecond > 0
        && reportedBytesPerSecond != bytesPerSecond
        && nowNanos >= rateChangeAtNanos) {
      rateChangeAtNanos = nowNanos + MIN_INTERVAL_NANOS;
      bytesPerSecond = reportedBytesPerSecond;
      commands.setTransferRate(bytesPerSecond);
    }
    replacements.removeIf(
        endpoint ->
            !commands.usesDirectory(endpoint.shard(), endpoint.index())
                || tryReplaceDirectory(commands, endpoint, nowNanos));
  }

  private boolean tryReplaceDirectory(
      AdminCommands commands, ReplicaEndpoint endpoint, long nowNanos) {
    if (nowNanos < replacementAtNanos.getOrDefault(endpoint.shard(), Long.MIN_VALUE)) {
      return false;
    }
    try {
      commands.replaceDirectory(endpoint.shard(), endpoint.index());
    } catch (RefusedException noCoordinator) {
      return false;
    }
    replacementAtNanos.put(endpoint.shard(), nowNanos + MIN_INTERVAL_NANOS);
    return true;
  }
}
