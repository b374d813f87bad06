package io.gridcast.replica.ordering;

import io.gridcast.api.ClientId;
import io.gridcast.protocol.Batch;
import io.gridcast.protocol.Credential;
import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.protocol.Request;
import io.gridcast.protocol.RosterUpdate;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.replica.ReplicaContext;
import io.gridcast.replica.ordering.PendingRequest.State;
import io.gridcast.replica.ordering.PendingRequest.Vote;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Takes each request of one group from its arrival to a direct vote or to a proposal. */
public final class GroupOrdering {
  final RequestPool pool;
  final ClientBudgets budgets;
  final BatchSelector selector;
  final DirectVoter.Usage voteUsage = new DirectVoter.Usage();

  private final ShardResources shard;
  private final GroupStatus status;
  private final ReplicaContext context;
  private final ProposalSchedule schedule;
  private final DirectVoter directVoter;
  private final RecordVoter recordVoter;
  private final BacklogGate.GroupGate gate;

  private final HostRevocations hostRevocations = new HostRevocations();

  /** The answered requests, against an equal share of the shard's rate of direct votes. */
  private final RateMeter requestRate = new RateMeter();

  private boolean isBusy;

  /** The requests that the entry being applied has answered. */
  private final List<SignedRequest> answeredRequests = new ArrayList<>();

  /** Those of them that this member has not admitted itself. */
  private final ArrayDeque<SignedRequest> unchargedRequests = new ArrayDeque<>();

  GroupOrdering(ShardResources shard, GroupStatus status) {
    this.shard = shard;
    this.status = status;
    context = shard.context;
    schedule = shard.schedule;
    directVoter = shard.directVoter;
    gate = shard.gate.new GroupGate(status);
    pool = new RequestPool(shard.requestIndex);
    budgets = new ClientBudgets(status.getGroup(), shard.contention, shard.bulkLimiter);
    selector = new BatchSelector(context.getSlot(), pool, budgets, status);
    recordVoter = new RecordVoter(context, shard.voter, shard.commits);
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

  public boolean isIssuerRetired(SignedRequest signed) {
    return shard.authenticator.isIssuerRetired(signed.request().credential());
  }

  public boolean isRevokedByHost(Credential credential) {
    return hostRevocations.isRevoked(credential);
  }

  /** Returns whether more requests may be read from the {@code linkCount} links of a client. */
  public boolean hasRoom(ClientId client, int linkCount, long nowNanos) {
    return budgets.getReadyNanos(client) <= nowNanos + OrderingLimits.MAX_READ_DEBT_NANOS
        && pool.hasRoom(client, linkCount);
  }

  /** Returns the time between the requests of {@code client} that its limit needs, or 0. */
  public long getRequestSpacingNanos(ClientId client, long nowNanos) {
    return budgets.getRequestSpacingNanos(client, nowNanos);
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
    if (shard.commits.offerBatch(signed.digest(), signed.body())) {
      directVoter.setVote(pending, Vote.COMMITTED);
    }
    advanceRequests(pending.queue.requests, nowNanos);
    return true;
  }

  /** Returns whether this member holds the request with that position, and has not answered it. */
  public boolean isPending(Credential credential, long session, long sequence) {
    Request header = new Request(credential, session, sequence, 0, 0, false, List.of());
    return pool.getRequests(credential.client()).stream()
        .anyMatch(pending -> pending.hasPosition(header, sequence));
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
    answeredRequests.add(signed);
    gate.recordApplied(signed, nowNanos);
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

  /** Follows the calls of {@link #handleOrdered} for this group's requests in {@code batch}. */
  public void handleApplied(Batch batch, long timestampMicros, long nowNanos) {
    // Charges count from the commit, so a member that applies a backlog sees no false debt.
    long commitNanos = TimeUnit.MICROSECONDS.toNanos(timestampMicros) + shard.clockOffsetNanos;
    while (!unchargedRequests.isEmpty()) {
      SignedRequest signed = unchargedRequests.remove();
      budgets.chargeClient(signed, commitNanos);
      ClientId client = signed.request().getClient();
      if (pool.isSoleRecipient(client)) {
        // Each sole recipient admits a whole burst before it learns of the others' requests.
        delayRequests(client, budgets.chargeSpread(signed, commitNanos), nowNanos);
      }
    }
    for (SignedRequest signed : answeredRequests) {
      budgets.chargeOrdered(signed, commitNanos);
    }
    int requestCount = 0;
    for (SignedRequest signed : batch.requests()) {
      if (isOwnRequest(signed)) {
        requestCount++;
        if (!batch.isDirect()) {
          budgets.chargeProposer(batch.proposer(), signed, commitNanos);
        }
      }
    }
    if (answeredRequests.size() < requestCount) {
      batch.requests().stream()
          .filter(this::isOwnRequest)
          .forEach(signed -> retryIfUnanswered(signed, batch, nowNanos));
    }
    measureLoad(TimeUnit.MICROSECONDS.toNanos(timestampMicros), nowNanos);
    answeredRequests.clear();
  }

  /** Returns how long this member's recent commits took. */
  public long getCommitNanos() {
    return Math.max(schedule.directTime.getNanos(), schedule.proposalTime.getNanos());
  }

  /** Returns whether the group's telemetry goes into proposals, without direct votes. */
  boolean isBusy() {
    return isBusy;
  }

  Backpressure getBackpressure() {
    return status.getBackpressure();
  }

  boolean canApply(SignedRequest signed) {
    return status.getSessions().getSequenceStatus(signed.request()).canApply();
  }

  boolean hasRevokedKey(SignedRequest signed) {
    return status.getSessions().isRevoked(signed.request().credential())
        || hostRevocations.rejectsRequest(signed)
        || isIssuerRetired(signed);
  }

  /** Serves the requests whose timers have expired. */
  void runTimers(long nowNanos) {
    for (PendingRequest pending;
        (pending = pool.findFirstTimer()) != null
            && context.isDue(pending.timerNanos, nowNanos); ) {
      if (pending.state == State.DELAYED) {
        advanceRequests(pending.queue.requests, nowNanos);
      } else {
        takeTurn(pending, status.getBacklogStartNanos(), nowNanos);
      }
    }
  }

  /** Follows the proposer's step of a poll, which may have deferred requests. */
  void finishPoll() {
    PendingRequest first = pool.findFirstTimer();
    context.pollBy(first == null ? Long.MAX_VALUE : first.timerNanos);
  }

  void runTick(long nowNanos) {
    for (PendingRequest pending : pool.listRequests()) {
      boolean isOld = nowNanos - pending.arrivalNanos > OrderingLimits.MAX_REQUEST_AGE_NANOS;
      if (!canApply(pending.signed)) {
        removeRequest(pending);
      } else if (isOld && pending.state != State.PROPOSED) {
        status.recordDroppedRequest(pending.signed, pending.arrivalNanos, nowNanos);
        removeRequest(pending);
      }
    }
    recordVoter.repeatOldVotes();
    pool.removeEmptyQueues();
    budgets.removeIdleBudgets(nowNanos);
  }

  private boolean isOwnRequest(SignedRequest signed) {
    return signed.request().credential().group() == status.getGroup();
  }

  private void measureLoad(long timestampNanos, long nowNanos) {
    int maxRequestsPerSecond = context.getSettings().maxDirectRequestsPerSecond();
    if (maxRequestsPerSecond == 0) {
      return;
    }
    List<GroupOrdering> groups = shard.groups.getGroups();
    long costNanos = TimeUnit.SECONDS.toNanos(answeredRequests.size()) / maxRequestsPerSecond;
    requestRate.addLoad(costNanos * groups.size(), timestampNanos);
    if (shard.requestRate.addLoad(costNanos, timestampNanos)) {
      groups.forEach(group -> group.updateBusy(nowNanos));
    }
    updateBusy(nowNanos);
  }

  /** The groups within an equal share fit the shard's rate together, so they keep direct votes. */
  private void updateBusy(long nowNanos) {
    if (isBusy != (shard.requestRate.isExceeded() && requestRate.isExceeded())) {
      isBusy = !isBusy;
      // Members saw these requests on both sides of the switch, so neither path may have a quorum.
      advanceRequests(pool.listRequests(), nowNanos);
      pool.listRequests().forEach(this::restartTimer);
    }
  }

  /** Takes the step that each request has waited for, where that is possible now. */
  void advanceRequests(List<PendingRequest> requests, long nowNanos) {
    for (int index = 0; index < requests.size(); index++) {
      PendingRequest pending = requests.get(index);
      if (pending.state == State.DELAYED) {
        admitRequest(pending, nowNanos);
      } else if (pending.state == State.EARLY
          && (pending.predecessor == null
              ? pending.isNext(status.getSessions())
              : pending.predecessor.state != State.EARLY)) {
        scheduleRequest(pending, nowNanos);
      } else {
        offerDirectVote(pending);
      }
    }
  }

  private void admitRequest(PendingRequest pending, long nowNanos) {
    if (!gate.tryPass(pending, nowNanos)) {
      pool.setState(pending, State.DELAYED, Long.MAX_VALUE);
      return;
    }
    long readyNanos =
        getBackpressure().admitsPending(pending) && !mayOverfillMemtable(pending)
            ? budgets.getAdmissionNanos(pending, nowNanos)
            : nowNanos + OrderingLimits.BACKPRESSURE_RETRY_NANOS;
    if (readyNanos <= nowNanos) {
      if (!pending.isCharged) {
        pending.queue.admitRequest(pending, nowNanos);
        budgets.chargeClient(pending.signed, nowNanos);
        status.handleAdmitted(pending.signed, nowNanos);
      }
      scheduleRequest(pending, nowNanos);
    } else if (pending.timerNanos <= nowNanos || pending.timerNanos == Long.MAX_VALUE) {
      pool.setState(pending, State.DELAYED, readyNanos);
    }
  }

  /** Even a small request can write much, and backpressure begins only after it has applied. */
  private boolean mayOverfillMemtable(PendingRequest pending) {
    return !pending.isCharged
        && pending.queue.hasFullLargeWindow()
        && pending.queue.commandCount == 0
        && status.hasLargeMemtable();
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
    } else if (!canApply(pending.signed) || isIssuerRetired(pending.signed)) {
      removeRequest(pending); // Its client's next retry gets the refusal.
    } else if (shard.authenticator.isAuthentic(pending.signed)) {
      selector.addRequest(pending, nowNanos);
    } else {
      context.getCounters().increment(ReplicaCounter.REJECTED_SIGNATURE);
      budgets.suspendClient(pending.queue.client, nowNanos);
      // The voters hold a proposal until it is obsolete, so it must stay in this member's window.
      pending.queue.requests.stream()
          .filter(other -> other.state != State.PROPOSED)
          .toList()
          .forEach(this::removeRequest);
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

  void handleVoid(long nowNanos) {
    recordVoter.handleVoid();
    for (PendingRequest pending : pool.listRequests()) {

      if (pending.isCarried) {
        pending.startNanos = nowNanos; // Its proposer starts again, which is no reason to hedge.
        pending.isCarried = false;
      }
      if (pending.vote == Vote.OPEN) {
        shard.voter.addVote(pending.signed.digest(), pending.signed.body());
      }
    }
  }

  private void removeRequest(PendingRequest pending) {
    gate.removeRequest(pending);
    directVoter.closeVote(pending);
    selector.removeRequest(pending);
    pool.removeRequest(pending);
  }
}
