package io.gridcast.replica.ordering;

import io.gridcast.protocol.SignedRequest;
import io.gridcast.wormhole.api.Thresholds;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps ordinary requests out of the log while this member cannot apply them in time, since a
 * command cannot overtake a committed entry of its group. A backlog shows a release only one commit
 * later. So the groups that have just had one share a window on the operations that are released
 * and not yet applied, as they share the thread. See journal/avalanche-window.md.
 */
final class BacklogGate {
  static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private static final long MAX_BACKLOG_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** How long after its backlog a group counts as congested. */
  private static final long CONGESTION_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A request itself takes as long as this many operations. */
  private static final int REQUEST_COST_OPERATIONS = 4;

  private static final int MIN_WINDOW_OPERATIONS = 256;

  /** About 20 ms of applying. What is in flight at the start of a congestion may be far more. */
  private static final int INITIAL_WINDOW_OPERATIONS = 1024;

  /**
   * At an avalanche's start each client sends a window of single messages, before any has applied.
   * A command would wait behind their votes, and they would exceed the room for direct ones.
   */
  private static final int MAX_WINDOW_REQUESTS = 192;

  private static final int MAX_DECREASE_FACTOR = 4;

  /** With one, members that have read two requests in different orders would both lack a quorum. */
  private static final int MIN_WINDOW_REQUESTS = 2;

  /**
   * A hostile client's request may apply late or never, so it leaves the window after this time.
   */
  private static final long MAX_RELEASE_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

  /** The gate of one group. */
  final class GroupGate {
    private final GroupStatus status;
    private final Set<PendingRequest> heldRequests = new LinkedHashSet<>();
    private long congestionEndNanos = Long.MIN_VALUE;

    GroupGate(GroupStatus status) {
      this.status = status;
    }

    /** Returns whether {@code pending} may proceed. Otherwise {@link #releaseNext} returns it. */
    boolean tryPass(PendingRequest pending, long nowNanos) {
      if (pending.hasPassedGate()) {
        return true;
      }
      boolean isLight = isLightSender(pending);
      if (!isLight && releasedRequests.size() >= MAX_WINDOW_REQUESTS) {
        markCongested(nowNanos);
      }
      boolean isOpen =
          !detectBacklog(nowNanos)
              && (isLight
                  || (heldRequests.isEmpty() && nowNanos >= congestionEndNanos)
                  || (holdingGroups.isEmpty() && hasRoom(nowNanos)));
      if (isOpen || hasUrgentRequest(pending.queue)) {
        releaseRequest(pending, nowNanos);
      } else {
        heldRequests.add(pending);
        holdingGroups.add(this);
      }
      return pending.hasPassedGate();
    }

    void removeRequest(PendingRequest pending) {
      if (pending.hasPassedGate()) {
        removeReleased(pending);
      } else if (heldRequests.remove(pending) && heldRequests.isEmpty()) {
        holdingGroups.remove(this);
      }
    }

    /** Within one commit the window can grow by half. A longer backlog shrinks it faster. */
    void recordApplied(SignedRequest signed, long nowNanos) {
      int stepOperations = getCostOperations(signed) / 2;
      if (detectBacklog(nowNanos)) {
        long factor =
            Math.min(
                MAX_DECREASE_FACTOR, status.getRunnableBacklogNanos(nowNanos) / MAX_BACKLOG_NANOS);
        windowOperations =
            Math.max(MIN_WINDOW_OPERATIONS, windowOperations - factor * stepOperations);
      } else if (!holdingGroups.isEmpty() && isLimitedByOperations()) {
        windowOperations += stepOperations;
      }
    }

    private boolean detectBacklog(long nowNanos) {
      boolean hasBacklog = status.getRunnableBacklogNanos(nowNanos) > MAX_BACKLOG_NANOS;
      if (hasBacklog) {
        markCongested(nowNanos);
      }
      return hasBacklog;
    }

    private void markCongested(long nowNanos) {
      if (nowNanos >= windowEndNanos) {
        windowOperations = INITIAL_WINDOW_OPERATIONS;
      }
      congestionEndNanos = nowNanos + CONGESTION_NANOS;
      windowEndNanos = congestionEndNanos;
    }

    private void releaseRequest(PendingRequest pending, long nowNanos) {
      removeRequest(pending);
      pending.releaseNanos = nowNanos;
      if (!isLightSender(pending)) {
        releasedRequests.add(pending);
        releasedOperations += getWindowCost(pending);
      }
    }
  }

  private final Set<GroupGate> holdingGroups = new LinkedHashSet<>();

  /** Oldest first. */
  private final Set<PendingRequest> releasedRequests = new LinkedHashSet<>();

  private long releasedOperations;
  private long windowOperations;

  /** When the last group's congestion ends. */
  private long windowEndNanos = Long.MIN_VALUE;

  /** Returns the oldest held request that may proceed now, so that the members vote alike. */
  @Nullable PendingRequest releaseNext(long nowNanos) {
    if (holdingGroups.isEmpty()) {
      return null;
    }
    boolean hasRoom = hasRoom(nowNanos);
    GroupGate oldestGroup = null;
    PendingRequest oldest = null;
    for (GroupGate group : holdingGroups) {
      PendingRequest first = group.heldRequests.iterator().next();
      if (!group.detectBacklog(nowNanos)
          && (hasRoom || nowNanos >= group.congestionEndNanos)
          && (oldest == null || first.arrivalNanos < oldest.arrivalNanos)) {
        oldestGroup = group;
        oldest = first;
      }
    }
    if (oldestGroup != null && oldest != null) {
      oldestGroup.releaseRequest(oldest, nowNanos);
    }
    return oldest;
  }

  boolean hasHeldRequests() {
    return !holdingGroups.isEmpty();
  }

  /** A window that grew while small requests were the limit would admit a flood of large ones. */
  private boolean isLimitedByOperations() {
    return releasedOperations >= windowOperations * 3 / 4
        && releasedRequests.size() < MAX_WINDOW_REQUESTS * 3 / 4;
  }

  private boolean hasRoom(long nowNanos) {
    while (releasedRequests.size()
        >= (releasedOperations < windowOperations ? MAX_WINDOW_REQUESTS : MIN_WINDOW_REQUESTS)) {
      PendingRequest oldest = releasedRequests.iterator().next();
      if (nowNanos - oldest.releaseNanos < MAX_RELEASE_AGE_NANOS) {
        return false;
      }
      removeReleased(oldest);
    }
    return true;
  }

  private void removeReleased(PendingRequest pending) {
    if (releasedRequests.remove(pending)) {
      releasedOperations -= getWindowCost(pending);
    }
  }

  /** The other members release such requests of their own, which this one does not see. */
  private static int getWindowCost(PendingRequest pending) {
    return getCostOperations(pending.signed)
        * (pending.isSoleRecipient ? Thresholds.SLOT_COUNT : 1);
  }

  private static int getCostOperations(SignedRequest signed) {
    return REQUEST_COST_OPERATIONS + signed.request().operations().size();
  }

  /** Such a client adds little to the backlog, so it is outside the window that others may fill. */
  private static boolean isLightSender(PendingRequest pending) {
    return pending.queue.requests.size() == 1 && RequestCosts.isLight(pending.signed);
  }

  /** It may be a substation's claim, and cannot apply before its session's earlier requests. */
  private static boolean hasUrgentRequest(ClientQueue queue) {
    return queue.requests.stream().anyMatch(pending -> pending.signed.request().urgent());
  }
}
