package io.gridcast.replica.process;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Spaces the ordering thread's rounds while its host is short of cores. Most of a round's cost is
 * cache misses, so a round that serves several messages costs little more than one that serves one.
 * See journal/round-pacing.md.
 */
final class RoundPacer {
  private static final long SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A round waits about this long for a core also on a host that has some to spare. */
  private static final long TOLERATED_WAIT_NANOS = TimeUnit.MICROSECONDS.toNanos(800);

  /** The interval for each further unit of waiting. */
  private static final long GAIN = 30;

  /** A message waits for two rounds, and a proposed one for three. */
  private static final long MAX_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private static final int RISE_SAMPLES = 3;

  /** The pacing itself ends the waits, so a quick fall would bring them back. */
  private static final int FALL_SAMPLES = 30;

  private final LongSupplier coreWaitSource;
  private final LongSupplier cpuTimeSource;
  private long sampleStartNanos;
  private long cpuNanos;
  private long coreWaitNanos;
  private int roundCount;
  private long intervalNanos;

  /** The sources return the thread's total wait for a core and its CPU time, in nanoseconds. */
  RoundPacer(LongSupplier coreWaitSource, LongSupplier cpuTimeSource, long nowNanos) {
    this.coreWaitSource = coreWaitSource;
    this.cpuTimeSource = cpuTimeSource;
    sampleStartNanos = nowNanos;
    cpuNanos = cpuTimeSource.getAsLong();
    coreWaitNanos = coreWaitSource.getAsLong();
  }

  /** Counts a round that began at {@code nowNanos}, and returns when the next one may begin. */
  long countRound(long nowNanos) {
    roundCount++;
    if (nowNanos - sampleStartNanos >= SAMPLE_NANOS) {
      long totalNanos = coreWaitSource.getAsLong();
      long excessNanos = (totalNanos - coreWaitNanos) / roundCount - TOLERATED_WAIT_NANOS;
      long totalCpuNanos = cpuTimeSource.getAsLong();
      // Such a thread has warm caches, and its rounds are so long that each is preempted.
      boolean isMostlyRunning = 2 * (totalCpuNanos - cpuNanos) > nowNanos - sampleStartNanos;
      long targetNanos =
          isMostlyRunning ? 0 : Math.max(0, Math.min(2 * MAX_INTERVAL_NANOS, GAIN * excessNanos));
      intervalNanos +=
          (targetNanos - intervalNanos)
              / (targetNanos > intervalNanos ? RISE_SAMPLES : FALL_SAMPLES);
      intervalNanos = Math.min(MAX_INTERVAL_NANOS, intervalNanos);
      sampleStartNanos = nowNanos;
      coreWaitNanos = totalNanos;
      cpuNanos = totalCpuNanos;
      roundCount = 0;
    }
    return nowNanos + intervalNanos;
  }
}
