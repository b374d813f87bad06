package io.gridcast.replica.ordering;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/** The smallest of the last few samples of a delay, so that one outlier changes nothing. */
public final class DelayEstimate {
  private static final long VALID_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Without new samples the estimate halves this often, so that an overload's end is noticed. */
  private static final long HALF_LIFE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final long[] sampleNanos = new long[3];
  private int nextIndex;
  private long validUntilNanos = Long.MIN_VALUE;

  void addSample(long delayNanos, long nowNanos) {
    if (nowNanos > validUntilNanos) {
      Arrays.fill(sampleNanos, 0);
    }
    sampleNanos[nextIndex] = delayNanos;
    nextIndex = (nextIndex + 1) % sampleNanos.length;
    validUntilNanos = nowNanos + VALID_NANOS;
  }

  /** Returns the estimate, or 0 without recent samples. */
  long getNanos(long nowNanos) {
    if (nowNanos > validUntilNanos) {
      return 0;
    }
    long ageNanos = Math.max(0, nowNanos - (validUntilNanos - VALID_NANOS));
    return Math.min(sampleNanos[0], Math.min(sampleNanos[1], sampleNanos[2]))
        >> (ageNanos / HALF_LIFE_NANOS);
  }
}
