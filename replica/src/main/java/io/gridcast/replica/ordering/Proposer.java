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
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Puts the requests that are due in batches, and sends each until it commits, is voided, is
 * obsolete or is blocked by backpressure.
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
  private final GroupTable groups;
  private final Voter voter;
  private final ProposalVoter proposalVoter;

  private final Map<Digest, OpenBatch> openBatches = new LinkedHashMap<>();

  private long nextBatchNanos = CostRateLimiter.NEVER;
  private long sentNanos;
  private long backoffNanos;

  Proposer(ShardResources shard, Peers peers, ProposalVoter proposalVoter) {
    this.proposalVoter = proposalVoter;
    this.peers = peers;
    context = shard.context;
    schedule = shard.schedule;
    groups = shard.groups;
    voter = shard.voter;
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
    returnRequests(
        openBatches.values().stream().flatMap(batch -> batch.requests.stream()).toList(), nowNanos);
    openBatches.clear();
  }

  void proposeBatches(long nowNanos) {
    if (!openBatches.isEmpty()) {
      closeObsoleteBatches(nowNanos);
    }

    while (openBatches.size() < OrderingLimits.MAX_OPEN_BATCHES
        && hasDueRequests()
        && context.isDue(nextBatchNanos, nowNanos)) {
      BatchBuilder builder = new BatchBuilder(listDueSelectors(), nowNanos);
      if (!builder.getRequests().isEmpty()) {
        proposeBatch(builder, nowNanos);
      }
    }
    if (!openBatches.isEmpty()) {
      resendBatches(nowNanos);
    }
  }

  private boolean hasDueRequests() {
    for (GroupOrdering group : groups.getGroups()) {
      if (group.selector.hasRequests()) {
        return true;
      }
    }
    return false;
  }

  private List<BatchSelector> listDueSelectors() {
    return groups.getGroups().stream()
        .map(group -> group.selector)
        .filter(BatchSelector::hasRequests)
        .toList();
  }

  private void returnRequests(List<PendingRequest> requests, long nowNanos) {
    requests.stream()
        .filter(pending -> pending.state == State.PROPOSED)
        .collect(Collectors.groupingBy(pending -> groups.getGroup(pending.signed)))
        .forEach((group, returned) -> group.selector.returnRequests(returned, nowNanos));
  }

  /** The voters close such a batch too. Its other groups' requests go into the next one. */
  private boolean isBlocked(OpenBatch batch, long nowNanos) {
    return nowNanos - batch.dueNanos >= schedule.getResendTimeoutNanos()
        && batch.requests.stream()
            .anyMatch(
                pending ->
                    pending.state == State.PROPOSED
                        && !groups
                            .getGroup(pending.signed)
                            .getBackpressure()
                            .admitsPending(pending));
  }

  private void closeObsoleteBatches(long nowNanos) {
    for (Iterator<OpenBatch> batches = openBatches.values().iterator(); batches.hasNext(); ) {
      OpenBatch batch = batches.next();
      if (!batch.hasPendingRequest() || isBlocked(batch, nowNanos)) {
        batches.remove();
        returnRequests(batch.requests, nowNanos);

        voter.closeVote(batch.encoded.digest());
        proposalVoter.chargeProposal(batch.encoded.batch(), nowNanos); // As its peers do.
      }
    }
  }

  private void proposeBatch(BatchBuilder builder, long nowNanos) {
    EncodedBatch encoded =
        EncodedBatch.createProposal(
            context.getSlot(),
            voter.getLastIndex(),
            builder.getRequests().stream().map(pending -> pending.signed).toList());
    byte[] frame = new PeerFrame.Proposal(encoded.bytes()).encode();
    if (openBatches.isEmpty()) {
      restartResendTimer(nowNanos);
    }
    openBatches.put(
        encoded.digest(),
        new OpenBatch(encoded, frame, builder.getRequests(), builder.getDueNanos()));

    peers.multicast(frame, nowNanos);
    voter.addVote(encoded.digest(), encoded.bytes());
    context.getCounters().increment(ReplicaCounter.PROPOSED_BATCHES);
    if (builder.getRequests().stream()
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
    long timeoutNanos = Math.max(backoffNanos, schedule.getResendTimeoutNanos());
    if (context.isDue(sentNanos + timeoutNanos, nowNanos)) {
      peers.resendFrames(openBatches.values().stream().map(OpenBatch::frame).toList(), nowNanos);
      sentNanos = nowNanos;
      backoffNanos = Math.min(OrderingLimits.MAX_DELAY_NANOS, 2 * timeoutNanos);
      context.pollBy(nowNanos + backoffNanos);
    }
  }
}
