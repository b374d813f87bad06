package io.gridcast.replica.ordering;

import io.gridcast.protocol.ProposerOrder;
import io.gridcast.protocol.Request;
import io.gridcast.replica.ReplicaContext;
import io.gridcast.replica.ReplicaSettings;
import io.gridcast.replica.peers.Peers;
import io.gridcast.wormhole.api.Thresholds;

/**
 * Decides whether a request gets direct votes, and when this member proposes it. The delays follow
 * this member's own commit times: a peer could inflate those of its proposals, and hide in them.
 */
final class ProposalSchedule {
  /**
   * From a request's admission to the commit of its direct batch. It falls slowly, since the
   * requests of one sync commit together, the youngest last.
   */
  final DelayEstimate directTime = new DelayEstimate(32);

  /** From this member's turn to the commit of its proposal. */
  final DelayEstimate proposalTime = new DelayEstimate(4);

  private final ReplicaContext context;
  private final Peers peers;
  private final long hedgeDelayNanos;
  private final GroupTable groups;
  private final boolean hasDirectVotes;

  ProposalSchedule(ReplicaContext context, Peers peers, GroupTable groups) {
    this.context = context;
    this.peers = peers;
    this.groups = groups;
    hedgeDelayNanos = context.getSettings().hedgeDelayNanos();
    hasDirectVotes = context.getSettings().maxDirectRequestsPerSecond() > 0;
  }

  /** Commands get direct votes at any load, so that no proposer can delay them. */
  boolean isDirect(PendingRequest pending) {
    return pending.vote != PendingRequest.Vote.EXCLUDED
        && hasDirectVotes
        && (pending.queue.commandCount > 0 || !groups.getGroup(pending.signed).isBusy());
  }

  /** Returns when the first proposer's turn starts. */
  long getFirstTurnNanos(PendingRequest pending) {
    return pending.startNanos + (isDirect(pending) ? getTimeoutNanos(directTime) : 0);
  }

  /** Returns when this member's turn starts. */
  long getOwnTurnNanos(PendingRequest pending, long nowNanos) {
    return getFirstTurnNanos(pending)
        + getHedgeNanos(pending, context.getSlot(), nowNanos)
        + (pending.isCarried ? proposalTime.getNanos() : 0);
  }

  /** Returns from when {@code slot} may propose {@code pending}, by half of this member's hedge. */
  long getPeerTurnNanos(PendingRequest pending, int slot, long nowNanos) {
    return getFirstTurnNanos(pending) + getHedgeNanos(pending, slot, nowNanos) / 2;
  }

  /** Returns how long {@code slot} leaves {@code pending} to the members that rank before it. */
  long getHedgeNanos(PendingRequest pending, int slot, long nowNanos) {
    Request request = pending.signed.request();
    if (pending.isSoleRecipient || ProposerOrder.getSlot(request, 0) == slot) {
      return 0;
    }
    int expectedSlots = getExpectedSlots(nowNanos) | 1 << context.getSlot();
    int rank = 0;
    for (int index = 0; ProposerOrder.getSlot(request, index) != slot; index++) {
      rank += (expectedSlots >> ProposerOrder.getSlot(request, index)) & 1;
    }
    // At most f ranks withhold a request, so the later ones back off exponentially.
    long delayNanos =
        ((1L << rank) / 2) * Math.max(hedgeDelayNanos, 2 * getLocalNanos(proposalTime));
    // Only the first turn needs the fixed margin. Otherwise 2 hostile ranks would each use it up.
    return rank > 1
        ? delayNanos - Math.min(hedgeDelayNanos, ReplicaSettings.DEFAULT_HEDGE_DELAY_NANOS)
        : delayNanos;
  }

  /**
   * Returns the part of {@code commitTime} that the distance between the hosts does not explain.
   */
  long getLocalNanos(DelayEstimate commitTime) {
    long roundTripNanos = Math.max(0, hedgeDelayNanos - ReplicaSettings.DEFAULT_HEDGE_DELAY_NANOS);
    return Math.max(0, commitTime.getNanos() - 2 * roundTripNanos);
  }

  /** Returns after how long a proposal without a commit is sent again, or given up. */
  long getResendTimeoutNanos() {
    return 2 * getTimeoutNanos(proposalTime);
  }

  private static long getTimeoutNanos(DelayEstimate commitTime) {
    return OrderingLimits.MIN_COMMIT_TIMEOUT_NANOS + 2 * commitTime.getNanos();
  }

  private int getExpectedSlots(long nowNanos) {
    int memberSlots = 0;
    for (int slot = 0; slot < Thresholds.SLOT_COUNT; slot++) {
      memberSlots |= slot != context.getSlot() && context.getView().isMember(slot) ? 1 << slot : 0;
    }
    int unresponsiveSlots = memberSlots & ~peers.getResponsiveSlots(nowNanos);
    int slowSlots = unresponsiveSlots | (memberSlots & peers.getLaggingSlots());
    if (Integer.bitCount(slowSlots) <= Thresholds.MAX_HOSTILE) {
      return memberSlots & ~slowSlots;
    }
    // More than f that look faulty means overload. Skipping them would have everyone propose all.
    return Integer.bitCount(unresponsiveSlots) > Thresholds.MAX_HOSTILE
        ? memberSlots
        : memberSlots & ~unresponsiveSlots;
  }
}
