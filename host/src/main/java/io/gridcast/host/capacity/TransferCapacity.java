package io.gridcast.host.capacity;

import io.gridcast.provisioning.config.RecoveryPlan;
import java.util.Arrays;

/**
 * The rate at which a host can receive and store state. Every measurement is a lower bound, since
 * other traffic may have competed with it. So the best one of the last 3 periods counts. A period
 * ends only when a repeated probe has measured the device again.
 */
final class TransferCapacity {
  /** Each reported rate is an entry of the cell log, so a smaller gain is not reported. */
  private static final double MIN_GAIN = 1.1;

  private static final int PERIOD_COUNT = 3;

  private final long declaredLinkBytesPerSecond;
  private final RecentMaximum diskRate = new RecentMaximum();
  private final RecentMaximum linkRate = new RecentMaximum();
  private boolean isLinkMeasured;
  private long reportedBytesPerSecond;

  /** The highest rate of each recent period, newest first. */
  private static final class RecentMaximum {
    private final long[] rates = new long[PERIOD_COUNT];

    void addRate(long bytesPerSecond) {
      rates[0] = Math.max(rates[0], bytesPerSecond);
    }

    void beginPeriod(long bytesPerSecond) {
      System.arraycopy(rates, 0, rates, 1, PERIOD_COUNT - 1);
      rates[0] = bytesPerSecond;
    }

    long getMaximum() {
      return Arrays.stream(rates).max().orElseThrow();
    }
  }

  TransferCapacity(long declaredBytesPerSecond) {
    declaredLinkBytesPerSecond = RecoveryPlan.computeUsableRate(declaredBytesPerSecond);
  }

  void recordDiskRate(long bytesPerSecond) {
    diskRate.addRate(bytesPerSecond);
  }

  void recordDiskProbe(long bytesPerSecond) {
    diskRate.beginPeriod(bytesPerSecond);
  }

  /** {@code isSaturated} is false for ordinary traffic, which says nothing about the maximum. */
  void recordLinkRate(long bytesPerSecond, boolean isSaturated) {
    if (isSaturated) {
      linkRate.beginPeriod(bytesPerSecond);
    } else {
      linkRate.addRate(bytesPerSecond);
    }
    isLinkMeasured |= isSaturated;
  }

  boolean isDiskMeasured() {
    return diskRate.getMaximum() > 0;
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
      rate = Math.min(rate, RecoveryPlan.computeUsableRate(diskRate.getMaximum()));
    }
    if (isLinkMeasured) {
      rate = Math.min(rate, RecoveryPlan.computeUsableRate(linkRate.getMaximum()));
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
            isDiskMeasured() ? diskRate.getMaximum() / 1_000_000 : "unmeasured",
            isLinkMeasured ? linkRate.getMaximum() / 1_000_000 : "unmeasured");
  }
}
