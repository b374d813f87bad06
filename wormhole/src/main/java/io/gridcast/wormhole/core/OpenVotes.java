package io.gridcast.wormhole.core;

import io.gridcast.base.Digest;
import io.gridcast.base.TokenBucket;
import io.gridcast.wormhole.api.Budgets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** One incarnation's newest votes, which its host repeats until they commit or are voided. */
final class OpenVotes {
  /** The wait after each send, in retransmission times. A vote that outlasts two rarely commits. */
  private static final int[] BACKOFF_FACTORS = {1, 2, 16, 128};

  /** Under overload every commit is late, and unlimited repetitions would multiply the load. */
  private static final int REPEATS_PER_SECOND = 50;

  private static final int REPEAT_BURST = 32;

  private static final class OpenVote {
    final Command.Batch batch;
    long dueAtNanos = Long.MIN_VALUE;
    boolean removed;

    OpenVote(Command.Batch batch) {
      this.batch = batch;
    }
  }

  private final ReportOutbox outbox;
  private final TokenBucket voteBudget;

  /** Each commit returns a token. A void or a new coordinator returns those of the open votes. */
  private final TokenBucket uncommittedBudget;

  private final TokenBucket repeatBudget;
  private final Map<Digest, OpenVote> votes = new LinkedHashMap<>();

  /** By the number of sends, and each in the order of its due times. */
  private final List<Deque<OpenVote>> queues = new ArrayList<>();

  private long repeatAtNanos = Long.MAX_VALUE;

  OpenVotes(ReportOutbox outbox, long nowNanos) {
    this.outbox = outbox;
    voteBudget = new TokenBucket(outbox.votesPerSecond, Budgets.VOTE_BURST, nowNanos);
    uncommittedBudget =
        new TokenBucket(Budgets.UNCOMMITTED_VOTES_PER_SECOND, Budgets.MAX_OPEN_VOTES, nowNanos);
    repeatBudget = new TokenBucket(REPEATS_PER_SECOND, REPEAT_BURST, nowNanos);
    for (int sendCount = 0; sendCount <= BACKOFF_FACTORS.length; sendCount++) {
      queues.add(new ArrayDeque<>());
    }
  }

  /** Takes an open vote. A second one for a digest is sent at once, like the first. */
  void addVote(Command.Batch batch) {
    OpenVote previous = votes.get(batch.digest());
    if (previous != null && previous.dueAtNanos == Long.MIN_VALUE && previous.batch.equals(batch)) {
      return;
    }
    uncommittedBudget.returnTokens(previous == null || previous.batch.equals(batch) ? 0 : 1);
    removeVote(batch.digest());
    if (votes.size() == Budgets.MAX_OPEN_VOTES) {
      removeVote(votes.keySet().iterator().next());
    }
    OpenVote vote = new OpenVote(batch);
    votes.put(batch.digest(), vote);
    queues.get(0).add(vote);
  }

  void onCommitted(Digest digest) {
    removeVote(digest);
    uncommittedBudget.returnTokens(1);
  }

  private void removeVote(Digest digest) {
    OpenVote vote = votes.remove(digest);
    if (vote != null) {
      vote.removed = true;
    }
  }

  /** Has no lambda, whose first use would be linked during a failover. */
  void resendAll() {
    for (Deque<OpenVote> queue : queues) {
      queue.clear();
    }
    uncommittedBudget.returnTokens(votes.size());
    queues.get(0).addAll(votes.values());
    for (OpenVote vote : votes.values()) {
      vote.dueAtNanos = Long.MIN_VALUE;
    }
  }

  /** Returns when to call again. */
  long sendDueVotes(ShardState shard, long nowNanos) {
    long deadlineNanos = sendQueue(0, shard, nowNanos);
    if (nowNanos >= repeatAtNanos) {
      repeatAtNanos = Long.MAX_VALUE;
      for (int sendCount = 1; sendCount < queues.size(); sendCount++) {
        long dueAtNanos = sendQueue(sendCount, shard, nowNanos);
        repeatAtNanos = Math.min(repeatAtNanos, dueAtNanos);
      }
    }
    return votes.isEmpty() ? Long.MAX_VALUE : Math.min(deadlineNanos, repeatAtNanos);
  }

  /** Returns when the queue's next vote can be sent. */
  private long sendQueue(int sendCount, ShardState shard, long nowNanos) {
    Deque<OpenVote> queue = queues.get(sendCount);
    TokenBucket budget = sendCount == 0 ? voteBudget : repeatBudget;
    int backoffIndex = Math.min(sendCount, BACKOFF_FACTORS.length - 1);
    boolean isLastQueue = sendCount == BACKOFF_FACTORS.length;
    // Old votes leave half of the burst to first repetitions.
    int requiredTokens = sendCount > 1 ? REPEAT_BURST / 2 : 1;
    for (; !queue.isEmpty(); queue.removeFirst()) {
      OpenVote vote = queue.getFirst();
      if (vote.removed) {
        continue;
      }
      if (!shard.history.isOpen(vote.batch)) {
        removeVote(vote.batch.digest());
        uncommittedBudget.returnTokens(1);
      } else if (nowNanos < vote.dueAtNanos) {
        return vote.dueAtNanos;
      } else {
        boolean sent =
            budget.getWaitNanos(requiredTokens, nowNanos) == 0
                && (sendCount > 0 || uncommittedBudget.getWaitNanos(1, nowNanos) == 0)
                && outbox.trySend(vote.batch);
        if (!sent && (sendCount == 0 || isLastQueue)) {
          return nowNanos + (isLastQueue ? outbox.retransmitNanos * 8 : outbox.retransmitNanos / 8);
        }
        // An early repetition over budget loses its turn, so that no backlog delays a newer vote's.
        budget.take(sent ? 1 : 0, nowNanos);
        uncommittedBudget.take(sendCount == 0 ? 1 : 0, nowNanos);
        vote.dueAtNanos = nowNanos + outbox.retransmitNanos * BACKOFF_FACTORS[backoffIndex];
        queues.get(backoffIndex + 1).add(vote);
        repeatAtNanos = Math.min(repeatAtNanos, vote.dueAtNanos);
      }
    }
    return Long.MAX_VALUE;
  }
}
