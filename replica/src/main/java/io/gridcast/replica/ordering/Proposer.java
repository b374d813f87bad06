package io.gridcast.replica.ordering;

import io.gridcast.base.Digest;
import io.gridcast.protocol.PeerFrame;
import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.replica.ReplicaContext;
import io.gridcast.replica.ordering.PendingRequest.State;
import io.gridcast.replica.peers.Peers;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Puts the requests that are due in batches, and sends each until it commits, is voided or is
 * obsolete.
 */
final class Proposer {
  /** {@code dueNanos} is when its first request fell due. */
  private record OpenBatch(
      EncodedBatch encoded, byte[] frame, List<PendingRequest> requests, long dueNanos) {
    boolean hasPendingRequest() {
      return requests.stream().anyMatch(pending -> pending.state != State.REMOVED);
    }
  }

  private final ReplicaContext context;
  private final Peers peers;
  private final ProposalSchedule schedule;
  private final BatchSelector selector;
  private final Voter voter;
  private final ProposalVoter proposalVoter;

  private final Map<Digest, OpenBatch> openBatches = new LinkedHashMap<>();

  private long nextBatchNanos = Allowance.NEVER;
  private long sentNanos;
  private long backoffNanos;

  Proposer(
      ReplicaContext context,
      Peers peers,
      ProposalSchedule schedule,
      BatchSelector selector,
      Voter voter,
      ProposalVoter proposalVoter) {
    this.proposalVoter = proposalVoter;
    this.context = context;
    this.peers = peers;
    this.schedule = schedule;
    this.selector = selector;
    this.voter = voter;
  }

  boolean isOpen(Digest digest) {
    return openBatches.containsKey(digest);
  }

  boolean awaitsCommit() {
    return !openBatches.isEmpty();
  }

  /** Closes the batch that has committed, and returns it if it is this member's. */
  @Nullable EncodedBatch takeCommitted(Digest digest, long nowNanos) {
    OpenBatch batch = openBatches.remove(digest);
    if (batch == null) {
      return null;
    }

    restartResendTimer(nowNanos);
    schedule.proposalTime.addSample(nowNanos - batch.dueNanos);
    return batch.encoded;
  }

  /** Closes all batches. Their requests go first in the next ones. */
  void handleVoid(long nowNanos) {
    selector.returnRequests(
        openBatches.values().stream().flatMap(batch -> batch.requests.stream()).toList(), nowNanos);
    openBatches.clear();
  }

  void proposeBatches(long nowNanos) {
    if (!openBatches.isEmpty()) {
      closeObsoleteBatches(nowNanos);
    }

    while (selector.hasRequests()
        && openBatches.size() < OrderingLimits.MAX_OPEN_BATCHES
        && context.isDue(nextBatchNanos, nowNanos)) {
      BatchSelector.Selection selection = selector.selectRequests(nowNanos);
      if (!selection.requests().isEmpty()) {
        proposeBatch(selection, nowNanos);
      }
    }
    if (!openBatches.isEmpty()) {
      resendBatches(nowNanos);
    }
  }

  private void closeObsoleteBatches(long nowNanos) {
    for (Iterator<OpenBatch> batches = openBatches.values().iterator(); batches.hasNext(); ) {
      OpenBatch batch = batches.next();
      if (!batch.hasPendingRequest()) {
        batches.remove();

        voter.closeVote(batch.encoded.digest());
        proposalVoter.chargeProposal(batch.encoded.batch(), nowNanos); // As its peers do.
      }
    }
  }

  private void proposeBatch(BatchSelector.Selection selection, long nowNanos) {
    EncodedBatch encoded =
        EncodedBatch.createProposal(
            context.getSlot(),
            voter.getLastIndex(),
            selection.requests().stream().map(pending -> pending.signed).toList());
    byte[] frame = new PeerFrame.Proposal(encoded.bytes()).encode();
    if (openBatches.isEmpty()) {
      restartResendTimer(nowNanos);
    }
    openBatches.put(
        encoded.digest(),
        new OpenBatch(encoded, frame, selection.requests(), selection.dueNanos()));

    peers.multicast(frame, nowNanos);
    voter.addVote(encoded.digest(), encoded.bytes());
    context.getCounters().increment(ReplicaCounter.PROPOSED_BATCHES);
    if (selection.requests().stream()
        .allMatch(pending -> schedule.getHedgeNanos(pending, context.getSlot(), nowNanos) > 0)) {
      context.getCounters().increment(ReplicaCounter.HEDGED_BATCHES);
    }

    nextBatchNanos =
        Math.max(
                nextBatchNanos,
                nowNanos - OrderingLimits.MAX_OPEN_BATCHES * OrderingLimits.BATCH_INTERVAL_NANOS)
            + OrderingLimits.BATCH_INTERVAL_NANOS;
  }

  private void restartResendTimer(long nowNanos) {
    sentNanos = nowNanos;
    backoffNanos = 0;
  }

  /** A peer drops a proposal that is beyond its buffer, and a full link skips it. */
  private void resendBatches(long nowNanos) {
    long timeoutNanos =
        Math.max(backoffNanos, 2 * ProposalSchedule.getTimeoutNanos(schedule.proposalTime));
    if (context.isDue(sentNanos + timeoutNanos, nowNanos)) {
      for (OpenBatch batch : openBatches.values()) {
        peers.multicast(batch.frame, nowNanos);
      }
      sentNanos = nowNanos;
      backoffNanos = Math.min(OrderingLimits.MAX_DELAY_NANOS, 2 * timeoutNanos);
      context.pollBy(nowNanos + backoffNanos);
    }
  }
}
