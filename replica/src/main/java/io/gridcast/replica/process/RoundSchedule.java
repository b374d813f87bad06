package io.gridcast.replica.process;

import io.gridcast.protocol.transport.BusyMeter;
import java.util.concurrent.TimeUnit;

/**
 * A busy shard that has voted lets requests gather until its next commit. So the rounds of a host's
 * shards follow those of the cell log. See journal/shared-rounds.md.
 */
final class RoundSchedule {
  /** Longer than a round of the cell log, so that it expires only while commits are delayed. */
  static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(9);

  /** With fewer log entries, most rounds would still serve one request. */
  private static final int MIN_BUSY_ENTRIES_PER_SECOND = 300;

  private final BusyMeter entryMeter = new BusyMeter(MIN_BUSY_ENTRIES_PER_SECOND);
  private long pauseEndNanos = Long.MIN_VALUE;

  void countEntry(long nowNanos) {
    entryMeter.addEvents(1, nowNanos);
    pauseEndNanos = Long.MIN_VALUE;
  }

  /** Returns the time until which the next round waits for a log entry. */
  long finishRound(boolean hasVoted, long startNanos) {
    if (hasVoted && entryMeter.isBusy(startNanos)) {
      pauseEndNanos = startNanos + MAX_PAUSE_NANOS;
    }
    return Math.max(startNanos, pauseEndNanos);
  }
}
