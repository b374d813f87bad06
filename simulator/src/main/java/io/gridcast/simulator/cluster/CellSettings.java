package io.gridcast.simulator.cluster;

import io.gridcast.provisioning.config.Inventory;
import io.gridcast.replica.ReplicaSettings;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.wormhole.CoreSettings;
import io.gridcast.wormhole.tools.CoreSettingsRules;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The configuration of a simulated cell. Timers and sizes are far below the defaults, so that a few
 * simulated seconds hold many checkpoints, snapshots and rebuilds.
 *
 * @param rebuildIntervalMillis 0 disables the schedule
 * @param networkDelayNanos the least one-way delay; the jitter is as large
 * @param syncNanos the least duration of a sync; the jitter is as large
 * @param bufferBytes the size of each socket buffer
 */
public record CellSettings(
    Layout layout,
    long rebuildIntervalMillis,
    long electionTimeoutMillis,
    long coldStartTimeoutMillis,
    int segmentBytes,
    long checkpointIntervalMicros,
    long networkDelayNanos,
    long syncNanos,
    int bufferBytes,
    int maxDirectRequestsPerSecond) {
  /**
   * The cell's shards and groups.
   *
   * @param hasOrigins whether the groups begin with positions from an earlier log, as after an
   *     upgrade
   */
  public record Layout(int shardCount, int groupsPerShard, boolean hasOrigins) {
    List<Integer> listGroups(int shard) {
      return IntStream.range(0, groupsPerShard)
          .mapToObj(index -> shard + index * shardCount)
          .toList();
    }
  }

  /** The longest round trip has the full jitter in both directions. */
  private static final int DELAYS_PER_ROUND_TRIP = 4;

  /** One group on a LAN, without a rebuild schedule. */
  public static final CellSettings DEFAULT =
      new CellSettings(
          new Layout(1, 1, false),
          0,
          50,
          2_000,
          16_384,
          1_000_000,
          100_000,
          200_000,
          65_536,
          ReplicaSettings.DEFAULT_MAX_DIRECT_REQUESTS_PER_SECOND);

  public int getShardCount() {
    return layout.shardCount;
  }

  public CellSettings withShardCount(int value) {
    return withLayout(new Layout(value, layout.groupsPerShard, layout.hasOrigins));
  }

  public CellSettings withLayout(Layout value) {
    return copyWith(value, rebuildIntervalMillis, networkDelayNanos, maxDirectRequestsPerSecond);
  }

  public CellSettings withRebuildIntervalMillis(long value) {
    return copyWith(layout, value, networkDelayNanos, maxDirectRequestsPerSecond);
  }

  /** Returns these settings with every request in a proposal. */
  public CellSettings withoutDirectVotes() {
    return withMaxDirectRequestsPerSecond(0);
  }

  public CellSettings withMaxDirectRequestsPerSecond(int value) {
    return copyWith(layout, rebuildIntervalMillis, networkDelayNanos, value);
  }

  /** Returns these settings with round trips of {@code maxRoundTripMillis / 2} up to that value. */
  public CellSettings withRoundTripMillis(long maxRoundTripMillis) {
    long delayNanos = maxRoundTripMillis * Nanos.MILLISECOND / DELAYS_PER_ROUND_TRIP;
    return copyWith(layout, rebuildIntervalMillis, delayNanos, maxDirectRequestsPerSecond);
  }

  public CellSettings withCheckpointIntervalMicros(long value) {
    return new CellSettings(
        layout,
        rebuildIntervalMillis,
        electionTimeoutMillis,
        coldStartTimeoutMillis,
        segmentBytes,
        value,
        networkDelayNanos,
        syncNanos,
        bufferBytes,
        maxDirectRequestsPerSecond);
  }

  public long getHedgeDelayNanos() {
    return Inventory.computeHedgeDelayNanos(
        (double) DELAYS_PER_ROUND_TRIP * networkDelayNanos / Nanos.MILLISECOND);
  }

  /** Returns the settings of the wormhole on {@code host}. */
  public CoreSettings toCoreSettings(int host) {
    CoreSettings defaults =
        CoreSettingsRules.createDefault(
            host,
            IntStream.range(0, getShardCount()).boxed().toList(),
            Duration.ofMillis(rebuildIntervalMillis));
    return new CoreSettings(
        host,
        defaults.shards(),
        defaults.rebuildInterval(),
        defaults.rebuildDeadline(),
        Duration.ofMillis(electionTimeoutMillis),
        defaults.hostTimeout(),
        Duration.ofMillis(coldStartTimeoutMillis),
        defaults.maxClockSkew(),
        defaults.maxTransfersPerHost(),
        defaults.controlBytesPerSecond(),
        segmentBytes);
  }

  /** The election timeout grows to at least 3 round trips. */
  private CellSettings copyWith(
      Layout newLayout, long intervalMillis, long delayNanos, int directRequestsPerSecond) {
    return new CellSettings(
        newLayout,
        intervalMillis,
        Math.max(electionTimeoutMillis, 3 * DELAYS_PER_ROUND_TRIP * delayNanos / Nanos.MILLISECOND),
        coldStartTimeoutMillis,
        segmentBytes,
        checkpointIntervalMicros,
        delayNanos,
        syncNanos,
        bufferBytes,
        directRequestsPerSecond);
  }
}
