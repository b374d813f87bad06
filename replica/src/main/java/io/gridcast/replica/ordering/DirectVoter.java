package io.gridcast.replica.ordering;

import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.replica.ReplicaContext;
import io.gridcast.replica.ordering.PendingRequest.Vote;

/**
 * Votes for a request as a batch of its own. No proposer can delay it, and its signature needs no
 * check: a quorum includes a correct member, which has it from its client's own link.
 *
 * <p>A group may hold as many of the shard's open votes as are still free, and twice that for its
 * commands. So n busy groups get equal shares, and leave one more share to the others.
 */
final class DirectVoter {
  /** One group's part of the shard's totals. */
  static final class Usage {
    private int openVoteCount;
    private int closedVoteBytes;
  }

  private final ReplicaContext context;

  private final Voter voter;
  private final GroupTable groups;
  private final CostRateLimiter closedVotes = new CostRateLimiter();

  private int closedVoteBytes;
  private int openVoteCount;

  DirectVoter(ReplicaContext context, Voter voter, GroupTable groups) {
    this.groups = groups;
    this.context = context;

    this.voter = voter;
  }

  /** Votes for {@code pending}, or leaves it to a proposal if there is no room for the vote. */
  void offerRequest(PendingRequest pending) {
    ClientQueue queue = pending.queue;
    if (pending.vote != Vote.NONE) {
      return;
    }
    Usage group = groups.getGroup(pending.signed).voteUsage;
    int freeCount = OrderingLimits.MAX_OPEN_DIRECT_VOTES - getRecordVoteCount() - openVoteCount;
    boolean hasSpareVotes = group.openVoteCount < freeCount / 2;
    if (queue.openVoteCount >= OrderingLimits.MAX_OPEN_BATCHES) {
      // One session's window soon frees a vote. Several sessions can keep all of them in use, and
      // near a higher limit the members would disagree about more of their requests.
      boolean isShared = queue.hasOpenVoteOutside(pending.signed.request().session());
      if (!hasSpareVotes
          || queue.openVoteCount >= OrderingLimits.MAX_OPEN_CLIENT_VOTES
          || (isShared && queue.commandCount == 0)) {
        setVote(pending, isShared ? Vote.EXCLUDED : Vote.NONE);
        return;
      }
    }
    int maxGroupVoteCount =
        queue.commandCount > 0 ? 2 * freeCount : freeCount - OrderingLimits.RESERVED_COMMAND_VOTES;
    if (isWastingVotes(queue)
        || group.openVoteCount >= maxGroupVoteCount
        || group.closedVoteBytes > OrderingLimits.MAX_CLOSED_VOTE_BYTES - closedVoteBytes) {
      setVote(pending, Vote.EXCLUDED);
      return;
    }
    setVote(pending, Vote.OPEN);
    voter.addVote(pending.signed.digest(), pending.signed.body());
    context.getCounters().increment(ReplicaCounter.DIRECT_VOTES);
  }

  void setVote(PendingRequest pending, Vote vote) {
    int change = (vote == Vote.OPEN ? 1 : 0) - (pending.vote == Vote.OPEN ? 1 : 0);
    openVoteCount += change;
    groups.getGroup(pending.signed).voteUsage.openVoteCount += change;
    pending.queue.openVoteCount += change;
    pending.vote = vote;
  }

  /** Frees the room of a request that leaves the pool. */
  void closeVote(PendingRequest pending) {
    if (pending.vote == Vote.OPEN) {
      voter.closeVote(pending.signed.digest());
      pending.queue.closedVoteNanos = context.getPorts().clock().getAsLong();
      closedVotes.charge(OrderingLimits.CLOSED_VOTE_COST_NANOS, pending.queue.closedVoteNanos);
      closedVoteBytes += pending.getByteCount();
      groups.getGroup(pending.signed).voteUsage.closedVoteBytes += pending.getByteCount();
      setVote(pending, Vote.NONE);
    }
  }

  void handleVoid() {

    closedVoteBytes = 0;
    groups.getGroups().forEach(group -> group.voteUsage.closedVoteBytes = 0);
  }

  /**
   * The wormhole delays all votes of a member that casts too many which never commit. So near that
   * limit, the clients that have just caused one get no direct vote.
   */
  private boolean isWastingVotes(ClientQueue queue) {
    if (queue.closedVoteNanos == CostRateLimiter.NEVER) {
      return false;
    }
    long nowNanos = context.getPorts().clock().getAsLong();
    return closedVotes.getReadyNanos() > nowNanos
        && nowNanos - queue.closedVoteNanos < OrderingLimits.MAX_DELAY_NANOS;
  }

  /** Returns the room that is reserved for records. A displaced record's vote is repeated. */
  private int getRecordVoteCount() {
    return Math.min(
        groups.getGroups().size() * OrderingLimits.MAX_OPEN_RECORDS,
        OrderingLimits.MAX_OPEN_DIRECT_VOTES / 4);
  }
}
