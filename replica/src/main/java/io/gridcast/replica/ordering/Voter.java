package io.gridcast.replica.ordering;

import io.gridcast.protocol.PeerFrame;
import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.replica.ReplicaContext;
import io.gridcast.replica.ReplicaPorts;
import io.gridcast.replica.execution.Sessions;
import io.gridcast.replica.peers.Peers;
import io.gridcast.wormhole.api.AccusationReason;
import io.gridcast.wormhole.api.Budgets;
import io.gridcast.wormhole.api.Digest;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.MalformedDataException;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.TokenBucket;
import io.gridcast.wormhole.api.View;
import io.gridcast.wormhole.api.WormholeCall;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Buffers the lanes' batches, and votes for each valid one after it is synced. */
public final class Voter {
  /**
   * A lane that stays this long behind the commits of others has not sent one batch to a quorum.
   */
  private static final long STUCK_LANE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final ReplicaContext context;
  private final Peers peers;
  private final BatchValidator validator;
  private final DirectVoter directVoter;
  private final Lane[] lanes = new Lane[Thresholds.SLOT_COUNT];
  private final List<WormholeCall.Vote> unsentVotes = new ArrayList<>();
  private final DelayEstimate syncTime;

  /** When this replica voted for the batch that committed last. */
  private long committedVoteNanos = Long.MIN_VALUE;

  public Voter(
      ReplicaContext context,
      Peers peers,
      RequestPool pool,
      Sessions sessions,
      Authenticator authenticator,
      DirectVoter directVoter,
      DelayEstimate syncTime) {
    this.syncTime = syncTime;
    this.context = context;
    this.directVoter = directVoter;
    this.peers = peers;
    this.validator = new BatchValidator(context, pool, sessions, authenticator);
    Arrays.setAll(lanes, lane -> new Lane(context.getPorts().clock().getAsLong()));
  }

  /** Takes a peer's proposal. Returns false if it had no use for a vote. */
  public boolean addProposal(int slot, PeerFrame.Proposal proposal, long nowNanos) {
    Lane lane = lanes[slot];
    View view = context.getView();
    long number = proposal.number();
    boolean hasRoom = lane.getBufferedBytes() + proposal.batch().length <= Lane.MAX_BUFFERED_BYTES;
    if (proposal.viewNumber() > view.number()
        && hasRoom
        && lane.earlyProposals.size() < Lane.MAX_BUFFERED_BATCHES) {
      return lane.earlyProposals.add(proposal);
    }
    if (proposal.viewNumber() == view.number()
        && view.isMember(slot)
        && number < lane.nextNumber + Lane.MAX_BUFFERED_BATCHES) {
      boolean isFirstCopy = number > lane.highestReceivedNumber;
      lane.highestReceivedNumber = Math.max(lane.highestReceivedNumber, number);
      ProposedBatch known = lane.batches.get(number);
      if (known == null && number >= lane.nextNumber && (hasRoom || number == lane.nextNumber)) {
        ProposedBatch batch = new ProposedBatch(proposal.batch());
        batch.receivedNanos = nowNanos;
        lane.batches.put(number, batch);
        return true;
      }
      if (known != null && !Arrays.equals(known.getBytes(), proposal.batch())) {
        peers.markFaulty(slot, AccusationReason.EQUIVOCATING, ReplicaCounter.REJECTED_EQUIVOCATION);
      }
      if (isFirstCopy) {
        return false; // A backlog that is read late is not a flood.
      }
    }
    peers.chargeUnproductiveFrame(slot, proposal.batch().length, nowNanos);
    context.getCounters().increment(ReplicaCounter.REJECTED_DUPLICATE);
    return false;
  }

  /** Advances the entry's lane, and returns the committed batch if it was buffered. */
  public @Nullable ProposedBatch takeCommitted(LogEntry.BatchCommitted entry, long nowNanos) {
    peers.addFetchCredit();
    if (entry.lane() == WormholeCall.Vote.DIRECT_LANE) {
      return directVoter.takeCommitted(entry.digest(), nowNanos);
    }
    Lane lane = lanes[entry.lane()];
    lane.nextNumber = entry.number() + 1;
    lane.nextVoteNumber = Math.max(lane.nextVoteNumber, lane.nextNumber);
    ProposedBatch batch = lane.batches.remove(entry.number());
    if (batch != null && !batch.getDigest().equals(entry.digest())) {
      peers.markFaulty(
          entry.lane(), AccusationReason.EQUIVOCATING, ReplicaCounter.REJECTED_EQUIVOCATION);
      return null;
    }
    if (batch != null && batch.isVoted()) {
      committedVoteNanos = Math.max(committedVoteNanos, batch.votedNanos);
    }
    return batch;
  }

  /** Drops what the new view has voided, and takes up the proposals that were waiting for it. */
  public void restartLanes(long nowNanos) {
    for (int slot = 0; slot < lanes.length; slot++) {
      List<PeerFrame.Proposal> earlyProposals = List.copyOf(lanes[slot].earlyProposals);
      lanes[slot].earlyProposals.clear();
      lanes[slot].restart();
      // A slot's proposals must not outlive the incarnation that sent them.
      if (context.getView().slots().get(slot).state() != Member.State.DOWN) {
        for (PeerFrame.Proposal proposal : earlyProposals) {
          addProposal(slot, proposal, nowNanos);
        }
      }
    }
  }

  /** Returns whether a vote for {@code digest} may still commit, so that its batch must be kept. */
  public boolean isOpen(Digest digest) {
    for (Lane lane : lanes) {
      for (ProposedBatch batch : lane.batches.values()) {
        if (batch.getDigest().equals(digest)) {
          return true;
        }
      }
    }
    return directVoter.isOpen(digest);
  }

  /** Accepts what the lanes have buffered, syncs it once for all, and votes. */
  public void castVotes(long nowNanos) {
    for (int slot = 0; slot < lanes.length; slot++) {
      lanes[slot].isBlocked = false;
      if (!lanes[slot].batches.isEmpty() && !peers.isFaulty(slot)) {
        try {
          acceptBatches(slot, nowNanos);
        } catch (MalformedDataException e) {
          peers.markFaulty(slot, AccusationReason.BAD_DATA, ReplicaCounter.REJECTED_MALFORMED);
        }
      }
    }
    directVoter.collectVotes(unsentVotes, nowNanos);
    if (unsentVotes.isEmpty()) {
      return;
    }
    ReplicaPorts ports = context.getPorts();
    ports.network().flush(); // Proposals and replies do not wait for the disk.
    long startNanos = ports.clock().getAsLong();
    ports.batchLog().sync();
    syncTime.addSample(ports.clock().getAsLong() - startNanos, nowNanos);
    for (WormholeCall.Vote vote : unsentVotes) {
      ports.wormhole().send(vote);
    }
    unsentVotes.clear();
  }

  /**
   * Accuses the owners of lanes that are stuck while later batches of other lanes commit. That is
   * evidence only if a quorum of correct members votes: otherwise hostile ones choose what commits.
   */
  public void accuseStuckLanes(long nowNanos) {
    int presentSlots = peers.getResponsiveSlots(nowNanos) | 1 << context.getSlot();
    int presentCount = 0;

    for (int slot = 0; slot < lanes.length; slot++) {
      boolean isPresent = (presentSlots & 1 << slot) != 0 || peers.isFaulty(slot);
      presentCount += isPresent && context.getView().isMember(slot) ? 1 : 0;
    }
    if (presentCount < Thresholds.QUORUM + Thresholds.MAX_HOSTILE || isStuck(context.getSlot())) {
      return;
    }
    for (int slot = 0; slot < lanes.length; slot++) {
      if (isStuck(slot)) {
        peers.accuse(slot, AccusationReason.EQUIVOCATING);
      }
    }
  }

  private boolean isStuck(int slot) {
    long votedNanos = lanes[slot].getOldestVoteNanos();
    return votedNanos != Long.MAX_VALUE && committedVoteNanos > votedNanos + STUCK_LANE_NANOS;
  }

  Lane getLane(int slot) {
    return lanes[slot];
  }

  /** Charges the client of a request that this replica proposes. */
  void chargeRequest(RequestPool.Entry entry, long nowNanos) {
    validator.chargeRequest(entry.signed, entry.sighting, context.getSlot(), nowNanos);
  }

  long getSyncNanos(long nowNanos) {
    return syncTime.getNanos(nowNanos);
  }

  private void acceptBatches(int slot, long nowNanos) {
    Lane lane = lanes[slot];
    while (lane.nextVoteNumber < lane.nextNumber + Budgets.LANE_WINDOW) {
      ProposedBatch batch = lane.batches.get(lane.nextVoteNumber);
      if (batch == null || (slot != context.getSlot() && !admitBatch(slot, batch, nowNanos))) {
        return;
      }
      context.getPorts().batchLog().append(batch.getDigest(), batch.getBytes());
      unsentVotes.add(
          new WormholeCall.Vote(
              context.getView().number(), slot, lane.nextVoteNumber++, batch.getDigest()));
      batch.votedNanos = nowNanos;
      lane.lastVoteNanos = nowNanos;
    }
  }

  private boolean admitBatch(int slot, ProposedBatch batch, long nowNanos) {
    if (!context.isDue(nowNanos + validator.getLaneWaitNanos(batch, slot, nowNanos), nowNanos)) {
      lanes[slot].isBlocked = true;
      return false;
    }
    TokenBucket budget = lanes[slot].needlessBatchBudget;
    if (!isNeeded(slot, batch, nowNanos) && !budget.tryTake(1, nowNanos)) {
      // A correct lane has one hedge open at a time.
      lanes[slot].isBlocked = lanes[slot].batches.containsKey(lanes[slot].nextVoteNumber + 1);
      context.pollBy(nowNanos + budget.getWaitNanos(1, nowNanos));
      return false;
    }
    int staleBytes = validator.acceptBatch(batch, slot, nowNanos);
    if (staleBytes < 0) {
      peers.markFaulty(slot, AccusationReason.BAD_DATA, ReplicaCounter.REJECTED_SIGNATURE);
    } else if (staleBytes > 0) {
      peers.chargeUnproductiveFrame(slot, staleBytes, nowNanos);
    }

    return staleBytes >= 0;
  }

  /**
   * A lane commits in order, so a needed batch also justifies the one hedge that may precede it.
   */
  private boolean isNeeded(int slot, ProposedBatch batch, long nowNanos) {
    if (validator.isNeeded(batch, slot, nowNanos)) {
      return true;
    }
    ProposedBatch next = lanes[slot].batches.get(lanes[slot].nextVoteNumber + 1);
    return next != null && validator.isNeeded(next, slot, nowNanos);
  }
}
