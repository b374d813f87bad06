package io.gridcast.wormhole.core;

import io.gridcast.wormhole.api.Budgets;
import io.gridcast.wormhole.api.TokenBucket;
import io.gridcast.wormhole.api.WormholeCall.Vote;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** One incarnation's undecided votes, which its host forwards within budget and retransmits. */
final class OpenVotes {
  private static final int MAX_BACKOFF_SHIFT = 3;

  private static final class OpenVote {
    final Vote vote;
    long dueAtNanos = Long.MIN_VALUE;
    int sendCount;

    OpenVote(Vote vote) {
      this.vote = vote;
    }
  }

  private final ReportOutbox outbox;
  private final TokenBucket[] laneBudgets = new TokenBucket[Vote.DIRECT_LANE + 1];

  /** At most one for each position of each lane's window. */
  private final List<OpenVote> votes = new ArrayList<>();

  final DirectVotes directVotes;

  OpenVotes(ReportOutbox outbox, long nowNanos) {
    this.outbox = outbox;
    directVotes = new DirectVotes(outbox, nowNanos);
    Arrays.setAll(
        laneBudgets,
        lane -> new TokenBucket(Budgets.LANE_VOTES_PER_SECOND, Budgets.LANE_VOTE_BURST, nowNanos));
  }

  /** Keeps the first vote for each open number. Returns false for a second one. */
  boolean addVote(Vote vote) {
    for (OpenVote open : votes) {
      if (open.vote.viewNumber() == vote.viewNumber()
          && open.vote.lane() == vote.lane()
          && open.vote.number() == vote.number()) {
        return false;
      }
    }
    votes.add(new OpenVote(vote));
    return true;
  }

  void resendAll() {
    directVotes.resendAll();
    for (OpenVote open : votes) {
      open.dueAtNanos = Long.MIN_VALUE;
      open.sendCount = 0;
    }
  }

  /** Returns when to call again. */
  long sendDueVotes(GroupState group, long nowNanos) {
    votes.removeIf(open -> !group.isOpen(open.vote));
    long deadlineNanos = directVotes.sendDueVotes(group, nowNanos);
    for (OpenVote open : votes) {
      if (nowNanos >= open.dueAtNanos) {
        open.dueAtNanos = nowNanos + sendVote(group, open, nowNanos);
      }
      deadlineNanos = Math.min(deadlineNanos, open.dueAtNanos);
    }
    return deadlineNanos;
  }

  /** Returns the time until the next attempt. */
  private long sendVote(GroupState group, OpenVote open, long nowNanos) {
    TokenBucket budget = laneBudgets[open.vote.lane()];
    long waitNanos = budget.getWaitNanos(1, nowNanos);
    if (waitNanos > 0) {
      return waitNanos;
    }
    if (!outbox.trySend(new Command.Batch(group.id, open.vote))) {
      return outbox.retransmitNanos / 4;
    }
    budget.take(1, nowNanos);
    open.sendCount = Math.min(open.sendCount + 1, MAX_BACKOFF_SHIFT + 1);
    return outbox.retransmitNanos << (open.sendCount - 1);
  }
}
