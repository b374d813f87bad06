package io.gridcast.replica.ordering;

import io.gridcast.protocol.SignedRequest;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a group's ordinary requests out of the log while this member cannot apply them in time,
 * since a command cannot overtake a committed entry. After a backlog they leave in the order of
 * their arrival, within a window on the operations that are released and not yet applied. The
 * backlog alone shows a release only one commit later. See journal/avalanche-window.md.
 */
final class BacklogGate {
  static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private static final long MAX_BACKLOG_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** How long after a backlog the window applies. */
  private static final long WINDOW_DURATION_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A request itself takes as long as this many operations. */
  private static final int REQUEST_COST_OPERATIONS = 4;

  private static final int MIN_WINDOW_OPERATIONS = 64;

  /** With one, members that have read two requests in different orders would both lack a quorum. */
  private static final int MIN_WINDOW_REQUESTS = 2;

  /** A hostile client's request may never apply, so after this time it leaves the window. */
  private static final long MAX_RELEASE_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final GroupStatus status;
  private final Set<PendingRequest> heldRequests = new LinkedHashSet<>();

  /** Oldest first. */
  private final Set<PendingRequest> releasedRequests = new LinkedHashSet<>();

  private long releasedOperations;
  private long windowOperations;
  private long windowEndNanos = Long.MIN_VALUE;

  BacklogGate(GroupStatus status) {
    this.status = status;
  }

  /** Returns whether {@code pending} may proceed. Otherwise {@link #releaseNext} returns it. */
  boolean tryPass(PendingRequest pending, long nowNanos) {
    if (pending.hasPassedGate()) {
      return true;
    }
    boolean isOpen =
        !detectBacklog(nowNanos)
            && (isLightSender(pending) || (heldRequests.isEmpty() && hasRoom(nowNanos)));
    if (isOpen || hasUrgentRequest(pending.queue)) {
      releaseRequest(pending, nowNanos);
    } else {
      heldRequests.add(pending);
    }
    return pending.hasPassedGate();
  }

  /** Returns the oldest held request if it may proceed now. */
  @Nullable PendingRequest releaseNext(long nowNanos) {
    if (heldRequests.isEmpty() || detectBacklog(nowNanos) || !hasRoom(nowNanos)) {
      return null;
    }
    PendingRequest oldest = heldRequests.iterator().next();
    releaseRequest(oldest, nowNanos);
    return oldest;
  }

  boolean hasHeldRequests() {
    return !heldRequests.isEmpty();
  }

  void removeRequest(PendingRequest pending) {
    if (!pending.hasPassedGate()) {
      heldRequests.remove(pending);
    } else if (releasedRequests.remove(pending)) {
      releasedOperations -= getCostOperations(pending.signed);
    }
  }

  /** Within one commit, the window can grow or shrink by half. */
  void recordApplied(SignedRequest signed, long nowNanos) {
    int stepOperations = getCostOperations(signed) / 2;
    if (detectBacklog(nowNanos)) {
      windowOperations = Math.max(MIN_WINDOW_OPERATIONS, windowOperations - stepOperations);
    } else if (!heldRequests.isEmpty()) {
      windowOperations += stepOperations;
    }
  }

  private boolean detectBacklog(long nowNanos) {
    if (status.getRunnableBacklogNanos(nowNanos) <= MAX_BACKLOG_NANOS) {
      return false;
    }
    if (nowNanos >= windowEndNanos) {
      windowOperations = Math.max(MIN_WINDOW_OPERATIONS, releasedOperations);
    }
    windowEndNanos = nowNanos + WINDOW_DURATION_NANOS;
    return true;
  }

  private boolean hasRoom(long nowNanos) {
    if (nowNanos >= windowEndNanos) {
      return true;
    }
    while (releasedRequests.size() >= MIN_WINDOW_REQUESTS
        && releasedOperations >= windowOperations) {
      PendingRequest oldest = releasedRequests.iterator().next();
      if (nowNanos - oldest.releaseNanos < MAX_RELEASE_AGE_NANOS
          || status.getBacklogStartNanos() != Long.MAX_VALUE) {
        return false;
      }
      removeRequest(oldest);
    }
    return true;
  }

  private void releaseRequest(PendingRequest pending, long nowNanos) {
    if (!heldRequests.isEmpty()) {
      heldRequests.remove(pending);
    }
    pending.releaseNanos = nowNanos;
    releasedRequests.add(pending);
    releasedOperations += getCostOperations(pending.signed);
  }

  private static int getCostOperations(SignedRequest signed) {
    return REQUEST_COST_OPERATIONS + signed.request().operations().size();
  }

  /** Such a client adds little to the backlog, and must not wait for those that fill the window. */
  private static boolean isLightSender(PendingRequest pending) {
    return pending.queue.requests.size() == 1 && RequestCosts.isLight(pending.signed);
  }

  /** It may be a substation's claim, and cannot apply before its session's earlier requests. */
  private static boolean hasUrgentRequest(ClientQueue queue) {
    return queue.requests.stream().anyMatch(pending -> pending.signed.request().urgent());
  }
}
