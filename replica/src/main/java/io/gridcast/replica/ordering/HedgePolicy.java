package io.gridcast.replica.ordering;

import io.gridcast.protocol.ProposerOrder;
import io.gridcast.protocol.Request;
import io.gridcast.replica.ReplicaContext;
import io.gridcast.replica.peers.Peers;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.View;
import java.util.concurrent.TimeUnit;

/**
 * Decides when this replica proposes a request that others rank before it for. Each earlier rank
 * gets the time that this replica would need in its position: the hedge delay, its own commit time,
 * or the work in its own pool, whichever is longest.
 */
final class HedgePolicy {
  private static final long STUCK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long LAN_HEDGE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(3);
  private static final long MAX_LOAD_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A commit takes two syncs and several hops, which slow down together. */
  private static final int COMMIT_PER_SYNC = 3;

  /** A client's other sessions cannot keep a censored request from being hedged for longer. */
  private static final long MAX_BUDGET_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final ReplicaContext context;
  private final Peers peers;
  private final Voter voter;
  private final DelayEstimate ownCommitTime = new DelayEstimate();

  /** A bit for each slot that is expected to propose when it is its turn. */
  private int reliableSlots;

  /** A bit for each slot whose lane may be holding requests back for its next batch. */
  private int busySlots;

  /** The extra wait for a request that is, or is about to be, in another lane's batch. */
  private long allowanceNanos;

  /** How long each rank is given. It grows under load, where a hedge only adds to the load. */
  private long turnNanos;

  private long commitNanos;

  HedgePolicy(ReplicaContext context, Peers peers, Voter voter) {
    this.context = context;
    this.peers = peers;
    this.voter = voter;
  }

  /** Returns the first member in the request's order, or -1. */
  static int findPreferredSlot(Request request, View view) {
    for (int rank = 0; rank < Thresholds.SLOT_COUNT; rank++) {
      int slot = ProposerOrder.getSlot(request, rank);
      if (view.isMember(slot)) {
        return slot;
      }
    }
    return -1;
  }

  void recordOwnCommit(long commitNanos, long nowNanos) {
    ownCommitTime.addSample(commitNanos, nowNanos);
  }

  /** Updates the assessment of the other lanes that {@link #getDueNanos} uses. */
  void assessLanes(long nowNanos) {
    long hedgeDelayNanos = context.getSettings().hedgeDelayNanos();
    // Only this replica's own delays count: a proposer could inflate its lane's, and hide in it.
    long loadNanos =
        Math.min(
            MAX_LOAD_NANOS,
            Math.max(
                ownCommitTime.getNanos(nowNanos), COMMIT_PER_SYNC * voter.getSyncNanos(nowNanos)));
    commitNanos = Math.max(hedgeDelayNanos, loadNanos);
    // Distance is not load: counting it would only let a slow proposer hold requests for longer.
    long localNanos = loadNanos - 2 * Math.max(0, hedgeDelayNanos - LAN_HEDGE_DELAY_NANOS);
    turnNanos = Math.max(hedgeDelayNanos, localNanos);
    allowanceNanos = Math.max(hedgeDelayNanos, 2 * localNanos);
    int memberSlots = 0;
    reliableSlots = 0;
    busySlots = 0;

    for (int slot = 0; slot < Thresholds.SLOT_COUNT; slot++) {
      if (slot == context.getSlot() || !context.getView().isMember(slot)) {
        continue;
      }
      memberSlots |= 1 << slot;
      Lane lane = voter.getLane(slot);
      boolean isStuck = lane.getOldestVoteNanos() < nowNanos - STUCK_NANOS - 4 * commitNanos;
      if (peers.isResponsive(slot, nowNanos) && !isStuck && !lane.isBlocked) {
        reliableSlots |= 1 << slot;
      }
      if (lane.nextVoteNumber > lane.nextNumber
          || lane.lastVoteNanos > nowNanos - allowanceNanos - hedgeDelayNanos) {
        busySlots |= 1 << slot;
      }
    }
    // More than f that look faulty means overload. Skipping them would have everyone propose all.
    if (Integer.bitCount(memberSlots & ~reliableSlots) > Thresholds.MAX_HOSTILE) {
      reliableSlots = memberSlots;
    }
  }

  /** Returns by how much this replica's recent commits took longer than on an unloaded group. */
  long getQueueingNanos() {
    return Math.max(0, commitNanos - 2 * context.getSettings().hedgeDelayNanos());
  }

  /**
   * Returns until when no member, even the preferred one, proposes {@code entry}: under load, a
   * request that another lane is already carrying would otherwise be in every lane.
   */
  long getHoldNanos(RequestPool.Entry entry) {

    boolean isCarried = (entry.sighting.getVotedLanes(context.getView()) & reliableSlots) != 0;
    return getQueueingNanos() > 0 && isCarried
        ? entry.sighting.votedNanos + allowanceNanos
        : Long.MIN_VALUE;
  }

  /**
   * Returns when to propose {@code entry} if it has not been answered by then.
   *
   * @param readyNanos until when its client's budget has held back every proposer
   */
  long getDueNanos(RequestPool.Entry entry, long readyNanos) {
    Request request = entry.signed.request();
    int earlierSlots = 0;
    for (int rank = 0; ProposerOrder.getSlot(request, rank) != context.getSlot(); rank++) {
      earlierSlots |= 1 << ProposerOrder.getSlot(request, rank);
    }
    earlierSlots &= reliableSlots;
    long startNanos =
        Math.max(
            entry.proposeFromNanos,
            Math.min(readyNanos, entry.arrivalNanos + MAX_BUDGET_WAIT_NANOS));
    if (earlierSlots == 0) {
      return startNanos;
    }
    // At most f ranks withhold a request, so the later ones back off exponentially.
    int turnCount = 1 << (Integer.bitCount(earlierSlots) - 1);
    long dueNanos = startNanos + turnCount * Math.max(turnNanos, entry.backlogNanos);
    boolean isUnderWay =
        (earlierSlots & busySlots) != 0
            || (entry.sighting.getVotedLanes(context.getView()) & reliableSlots) != 0;
    return isUnderWay ? dueNanos + allowanceNanos : dueNanos;
  }
}
