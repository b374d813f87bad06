package io.gridcast.replica;

import java.util.concurrent.TimeUnit;

/**
 * Estimates the agreed time from the timestamps that the wormhole sends. A sample can only be late,
 * so the highest counts. Nothing but the time of a vote depends on the estimate.
 */
final class AgreedTimeEstimator {
  /**
   * The estimate runs 1,000 ppm slow, which covers the agreed time's slew and the clocks' drift.
   */
  private static final long NANOS_PER_ESTIMATED_MICRO = 1001;

  /** Covers two renewals of the view lease. The agreed time can stand still in an outage. */
  private static final long MAX_SAMPLE_AGE_NANOS = TimeUnit.SECONDS.toNanos(12);

  private long sampleMicros;
  private long sampleNanos;

  void addSample(long timestampMicros, long nowNanos) {
    if (timestampMicros > estimateMicros(nowNanos)
        || nowNanos - sampleNanos > MAX_SAMPLE_AGE_NANOS) {
      sampleMicros = timestampMicros;
      sampleNanos = nowNanos;
    }
  }

  /** Returns the local time until {@code dueMicros}, from 0 to about {@code maxMicros}. */
  long getWaitNanos(long dueMicros, long maxMicros, long nowNanos) {
    return NANOS_PER_ESTIMATED_MICRO
        * Math.max(0, Math.min(maxMicros, dueMicros - estimateMicros(nowNanos)));
  }

  long estimateMicros(long nowNanos) {
    return sampleMicros == 0
        ? 0
        : sampleMicros + (nowNanos - sampleNanos) / NANOS_PER_ESTIMATED_MICRO;
  }
}
