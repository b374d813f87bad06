package io.gridcast.client;

import io.gridcast.protocol.ReplicaFrame.LoadReport;
import io.gridcast.wormhole.api.Thresholds;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * While a group's hosts are overloaded, its clients send their ordinary messages periodically, at
 * the same instants of the cell's time. A client's messages then share a request, and the clients'
 * requests share a replica's round. See journal/overload.md.
 */
final class OverloadSchedule {
  /** Within 1/16 of the default expiry, so that a period's messages can share a request. */
  static final long MAX_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(600);

  /** Near the golden section of the longest period, which spreads any range of groups evenly. */
  private static final long GROUP_OFFSET_MICROS = 370_820;

  /** A caller whose messages have not overlapped for this long awaits each result. */
  private static final long OVERLAP_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final long offsetMicros;
  private final int[] levels = new int[Thresholds.SLOT_COUNT];

  /** 0 unless the group is overloaded. */
  private long periodMicros;

  private long overlapsUntilNanos = Long.MIN_VALUE;

  OverloadSchedule(int group) {
    offsetMicros = group * GROUP_OFFSET_MICROS;
  }

  /** Follows the level that a quorum reports, which hostile members can neither raise nor hide. */
  void setLevel(int slot, int level) {
    levels[slot] = level;
    int[] sorted = levels.clone();
    Arrays.sort(sorted);
    int quorumLevel = sorted[Thresholds.SLOT_COUNT - Thresholds.QUORUM];
    if (quorumLevel == LoadReport.OVERLOAD_LEVEL) {
      periodMicros = MAX_PERIOD_NANOS / 1000;
    } else if (quorumLevel == 0) {
      periodMicros = 0;
    } else if (periodMicros > 0) {
      // With a still shorter period, a cell that is merely busy would never reach level 0.
      periodMicros =
          MAX_PERIOD_NANOS / 1000 / (quorumLevel > LoadReport.OVERLOAD_LEVEL / 2 ? 1 : 2);
    }
  }

  /** Records that a message was submitted before the previous one had its result. */
  void recordOverlap(long submittedAtNanos) {
    overlapsUntilNanos = submittedAtNanos + OVERLAP_TIMEOUT_NANOS;
  }

  /**
   * Returns when to send a message. A caller that awaits each result cannot coalesce, so it is not
   * delayed.
   */
  long getSendNanos(long submittedAtNanos, CellClock clock) {
    if (periodMicros == 0 || submittedAtNanos > overlapsUntilNanos) {
      return Long.MIN_VALUE;
    }
    long cellMicros = clock.getEarliestMicros(submittedAtNanos);
    return submittedAtNanos + 1000 * Math.floorMod(offsetMicros - cellMicros, periodMicros);
  }
}
