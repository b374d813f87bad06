package io.gridcast.wormhole;

import io.gridcast.wormhole.api.Budgets;
import io.gridcast.wormhole.api.Thresholds;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/**
 * The settings of one wormhole's protocol core. All but {@code host} are equal throughout a cell.
 *
 * @param host this wormhole's index in its cell, which is also its replicas' slot
 * @param shards the identifiers of the cell's shards
 * @param rebuildInterval the time between a shard's planned rebuilds; zero disables the schedule
 * @param rebuildDeadline T_D, the time within which a rebuild or restart must finish
 * @param electionTimeout the coordinator's silence that starts an election; heartbeats and
 *     retransmissions are fractions of it, so a WAN needs only this raised, to 3 round trips
 * @param hostTimeout a host's silence after which its replicas are removed from their views
 * @param coldStartTimeout how long a cold start waits for the seventh host
 * @param maxClockSkew the distance of a wall clock from the agreed time that raises an alarm
 * @param maxTransfersPerHost the joiners on one host at which further rebuilds wait
 * @param controlBytesPerSecond the budget for what this host sends on the control channel
 * @param segmentBytes the amount of log that is written between two snapshots
 */
public record CoreSettings(
    int host,
    List<Integer> shards,
    Duration rebuildInterval,
    Duration rebuildDeadline,
    Duration electionTimeout,
    Duration hostTimeout,
    Duration coldStartTimeout,
    Duration maxClockSkew,
    int maxTransfersPerHost,
    long controlBytesPerSecond,
    int segmentBytes) {
  public static final int MAX_SHARDS = 1000;
  public static final Duration DEFAULT_REBUILD_INTERVAL = Duration.ofMinutes(3);

  private static final long MAX_DURATION_MILLIS = Duration.ofDays(30).toMillis();

  public CoreSettings {
    shards = List.copyOf(shards);
    checkRange("host", host, 0, Thresholds.SLOT_COUNT - 1);
    checkRange("shardCount", shards.size(), 1, MAX_SHARDS);
    if (Set.copyOf(shards).size() != shards.size() || Collections.min(shards) < 0) {
      throw new IllegalArgumentException("shards=" + shards + " must be distinct and not negative");
    }
    if (!rebuildInterval.isZero()) {
      checkRange("rebuildIntervalMillis", rebuildInterval.toMillis(), 1000, MAX_DURATION_MILLIS);
    }
    checkRange(
        "rebuildDeadlineMillis",
        rebuildDeadline.toMillis(),
        100,
        rebuildInterval.isZero() ? MAX_DURATION_MILLIS : rebuildInterval.toMillis());
    checkRange("electionTimeoutMillis", electionTimeout.toMillis(), 10, 60_000);
    checkRange(
        "hostTimeoutMillis",
        hostTimeout.toMillis(),
        10 * electionTimeout.toMillis(),
        MAX_DURATION_MILLIS);
    checkRange("coldStartTimeoutMillis", coldStartTimeout.toMillis(), 0, MAX_DURATION_MILLIS);
    checkRange("maxClockSkewMillis", maxClockSkew.toMillis(), 1, MAX_DURATION_MILLIS);
    checkRange("maxTransfersPerHost", maxTransfersPerHost, 2, MAX_SHARDS);
    checkRange("controlBytesPerSecond", controlBytesPerSecond, 100_000, 100_000_000_000L);
    checkRange("segmentBytes", segmentBytes, 1024, 1 << 28);
  }

  /**
   * Returns the period of the budgets for reactive rebuilds, which also work without a schedule.
   */
  public static Duration computeBudgetPeriod(Duration rebuildInterval) {
    return rebuildInterval.isZero() || rebuildInterval.compareTo(DEFAULT_REBUILD_INTERVAL) > 0
        ? DEFAULT_REBUILD_INTERVAL
        : rebuildInterval;
  }

  /** Returns the longest time between two frames of a coordinator. */
  public long getHeartbeatNanos() {
    return electionTimeout.toNanos() * 2 / 5;
  }

  /** Returns the time between a host's probes while it has a coordinator. */
  public long getProbeIntervalNanos() {
    return electionTimeout.toNanos() * 10;
  }

  /** Returns for how long an order to force a cold start stays in effect. */
  public Duration getForcedStartWindow() {
    return electionTimeout.multipliedBy(100);
  }

  /** Returns the least time between the view that names a successor and its swap. */
  public Duration getSwapDelay() {
    return Duration.ofNanos(
        Math.min(2 * Budgets.SUCCESSOR_DIAL_NANOS, rebuildDeadline.toNanos() / 4));
  }

  private static void checkRange(String name, long value, long min, long max) {
    if (value < min || value > max) {
      throw new IllegalArgumentException(name + "=" + value + " is outside " + min + ".." + max);
    }
  }
}
