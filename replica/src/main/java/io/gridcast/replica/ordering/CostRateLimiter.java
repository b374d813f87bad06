package io.gridcast.replica.ordering;

/** Lets its owner cause one nanosecond of cost per nanosecond, after a burst. */
final class CostRateLimiter {
  /** A time before any other, to which a duration can be added without an overflow. */
  static final long NEVER = Long.MIN_VALUE / 2;

  private long paidNanos = NEVER;
  private long penaltyEndNanos = NEVER;
  private long penaltyNanos;

  void charge(long costNanos, long nowNanos) {
    paidNanos = Math.max(paidNanos, nowNanos) + costNanos;
    // Debt at the penalized price, or from the backlog that it causes, must not renew the penalty:
    // a client within its ordinary limit would never recover.
    if (getReadyNanos() > nowNanos && nowNanos >= getProbationEndNanos()) {
      penaltyNanos =
          isRemembered(nowNanos)
              ? Math.min(2 * penaltyNanos, OrderingLimits.MAX_PENALTY_NANOS)
              : OrderingLimits.PENALTY_NANOS;
      penaltyEndNanos = getReadyNanos() + penaltyNanos;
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
    return paidNanos <= nowNanos && !isRemembered(nowNanos);
  }

  private long getProbationEndNanos() {
    return penaltyEndNanos + OrderingLimits.PROBATION_NANOS;
  }

  /** Returns whether a debt now would continue the last offence. */
  private boolean isRemembered(long nowNanos) {
    return nowNanos < getProbationEndNanos() + OrderingLimits.PENALTY_NANOS;
  }
}
