package io.gridcast.client;

import io.gridcast.wormhole.api.Thresholds;
import java.util.concurrent.TimeUnit;

/**
 * Finds a proposer that is slow from its first request on, as when a burst moves a group to the
 * lanes. The reference is the latency of direct votes, which no proposer can raise. See
 * journal/client-proposer-evidence.md.
 */
final class SlowLaneDetector {
  /** On a faster network queueing alone exceeds the margin, and hedges cap a proposer's delay. */
  private static final long MIN_HEDGE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** More than a session's window, so that one stall does not count. */
  private static final int SLOW_REQUEST_COUNT = 6;

  private final long hedgeDelayNanos;
  private int slowRequestCount;
  private int slowProposerCount;

  SlowLaneDetector(long hedgeDelayNanos) {
    this.hedgeDelayNanos = hedgeDelayNanos;
  }

  void recordDirectCommit() {
    slowRequestCount = 0;
    slowProposerCount = 0;
  }

  /**
   * Returns whether to demote the proposer. After f demotions the next one is correct, so under
   * load all clients stop at the same slot.
   */
  boolean recordLaneCommit(long latencyNanos, long directLatencyNanos) {
    boolean isSlow =
        hedgeDelayNanos >= MIN_HEDGE_DELAY_NANOS
            && directLatencyNanos > 0
            && latencyNanos > directLatencyNanos + hedgeDelayNanos * 3 / 4;
    slowRequestCount = isSlow ? slowRequestCount + 1 : 0;
    if (slowRequestCount < SLOW_REQUEST_COUNT || slowProposerCount == Thresholds.MAX_HOSTILE) {
      return false;
    }
    slowRequestCount = 0;
    slowProposerCount++;
    return true;
  }
}
