package io.gridcast.replica.ordering;

import io.gridcast.base.Digest;
import io.gridcast.protocol.Batch;
import io.gridcast.replica.ReplicaContext;
import io.gridcast.replica.ReplicaPorts;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.WormholeCall;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Casts this member's votes, for direct batches and proposals alike. */
final class Voter {
  private final ReplicaContext context;
  private final ReplicaPorts ports;
  private final List<WormholeCall.Vote> unsentVotes = new ArrayList<>();

  /** Votes for batches that can no longer apply. They may commit until they are voided. */
  private final Set<Digest> closedVotes = new HashSet<>();

  private long checkpointIndex;
  private long lastIndex;
  private long voteEpoch;

  Voter(ReplicaContext context) {
    this.context = context;
    this.ports = context.getPorts();
  }

  /** Follows the log, and returns whether {@code entry} voids all open votes. */
  boolean observeEntry(LogEntry entry) {
    lastIndex = entry.index();
    if (entry instanceof LogEntry.CheckpointCommitted commit) {
      checkpointIndex = commit.checkpoint().index();
    } else if (!(entry instanceof LogEntry.ViewCommitted)) {
      return false;
    }
    voteEpoch = entry.index();
    closedVotes.clear();
    unsentVotes.clear();
    return true;
  }

  /** No entry commits the checkpoint from which an upgraded group continues. */
  void startFrom(Checkpoint checkpoint) {
    checkpointIndex = checkpoint.index();
  }

  void closeVote(Digest digest) {
    closedVotes.add(digest);
  }

  boolean hasClosedVote(Digest digest) {
    return closedVotes.contains(digest);
  }

  long getLastIndex() {
    return lastIndex;
  }

  /** Returns whether {@code proposal} was made before the last void, which has closed it. */
  boolean isVoided(Batch proposal) {
    return proposal.logIndex() < voteEpoch;
  }

  /** Stores a batch. Its vote waits for {@link #sendVotes}. */
  void addVote(Digest digest, byte[] batch) {
    ports.batchLog().append(digest, batch);
    unsentVotes.add(new WormholeCall.Vote(context.getView().number(), checkpointIndex, digest));
  }

  /** Writes once for all batches of this poll, and then votes for them. */
  void sendVotes() {
    if (unsentVotes.isEmpty() || ports.batchLog().isWriting()) {
      return;
    }
    ports.batchLog().sync();
    for (WormholeCall.Vote vote : unsentVotes) {
      ports.wormhole().send(vote);
    }
    unsentVotes.clear();
  }
}
