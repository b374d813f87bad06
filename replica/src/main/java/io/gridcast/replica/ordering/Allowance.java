package io.gridcast.replica.ordering;

/** Lets its owner cause one nanosecond of cost per nanosecond, after a burst. */
final class Allowance {
  /** A time before any other, to which a duration can be added without an overflow. */
  static final long NEVER = Long.MIN_VALUE / 2;

  private long paidNanos = NEVER;
  private long penaltyEndNanos = NEVER;

  void charge(long costNanos, long nowNanos) {
    paidNanos = Math.max(paidNanos, nowNanos) + costNanos;
    if (getReadyNanos() > nowNanos) {
      penaltyEndNanos = getReadyNanos() + OrderingLimits.PENALTY_NANOS;
    }
  }

  /** Returns when the debt, which is the cost beyond the burst, is paid. */
  long getReadyNanos() {
    return paidNanos - OrderingLimits.BURST_NANOS;
  }

  long getUnpaidNanos(long nowNanos) {
    return Math.max(0, paidNanos - nowNanos);
  }

  boolean isPenalized(long nowNanos) {
    return nowNanos < penaltyEndNanos;
  }

  boolean isIdle(long nowNanos) {
    return paidNanos <= nowNanos && !isPenalized(nowNanos);
  }
}
