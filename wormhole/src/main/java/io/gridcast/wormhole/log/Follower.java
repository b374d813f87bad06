package io.gridcast.wormhole.log;

import io.gridcast.base.Digest;
import io.gridcast.wormhole.admin.LogStatus.Event;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.log.ControlMessage.Ack;
import io.gridcast.wormhole.log.ControlMessage.Append;
import io.gridcast.wormhole.log.ControlMessage.SnapshotAck;
import io.gridcast.wormhole.log.ControlMessage.SnapshotChunk;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Copies the log of one term's coordinator. */
final class Follower {
  private static final long NO_GAP = -1;

  final long term;

  /** The coordinator's commit index, which may be far beyond the records that it has sent. */
  long announcedCommitIndex;

  private final LogNode node;
  private final int coordinatorHost;
  private final long[] peerAckIndexes = new long[Thresholds.SLOT_COUNT];
  private long peerAckDueAtNanos = Long.MAX_VALUE;

  /** The local log is known to equal the coordinator's through this index. */
  private long matchIndex;

  /** The part of it that is durable, and the part for which a sync was requested. */
  private long syncedIndex;

  private long syncRequestedIndex;
  private long termStartIndex = Long.MAX_VALUE;
  private long admitIndex;
  private long gapIndex = NO_GAP;
  private boolean admitted;
  private boolean ackDue;
  private boolean snapshotAckDue;
  private long snapshotIndex;
  private ByteBuffer snapshotBuffer = ByteBuffer.allocate(0);

  Follower(LogNode node, int coordinatorHost) {
    this.node = node;
    this.coordinatorHost = coordinatorHost;
    term = node.store.getTerm();
    // A disk that was formatted again counts as lost until it has caught up.
    ControlMessage.Probe probe = node.peers.get(coordinatorHost).probe;
    if (node.store.getLastIndex() == 0 && probe != null && probe.last().wasSyncedBy(node.host)) {
      node.store.writePromise(term, true);
      node.runWhenSynced(() -> {});
    }
  }

  /** Returns whether everything from earlier terms has been applied. */
  boolean isCurrent() {
    return node.commitIndex >= termStartIndex;
  }

  void onAppend(Append append, long nowNanos) {
    peerAckDueAtNanos = nowNanos + node.heartbeatNanos * 3 / 2;
    LogStore store = node.store;
    termStartIndex = append.termStartIndex();
    announcedCommitIndex = Math.max(announcedCommitIndex, append.commitIndex());
    admitIndex = Math.max(admitIndex, append.admitIndex());
    if (node.commitIndex >= termStartIndex && store.getPosition(node.commitIndex).term() < term) {
      haltOnFork(termStartIndex);
      return;
    }
    if (!checkPosition(append.previousIndex(), append.previousHash())) {
      gapIndex =
          append.previousIndex() > store.getLastIndex() ? store.getLastIndex() : node.commitIndex;
      return;
    }
    for (LogRecord record : append.records()) {
      if (!checkPosition(record.index(), record.hash())) {
        if (!node.forkEvidence.isEmpty()) {
          return;
        }
        if (record.index() <= store.getLastIndex()) {
          node.countEvent(Event.LOG_TRUNCATED);
        }
        store.appendRecord(record);
      }
    }
    matchIndex = Math.max(matchIndex, append.previousIndex() + append.records().size());
    if (matchIndex > gapIndex && !append.records().isEmpty()) {
      gapIndex = NO_GAP;
    }
    ackDue |= append.ackRequested();
    node.commitThrough(Math.min(append.commitIndex(), matchIndex));
  }

  /** Applies the coordinator's rule: a record of this term that a quorum of voters has synced. */
  void onPeerAck(int host, long index) {
    peerAckIndexes[host] = Math.max(peerAckIndexes[host], index);
    long[] indexes = peerAckIndexes.clone();
    Arrays.sort(indexes);
    long quorumIndex = Math.min(indexes[indexes.length - Thresholds.QUORUM], matchIndex);
    if (quorumIndex >= termStartIndex) {
      node.commitThrough(quorumIndex);
    }
  }

  /**
   * Lets the followers commit a silent coordinator's last records before the election. The votes
   * that those void are then cast again in time for the next term. Returns when to call again.
   */
  long sendPeerAckIfDue(long nowNanos) {
    if (nowNanos >= peerAckDueAtNanos) {
      peerAckDueAtNanos = Long.MAX_VALUE;
      if (node.voter) {
        node.broadcastMessage(new ControlMessage.PeerAck(syncedIndex));
        onPeerAck(node.host, syncedIndex);
      }
    }
    return peerAckDueAtNanos;
  }

  void onSnapshotChunk(SnapshotChunk chunk) {
    if (checkPosition(chunk.index(), chunk.hash()) || chunk.index() <= node.commitIndex) {
      gapIndex = Math.max(chunk.index(), node.commitIndex);
      return;
    }
    if (chunk.index() != snapshotIndex) {
      snapshotIndex = chunk.index();
      snapshotBuffer = ByteBuffer.allocate(chunk.totalBytes());
    }
    if (chunk.offset() == snapshotBuffer.position()) {
      snapshotBuffer.put(chunk.bytes());
    }
    snapshotAckDue = true;
  }

  /** Requests one sync and answers once for all the frames that arrived since the last call. */
  void sendAnswers() {
    if (!node.voter && !admitted && admitIndex > 0 && matchIndex >= admitIndex) {
      admitted = true;
      node.becomeVoter();
      node.runWhenSynced(() -> ackDue = true);
      if (admitIndex > termStartIndex) {
        node.countEvent(Event.RESTART_ADMITTED);
      }
    }
    if (matchIndex > syncRequestedIndex) {
      long index = matchIndex;
      syncRequestedIndex = index;
      node.runWhenSynced(
          () -> {
            syncedIndex = index;
            ackDue = true;
          });
    }
    if (ackDue) {
      node.sendMessage(coordinatorHost, new Ack(true, syncedIndex, node.voter));
      ackDue = false;
    }
    if (gapIndex != NO_GAP) {
      node.sendMessage(coordinatorHost, new Ack(false, gapIndex, node.voter));
      gapIndex = NO_GAP;
    }
    if (snapshotAckDue) {
      node.sendMessage(coordinatorHost, new SnapshotAck(snapshotIndex, snapshotBuffer.position()));
      snapshotAckDue = false;
    }
    if (snapshotIndex > 0 && !snapshotBuffer.hasRemaining()) {
      Snapshot snapshot = Snapshot.parse(snapshotBuffer.array()).orElseThrow();
      node.tryWriteSnapshot(snapshotIndex, () -> snapshot, () -> installSnapshot(snapshot));
    }
    if (snapshotIndex > 0 && snapshotIndex <= node.commitIndex) {
      discardSnapshot();
    }
  }

  /** A snapshot is committed state, so it is valid even if the term has ended meanwhile. */
  private void installSnapshot(Snapshot snapshot) {
    long index = snapshot.position().index();
    if (index > node.commitIndex) {
      snapshot.restoreInto(node.application);
      node.store.moveBase(snapshot.position());
      node.commitIndex = index;
      node.countEvent(Event.SNAPSHOT_INSTALLED);
    }
    discardSnapshot();
    matchIndex = Math.max(matchIndex, index);
  }

  private void discardSnapshot() {
    snapshotIndex = 0;
    snapshotBuffer = ByteBuffer.allocate(0);
  }

  /** Returns whether the log has that record, and halts if it has committed a different one. */
  private boolean checkPosition(long index, Digest hash) {
    if (node.store.contains(index, hash)) {
      return true;
    }
    if (index >= node.store.getBaseIndex() && index <= node.commitIndex) {
      haltOnFork(index);
    }
    return false;
  }

  private void haltOnFork(long index) {
    node.haltOnFork(
        "host="
            + coordinatorHost
            + " in term="
            + term
            + " contradicts the record committed at index="
            + index);
  }
}
