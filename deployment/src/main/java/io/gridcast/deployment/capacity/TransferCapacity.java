package io.gridcast.deployment.capacity;

import io.gridcast.deployment.config.RecoveryPlan;

/**
 * The rate at which a host can receive and store state. Every measurement is a lower bound, since
 * other traffic may have competed with it. So the best one counts, and no replica can lower it.
 */
final class TransferCapacity {
  /** Each reported rate is an entry of the cell log, so a smaller gain is not reported. */
  private static final double MIN_GAIN = 1.1;

  private final long declaredLinkBytesPerSecond;
  private long diskBytesPerSecond;
  private long linkBytesPerSecond;
  private boolean isLinkMeasured;
  private long reportedBytesPerSecond;

  TransferCapacity(long declaredBytesPerSecond) {
    declaredLinkBytesPerSecond = RecoveryPlan.computeUsableRate(declaredBytesPerSecond);
  }

  void recordDiskRate(long bytesPerSecond) {
    diskBytesPerSecond = Math.max(diskBytesPerSecond, bytesPerSecond);
  }

  /** {@code isSaturated} is false for ordinary traffic, which says nothing about the maximum. */
  void recordLinkRate(long bytesPerSecond, boolean isSaturated) {
    linkBytesPerSecond = Math.max(linkBytesPerSecond, bytesPerSecond);
    isLinkMeasured |= isSaturated;
  }

  boolean isDiskMeasured() {
    return diskBytesPerSecond > 0;
  }

  boolean isLinkMeasured() {
    return isLinkMeasured;
  }

  /**
   * Returns the rate to report. The inventory's link rate caps it, and covers what is unmeasured.
   */
  long updateTransferRate() {
    long rate = declaredLinkBytesPerSecond;
    if (isDiskMeasured()) {
      rate = Math.min(rate, RecoveryPlan.computeUsableRate(diskBytesPerSecond));
    }
    if (isLinkMeasured) {
      rate = Math.min(rate, RecoveryPlan.computeUsableRate(linkBytesPerSecond));
    }
    if (rate < reportedBytesPerSecond || rate > MIN_GAIN * reportedBytesPerSecond) {
      reportedBytesPerSecond = rate;
    }
    return reportedBytesPerSecond;
  }

  String describeRates() {
    return "transfer_mb_s=%s from disk_mb_s=%s and link_mb_s=%s"
        .formatted(
            reportedBytesPerSecond / 1_000_000,
            isDiskMeasured() ? diskBytesPerSecond / 1_000_000 : "unmeasured",
            isLinkMeasured ? linkBytesPerSecond / 1_000_000 : "unmeasured");
  }
}
