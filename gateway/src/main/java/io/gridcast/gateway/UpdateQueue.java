package io.gridcast.gateway;

import io.gridcast.grid.message.GatewayLeaseState;
import io.gridcast.grid.message.GatewayOrigin;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointType;
import io.gridcast.grid.message.PointUpdate;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The point updates of one connection, in order. It submits about as many as the group commits in a
 * second, so that none expires behind the others, and claims and renewals overtake the rest. See
 * journal/thin-links.md.
 *
 * <p>After a refusal it waits for the updates in flight, and then submits again those that the
 * group may still apply. Reports get their numbers at submission, so a final refusal leaves no gap.
 */
final class UpdateQueue {
  /** Takes about 1 s at 64 kbit/s while the client still sends each request to all members. */
  private static final int MIN_WINDOW = 16;

  /** Takes about 1 s at 64 kbit/s. */
  private static final int MAX_DRAINED_VALUES = 128;

  private static final int MAX_WINDOW = 8192;
  private static final long TARGET_LATENCY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A few updates may pass within a traffic shaper's burst, which overstates the rate. */
  private static final long MIN_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** The link may have slowed since the window was last in use. */
  private static final long WINDOW_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(1);

  private record Entry(
      PointUpdate update,
      GatewayOrigin.Kind kind,
      long fingerprint,
      CompletableFuture<Long> commit) {}

  /** {@code inFlightCount} includes this update. */
  private record Submission(
      Entry entry,
      long reportNumber,
      CompletableFuture<PointUpdate.Receipt> result,
      long submittedAtNanos,
      int inFlightCount) {}

  private final LeaseHolder lease;
  private final Consumer<String> log;
  private final Runnable wakeup;
  private final Deque<Entry> waiting = new ArrayDeque<>();
  private final Deque<Submission> inFlight = new ArrayDeque<>();
  private final Map<PointId, Submission> lastInFlight = new HashMap<>();
  private final Deque<Submission> retries = new ArrayDeque<>();
  private final Set<PointId> retriedPoints = new HashSet<>();
  private long committedReportCount;
  private long submittedReportCount;
  private int window = MIN_WINDOW;
  private long windowUsedAtNanos;

  /** The lowest latency so far, which no smaller window reduces. */
  private long baseLatencyNanos = TARGET_LATENCY_NANOS;

  /** Bounds the updates in flight after a refused report, whose successors are all sent again. */
  private int recoveryWindow = MAX_WINDOW;

  private boolean isRecovering;
  private boolean hasReportGap;
  private long retryAtNanos;
  private @Nullable Throwable failure;

  /** The updates other than reports that may still be submitted. */
  private long remainingValueCount = Long.MAX_VALUE;

  private boolean isDisconnected;

  /** {@code wakeup} is called on any thread when {@link #submitUpdates} can make progress. */
  UpdateQueue(LeaseHolder lease, Consumer<String> log, Runnable wakeup) {
    this.lease = lease;
    this.log = log;
    this.wakeup = wakeup;
    committedReportCount = lease.getInitialState().reportCount();
    submittedReportCount = committedReportCount;
  }

  /** Returns a future of the report's number, or of 0, once it is committed or finally refused. */
  CompletableFuture<Long> addUpdate(PointUpdate update, GatewayOrigin.Kind kind, long fingerprint) {
    Entry entry = new Entry(update, kind, fingerprint, new CompletableFuture<>());
    waiting.add(entry);
    return entry.commit();
  }

  boolean isEmpty() {
    return waiting.isEmpty() && inFlight.isEmpty() && retries.isEmpty();
  }

  /**
   * Handles the results, and submits the updates that the window admits unless {@code isPaused}.
   * Throws after an update has failed without a refusal, until {@link #resolveFailure}.
   */
  void submitUpdates(long nowNanos, boolean isPaused) throws IOException {
    while (!inFlight.isEmpty() && inFlight.element().result().isDone()) {
      retireSubmission(inFlight.remove(), nowNanos);
    }
    if (failure != null) {
      throw GroupCalls.createCommitException(failure);
    }
    if (isRecovering && inFlight.isEmpty() && nowNanos >= retryAtNanos) {
      requeueRetries();
    }
    if (nowNanos - windowUsedAtNanos > WINDOW_LIFETIME_NANOS) {
      window = MIN_WINDOW;
    }
    while (!isRecovering
        && !isPaused
        && !waiting.isEmpty()
        && inFlight.size() < Math.min(window, recoveryWindow)
        && isOrderedByGroup(waiting.element())) {
      Entry entry = waiting.remove();
      if (entry.kind().isNumbered() || remainingValueCount-- > 0) {
        submitEntry(entry, nowNanos);
      }
    }
    if (inFlight.size() >= window / 2) {
      windowUsedAtNanos = nowNanos;
    }
  }

  /**
   * Records the end of the connection. Limits the other updates to a few, since the next connection
   * interrogates their points.
   */
  void limitToReports() {
    remainingValueCount = MAX_DRAINED_VALUES;
    isDisconnected = true;
  }

  long getCommittedReportCount() {
    return committedReportCount;
  }

  /** Returns the alarms that may be uncommitted, in order. */
  List<LateAlarmPublisher.Report> listUncommittedAlarms() {
    Stream<Submission> submissions = Stream.concat(retries.stream(), inFlight.stream());
    return Stream.concat(submissions.map(Submission::entry), waiting.stream())
        .filter(entry -> entry.update().alarm())
        .map(entry -> new LateAlarmPublisher.Report(entry.update(), entry.fingerprint()))
        .toList();
  }

  boolean hasWaitingUpdates() {
    return !waiting.isEmpty();
  }

  boolean hasUpdatesInFlight() {
    return !inFlight.isEmpty();
  }

  /**
   * Resumes with the reports after {@code reportCount}, which was read with no update in flight.
   * Other updates are dropped, since they may have been applied.
   */
  void resolveFailure(long reportCount) {
    retries.removeIf(submission -> submission.reportNumber() <= reportCount);
    committedReportCount = reportCount;
    failure = null;
    requeueRetries();
  }

  /**
   * The group keeps only reports in sequence. A value that overtook a failed report would hide its
   * change from the next interrogation, and the retry of a value could overwrite a later report.
   */
  private boolean isOrderedByGroup(Entry entry) {
    Submission previous = lastInFlight.get(entry.update().point());
    return previous == null || previous.entry().kind().isNumbered() == entry.kind().isNumbered();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // retireSubmission handles a failure.
  private void submitEntry(Entry entry, long nowNanos) {
    long number = entry.kind().isNumbered() ? ++submittedReportCount : 0;
    GatewayOrigin origin =
        new GatewayOrigin(
            lease.getLeaseId(), entry.kind(), number, entry.fingerprint(), isDisconnected);
    CompletableFuture<PointUpdate.Receipt> result =
        lease.submitPointUpdate(entry.update().withOrigin(origin));
    Submission submission = new Submission(entry, number, result, nowNanos, inFlight.size() + 1);
    inFlight.add(submission);
    lastInFlight.put(entry.update().point(), submission);
    result
        .thenAccept(receipt -> logTypeChange(entry.update(), receipt.previousType()))
        .whenComplete((unused, cause) -> wakeup.run());
  }

  private void retireSubmission(Submission submission, long nowNanos) {
    Entry entry = submission.entry();
    PointId point = entry.update().point();
    lastInFlight.remove(point, submission);
    resizeWindow(submission, nowNanos);
    Throwable cause = GroupCalls.findFailure(submission.result());
    if (cause == null) {
      committedReportCount = Math.max(committedReportCount, submission.reportNumber());
      recoveryWindow = Math.min(MAX_WINDOW, recoveryWindow + 1);
      if (submission.reportNumber() == 0 && retriedPoints.contains(point)) {
        retries.add(submission); // The retry of an older value will overwrite it.
      } else {
        entry.commit().complete(submission.reportNumber());
      }
      return;
    }
    if (GroupCalls.isFinalRejection(cause)) {
      log.accept("point=" + point + " was rejected: " + cause.getMessage());
      entry.commit().complete(0L);
    } else {
      retries.add(submission);
      retriedPoints.add(point);
      isRecovering = true;
      if (GroupCalls.isTemporaryRefusal(cause)) {
        retryAtNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(GroupCalls.RETRY_DELAY_MILLIS);
      } else if (failure == null && !(hasReportGap && isSequenceRejection(cause))) {
        failure = cause;
      }
    }
    if (submission.reportNumber() != 0) {
      hasReportGap = true;
      isRecovering = true;
      recoveryWindow = 1;
    }
  }

  private void requeueRetries() {
    while (!retries.isEmpty()) {
      waiting.addFirst(retries.removeLast().entry());
    }
    retriedPoints.clear();
    submittedReportCount = committedReportCount;
    isRecovering = false;
    hasReportGap = false;
  }

  /** A timely commit gives only a lower bound on the throughput, so it never shrinks the window. */
  private void resizeWindow(Submission submission, long nowNanos) {
    long latencyNanos = nowNanos - submission.submittedAtNanos();
    baseLatencyNanos = Math.min(baseLatencyNanos, latencyNanos);
    long targetNanos = TARGET_LATENCY_NANOS + baseLatencyNanos;
    long capacity =
        submission.inFlightCount() * targetNanos / Math.max(MIN_LATENCY_NANOS, latencyNanos);
    if (capacity >= window || latencyNanos > targetNanos) {
      window = (int) Math.min(MAX_WINDOW, Math.max(MIN_WINDOW, capacity));
      windowUsedAtNanos = nowNanos;
    }
  }

  private void logTypeChange(PointUpdate update, PointType previousType) {
    if (previousType != PointType.UNSPECIFIED && previousType != update.type()) {
      log.accept(
          "address="
              + update.point()
              + " changed from type="
              + previousType
              + " to type="
              + update.type());
    }
  }

  private static boolean isSequenceRejection(Throwable cause) {
    return GroupCalls.isRejection(cause, GatewayLeaseState.SEQUENCE_REJECTION_PREFIX);
  }
}
