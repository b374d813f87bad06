package io.gridcast.replica;

import io.gridcast.protocol.GroupLimits;
import io.gridcast.protocol.Placement;
import io.gridcast.wormhole.api.Budgets;
import io.gridcast.wormhole.api.VerificationKey;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The configuration of a replica's core.
 *
 * @param hedgeDelayNanos how long each rank waits for the one before it; above the network's
 *     one-way delay and its jitter
 * @param checkpointIntervalMicros the agreed time between checkpoints; all replicas of a shard must
 *     use the same value
 * @param maxDirectRequestsPerSecond above this load the shard's busiest groups use proposals
 * @param maxUnappliedEntries a replica that is further behind restarts from a checkpoint
 * @param declaredLimits this host's; they apply once a quorum of slots has declared them
 */
public record ReplicaSettings(
    Placement placement,
    int shard,
    int slot,
    VerificationKey authorityKey,
    long hedgeDelayNanos,
    long checkpointIntervalMicros,
    int maxDirectRequestsPerSecond,
    int maxUnappliedEntries,
    GroupLimits declaredLimits) {
  /** Leaves a third of a voter's budget for commands and repeated votes. */
  public static final int DEFAULT_MAX_DIRECT_REQUESTS_PER_SECOND = Budgets.VOTES_PER_SECOND * 2 / 3;

  public static final int DEFAULT_MAX_UNAPPLIED_ENTRIES = 1 << 18;
  public static final long DEFAULT_HEDGE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(3);
  public static final long DEFAULT_CHECKPOINT_INTERVAL_MICROS = TimeUnit.SECONDS.toMicros(10);

  /** Returns the groups of the shard, in ascending order. */
  public List<Integer> listGroups() {
    return placement.shards().stream()
        .filter(candidate -> candidate.id() == shard)
        .findFirst()
        .orElseThrow()
        .groups();
  }
}
