package io.gridcast.host;

/**
 * The limit on one rate of one replica. There is none until the replica has used up its burst
 * allowance and the disk is congested. It then falls quickly, rises slowly, and ends once the
 * replica has stopped using it.
 */
final class IoLimit {
  static final long UNLIMITED = Long.MAX_VALUE;

  /** In seconds at the guaranteed rate. It covers a checkpoint, which must not delay votes. */
  private static final double BURST_SECONDS = 16;

  private static final int DECREASE_DIVISOR = 4;
  private static final int INCREASE_DIVISOR = 32;
  private static final int UNUSED_POLL_COUNT = 40;

  private long lastTotal = Long.MAX_VALUE;
  private long rate;
  private double intervalSeconds;
  private double usedBurstSeconds;
  private long limit = UNLIMITED;
  private int unusedPollCount;

  /** Takes the replica's counter, which may restart with each incarnation. */
  void recordTotal(long total, double elapsedSeconds) {
    rate = Math.round(Math.max(0, total - lastTotal) / elapsedSeconds);
    lastTotal = total;
    intervalSeconds = elapsedSeconds;
  }

  long getRate() {
    return rate;
  }

  long getLimit() {
    return limit;
  }

  /** Returns whether the kernel fails to enforce the limit. */
  boolean isExceeded() {
    return rate / 2 > limit;
  }

  /** Returns whether the limit changed. */
  boolean updateLimit(boolean isCongested, long guaranteedRate) {
    long previousLimit = limit;
    unusedPollCount = rate < limit / 2 ? Math.min(unusedPollCount + 1, UNUSED_POLL_COUNT) : 0;
    usedBurstSeconds += intervalSeconds * (rate - guaranteedRate) / guaranteedRate;
    boolean exceedsBurst = usedBurstSeconds > BURST_SECONDS;
    usedBurstSeconds = Math.max(0, Math.min(usedBurstSeconds, BURST_SECONDS));
    if (isCongested && exceedsBurst) {
      limit = Math.min(limit, rate) / DECREASE_DIVISOR;
      unusedPollCount = 0;
    } else if (unusedPollCount == UNUSED_POLL_COUNT) {
      limit = UNLIMITED;
    } else if (!isCongested && unusedPollCount == 0) {
      limit += limit / INCREASE_DIVISOR;
    }
    limit = Math.max(limit, guaranteedRate);
    return limit != previousLimit;
  }
}
