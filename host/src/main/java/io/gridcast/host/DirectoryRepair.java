package io.gridcast.host;

import io.gridcast.monitoring.status.DiskAlarms;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.wormhole.admin.WormholeExport;
import io.gridcast.wormhole.admin.WormholeStatus;
import io.gridcast.wormhole.config.ReplicaEndpoint;
import io.gridcast.wormhole.tools.AdminClient;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Orders the rebuild of each replica whose directory was deleted or replaced under it. A restart
 * could lose the last copy; a rebuild waits until 4 other members have the data.
 */
final class DirectoryRepair {
  private static final long POLL_INTERVAL_MILLIS = 10_000;

  private DirectoryRepair() {}

  /** Polls the wormhole until {@code isClosed}. */
  static void repairDirectories(
      HostBundle bundle,
      AdminClient adminClient,
      DirectoryReplacer replacer,
      BooleanSupplier isClosed,
      Consumer<String> log) {
    Set<Long> lostPids = Set.of();
    while (!isClosed.getAsBoolean()) {
      try {
        lostPids = orderRebuilds(bundle, adminClient, replacer, lostPids, log);
      } catch (IOException ignored) {
        // The wormhole is down, and the next poll tries again.
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(POLL_INTERVAL_MILLIS));
    }
  }

  /** Acts at the second detection, so that the alarm is visible for an interval. */
  private static Set<Long> orderRebuilds(
      HostBundle bundle,
      AdminClient adminClient,
      DirectoryReplacer replacer,
      Set<Long> previousPids,
      Consumer<String> log)
      throws IOException {
    WormholeStatus status = adminClient.getStatus();
    Set<Long> lostPids = new HashSet<>();
    for (WormholeExport.ReplicaProcess replica : status.replicas()) {
      if (!DiskAlarms.hasLostDirectory(bundle, replica)) {
        continue;
      }
      lostPids.add(replica.pid());
      if (previousPids.contains(replica.pid()) && !isOrdered(status, replica.shard())) {
        log.accept(
            "directory="
                + bundle.getReplicaDirectory(replica.shard(), replica.endpoint())
                + " was deleted or replaced; ordering a rebuild");
        replacer.replaceDirectory(new ReplicaEndpoint(replica.shard(), replica.endpoint()));
      }
    }
    return lostPids;
  }

  private static boolean isOrdered(WormholeStatus status, int shardId) {
    return status.cell().shards().stream()
        .anyMatch(
            shard ->
                shard.shard() == shardId && shard.slots().get(status.host()).isRebuildRequested());
  }
}
