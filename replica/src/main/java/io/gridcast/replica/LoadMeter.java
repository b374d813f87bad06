package io.gridcast.replica;

import io.gridcast.protocol.ReplicaFrame.LoadReport;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Derives a {@link LoadReport}'s level from the mean time that a round waits for a core. It is
 * sampled about once a second. See journal/overload.md.
 */
final class LoadMeter {
  /** The level rises while a round waits longer than this, and falls otherwise. */
  private static final long TARGET_WAIT_NANOS = TimeUnit.MICROSECONDS.toNanos(800);

  /** The target long after an overload. A busy cell that meets its deadline stays below it. */
  private static final long RELAXED_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private static final int RECOVERY_SAMPLE_COUNT = 300;

  /** With this wait in each of a message's rounds, the tail is beyond the deadline. */
  private static final long OVERLOAD_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** Longer than an alarm storm of 10 s, in which telemetry still has its deadline. */
  private static final int OVERLOAD_SAMPLE_COUNT = 15;

  /** The excess bridges single short samples, so that a quorum reports the overload at once. */
  private static final int MAX_OVERLOAD_SAMPLE_COUNT = OVERLOAD_SAMPLE_COUNT + 2;

  private static final double MAX_FALL_PER_SAMPLE = 0.25;
  private static final double MAX_RISE_PER_SAMPLE = 2;

  private final LongSupplier coreWaitSource;
  private long coreWaitNanos;
  private int roundCount;
  private int overloadSampleCount;
  private int recoverySamplesLeft = RECOVERY_SAMPLE_COUNT;
  private double level;

  LoadMeter(LongSupplier coreWaitSource) {
    this.coreWaitSource = coreWaitSource;
    coreWaitNanos = coreWaitSource.getAsLong();
  }

  void countRound() {
    roundCount++;
  }

  /** Returns whether the host is saturated, or was so recently. */
  boolean isSaturated() {
    return overloadSampleCount > 0;
  }

  /** Ends a sample, and returns the new level. */
  int sampleLevel() {
    long totalNanos = coreWaitSource.getAsLong();
    long waitNanos = (totalNanos - coreWaitNanos) / Math.max(1, roundCount);
    coreWaitNanos = totalNanos;
    roundCount = 0;
    recoverySamplesLeft = Math.max(0, recoverySamplesLeft - 1);
    long targetNanos = recoverySamplesLeft > 0 ? TARGET_WAIT_NANOS : RELAXED_WAIT_NANOS;
    double change = MAX_FALL_PER_SAMPLE * ((double) waitNanos / targetNanos - 1);
    level += Math.min(MAX_RISE_PER_SAMPLE, change);
    level = Math.max(0, Math.min(LoadReport.OVERLOAD_LEVEL - 1, level));
    overloadSampleCount += waitNanos > OVERLOAD_WAIT_NANOS ? 1 : -1;
    overloadSampleCount = Math.max(0, Math.min(MAX_OVERLOAD_SAMPLE_COUNT, overloadSampleCount));
    if (overloadSampleCount < OVERLOAD_SAMPLE_COUNT) {
      return (int) Math.round(level);
    }
    recoverySamplesLeft = RECOVERY_SAMPLE_COUNT;
    return LoadReport.OVERLOAD_LEVEL;
  }
}
