package io.gridcast.replica.ordering;

import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.replica.ReplicaContext;
import io.gridcast.replica.ordering.PendingRequest.Vote;

/**
 * Votes for a request as a batch of its own. No proposer can delay it, and its signature needs no
 * check: a quorum includes a correct member, which has it from its client's own link.
 */
final class DirectVoter {
  private final ReplicaContext context;

  private final Voter voter;
  private final RecordVoter recordVoter;

  private int closedVoteBytes;
  private int openVoteCount;

  DirectVoter(ReplicaContext context, Voter voter, RecordVoter recordVoter) {
    this.recordVoter = recordVoter;
    this.context = context;

    this.voter = voter;
  }

  /** Votes for {@code pending}, or leaves it to a proposal if there is no room for the vote. */
  void offerRequest(PendingRequest pending) {
    ClientQueue queue = pending.queue;
    if (pending.vote != Vote.NONE) {
      return;
    }
    boolean hasSpareVotes = openVoteCount < OrderingLimits.MAX_OPEN_DIRECT_VOTES / 2;
    int maxCount =
        queue.commandCount > 0 && hasSpareVotes
            ? OrderingLimits.MAX_OPEN_COMMAND_VOTES
            : OrderingLimits.MAX_OPEN_BATCHES;
    if (queue.openVoteCount >= maxCount) {
      // One session's window soon frees a vote. Several sessions can keep all of them in use.
      if (queue.hasOpenVoteOutside(pending.signed.request().session())) {
        setVote(pending, Vote.EXCLUDED);
      }
      return;
    }
    int reservedCount =
        recordVoter.getReservedVoteCount()
            + (queue.commandCount > 0 ? 0 : OrderingLimits.RESERVED_COMMAND_VOTES);
    if (openVoteCount + reservedCount >= OrderingLimits.MAX_OPEN_DIRECT_VOTES
        || closedVoteBytes > OrderingLimits.MAX_CLOSED_VOTE_BYTES) {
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
    pending.queue.openVoteCount += change;
    pending.vote = vote;
  }

  /** Frees the room of a request that leaves the pool. */
  void closeVote(PendingRequest pending) {
    if (pending.vote == Vote.OPEN) {
      voter.closeVote(pending.signed.digest());
      closedVoteBytes += pending.getByteCount();
      setVote(pending, Vote.NONE);
    }
  }

  void handleVoid() {

    closedVoteBytes = 0;
  }
}
