package io.gridcast.replica.ordering;

/**
 * Tells whether a load exceeds its budget. It runs on the agreed time, so that all members reach
 * the verdict at the same entry.
 */
final class RateMeter {
  /** The latest agreed time so far. Groups apply their entries independently of each other. */
  private long agreedNanos;

  /** The agreed time until which the load uses up the budget. */
  private long loadEndNanos;

  private boolean isExceeded;

  /** Adds a load that uses the budget of {@code costNanos}. Returns whether the verdict changed. */
  boolean addLoad(long costNanos, long timestampNanos) {
    agreedNanos = Math.max(agreedNanos, timestampNanos);
    long excessNanos = Math.max(0, loadEndNanos - agreedNanos);
    loadEndNanos =
        agreedNanos + Math.min(excessNanos, 2 * OrderingLimits.DIRECT_BURST_NANOS) + costNanos;
    boolean wasExceeded = isExceeded;
    isExceeded = excessNanos > (wasExceeded ? 0 : OrderingLimits.DIRECT_BURST_NANOS);
    return isExceeded != wasExceeded;
  }

  boolean isExceeded() {
    return isExceeded;
  }
}
