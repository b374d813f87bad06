package io.gridcast.client.internal.link;

import java.util.concurrent.TimeUnit;

/** The lowest sample of the current period of 5 minutes and the one before. */
final class RecentMinimum {
  private static final long PERIOD_NANOS = TimeUnit.MINUTES.toNanos(5);

  private long periodEndNanos = Long.MIN_VALUE;
  private long periodMinimum = Long.MAX_VALUE;
  private long minimum = Long.MAX_VALUE;

  /** Adds a sample. {@code Long.MAX_VALUE} only ages the others. */
  void addSample(long value, long nowNanos) {
    if (nowNanos >= periodEndNanos) {
      periodEndNanos = nowNanos + PERIOD_NANOS;
      minimum = periodMinimum;
      periodMinimum = Long.MAX_VALUE;
    }
    periodMinimum = Math.min(periodMinimum, value);
    minimum = Math.min(minimum, value);
  }

  void clearSamples() {
    periodMinimum = Long.MAX_VALUE;
    minimum = Long.MAX_VALUE;
  }

  long getOrDefault(long defaultValue) {
    return minimum == Long.MAX_VALUE ? defaultValue : minimum;
  }
}
