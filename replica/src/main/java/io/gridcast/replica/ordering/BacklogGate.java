package io.gridcast.replica.ordering;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a group's ordinary requests out of the log while this member cannot apply them in time,
 * since a command cannot overtake a committed entry. They leave in the order of their arrival, as
 * fast as earlier ones apply, so that their release does not fill the log again.
 */
final class BacklogGate {
  static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private static final long MAX_BACKLOG_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** How long after a backlog the releases are paced. */
  private static final long PACED_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** About 5 ms of applying. */
  private static final int MAX_CREDIT_OPERATIONS = 256;

  /** Adds to the credit of applied operations, since a released request may never apply. */
  private static final long NANOS_PER_EXTRA_OPERATION = 200_000;

  private final GroupStatus status;
  private final Set<PendingRequest> heldRequests = new LinkedHashSet<>();
  private long pacedUntilNanos = Long.MIN_VALUE;
  private long creditOperations;
  private long creditedAtNanos = CostRateLimiter.NEVER;

  BacklogGate(GroupStatus status) {
    this.status = status;
  }

  /** Returns whether {@code pending} may proceed. Otherwise {@link #releaseNext} returns it. */
  boolean tryPass(PendingRequest pending, long nowNanos) {
    if (pending.hasPassedGate) {
      return true;
    }
    boolean isOpen = isOpen(nowNanos);
    if ((isOpen && heldRequests.isEmpty()) || hasUrgentRequest(pending.queue)) {
      releaseRequest(pending);
    } else {
      heldRequests.add(pending);
    }
    return pending.hasPassedGate;
  }

  /** Returns the oldest held request if it may proceed now. */
  @Nullable PendingRequest releaseNext(long nowNanos) {
    if (heldRequests.isEmpty() || !isOpen(nowNanos)) {
      return null;
    }
    PendingRequest oldest = heldRequests.iterator().next();
    releaseRequest(oldest);
    return oldest;
  }

  boolean hasHeldRequests() {
    return !heldRequests.isEmpty();
  }

  void removeRequest(PendingRequest pending) {
    if (!pending.hasPassedGate) {
      heldRequests.remove(pending);
    }
  }

  void addCredit(long operationCount) {
    creditOperations = Math.min(MAX_CREDIT_OPERATIONS, creditOperations + operationCount);
  }

  private boolean isOpen(long nowNanos) {
    if (status.getRunnableBacklogNanos(nowNanos) > MAX_BACKLOG_NANOS) {
      pacedUntilNanos = nowNanos + PACED_NANOS;
      return false;
    }
    if (nowNanos >= pacedUntilNanos && heldRequests.isEmpty()) {
      creditOperations = MAX_CREDIT_OPERATIONS;
      return true;
    }
    long extraCount = Math.max(0, nowNanos - creditedAtNanos) / NANOS_PER_EXTRA_OPERATION;
    creditedAtNanos += extraCount * NANOS_PER_EXTRA_OPERATION;
    addCredit(extraCount);
    return creditOperations > 0;
  }

  private void releaseRequest(PendingRequest pending) {
    if (!heldRequests.isEmpty()) {
      heldRequests.remove(pending);
    }
    pending.hasPassedGate = true;
    creditOperations =
        Math.max(
            -MAX_CREDIT_OPERATIONS,
            creditOperations - pending.signed.request().operations().size());
  }

  /** It may be a substation's claim, and cannot apply before its session's earlier requests. */
  private static boolean hasUrgentRequest(ClientQueue queue) {
    return queue.requests.stream().anyMatch(pending -> pending.signed.request().urgent());
  }
}
