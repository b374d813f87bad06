package io.gridcast.replica.ordering;

import io.gridcast.protocol.SignedRequest;
import io.gridcast.wormhole.api.Thresholds;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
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

  /**
   * Both limits are on top of this share of what was recently released. Otherwise they would cap a
   * steady load at their size for each commit time, however idle the thread. See
   * journal/steady-window.md.
   */
  private static final double STEADY_SHARE = 0.75;

  /** The time constant of "recently". An avalanche's start is much shorter. */
  private static final long STEADY_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** A group with fewer has not filled the window, and must not wait for those that have. */
  private static final int MIN_CONGESTING_REQUESTS = 8;

  /** With 1, a second message during a slow commit would put a client behind all held requests. */
  private static final int MAX_LIGHT_SENDER_REQUESTS = 4;

  private static final int MAX_DECREASE_FACTOR = 4;

  /** With one, members that have read two requests in different orders would both lack a quorum. */
  private static final int MIN_WINDOW_REQUESTS = 2;

  /**
   * A hostile client's request may apply late or never, so it leaves the window after this time.
   */
  private static final long MAX_RELEASE_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

  private static final Comparator<GroupGate> RELEASE_ORDER =
      Comparator.<GroupGate>comparingInt(group -> group.releasedCount)
          .thenComparingLong(group -> group.getNextHeld().arrivalNanos);

  /** The gate of one group. */
  final class GroupGate {
    private final GroupStatus status;
    private final Set<PendingRequest> heldRequests = new LinkedHashSet<>();

    /** Those of {@code heldRequests} that wait only for the end of a backlog. */
    private final Set<PendingRequest> heldLightRequests = new LinkedHashSet<>();

    private long congestionEndNanos = Long.MIN_VALUE;

    /** Its part of {@code releasedRequests}. */
    private int releasedCount;

    GroupGate(GroupStatus status) {
      this.status = status;
    }

    /** Returns whether {@code pending} may proceed. Otherwise {@link #releaseNext} returns it. */
    boolean tryPass(PendingRequest pending, long nowNanos) {
      if (pending.hasPassedGate()) {
        return true;
      }
      if (releasedCount >= MIN_CONGESTING_REQUESTS
          && releasedRequests.size() >= getRequestLimit()) {
        markCongested(nowNanos);
      }
      boolean isOpen =
          !detectBacklog(nowNanos)
              && (isLightSender(pending)
                  || (heldRequests.isEmpty()
                      && (releasedCount == 0 || nowNanos >= congestionEndNanos))
                  || (holdingGroups.isEmpty() && hasRoom(nowNanos)));
      if (isOpen || hasUrgentRequest(pending.queue)) {
        releaseRequest(pending, nowNanos);
      } else {
        heldRequests.add(pending);
        if (isLightSender(pending)) {
          heldLightRequests.add(pending);
        }
        holdingGroups.add(this);
      }
      return pending.hasPassedGate();
    }

    void removeRequest(PendingRequest pending) {
      if (pending.hasPassedGate()) {
        removeReleased(pending);
      } else if (heldRequests.remove(pending)) {
        heldLightRequests.remove(pending);
        if (heldRequests.isEmpty()) {
          holdingGroups.remove(this);
        }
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

    private PendingRequest getNextHeld() {
      return (heldLightRequests.isEmpty() ? heldRequests : heldLightRequests).iterator().next();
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
        releasedRequests.put(pending, this);
        releasedCount++;
        releasedOperations += getWindowCost(pending);
      }
    }
  }

  private final Set<GroupGate> holdingGroups = new LinkedHashSet<>();

  /** Oldest first. */
  private final Map<PendingRequest, GroupGate> releasedRequests = new LinkedHashMap<>();

  private long releasedOperations;
  private long windowOperations;

  // Moving averages of what is released, times STEADY_SHARE.
  private double steadyRequests;
  private double steadyOperations;
  private long averagedAtNanos = Long.MIN_VALUE / 2;

  /** When the last group's congestion ends. */
  private long windowEndNanos = Long.MIN_VALUE;

  /**
   * Returns a held request that may proceed now: the oldest of the groups with the fewest released
   * ones. So the groups get equal shares, and the members vote alike.
   */
  @Nullable PendingRequest releaseNext(long nowNanos) {
    updateAverages(nowNanos);
    if (holdingGroups.isEmpty()) {
      return null;
    }
    boolean hasRoom = hasRoom(nowNanos);
    GroupGate next = null;
    for (GroupGate group : holdingGroups) {
      if (!group.detectBacklog(nowNanos)
          && (hasRoom || nowNanos >= group.congestionEndNanos || !group.heldLightRequests.isEmpty())
          && (next == null || RELEASE_ORDER.compare(group, next) < 0)) {
        next = group;
      }
    }
    if (next == null) {
      return null;
    }
    PendingRequest oldest = next.getNextHeld();
    next.releaseRequest(oldest, nowNanos);
    return oldest;
  }

  boolean hasHeldRequests() {
    return !holdingGroups.isEmpty();
  }

  private void updateAverages(long nowNanos) {
    double weight = Math.min(1, (double) (nowNanos - averagedAtNanos) / STEADY_NANOS);
    averagedAtNanos = nowNanos;
    steadyRequests += weight * (STEADY_SHARE * releasedRequests.size() - steadyRequests);
    steadyOperations += weight * (STEADY_SHARE * releasedOperations - steadyOperations);
  }

  private int getRequestLimit() {
    return MAX_WINDOW_REQUESTS + (int) steadyRequests;
  }

  private long getOperationLimit() {
    return windowOperations + (long) steadyOperations;
  }

  /** A window that grew while small requests were the limit would admit a flood of large ones. */
  private boolean isLimitedByOperations() {
    return releasedOperations >= getOperationLimit() * 3 / 4
        && releasedRequests.size() < getRequestLimit() * 3 / 4;
  }

  private boolean hasRoom(long nowNanos) {
    while (releasedRequests.size()
        >= (releasedOperations < getOperationLimit() ? getRequestLimit() : MIN_WINDOW_REQUESTS)) {
      PendingRequest oldest = releasedRequests.keySet().iterator().next();
      if (nowNanos - oldest.releaseNanos < MAX_RELEASE_AGE_NANOS) {
        return false;
      }
      removeReleased(oldest);
    }
    return true;
  }

  private void removeReleased(PendingRequest pending) {
    GroupGate group = releasedRequests.remove(pending);
    if (group != null) {
      group.releasedCount--;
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
    List<PendingRequest> requests = pending.queue.requests;
    return requests.size() <= MAX_LIGHT_SENDER_REQUESTS
        && requests.get(0).equals(pending)
        && RequestCosts.isLight(pending.signed);
  }

  /** It may be a substation's claim, and cannot apply before its session's earlier requests. */
  private static boolean hasUrgentRequest(ClientQueue queue) {
    return queue.requests.stream().anyMatch(pending -> pending.signed.request().urgent());
  }
}
