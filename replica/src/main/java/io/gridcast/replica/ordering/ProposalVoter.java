package io.gridcast.replica.ordering;

import io.gridcast.api.ClientId;
import io.gridcast.base.Digest;
import io.gridcast.protocol.Batch;
import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.replica.ReplicaContext;
import io.gridcast.replica.peers.Peers;
import io.gridcast.wormhole.api.AccusationReason;
import io.gridcast.wormhole.api.Thresholds;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Buffers the peers' proposals, and votes for the valid ones in their proposer's turn and within
 * its limiters. Every member charges those when a proposal commits, so it gains a proposer nothing
 * to show its batches to different members.
 */
final class ProposalVoter {
  /** A proposal that has neither committed nor been voided. */
  private static final class Proposal {
    final EncodedBatch encoded;

    final long arrivalNanos;
    boolean isVoted;

    Proposal(EncodedBatch encoded, long arrivalNanos) {
      this.arrivalNanos = arrivalNanos;

      this.encoded = encoded;
    }
  }

  /** What this member holds for, and against, the proposer in one slot. */
  private static final class Source {
    final List<Proposal> proposals = new ArrayList<>();
    final CostRateLimiter batches = new CostRateLimiter();

    /** A client can cause padding too, so a debt only delays the padded proposals. */
    final CostRateLimiter padding = new CostRateLimiter();

    final WithheldBatches withheld = new WithheldBatches();

    /** How many proposals may still arrive after their commit or their void without a charge. */
    long lateProposalCredit;

    /** The incarnation that sent {@code proposals}. */
    long incarnation;
  }

  private final ReplicaContext context;
  private final Peers peers;
  private final RequestPool.Index pool;
  private final GroupTable groups;
  private final ProposalValidator validator;
  private final ProposalSchedule schedule;
  private final Voter voter;
  private final Source[] sources = new Source[Thresholds.SLOT_COUNT];
  private final Map<Digest, Proposal> proposals = new HashMap<>();

  ProposalVoter(ShardResources shard, Peers peers) {
    this.peers = peers;
    schedule = shard.schedule;
    context = shard.context;
    pool = shard.requestIndex;
    groups = shard.groups;
    validator = new ProposalValidator(shard);
    voter = shard.voter;
    Arrays.setAll(sources, slot -> new Source());
  }

  void addProposal(int slot, byte[] bytes, Digest digest, boolean hasCommitted, long nowNanos) {
    Source source = sources[slot];
    boolean isKnown = proposals.containsKey(digest);
    if (!isKnown && !hasCommitted && hasRoom(source, bytes.length) && !peers.isFaulty(slot)) {
      Batch batch = validator.decodeProposal(slot, bytes);
      if (batch == null) {
        if (!validator.namesUnknownGroup(bytes)) {
          peers.markFaulty(slot, AccusationReason.BAD_DATA, ReplicaCounter.REJECTED_MALFORMED);
        }
      } else if (!voter.isVoided(batch) && validator.acceptsIssuers(batch)) {
        Proposal proposal = new Proposal(new EncodedBatch(batch, bytes, digest), nowNanos);
        proposals.put(digest, proposal);
        source.proposals.add(proposal);
        source.incarnation = getIncarnation(slot);
        return;
      }
    }
    if (!isKnown && source.lateProposalCredit > 0) {
      source.lateProposalCredit--;
      return;
    }

    peers.chargeUnproductiveFrame(slot, bytes.length, nowNanos);
    context.getCounters().increment(ReplicaCounter.REJECTED_DUPLICATE);
  }

  void recordFetch(int slot, Digest digest, long nowNanos) {
    if (slot >= Thresholds.SLOT_COUNT || !context.getView().isMember(slot)) {
      return; // A successor or joiner gets no proposals, and fetches every batch.
    }
    for (Source source : sources) {
      source.withheld.recordFetch(slot, digest, nowNanos);
    }
  }

  boolean isOpen(Digest digest) {
    return proposals.containsKey(digest);
  }

  /** Closes the proposal that has committed, and returns it if it was buffered. */
  @Nullable EncodedBatch takeCommitted(Digest digest) {
    Proposal proposal = proposals.get(digest);
    if (proposal == null) {
      return null;
    }
    removeProposal(proposal);
    sources[proposal.encoded.batch().proposer()].lateProposalCredit--; // This one came in time.
    return proposal.encoded;
  }

  /** Closes all proposals but those whose proposer knew of the void before this member did. */
  void handleVoid() {
    for (int slot = 0; slot < sources.length; slot++) {
      Source source = sources[slot];
      source.lateProposalCredit = OrderingLimits.MAX_OPEN_BATCHES + source.lateProposalCredit / 2;
      for (Proposal proposal : List.copyOf(source.proposals)) {
        proposal.isVoted = false;
        if (voter.isVoided(proposal.encoded.batch())
            || source.incarnation != getIncarnation(slot)) {
          removeProposal(proposal);
        }
      }
    }
  }

  /**
   * Charges the proposer for a committed batch, whose proposal may still be on its way. Each group
   * charges it for the requests as it applies them.
   */
  void chargeCommitted(Batch batch, long commitNanos) {
    sources[batch.proposer()].lateProposalCredit++;
    chargeBatch(batch, commitNanos);
  }

  /** Charges the proposer, which may be this member, for a batch that closes without a commit. */
  void chargeProposal(Batch batch, long nowNanos) {
    chargeBatch(batch, nowNanos);
    for (SignedRequest signed : batch.requests()) {
      groups.getGroup(signed).budgets.chargeProposer(batch.proposer(), signed, nowNanos);
    }
  }

  /** Adds nothing to a debt at a higher price, which could otherwise grow without a limit. */
  private void chargeBasePrice(Batch batch, long nowNanos) {
    chargeBatch(batch, nowNanos);
    for (SignedRequest signed : batch.requests()) {
      groups.getGroup(signed).budgets.chargeBasePrice(batch.proposer(), signed, nowNanos);
    }
  }

  private void chargeBatch(Batch batch, long nowNanos) {
    // Below a correct proposer's pace, so that it never accumulates a debt.
    sources[batch.proposer()].batches.charge(OrderingLimits.BATCH_INTERVAL_NANOS * 4 / 5, nowNanos);
  }

  void addVotes(long nowNanos) {
    for (int slot = 0; slot < sources.length && !proposals.isEmpty(); slot++) {
      List<Proposal> buffered = sources[slot].proposals;
      // Only the oldest get votes, which bounds the votes for batches that never commit.
      for (int index = 0; index < Math.min(buffered.size(), OrderingLimits.MAX_OPEN_BATCHES); ) {
        Proposal proposal = buffered.get(index);
        if (offerProposal(proposal, nowNanos)) {
          index++;
        } else {
          removeProposal(proposal);
        }
      }
    }
  }

  /** Votes for {@code proposal} unless it must wait. Returns false if it is closed. */
  private boolean offerProposal(Proposal proposal, long nowNanos) {
    Batch batch = proposal.encoded.batch();
    if (!context.getView().isMember(batch.proposer())
        || (!proposal.isVoted && !context.isDue(getReadyNanos(batch, true), nowNanos))) {
      return true;
    }
    // The proposer may see no such debt. So it must not keep a closed batch in the buffer.
    boolean isInDebt = !proposal.isVoted && !context.isDue(getReadyNanos(batch, false), nowNanos);
    boolean isAdmitted = validator.isAdmitted(batch);
    // One group's backpressure must not occupy the window that its proposer has for all groups.
    boolean isBlocked =
        !isAdmitted
            && context.isDue(proposal.arrivalNanos + schedule.getResendTimeoutNanos(), nowNanos);
    if (isBlocked || validator.isObsolete(batch)) {
      if (proposal.isVoted) {
        voter.closeVote(proposal.encoded.digest());
      }
      if (isInDebt) {
        chargeBasePrice(batch, nowNanos);
      } else {
        chargeProposal(batch, nowNanos);
      }
      if (validator.hasForgedPadding(batch, context.getPorts().random())) {
        markForger(batch);
      }
      return false;
    }
    if (proposal.isVoted || isInDebt || !isAdmitted || !isInTurn(batch, nowNanos)) {
      return true;
    }
    if (peers.isFaulty(batch.proposer()) || validator.hasRevokedKey(batch)) {
      return false;
    }
    CostRateLimiter padding = sources[batch.proposer()].padding;
    long paddingNanos =
        TimeUnit.SECONDS.toNanos(validator.countPaddingBytes(batch))
                / OrderingLimits.PADDING_BYTES_PER_SECOND
            + TimeUnit.SECONDS.toNanos(validator.countPaddingChecks(batch))
                / OrderingLimits.PADDING_CHECKS_PER_SECOND;
    WithheldBatches withheld = sources[batch.proposer()].withheld;
    if ((paddingNanos > 0 && !context.isDue(padding.getReadyNanos(), nowNanos))
        || !context.isDue(withheld.getReadyNanos(proposal.encoded), nowNanos)) {
      return true;
    }
    if (!validator.isAuthentic(batch)) {
      markForger(batch);
      return false;
    }
    padding.charge(paddingNanos, nowNanos);
    for (SignedRequest signed : batch.requests()) {
      PendingRequest pending = pool.findRequest(signed.digest());
      if (pending != null) {
        pending.isCarried = true;
      }
    }
    proposal.isVoted = true;
    withheld.recordVote(proposal.encoded);
    voter.addVote(proposal.encoded.digest(), proposal.encoded.bytes());
    return true;
  }

  private void markForger(Batch batch) {
    peers.markFaulty(
        batch.proposer(), AccusationReason.BAD_DATA, ReplicaCounter.REJECTED_SIGNATURE);
  }

  /** Returns when the proposer is within the limiters that {@code batch} needs. */
  private long getReadyNanos(Batch batch, boolean isBasePrice) {
    Source source = sources[batch.proposer()];
    long readyNanos = source.batches.getReadyNanos();
    for (SignedRequest signed : batch.requests()) {
      ClientBudgets budgets = groups.getGroup(signed).budgets;
      ClientId client = signed.request().getClient();
      readyNanos =
          Math.max(
              readyNanos,
              isBasePrice
                  ? budgets.getBaseReadyNanos(batch.proposer(), client)
                  : budgets.getProposerReadyNanos(batch.proposer(), client));
    }

    return readyNanos;
  }

  /** A batch out of turn would cost a sync, and normally becomes obsolete while it waits. */
  private boolean isInTurn(Batch batch, long nowNanos) {

    long turnNanos = Long.MAX_VALUE;
    for (int index = 0; index < batch.requests().size() && turnNanos > nowNanos; index++) {
      SignedRequest signed = batch.requests().get(index);
      PendingRequest pending = pool.findRequest(signed.digest());
      if (pending != null) {
        turnNanos =
            Math.min(turnNanos, schedule.getPeerTurnNanos(pending, batch.proposer(), nowNanos));
      } else if (validator.canApply(signed)) {
        return true;
      }
    }
    return context.isDue(turnNanos, nowNanos);
  }

  private void removeProposal(Proposal proposal) {
    proposals.remove(proposal.encoded.digest());
    sources[proposal.encoded.batch().proposer()].proposals.remove(proposal);
  }

  private long getIncarnation(int slot) {
    return context.getView().slots().get(slot).incarnation();
  }

  private static boolean hasRoom(Source source, int addedBytes) {
    int byteCount = addedBytes;
    for (Proposal proposal : source.proposals) {
      byteCount += proposal.encoded.bytes().length;
    }
    return source.proposals.size() < OrderingLimits.MAX_BUFFERED_BATCHES
        && byteCount <= OrderingLimits.MAX_BUFFERED_BYTES;
  }
}
