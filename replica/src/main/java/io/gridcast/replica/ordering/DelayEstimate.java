package io.gridcast.replica.ordering;

/** A smoothed mean of a delay. */
final class DelayEstimate {
  private final int fallDivisor;
  private long meanNanos;
  private boolean hasNewSample;

  /** A lower sample reduces the mean by the difference divided by {@code fallDivisor}. */
  DelayEstimate(int fallDivisor) {
    this.fallDivisor = fallDivisor;
  }

  void addSample(long delayNanos) {
    // One stall delays many requests at once, and must not count as a lasting load.
    long maxNanos =
        Math.min(
            OrderingLimits.MAX_DELAY_NANOS,
            2 * meanNanos + OrderingLimits.MIN_COMMIT_TIMEOUT_NANOS);
    long errorNanos = Math.min(delayNanos, maxNanos) - meanNanos;
    meanNanos += errorNanos / (errorNanos > 0 ? 8 : fallDivisor);
    hasNewSample = true;
  }

  /** Halves an estimate that had no sample since the last call, so an overload's end is noticed. */
  void decayIfIdle() {
    meanNanos /= hasNewSample ? 1 : 2;
    hasNewSample = false;
  }

  long getNanos() {
    return meanNanos;
  }
}
