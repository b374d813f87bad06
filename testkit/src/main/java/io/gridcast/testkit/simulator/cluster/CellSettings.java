package io.gridcast.testkit.simulator.cluster;

import io.gridcast.replica.ReplicaSettings;
import io.gridcast.testkit.simulator.runtime.Nanos;
import io.gridcast.wormhole.CoreSettings;
import java.time.Duration;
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
    int groupCount,
    long rebuildIntervalMillis,
    long electionTimeoutMillis,
    long coldStartTimeoutMillis,
    int segmentBytes,
    long checkpointIntervalMicros,
    long networkDelayNanos,
    long syncNanos,
    int bufferBytes,
    int maxDirectRequestsPerSecond) {
  private static final long MAX_LAN_ROUND_TRIP_NANOS = 2 * Nanos.MILLISECOND;

  /** One group on a LAN, without a rebuild schedule. */
  public static final CellSettings DEFAULT =
      new CellSettings(
          1,
          0,
          50,
          2_000,
          16_384,
          1_000_000,
          100_000,
          200_000,
          65_536,
          ReplicaSettings.DEFAULT_MAX_DIRECT_REQUESTS_PER_SECOND);

  public CellSettings withGroupCount(int value) {
    return new CellSettings(
        value,
        rebuildIntervalMillis,
        electionTimeoutMillis,
        coldStartTimeoutMillis,
        segmentBytes,
        checkpointIntervalMicros,
        networkDelayNanos,
        syncNanos,
        bufferBytes,
        maxDirectRequestsPerSecond);
  }

  public CellSettings withRebuildIntervalMillis(long value) {
    return new CellSettings(
        groupCount,
        value,
        electionTimeoutMillis,
        coldStartTimeoutMillis,
        segmentBytes,
        checkpointIntervalMicros,
        networkDelayNanos,
        syncNanos,
        bufferBytes,
        maxDirectRequestsPerSecond);
  }

  /** Returns these settings with every request in a lane. */
  public CellSettings withoutDirectVotes() {
    return new CellSettings(
        groupCount,
        rebuildIntervalMillis,
        electionTimeoutMillis,
        coldStartTimeoutMillis,
        segmentBytes,
        checkpointIntervalMicros,
        networkDelayNanos,
        syncNanos,
        bufferBytes,
        0);
  }

  /** Returns these settings with round trips of {@code maxRoundTripMillis / 2} up to that value. */
  public CellSettings withRoundTripMillis(long maxRoundTripMillis) {
    return new CellSettings(
        groupCount,
        rebuildIntervalMillis,
        Math.max(50, 3 * maxRoundTripMillis),
        coldStartTimeoutMillis,
        segmentBytes,
        checkpointIntervalMicros,
        maxRoundTripMillis * Nanos.MILLISECOND / 4,
        syncNanos,
        bufferBytes,
        maxDirectRequestsPerSecond);
  }

  /** As in a deployment, it grows with the round trip beyond that of a LAN. */
  public long getHedgeDelayNanos() {
    return ReplicaSettings.DEFAULT_HEDGE_DELAY_NANOS
        + Math.max(0, 4 * networkDelayNanos - MAX_LAN_ROUND_TRIP_NANOS);
  }

  /** Returns the settings of the wormhole on {@code host}. */
  public CoreSettings toCoreSettings(int host) {
    CoreSettings defaults =
        CoreSettings.createDefault(
            host,
            IntStream.range(0, groupCount).boxed().toList(),
            Duration.ofMillis(rebuildIntervalMillis));
    return new CoreSettings(
        host,
        defaults.groups(),
        defaults.rebuildInterval(),
        Duration.ofMillis(electionTimeoutMillis),
        defaults.hostTimeout(),
        Duration.ofMillis(coldStartTimeoutMillis),
        defaults.maxClockSkew(),
        defaults.maxTransfersPerHost(),
        defaults.controlBytesPerSecond(),
        segmentBytes);
  }
}
