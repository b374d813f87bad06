package io.gridcast.client.internal.stream;

import io.gridcast.base.TokenBucket;
import io.gridcast.client.internal.link.LinkEstimate;
import io.gridcast.client.internal.request.RequestSender;
import io.gridcast.protocol.ClientFrame;
import io.gridcast.protocol.Event;
import io.gridcast.wormhole.api.Thresholds;

/**
 * Times a run of events whose digests have arrived. A source that sends each whole copy just within
 * its timeout would otherwise fall behind without limit.
 */
final class SourceLagDetector {
  /** On a link that is slower than estimated every source lags, and a change repeats a window. */
  private static final double CHANGES_PER_SECOND = 0.1;

  private final LinkEstimate estimate;
  private final TokenBucket sourceChanges;
  private long endSequence;
  private long dueNanos;

  SourceLagDetector(LinkEstimate estimate, long nowNanos) {
    this.estimate = estimate;
    this.sourceChanges = new TokenBucket(CHANGES_PER_SECOND, Thresholds.MATCHING_COPIES, nowNanos);
  }

  void recordEvent(Event event) {
    dueNanos += estimate.getTransferNanos(ClientFrame.Subscribe.getCostBytes(event));
  }

  void endRun() {
    endSequence = 0;
  }

  /** Call it while the next event of {@code tally} lacks its whole copy of {@code byteCount}. */
  boolean shouldReplaceSource(EventTally tally, int byteCount, long nowNanos) {
    boolean isRunning = tally.getNextSequence() < endSequence;
    boolean isLate =
        isRunning
            && nowNanos >= dueNanos + estimate.getTransferNanos(byteCount)
            && sourceChanges.tryTake(1, nowNanos);
    if (isLate || !isRunning) {
      endSequence = tally.getReachedSequence();
      dueNanos =
          nowNanos + estimate.getFirstPacketTimeoutNanos() + RequestSender.MAX_PRIMARY_DELAY_NANOS;
    }
    return isLate;
  }
}
