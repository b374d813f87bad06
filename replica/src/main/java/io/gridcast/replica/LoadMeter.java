package io.gridcast.replica;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Tells from the rounds' wait for a core whether the host is saturated. See journal/overload.md.
 */
final class LoadMeter {
  /** With this wait in each of a message's rounds, the tail is beyond the deadline. */
  private static final long SATURATED_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** Bounds how many samples a saturation is remembered for, while slower hosts recover. */
  private static final int MAX_SATURATED_SAMPLE_COUNT = 17;

  private final LongSupplier coreWaitSource;
  private long coreWaitNanos;
  private int roundCount;
  private int saturatedSampleCount;

  LoadMeter(LongSupplier coreWaitSource) {
    this.coreWaitSource = coreWaitSource;
    coreWaitNanos = coreWaitSource.getAsLong();
  }

  void countRound() {
    roundCount++;
  }

  /** Ends a sample of about a second, and returns whether the host is or just was saturated. */
  boolean sampleSaturation() {
    long totalNanos = coreWaitSource.getAsLong();
    long waitNanos = (totalNanos - coreWaitNanos) / Math.max(1, roundCount);
    coreWaitNanos = totalNanos;
    roundCount = 0;
    saturatedSampleCount += waitNanos > SATURATED_WAIT_NANOS ? 1 : -1;
    saturatedSampleCount = Math.max(0, Math.min(MAX_SATURATED_SAMPLE_COUNT, saturatedSampleCount));
    return saturatedSampleCount > 0;
  }
}
