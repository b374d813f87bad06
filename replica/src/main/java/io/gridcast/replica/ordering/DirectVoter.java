package io.gridcast.replica.ordering;

import io.gridcast.api.ClientId;
import io.gridcast.protocol.Batch;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.protocol.Request;
import io.gridcast.replica.ReplicaContext;
import io.gridcast.replica.execution.Sessions;
import io.gridcast.wormhole.api.Budgets;
import io.gridcast.wormhole.api.Digest;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.TokenBucket;
import io.gridcast.wormhole.api.WormholeCall.Vote;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The fast path of a lightly loaded group: it votes for a request as it arrives from its client, as
 * a batch of its own, with no proposer. It is best effort. A request that does not commit in time
 * goes to the lanes.
 */
public final class DirectVoter {
  /** Below the wormhole's budget, which drops the excess. */
  private static final int VOTES_PER_SECOND = Budgets.LANE_VOTES_PER_SECOND * 9 / 10;

  private static final int VOTE_BURST = Budgets.LANE_VOTE_BURST * 3 / 4;

  /** Bounds {@code votedDigests} while the group commits no checkpoint. */
  private static final int MAX_VOTES_PER_CHECKPOINT = 2 * Budgets.CHECKPOINT_INTERVAL_ENTRIES;

  private static final long CANDIDATE_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The part of {@code VOTE_BURST} that only commands may use. */
  private static final int RESERVED_VOTES = 8;

  private static final int MAX_PRIORITY_BYTES = 128 * 1024;

  /** A request that has not committed directly. */
  private static final class Candidate {
    final RequestPool.Entry entry;
    final ProposedBatch batch;
    final long offeredNanos;

    /** When to vote, or {@code Long.MAX_VALUE} after the vote. */
    long dueNanos;

    boolean isProbe;
    boolean isStandby;

    Candidate(RequestPool.Entry entry, long offeredNanos) {
      this.entry = entry;
      this.offeredNanos = offeredNanos;
      batch =
          new ProposedBatch(
              new Batch(List.of(entry.signed)), Batch.HEADER_BYTES + entry.signed.getEncodedSize());
    }

    boolean isFrom(ClientId client) {
      return entry.signed.request().getClient().equals(client);
    }

    boolean isObsolete(long nowNanos) {
      return nowNanos - entry.arrivalNanos > CANDIDATE_LIFETIME_NANOS
          || entry.sighting.answeredNanos != Long.MAX_VALUE;
    }
  }

  private final ReplicaContext context;
  private final RequestPool pool;
  private final Sessions sessions;
  private final Predicate<ProposedBatch> storeIfMissing;
  private final DirectVotePolicy policy;
  private final TokenBucket budget;
  private final Map<Digest, Candidate> candidates = new LinkedHashMap<>();

  /** A vote may commit, even twice, until a view or a checkpoint voids it. */
  private final Set<Digest> votedDigests = new HashSet<>();

  private long checkpointIndex;
  private long nextDueNanos = Long.MAX_VALUE;

  /** {@code storeIfMissing} returns whether the batch has committed before it arrived. */
  public DirectVoter(
      ReplicaContext context,
      DirectVotePolicy policy,
      RequestPool pool,
      Sessions sessions,
      Predicate<ProposedBatch> storeIfMissing) {
    this.context = context;
    this.pool = pool;
    this.sessions = sessions;
    this.storeIfMissing = storeIfMissing;
    this.policy = policy;
    budget = new TokenBucket(VOTES_PER_SECOND, VOTE_BURST, context.getPorts().clock().getAsLong());
  }

  /** Returns the batch of a direct commit, if its request has arrived. */
  public @Nullable ProposedBatch takeCommitted(Digest digest, long nowNanos) {
    Candidate candidate = candidates.remove(digest);
    if (candidate == null) {
      return null;
    }
    if (candidate.isProbe) {
      policy.recordProbe(nowNanos - candidate.offeredNanos);
    } else if (candidate.isStandby && candidate.dueNanos == Long.MAX_VALUE) {
      policy.recordOverdueCommit();
    }
    markCommitted(candidate.entry, nowNanos);
    if (candidates.isEmpty()) {
      nextDueNanos = Long.MAX_VALUE;
    }
    return candidate.batch;
  }

  /** Repeats the votes that {@code entry} has voided, if it is a view or a checkpoint. */
  public void observeEntry(LogEntry entry, long nowNanos) {
    if (entry instanceof LogEntry.CheckpointCommitted commit) {
      checkpointIndex = commit.checkpoint().index();
    } else if (!(entry instanceof LogEntry.ViewCommitted)) {
      return;
    }
    votedDigests.clear();
    for (Candidate candidate : candidates.values()) {
      candidate.dueNanos = nowNanos;
      candidate.isStandby = false;
      nextDueNanos = nowNanos;
    }
  }

  /** Returns whether a vote for {@code digest} may still commit, so that its batch must be kept. */
  public boolean isOpen(Digest digest) {
    return votedDigests.contains(digest);
  }

  /**
   * Takes a request if it qualifies, and then keeps the lanes from proposing it for a time. A
   * command gets direct votes at any load, but then races with its lane.
   */
  void offerRequest(RequestPool.Entry entry, long nowNanos) {
    boolean hasPriority = RequestCosts.hasPriority(entry.signed);
    if (hasPriority) {
      // It applies only after the earlier requests of its session.
      for (RequestPool.Entry earlier : pool.getEntries(entry.signed.request().getClient())) {
        if (!earlier.isCandidate && earlier.precedes(entry.signed.request())) {
          addCandidate(earlier, true, nowNanos);
        }
      }
    }
    addCandidate(entry, hasPriority, nowNanos);
  }

  private void addCandidate(RequestPool.Entry entry, boolean hasPriority, long nowNanos) {
    boolean replacesLanes = policy.isEnabled(nowNanos) && isEligible(entry, nowNanos);
    if (!replacesLanes && !(hasPriority && mayRaceLane(entry, nowNanos))) {
      return;
    }
    entry.isCandidate = true;
    Candidate candidate = new Candidate(entry, nowNanos);
    if (!entry.sighting.isCharged) {
      entry.sighting.isCharged = true;
      pool.getBudgets().chargeClient(entry.signed, nowNanos);
    }
    if (storeIfMissing.test(candidate.batch)) {
      entry.sighting.isDirect = replacesLanes;
      markCommitted(entry, nowNanos);
    } else if (budget.getWaitNanos(hasPriority ? 1 : 1 + RESERVED_VOTES, nowNanos) > 0) {
      suspendVoting(nowNanos);
    } else {
      budget.take(1, nowNanos);
      if (replacesLanes) {
        entry.sighting.isDirect = true;
        entry.proposeFromNanos = entry.arrivalNanos + policy.getTimeoutNanos();
      }
      candidate.isProbe = hasPriority || policy.isProbe(entry.signed);
      scheduleVote(candidate, nowNanos);
    }
  }

  private void scheduleVote(Candidate candidate, long nowNanos) {
    Request request = candidate.entry.signed.request();
    candidate.dueNanos =
        nowNanos
            + (candidate.isProbe ? 0 : policy.takeStandbyNanos(request, nowNanos));
    candidate.isStandby = candidate.dueNanos > nowNanos;
    nextDueNanos = Math.min(nextDueNanos, candidate.dueNanos);
    for (Candidate earlier : candidates.values()) {
      // A request that overtakes its predecessor commits without effect.
      if (earlier.dueNanos != Long.MAX_VALUE
          && earlier.dueNanos > candidate.dueNanos
          && earlier.isFrom(request.getClient())) {
        earlier.dueNanos = candidate.dueNanos;
        earlier.isStandby = false;
      }
    }
    candidates.put(candidate.batch.getDigest(), candidate);
  }

  /**
   * A burst exhausts the budget before the log shows its load. Members would then vote for
   * different subsets of the requests, and each of those would wait for the timeout.
   */
  private void suspendVoting(long nowNanos) {
    policy.suspendVoting(nowNanos);
    for (Candidate candidate : candidates.values()) {
      candidate.entry.proposeFromNanos = Math.min(candidate.entry.proposeFromNanos, nowNanos);
      candidate.entry.sighting.isDirect = false;
    }
  }

  private boolean mayRaceLane(RequestPool.Entry entry, long nowNanos) {
    Request request = entry.signed.request();
    return context.getSettings().maxDirectRequestsPerSecond() > 0
        && entry.signed.getEncodedSize() <= MAX_PRIORITY_BYTES
        && isWithinLimits(request.getClient(), nowNanos)
        && sessions.getSequenceStatus(request).canApply();
  }

  /** Appends the batches that are due, and adds their votes, which must follow a sync. */
  void collectVotes(List<Vote> votes, long nowNanos) {
    if (!context.isDue(nextDueNanos, nowNanos)) {
      return;
    }
    nextDueNanos = Long.MAX_VALUE;
    for (Iterator<Candidate> pending = candidates.values().iterator(); pending.hasNext(); ) {
      Candidate candidate = pending.next();
      if (candidate.isObsolete(nowNanos)) {
        pending.remove();
      } else if (!context.isDue(candidate.dueNanos, nowNanos)) {
        nextDueNanos = Math.min(nextDueNanos, candidate.dueNanos);
      } else if (votedDigests.size() < MAX_VOTES_PER_CHECKPOINT) {
        Digest digest = candidate.batch.getDigest();
        candidate.dueNanos = Long.MAX_VALUE;
        context.getPorts().batchLog().append(digest, candidate.batch.getBytes());
        votedDigests.add(digest);
        context.getCounters().increment(ReplicaCounter.DIRECT_VOTES);
        votes.add(new Vote(context.getView().number(), Vote.DIRECT_LANE, checkpointIndex, digest));
      }
    }
  }

  /** Normally it is answered next. If it has overtaken its predecessor, a lane carries it again. */
  private void markCommitted(RequestPool.Entry entry, long nowNanos) {
    entry.sighting.hasCommittedDirectly = true;
    entry.proposeFromNanos = nowNanos + context.getSettings().hedgeDelayNanos();
  }

  /**
   * Its signature needs no check: a quorum includes a correct member, which has the request from
   * its client's own link.
   */
  private boolean isEligible(RequestPool.Entry entry, long nowNanos) {
    Request request = entry.signed.request();
    List<RequestPool.Entry> pending = pool.getEntries(request.getClient());
    if (!RequestCosts.isLight(entry.signed)
        || pending.size() > Limits.SESSION_WINDOW
        || !isWithinLimits(request.getClient(), nowNanos)) {
      return false;
    }
    Sessions.SequenceStatus status = sessions.getSequenceStatus(request);
    return status == Sessions.SequenceStatus.NEXT
        || (status == Sessions.SequenceStatus.EARLY
            && followsDirectRequest(request, pending, nowNanos));
  }

  /** Requests that never commit would otherwise let a few clients use up {@code budget}. */
  private boolean isWithinLimits(ClientId client, long nowNanos) {
    int count = 0;
    for (Candidate candidate : candidates.values()) {
      count += !candidate.isObsolete(nowNanos) && candidate.isFrom(client) ? 1 : 0;
    }
    return count < Limits.SESSION_WINDOW && pool.getBudgets().getReadyNanos(client) <= nowNanos;
  }

  /** Behind a request that is bound for a lane, it would commit too early. */
  private boolean followsDirectRequest(
      Request request, List<RequestPool.Entry> pending, long nowNanos) {
    for (RequestPool.Entry earlier : pending) {
      if (earlier.hasPosition(request, request.sequence() - 1)) {
        boolean hasOvertaken =
            earlier.sighting.hasCommittedDirectly
                && sessions.getSequenceStatus(earlier.signed.request())
                    == Sessions.SequenceStatus.EARLY;
        return earlier.sighting.isDirect && !hasOvertaken && earlier.proposeFromNanos > nowNanos;
      }
    }
    return false;
  }
}
