package io.gridcast.replica.ordering;

import io.gridcast.base.Digest;
import io.gridcast.protocol.Batch;
import io.gridcast.replica.ReplicaContext;
import io.gridcast.replica.ordering.PendingRequest.Vote;
import io.gridcast.replica.peers.Peers;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.api.LogEntry;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Orders the requests of a shard's groups in one stream, by direct votes or in proposals. */
public final class Ordering {
  /** The batches that have committed since the last void, or earlier. */
  public interface Commits {
    /** Returns whether {@code batch} has committed, and stores it if it was missing. */
    boolean offerBatch(Digest digest, byte[] batch);
  }

  private final ShardResources shard;
  private final List<GroupOrdering> groups;
  private final ProposalSchedule schedule;
  private final Voter voter;
  private final ProposalVoter proposalVoter;
  private final Proposer proposer;
  private final RecordVoter shardRecordVoter;

  public Ordering(
      ReplicaContext context, Peers peers, Authenticator authenticator, Commits commits) {
    shard = new ShardResources(context, peers, authenticator, commits);
    groups = shard.groups.getGroups();
    schedule = shard.schedule;
    voter = shard.voter;
    proposalVoter = new ProposalVoter(shard, peers);
    proposer = new Proposer(shard, peers, proposalVoter);
    shardRecordVoter = new RecordVoter(context, voter, commits);
  }

  /** Returns the voter for the records that belong to no group. */
  public RecordVoter getShardRecordVoter() {
    return shardRecordVoter;
  }

  /** Starts to order the requests of a group. Those of groups that were not added are invalid. */
  public GroupOrdering addGroup(GroupStatus status) {
    GroupOrdering group = new GroupOrdering(shard, status);
    shard.groups.addGroup(status.getGroup(), group);
    shard.authenticator.addGroup(status.getGroup());
    return group;
  }

  public void addProposal(int slot, byte[] batch, long nowNanos) {
    Digest digest = Digest.compute(batch);
    proposalVoter.addProposal(
        slot, batch, digest, shard.commits.offerBatch(digest, batch), nowNanos);
  }

  /** Notes that the replica in {@code slot} lacks the committed batch with {@code digest}. */
  public void recordFetch(int slot, Digest digest, long nowNanos) {
    proposalVoter.recordFetch(slot, digest, nowNanos);
  }

  /** Takes an entry as it commits, and returns its batch if that is at hand. */
  public @Nullable EncodedBatch handleCommit(LogEntry entry, long nowNanos) {
    shard.clockOffsetNanos = nowNanos - TimeUnit.MICROSECONDS.toNanos(entry.timestampMicros());
    if (voter.observeEntry(entry)) {
      handleVoid(nowNanos);
    }
    if (!(entry instanceof LogEntry.BatchCommitted commit)) {
      return null;
    }
    shard.context.getStalls().recordBatch(entry.timestampMicros(), nowNanos);
    PendingRequest pending = shard.requestIndex.findRequest(commit.digest());
    if (pending == null) {
      shardRecordVoter.handleCommit(commit.digest());
      groups.forEach(group -> group.getRecordVoter().handleCommit(commit.digest()));
      EncodedBatch own = proposer.takeCommitted(commit.digest(), nowNanos);
      return own != null ? own : proposalVoter.takeCommitted(commit.digest());
    }
    if (pending.vote == Vote.OPEN) {
      schedule.directTime.addSample(nowNanos - pending.startNanos);
    }
    shard.directVoter.setVote(pending, Vote.COMMITTED);
    return EncodedBatch.createDirect(pending.signed);
  }

  /** Takes the checkpoint that precedes the first entry. */
  public void startFrom(Checkpoint checkpoint) {
    voter.startFrom(checkpoint);
  }

  /** Takes each committed batch of requests once, in the order of the log. */
  public void handleDispatched(Batch batch, long timestampMicros, long nowNanos) {
    if (!batch.isDirect()) {
      long commitNanos = TimeUnit.MICROSECONDS.toNanos(timestampMicros) + shard.clockOffsetNanos;
      proposalVoter.chargeCommitted(batch, Math.min(commitNanos, nowNanos));
    }
  }

  /** Proposes and votes. */
  public void poll(long nowNanos) {
    for (PendingRequest released; (released = shard.gate.releaseNext(nowNanos)) != null; ) {
      shard.groups.getGroup(released.signed).advanceRequests(released.queue.requests, nowNanos);
    }
    for (GroupOrdering group : groups) {
      group.runTimers(nowNanos);
    }
    proposer.proposeBatches(nowNanos);
    proposalVoter.addVotes(nowNanos);
    for (GroupOrdering group : groups) {
      group.finishPoll();
    }
    if (shard.gate.hasHeldRequests()) {
      shard.context.pollBy(nowNanos + BacklogGate.RETRY_NANOS);
    }
    voter.sendVotes();
  }

  public void runTick(long nowNanos) {
    shard.requestIndex.runTick(nowNanos);
    shardRecordVoter.repeatOldVotes();
    groups.forEach(group -> group.runTick(nowNanos));
    schedule.directTime.decayIfIdle();
    schedule.proposalTime.decayIfIdle();
  }

  /** Returns whether a vote for {@code digest} may still commit, so that its batch must be kept. */
  public boolean hasOpenVote(Digest digest) {
    return shard.requestIndex.findRequest(digest) != null
        || voter.hasClosedVote(digest)
        || proposalVoter.isOpen(digest)
        || proposer.isOpen(digest)
        || isOpenRecord(digest);
  }

  /** Returns whether a proposal of this member holds a request that is still unanswered. */
  public boolean awaitsCommit() {
    return proposer.awaitsCommit();
  }

  /** Returns how long this member's recent commits took, without the distance between hosts. */
  public long getLoadNanos() {
    return Math.max(
        schedule.getLocalNanos(schedule.directTime), schedule.getLocalNanos(schedule.proposalTime));
  }

  private boolean isOpenRecord(Digest digest) {
    for (GroupOrdering group : groups) {
      if (group.getRecordVoter().isOpen(digest)) {
        return true;
      }
    }
    return shardRecordVoter.isOpen(digest);
  }

  private void handleVoid(long nowNanos) {
    shard.directVoter.handleVoid();
    proposalVoter.handleVoid();
    proposer.handleVoid(nowNanos);
    shardRecordVoter.handleVoid();
    groups.forEach(group -> group.handleVoid(nowNanos));
  }
}
