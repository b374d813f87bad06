package io.gridcast.grid.gateway;

import io.gridcast.grid.iec104.LinkLayer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Acknowledges received frames once the group has committed them, and tells the publisher when the
 * outstation has received the acknowledgement of its reports.
 */
final class FrameAcknowledger {
  /** Bounds the queued updates, at 127 a frame, for an outstation with a large window. */
  private static final int MAX_PENDING_COMMITS = 64;

  /** Far longer than the outstation takes to answer a test frame that it has received. */
  private static final long TEST_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** What a commit is for. */
  enum Source {
    /** A frame that the outstation would replay, so its acknowledgement does not wait for t2. */
    CHANGE_FRAME,
    OTHER_FRAME
  }

  private record PendingCommit(Source source, CompletableFuture<Long> commit) {}

  private final LinkLayer link;
  private final TelemetryPublisher publisher;
  private final Deque<PendingCommit> pendingCommits = new ArrayDeque<>();
  private long committedReportCount;
  private long verifyingReportCount;
  private long verifiedReportCount;

  // When the pending verification began, and the reports that had been acknowledged before that.
  private long verificationStartNanos;
  private long previouslyAcknowledgedCount;

  FrameAcknowledger(LinkLayer link, TelemetryPublisher publisher) {
    this.link = link;
    this.publisher = publisher;
  }

  boolean hasCapacity() {
    return pendingCommits.size() < MAX_PENDING_COMMITS;
  }

  boolean hasPendingCommits() {
    return !pendingCommits.isEmpty();
  }

  void addCommit(Source source, CompletableFuture<Long> commit) {
    pendingCommits.add(new PendingCommit(source, commit));
  }

  /** Releases the committed frames to the link layer. */
  void releaseCommittedFrames(long nowNanos) {
    long previousCount = committedReportCount;
    while (!pendingCommits.isEmpty() && pendingCommits.element().commit().isDone()) {
      PendingCommit next = pendingCommits.remove();
      long reportCount = Math.max(next.commit().join(), publisher.getSettledReportCount());
      committedReportCount = Math.max(committedReportCount, reportCount);
      link.releaseFrame();
      if (next.source() == Source.CHANGE_FRAME) {
        link.expediteAcknowledgement();
      }
    }
    recordVerification();
    if (!link.isVerificationPending() && verifyingReportCount < committedReportCount) {
      verifyingReportCount = committedReportCount;
      verificationStartNanos = nowNanos;
      previouslyAcknowledgedCount = previousCount;
      link.verifyAcknowledgement();
    }
  }

  /** Tells the publisher of the acknowledgements that the outstation is known to have received. */
  void recordVerification() {
    if (!link.isVerificationPending()) {
      verifiedReportCount = verifyingReportCount;
    }
    publisher.recordAcknowledgement(verifiedReportCount);
  }

  /**
   * Returns the last report whose acknowledgement the outstation may have. One that has closed the
   * connection long after a test frame, without answering it, lacks what was sent with that frame.
   */
  long getMaxAcknowledgedCount(boolean isClosedByOutstation, long nowNanos) {
    return isClosedByOutstation
            && verifiedReportCount < verifyingReportCount
            && nowNanos - verificationStartNanos >= TEST_TIMEOUT_NANOS
        ? previouslyAcknowledgedCount
        : committedReportCount;
  }

  /** Advances a shutdown, and returns whether the outstation has every acknowledgement. */
  boolean drainFrames() {
    if (pendingCommits.isEmpty()) {
      link.verifyAcknowledgement();
    }
    return pendingCommits.isEmpty()
        && !link.isVerificationPending()
        && verifiedReportCount == committedReportCount;
  }
}
