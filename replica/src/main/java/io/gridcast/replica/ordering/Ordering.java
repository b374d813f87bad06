package io.gridcast.replica.ordering;

import io.gridcast.api.ClientId;
import io.gridcast.base.Digest;
import io.gridcast.protocol.Batch;
import io.gridcast.protocol.Credential;
import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.protocol.RosterUpdate;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.replica.ReplicaContext;
import io.gridcast.replica.execution.Sessions;
import io.gridcast.replica.ordering.PendingRequest.State;
import io.gridcast.replica.ordering.PendingRequest.Vote;
import io.gridcast.replica.peers.Peers;
import io.gridcast.storage.StateCompaction;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.api.LogEntry;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Takes each request from its arrival to a committed batch, by direct votes or in a proposal. */
public final class Ordering {
  /** The batches that have committed since the last void, or earlier. */
  public interface Commits {
    /** Returns whether {@code batch} has committed, and stores it if it was missing. */
    boolean offerBatch(Digest digest, byte[] batch);
  }

  private final ReplicaContext context;
  private final Sessions sessions;
  private final Authenticator authenticator;
  private final Commits commits;
  private final BooleanSupplier isQueueFull;
  private final HostRevocations hostRevocations = new HostRevocations();
  private final RequestPool pool = new RequestPool();
  private final ClientBudgets budgets = new ClientBudgets();
  private final ProposalSchedule schedule;
  private final Voter voter;
  private final DirectVoter directVoter;
  private final ProposalVoter proposalVoter;
  private final RecordVoter recordVoter;
  private final CompactionVoter compactionVoter;
  private final BatchSelector selector;
  private final Proposer proposer;

  /** The local clock minus the agreed time, as of the newest entry. */
  private long clockOffsetNanos;

  /** The requests that the entry being applied has answered. */
  private int answeredCount;

  /** Those of them that this member has not admitted itself. */
  private final ArrayDeque<SignedRequest> unchargedRequests = new ArrayDeque<>();

  public Ordering(
      ReplicaContext context,
      Peers peers,
      Sessions sessions,
      Authenticator authenticator,
      Commits commits,
      BooleanSupplier isQueueFull) {
    this.isQueueFull = isQueueFull;
    this.context = context;
    this.sessions = sessions;
    this.authenticator = authenticator;
    this.commits = commits;
    schedule = new ProposalSchedule(context, peers);
    voter = new Voter(context);
    recordVoter = new RecordVoter(context, voter, commits);
    compactionVoter = new CompactionVoter(context, recordVoter);
    directVoter = new DirectVoter(context, voter, recordVoter);
    proposalVoter =
        new ProposalVoter(
            context,
            peers,
            pool,
            budgets,
            new ProposalValidator(pool, sessions, authenticator, hostRevocations),
            schedule,
            voter);
    selector = new BatchSelector(context.getSlot(), pool, budgets, sessions);
    proposer = new Proposer(context, peers, schedule, selector, voter, proposalVoter);
  }

  public RecordVoter getRecordVoter() {
    return recordVoter;
  }

  /** From now on, no proposal with a key that {@code updates} revoke gets a vote. */
  public void addHostUpdates(List<RosterUpdate> updates) {
    hostRevocations.addUpdates(updates);
    for (PendingRequest pending : pool.listRequests()) {
      // In one batch with its own revocation, it would have both refused for good.
      if (hostRevocations.rejectsRequest(pending.signed)) {
        removeRequest(pending);
      }
    }
  }

  public boolean isRevokedByHost(Credential credential) {
    return hostRevocations.isRevoked(credential);
  }

  /** Returns whether more requests may be read from the {@code linkCount} links of a client. */
  public boolean hasRoom(ClientId client, int linkCount, long nowNanos) {
    return budgets.getReadyNanos(client) <= nowNanos + OrderingLimits.MAX_READ_DEBT_NANOS
        && pool.hasRoom(client, linkCount);
  }

  /**
   * Takes a request that can apply, from its client's own link.
   *
   * @param isSoleRecipient whether too few members have it for direct votes, so that this member
   *     proposes it at once
   * @return false if it, or another body with its sequence number, is pending already
   */
  public boolean addRequest(SignedRequest signed, boolean isSoleRecipient, long nowNanos) {
    if (pool.findConflicting(signed) != null) {
      return false;
    }
    PendingRequest pending = pool.addRequest(signed, isSoleRecipient, nowNanos);
    if (commits.offerBatch(signed.digest(), signed.body())) {
      directVoter.setVote(pending, Vote.COMMITTED);
    }
    advanceRequests(pending.queue.requests, nowNanos);
    return true;
  }

  public void addProposal(int slot, byte[] batch, long nowNanos) {
    Digest digest = Digest.compute(batch);
    proposalVoter.addProposal(slot, batch, digest, commits.offerBatch(digest, batch), nowNanos);
  }

  /** Notes that the replica in {@code slot} lacks the committed batch with {@code digest}. */
  public void recordFetch(int slot, Digest digest, long nowNanos) {
    proposalVoter.recordFetch(slot, digest, nowNanos);
  }

  /** Takes an entry as it commits, and returns its batch if that is at hand. */
  public @Nullable EncodedBatch handleCommit(LogEntry entry, long nowNanos) {
    clockOffsetNanos = nowNanos - TimeUnit.MICROSECONDS.toNanos(entry.timestampMicros());
    if (voter.observeEntry(entry)) {
      handleVoid(nowNanos);
    }
    if (!(entry instanceof LogEntry.BatchCommitted commit)) {
      return null;
    }
    PendingRequest pending = pool.findRequest(commit.digest());
    if (pending == null) {
      recordVoter.handleCommit(commit.digest());
      EncodedBatch own = proposer.takeCommitted(commit.digest(), nowNanos);
      return own != null ? own : proposalVoter.takeCommitted(commit.digest());
    }
    if (pending.vote == Vote.OPEN) {
      schedule.directTime.addSample(nowNanos - pending.startNanos);
    }
    directVoter.setVote(pending, Vote.COMMITTED);
    return EncodedBatch.createDirect(pending.signed);
  }

  /** Takes the checkpoint that precedes the first entry. */
  public void startFrom(Checkpoint checkpoint) {
    voter.startFrom(checkpoint);
  }

  /** Delays {@code client}'s next requests by the work that applying its last one took. */
  public void chargeWork(ClientId client, long workNanos, long nowNanos) {
    // Work is known only afterwards, so all of its sessions' windows may be admitted already.
    delayRequests(client, budgets.chargeWork(client, workNanos, nowNanos), nowNanos);
  }

  private void delayRequests(ClientId client, long readyNanos, long nowNanos) {
    if (readyNanos <= nowNanos) {
      return;
    }
    for (PendingRequest pending : pool.getRequests(client)) {
      if (pending.state == State.SCHEDULED || pending.state == State.DUE) {
        selector.removeRequest(pending);
        pool.setState(pending, State.DELAYED, readyNanos);
      }
    }
  }

  /** Removes an ordered request. Returns how long it was pending, or -1 if it was not. */
  public long handleOrdered(SignedRequest signed, long nowNanos) {
    answeredCount++;
    budgets.recordAnswered(signed, nowNanos);
    PendingRequest pending = pool.findConflicting(signed);
    if (pending == null || !pending.isCharged || !pending.signed.digest().equals(signed.digest())) {
      unchargedRequests.add(signed);
    }
    if (pending != null) {
      removeRequest(pending);
    }
    advanceRequests(pool.getRequests(signed.request().getClient()), nowNanos);
    return pending == null ? -1 : nowNanos - pending.arrivalNanos;
  }

  /** Follows the calls of {@link #handleOrdered} for the requests of {@code batch}. */
  public void handleApplied(Batch batch, long timestampMicros, long nowNanos) {
    // Charges count from the commit, so a member that applies a backlog sees no false debt.
    long commitNanos = TimeUnit.MICROSECONDS.toNanos(timestampMicros) + clockOffsetNanos;
    while (!unchargedRequests.isEmpty()) {
      SignedRequest signed = unchargedRequests.remove();
      budgets.chargeClient(signed, commitNanos);
      ClientId client = signed.request().getClient();
      if (pool.isSoleRecipient(client)) {
        // Each sole recipient admits a whole burst before it learns of the others' requests.
        delayRequests(client, budgets.chargeSpread(signed, commitNanos), nowNanos);
      }
    }
    if (!batch.isDirect()) {
      proposalVoter.addLateCredit(batch.proposer());
      proposalVoter.chargeProposal(batch, commitNanos);
    }
    if (answeredCount < batch.requests().size()) {
      batch.requests().forEach(signed -> retryIfUnanswered(signed, batch, nowNanos));
    }
    if (schedule.countAnswered(answeredCount, timestampMicros)) {
      // Members saw these requests on both sides of the switch, so neither path may have a quorum.
      advanceRequests(pool.listRequests(), nowNanos);
      pool.listRequests().forEach(this::restartTimer);
    }
    answeredCount = 0;
  }

  /**
   * Proposes and votes.
   *
   * @param backlogStartNanos when the oldest unapplied entry arrived, or {@code Long.MAX_VALUE}
   */
  public void poll(long backlogStartNanos, long nowNanos) {
    for (PendingRequest pending;
        (pending = pool.findFirstTimer()) != null
            && context.isDue(pending.timerNanos, nowNanos); ) {
      if (pending.state == State.DELAYED) {
        advanceRequests(pending.queue.requests, nowNanos);
      } else {
        takeTurn(pending, backlogStartNanos, nowNanos);
      }
    }
    Backpressure backpressure = getBackpressure();
    if (backpressure == Backpressure.NONE || selector.hasAdmittedRequest(backpressure)) {
      proposer.proposeBatches(nowNanos);
    }
    PendingRequest first = pool.findFirstTimer(); // A selection may have deferred it.
    context.pollBy(first == null ? Long.MAX_VALUE : first.timerNanos);
    if (backpressure != Backpressure.FULL) {
      proposalVoter.addVotes(backpressure, nowNanos);
    }
    compactionVoter.addVote(nowNanos);
    voter.sendVotes();
  }

  public void runTick(long nowNanos) {
    for (PendingRequest pending : pool.listRequests()) {
      boolean isOld = nowNanos - pending.arrivalNanos > OrderingLimits.MAX_REQUEST_AGE_NANOS;
      if ((isOld && pending.state != State.PROPOSED) || !canApply(pending)) {
        removeRequest(pending);
      }
    }
    recordVoter.repeatOldVotes();
    pool.removeEmptyQueues();
    budgets.removeIdleBudgets(nowNanos);
    schedule.directTime.decayIfIdle();
    schedule.proposalTime.decayIfIdle();
  }

  /** Returns whether a vote for {@code digest} may still commit, so that its batch must be kept. */
  public boolean hasOpenVote(Digest digest) {
    return pool.findRequest(digest) != null
        || voter.hasClosedVote(digest)
        || proposalVoter.isOpen(digest)
        || proposer.isOpen(digest)
        || recordVoter.isOpen(digest);
  }

  /** Returns whether a proposal of this member holds a request that is still unanswered. */
  public boolean awaitsCommit() {
    return proposer.awaitsCommit();
  }

  /** Returns how long this member's recent commits took. */
  public long getCommitNanos() {
    return Math.max(schedule.directTime.getNanos(), schedule.proposalTime.getNanos());
  }

  /** Returns the same without the distance between hosts. */
  public long getLoadNanos() {
    return Math.max(
        schedule.getLocalNanos(schedule.directTime), schedule.getLocalNanos(schedule.proposalTime));
  }

  private Backpressure getBackpressure() {
    StateCompaction compaction = context.getPorts().stateStore();
    if (isQueueFull.getAsBoolean() || compaction.isWriteReserveExhausted()) {
      return Backpressure.FULL;
    }
    return compaction.isWriteThrottled() ? Backpressure.PRIORITY_ONLY : Backpressure.NONE;
  }

  /** Takes the step that each request has waited for, where that is possible now. */
  private void advanceRequests(List<PendingRequest> requests, long nowNanos) {
    for (int index = 0; index < requests.size(); index++) {
      PendingRequest pending = requests.get(index);
      if (pending.state == State.DELAYED) {
        admitRequest(pending, nowNanos);
      } else if (pending.state == State.EARLY
          && (pending.predecessor == null
              ? pending.isNext(sessions)
              : pending.predecessor.state != State.EARLY)) {
        scheduleRequest(pending, nowNanos);
      } else {
        offerDirectVote(pending);
      }
    }
  }

  private void admitRequest(PendingRequest pending, long nowNanos) {
    long readyNanos =
        getBackpressure().admitsPending(pending)
            ? budgets.getReadyNanos(pending.queue.client)
            : nowNanos + OrderingLimits.BACKPRESSURE_RETRY_NANOS;
    if (readyNanos <= nowNanos) {
      if (!pending.isCharged) {
        pending.isCharged = true;
        budgets.chargeClient(pending.signed, nowNanos);
      }
      scheduleRequest(pending, nowNanos);
    } else if (pending.timerNanos <= nowNanos || pending.timerNanos == Long.MAX_VALUE) {
      pool.setState(pending, State.DELAYED, readyNanos);
    }
  }

  private void scheduleRequest(PendingRequest pending, long nowNanos) {
    pending.startNanos = nowNanos;
    pending.state = State.SCHEDULED;
    offerDirectVote(pending);
    restartTimer(pending);
  }

  private void offerDirectVote(PendingRequest pending) {
    if (schedule.isDirect(pending) && getBackpressure().admitsPending(pending)) {
      directVoter.offerRequest(pending);
    }
  }

  /** The rank is computed only if this timer expires, which keeps it off the fault-free path. */
  private void restartTimer(PendingRequest pending) {
    if (pending.state == State.SCHEDULED) {
      pool.setState(pending, State.SCHEDULED, schedule.getFirstTurnNanos(pending));
    }
  }

  /** Queues {@code pending} for a proposal if it is this member's turn by the current delays. */
  private void takeTurn(PendingRequest pending, long backlogStartNanos, long nowNanos) {
    long turnNanos = schedule.getOwnTurnNanos(pending, nowNanos);
    if (turnNanos > nowNanos) {
      pool.setState(pending, State.SCHEDULED, turnNanos);
    } else if (turnNanos > Math.max(pending.startNanos, backlogStartNanos)) {
      // An unapplied entry may hold it, and a hedge would add to the load that delays that entry.
      pool.setState(
          pending,
          State.SCHEDULED,
          nowNanos + context.getSettings().hedgeDelayNanos() + (nowNanos - turnNanos) / 2);
    } else if (!canApply(pending)) {
      removeRequest(pending); // Its client's next retry gets the refusal.
    } else if (authenticator.isAuthentic(pending.signed)) {
      selector.addRequest(pending, nowNanos);
    } else {
      context.getCounters().increment(ReplicaCounter.REJECTED_SIGNATURE);
      budgets.suspendClient(pending.queue.client, nowNanos);
      List.copyOf(pending.queue.requests).forEach(this::removeRequest);
    }
  }

  /** Handles a request that {@code batch} has committed before its predecessor. */
  private void retryIfUnanswered(SignedRequest signed, Batch batch, long nowNanos) {
    PendingRequest pending = pool.findRequest(signed.digest());
    if (pending == null) {
      return;
    }
    pending.isCarried = false;
    if (batch.isDirect()) {
      directVoter.setVote(pending, Vote.EXCLUDED); // The tally decides a digest only once.
      restartTimer(pending);
    } else if (batch.proposer() == context.getSlot() && pending.state == State.PROPOSED) {
      scheduleRequest(pending, nowNanos);
    }
  }

  private void handleVoid(long nowNanos) {
    recordVoter.handleVoid();
    directVoter.handleVoid();
    proposalVoter.handleVoid();
    proposer.handleVoid(nowNanos);
    for (PendingRequest pending : pool.listRequests()) {

      if (pending.isCarried) {
        pending.startNanos = nowNanos; // Its proposer starts again, which is no reason to hedge.
        pending.isCarried = false;
      }
      if (pending.vote == Vote.OPEN) {
        voter.addVote(pending.signed.digest(), pending.signed.body());
      }
    }
  }

  private boolean canApply(PendingRequest pending) {
    return sessions.getSequenceStatus(pending.signed.request()).canApply();
  }

  private void removeRequest(PendingRequest pending) {
    directVoter.closeVote(pending);
    selector.removeRequest(pending);
    pool.removeRequest(pending);
  }
}
