package io.gridcast.replica;

import java.util.concurrent.TimeUnit;

/**
 * Derives from the ordering thread's utilization how much bulk traffic must slow down. It measures
 * elapsed time, so it follows the CPU that the replica really gets.
 */
public final class CongestionMeter {
  private static final long SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Leaves time for writing to the links, which follows a round, and lets a joiner catch up. */
  private static final double MAX_UTILIZATION = 0.5;

  private static final int MAX_FACTOR = 32;

  private long roundStartNanos = Long.MAX_VALUE;
  private long sampleStartNanos;
  private long busyNanos;
  private int factor = 1;
  private long totalBusyNanos;

  // As of the last call of sampleCpuDemand.
  private long demandNanos;
  private long demandSampleNanos;

  CongestionMeter(long nowNanos) {
    demandSampleNanos = nowNanos;
    sampleStartNanos = nowNanos;
  }

  /** Returns 1 while the thread has spare time. Each sample doubles or halves it. */
  public int getFactor() {
    return factor;
  }

  /**
   * Returns the fraction of the time since the last call that was spent in rounds or waiting for a
   * core. A wait within a round counts twice.
   */
  double sampleCpuDemand(long totalCoreWaitNanos, long nowNanos) {
    long totalNanos = totalBusyNanos + busyNanos + totalCoreWaitNanos;
    double demand = (double) (totalNanos - demandNanos) / Math.max(1, nowNanos - demandSampleNanos);
    demandNanos = totalNanos;
    demandSampleNanos = nowNanos;
    return demand;
  }

  /** Starts a round, unless one is running. */
  void recordEvent(long nowNanos) {
    roundStartNanos = Math.min(roundStartNanos, nowNanos);
  }

  void finishRound(long nowNanos) {
    busyNanos += nowNanos - Math.min(roundStartNanos, nowNanos);
    roundStartNanos = Long.MAX_VALUE;
    long elapsedNanos = nowNanos - sampleStartNanos;
    if (elapsedNanos >= SAMPLE_NANOS) {
      factor =
          busyNanos > MAX_UTILIZATION * elapsedNanos
              ? Math.min(MAX_FACTOR, 2 * factor)
              : Math.max(1, factor / 2);
      sampleStartNanos = nowNanos;
      totalBusyNanos += busyNanos;
      busyNanos = 0;
    }
  }
}
