package io.gridcast.replica.ordering;

import io.gridcast.api.ClientId;
import io.gridcast.protocol.Batch;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.PeerFrame;
import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.replica.ReplicaContext;
import io.gridcast.replica.execution.Sessions;
import io.gridcast.replica.peers.Peers;
import io.gridcast.wormhole.api.Budgets;
import io.gridcast.wormhole.api.TokenBucket;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Runs this replica's own lane: paces its batches, and retransmits them until they are decided. */
public final class Proposer {
  /** Below the voters' budget, so that a correct lane never waits at a wormhole. */
  private static final int BATCHES_PER_SECOND = Budgets.LANE_VOTES_PER_SECOND * 4 / 5;

  private static final int BATCH_BURST = 8;

  /** Queueing below this, as beside a state transfer, is not worth delaying a lone request for. */
  private static final int OVERLOAD_HEDGE_DELAYS = 3;

  private static final long MAX_SPACING_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

  /** With one more batch of any size, this fits the buffer that each voter has for the lane. */
  private static final int MAX_OPEN_BYTES =
      Lane.MAX_BUFFERED_BYTES / 2 - Limits.MAX_BATCH_BYTES / 2;

  private static final long MIN_RETRANSMIT_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
  private static final long MAX_RETRANSMIT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final int RETRANSMIT_NANOS_PER_BYTE = 100;

  private record OpenBatch(
      byte[] frame, List<RequestPool.Entry> entries, boolean isHedge, long proposedNanos) {}

  private final ReplicaContext context;
  private final Peers peers;
  private final RequestPool pool;
  private final Voter voter;
  private final DirectVoter directVoter;
  private final Lane lane;
  private final HedgePolicy hedgePolicy;
  private final BatchSelector selector;
  private final TokenBucket pacing;
  private final TokenBucket retransmitBudget;
  private final ArrayDeque<OpenBatch> openBatches = new ArrayDeque<>();

  private long nextSelectionNanos = Long.MAX_VALUE;
  private boolean wasFull;
  private long lastProposedNanos = Long.MIN_VALUE;
  private long retransmittedNanos = Long.MIN_VALUE;

  public Proposer(
      ReplicaContext context,
      Peers peers,
      RequestPool pool,
      Voter voter,
      DirectVoter directVoter,
      Sessions sessions,
      Authenticator authenticator) {
    this.context = context;
    this.peers = peers;
    this.pool = pool;
    this.voter = voter;
    this.directVoter = directVoter;
    this.retransmitBudget = Peers.createRepairBudget(context.getPorts().clock().getAsLong());
    this.lane = voter.getLane(context.getSlot());
    this.hedgePolicy = new HedgePolicy(context, peers, voter);
    this.selector = new BatchSelector(context, pool, sessions, authenticator, hedgePolicy);
    this.pacing =
        new TokenBucket(BATCHES_PER_SECOND, BATCH_BURST, context.getPorts().clock().getAsLong());
  }

  /** Takes a request from its client's own link. Returns false if it is pending already. */
  public boolean addRequest(SignedRequest signed, long nowNanos) {
    RequestPool.Entry entry = pool.add(signed, nowNanos);
    if (entry == null) {
      return false;
    }
    directVoter.offerRequest(entry, nowNanos);
    long dueNanos = entry.proposeFromNanos;
    if (dueNanos <= nowNanos) {
      selector.prepareEntry(entry);
      hedgePolicy.assessLanes(nowNanos);
      dueNanos = hedgePolicy.getDueNanos(entry, Long.MIN_VALUE);
    }
    nextSelectionNanos = Math.min(nextSelectionNanos, dueNanos);
    return true;
  }

  /**
   * Offers the successors of an answered request to the direct votes again. Members that applied it
   * earlier have voted for them, and they would otherwise wait for the timeout.
   */
  public void reofferRequests(ClientId client, long nowNanos) {
    for (RequestPool.Entry entry : pool.getEntries(client)) {
      if (!entry.isCandidate
          && !entry.isProposed
          && entry.sighting.getVotedLanes(context.getView()) == 0) {
        directVoter.offerRequest(entry, nowNanos);
      }
    }
  }

  /** Notes that a session has advanced, which may let its next request be proposed. */
  public void reconsiderRequests(long nowNanos) {
    nextSelectionNanos = pool.getQueues().isEmpty() ? Long.MAX_VALUE : nowNanos;
  }

  public boolean hasOpenBatch() {
    return !openBatches.isEmpty();
  }

  /** Notes that the oldest open batch has committed. */
  public void onOwnCommit(long nowNanos) {
    OpenBatch committed = openBatches.pollFirst();
    if (committed != null) {
      hedgePolicy.recordOwnCommit(nowNanos - committed.proposedNanos, nowNanos);
    }
    reconsiderRequests(nowNanos);
  }

  /** Makes the requests of the batches that a view has voided available again. */
  public void restartLane(long nowNanos) {
    for (OpenBatch batch : openBatches) {
      batch.entries.forEach(entry -> entry.isProposed = false);
    }
    openBatches.clear();
    reconsiderRequests(nowNanos);
  }

  /** Sends the open batches to a peer whose link has just opened. */
  public void sendOpenBatches(int slot) {
    openBatches.forEach(batch -> peers.send(slot, batch.frame));
  }

  /**
   * Proposes what is due.
   *
   * @param backlogStartNanos when the oldest unapplied entry arrived. A hedge that fell due later
   *     waits, since its request may have committed.
   */
  public void proposeBatches(long backlogStartNanos, long nowNanos) {
    while (nextSelectionNanos != Long.MAX_VALUE
        && hasWindow()
        && context.isDue(Math.max(nextSelectionNanos, getPacedNanos(nowNanos)), nowNanos)) {
      // One hedge at a time, so that slow disks do not lead to ever more batches.
      boolean mayHedge = openBatches.stream().noneMatch(OpenBatch::isHedge);
      BatchSelector.Selection selection =
          selector.selectRequests(mayHedge ? backlogStartNanos : Long.MIN_VALUE, nowNanos);
      nextSelectionNanos = selection.nextDueNanos();
      if (!selection.entries().isEmpty()) {
        pacing.take(1, nowNanos);
        wasFull = selection.isFull();
        lastProposedNanos = nowNanos;
        proposeBatch(selection, nowNanos);
      }
    }
    retransmitBatches(nowNanos);
  }

  /**
   * When commits queue, a batch waits for the open one, so that more requests share it. In an
   * overload batches are spaced even when none is open, which leaves the hosts some slack.
   */
  private long getPacedNanos(long nowNanos) {
    long pacedNanos = nowNanos + pacing.getWaitNanos(1, nowNanos);
    long queueingNanos = hedgePolicy.getQueueingNanos();
    long overloadNanos =
        queueingNanos - OVERLOAD_HEDGE_DELAYS * context.getSettings().hedgeDelayNanos();
    long spacingNanos = Math.max(openBatches.isEmpty() ? 0 : queueingNanos, 2 * overloadNanos);
    return wasFull
        ? pacedNanos
        : Math.max(pacedNanos, lastProposedNanos + Math.min(MAX_SPACING_NANOS, spacingNanos));
  }

  private boolean hasWindow() {
    return openBatches.size() < Budgets.LANE_WINDOW && lane.getBufferedBytes() <= MAX_OPEN_BYTES;
  }

  private void proposeBatch(BatchSelector.Selection selection, long nowNanos) {
    List<SignedRequest> requests = new ArrayList<>();
    int encodedSize = Batch.HEADER_BYTES;
    for (RequestPool.Entry entry : selection.entries()) {
      entry.isProposed = true;
      requests.add(entry.signed);
      voter.chargeRequest(entry, nowNanos);
      encodedSize += entry.signed.getEncodedSize();
    }
    ProposedBatch batch = new ProposedBatch(new Batch(requests), encodedSize);
    long number = lane.nextNumber + openBatches.size();
    lane.batches.put(number, batch);
    byte[] frame =
        new PeerFrame.Proposal(context.getView().number(), number, batch.getBytes()).encode();
    openBatches.add(new OpenBatch(frame, selection.entries(), selection.isHedge(), nowNanos));
    peers.multicast(frame);
    context.getCounters().increment(ReplicaCounter.PROPOSED_BATCHES);
    context.getCounters().add(ReplicaCounter.HEDGED_BATCHES, selection.isHedge() ? 1 : 0);
  }

  /** A peer drops a proposal that is beyond its buffer, and a full link skips it. */
  private void retransmitBatches(long nowNanos) {
    OpenBatch oldest = openBatches.peekFirst();
    if (oldest == null) {
      return;
    }
    long sentNanos = Math.max(oldest.proposedNanos, retransmittedNanos);
    long timeoutNanos =
        MIN_RETRANSMIT_NANOS
            + 8 * context.getSettings().hedgeDelayNanos()
            + 2 * Math.max(hedgePolicy.getQueueingNanos(), oldest.entries.get(0).backlogNanos)
            + (long) lane.getBufferedBytes() * RETRANSMIT_NANOS_PER_BYTE;
    long backoffNanos = Math.min(MAX_RETRANSMIT_NANOS, sentNanos - oldest.proposedNanos);
    if (context.isDue(sentNanos + Math.max(timeoutNanos, backoffNanos), nowNanos)
        && context.isDue(nowNanos + retransmitBudget.getWaitNanos(0, nowNanos), nowNanos)) {
      for (OpenBatch batch : openBatches) {
        retransmitBudget.take(Peers.getWasteMicros(batch.frame.length), nowNanos);
        peers.multicast(batch.frame);
      }
      retransmittedNanos = nowNanos;
      context.pollBy(nowNanos + timeoutNanos);
    }
  }
}
