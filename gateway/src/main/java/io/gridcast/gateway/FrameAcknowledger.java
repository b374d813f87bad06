package io.gridcast.gateway;

import io.gridcast.gateway.iec104.LinkLayer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;

/**
 * Acknowledges received frames once the group has committed them, and tells the publisher when the
 * outstation has received the acknowledgement of its reports.
 */
final class FrameAcknowledger {
  /** Bounds the queued updates, at 127 a frame, for an outstation with a large window. */
  private static final int MAX_PENDING_COMMITS = 64;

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
  void releaseCommittedFrames() {
    while (!pendingCommits.isEmpty() && pendingCommits.element().commit().isDone()) {
      PendingCommit next = pendingCommits.remove();
      long reportCount = Math.max(next.commit().join(), publisher.getInheritedReportCount());
      committedReportCount = Math.max(committedReportCount, reportCount);
      link.releaseFrame();
      if (next.source() == Source.CHANGE_FRAME) {
        link.expediteAcknowledgement();
      }
    }
    recordVerification();
    if (!link.isVerificationPending() && verifyingReportCount < committedReportCount) {
      verifyingReportCount = committedReportCount;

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
