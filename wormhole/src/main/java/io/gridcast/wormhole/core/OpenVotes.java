package io.gridcast.wormhole.core;

import io.gridcast.wormhole.api.Budgets;
import io.gridcast.wormhole.api.Digest;
import io.gridcast.wormhole.api.TokenBucket;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** One incarnation's newest votes, which its host repeats until they commit or are voided. */
final class OpenVotes {
  private static final int MAX_BACKOFF_SHIFT = 6;

  private static final class OpenVote {
    final Command.Batch vote;
    long dueAtNanos;
    int sendCount;

    OpenVote(Command.Batch vote) {
      this.vote = vote;
    }
  }

  private final ReportOutbox outbox;
  private final TokenBucket budget;
  private final Map<Digest, OpenVote> votes = new LinkedHashMap<>();

  /** These go before any repetition, so that votes which never commit delay no others. */
  private final Deque<OpenVote> unsentVotes = new ArrayDeque<>();

  private long repeatAtNanos = Long.MIN_VALUE;

  OpenVotes(ReportOutbox outbox, long nowNanos) {
    this.outbox = outbox;
    budget = new TokenBucket(outbox.votesPerSecond, Budgets.VOTE_BURST, nowNanos);
  }

  /** Takes an open vote. A second one for a digest replaces the first. */
  void addVote(Command.Batch vote) {
    removeVote(vote.digest());
    if (votes.size() == Budgets.MAX_OPEN_VOTES) {
      removeVote(votes.keySet().iterator().next());
    }
    OpenVote open = new OpenVote(vote);
    votes.put(vote.digest(), open);
    unsentVotes.add(open);
  }

  void removeVote(Digest digest) {
    OpenVote open = votes.remove(digest);
    if (open != null && open.sendCount == 0) {
      unsentVotes.remove(open);
    }
  }

  void resendAll() {
    unsentVotes.clear();
    for (OpenVote open : votes.values()) {
      open.sendCount = 0;
      unsentVotes.add(open);
    }
  }

  /** Returns when to call again. */
  long sendDueVotes(GroupState group, long nowNanos) {
    while (!unsentVotes.isEmpty()) {
      if (!trySendVote(group, unsentVotes.getFirst(), nowNanos)) {
        return nowNanos + outbox.retransmitNanos / 8;
      }
    }
    if (nowNanos >= repeatAtNanos && !votes.isEmpty()) {
      repeatAtNanos = nowNanos + outbox.retransmitNanos;
      for (OpenVote open : List.copyOf(votes.values())) {
        // Repetitions leave enough of the budget to vote for every open batch after a void.
        if (nowNanos >= open.dueAtNanos
            && budget.getWaitNanos(Budgets.MAX_OPEN_VOTES, nowNanos) == 0) {
          trySendVote(group, open, nowNanos);
        }
        repeatAtNanos = Math.min(repeatAtNanos, open.dueAtNanos);
      }
      repeatAtNanos = Math.max(repeatAtNanos, nowNanos + outbox.retransmitNanos / 8);
    }
    return votes.isEmpty() ? Long.MAX_VALUE : repeatAtNanos;
  }

  /** Sends the vote, or removes it if it is no longer open. Returns false if it has to wait. */
  private boolean trySendVote(GroupState group, OpenVote open, long nowNanos) {
    if (!group.history.isOpen(open.vote)) {
      removeVote(open.vote.digest());
      return true;
    }
    if (budget.getWaitNanos(1, nowNanos) > 0 || !outbox.trySend(open.vote)) {
      return false;
    }
    budget.take(1, nowNanos);
    unsentVotes.remove(open);
    open.dueAtNanos =
        nowNanos + (outbox.retransmitNanos << Math.min(open.sendCount++, MAX_BACKOFF_SHIFT));
    return true;
  }
}
