package io.gridcast.replica.process;

import java.util.concurrent.TimeUnit;

/**
 * Spaces the rounds of a busy shard, so that several requests share a round's wake-up, log write
 * and flush. An idle shard runs each round at once. See journal/shared-rounds.md.
 */
final class RoundSchedule {
  static final long BUSY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

  private static final long SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** With fewer log entries in a sample, most rounds would still serve one request. */
  private static final int MIN_BUSY_ENTRY_COUNT = 30;

  private long sampleEndNanos = Long.MIN_VALUE;
  private long busyEndNanos = Long.MIN_VALUE;
  private int entryCount;

  void countEntry(long nowNanos) {
    if (nowNanos >= sampleEndNanos) {
      sampleEndNanos = nowNanos + SAMPLE_NANOS;
      entryCount = 0;
    }
    if (++entryCount >= MIN_BUSY_ENTRY_COUNT) {
      busyEndNanos = sampleEndNanos + SAMPLE_NANOS;
    }
  }

  /** Returns when the round after the one that began at {@code startNanos} may begin. */
  long getNextRoundNanos(long startNanos) {
    return startNanos < busyEndNanos ? startNanos + BUSY_INTERVAL_NANOS : startNanos;
  }
}
