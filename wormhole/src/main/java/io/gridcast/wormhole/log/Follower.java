package io.gridcast.wormhole.log;

import io.gridcast.base.Digest;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.log.ControlMessage.Ack;
import io.gridcast.wormhole.log.ControlMessage.Append;
import io.gridcast.wormhole.log.ControlMessage.SnapshotAck;
import io.gridcast.wormhole.log.ControlMessage.SnapshotChunk;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Copies the log of one term's coordinator. */
final class Follower {
  private static final long NO_GAP = -1;

  /** The coordinator's commit index, which may be far beyond the records that it has sent. */
  long announcedCommitIndex;

  /** The local log is known to equal the coordinator's through this index. */
  long matchIndex;

  boolean isAckDue;

  private final LogStore store;
  private final Consumer<ControlMessage> sender;
  private final long[] peerAckIndexes = new long[Thresholds.SLOT_COUNT];
  private long termStartIndex = Long.MAX_VALUE;
  private long admitIndex;
  private long gapIndex = NO_GAP;
  private boolean isSnapshotAckDue;
  private long snapshotIndex;
  private ByteBuffer snapshotBuffer = ByteBuffer.allocate(0);
  private @Nullable Snapshot snapshot;

  Follower(LogStore store, Consumer<ControlMessage> sender) {
    this.store = store;
    this.sender = sender;
  }

  /** Returns whether the coordinator's log lacks a record that this host has committed. */
  static boolean contradictsCommit(ControlMessage message, LogStore store, long commitIndex) {
    if (message instanceof SnapshotChunk chunk) {
      return chunk.index() <= commitIndex && store.differsAt(chunk.index(), chunk.hash());
    }
    Append append = (Append) message;
    // A hash covers all earlier records, so the last committed one decides.
    long count = Math.min(commitIndex - append.previousIndex(), append.records().size());
    Digest hash =
        count > 0 ? append.records().get((int) count - 1).computeHash() : append.previousHash();
    return (count >= 0 && store.differsAt(append.previousIndex() + count, hash))
        || (commitIndex >= append.termStartIndex()
            && store.getPosition(commitIndex).term() < store.getTerm());
  }

  /** Returns whether the log holds the record that admits this boot. */
  boolean isAdmitted() {
    return admitIndex > 0 && matchIndex >= admitIndex;
  }

  /** Returns the index through which {@code append} shows the local log to be committed. */
  long appendRecords(Append append, long commitIndex) {
    termStartIndex = append.termStartIndex();
    announcedCommitIndex = Math.max(announcedCommitIndex, append.commitIndex());
    admitIndex = Math.max(admitIndex, append.admitIndex());
    if (!store.contains(append.previousIndex(), append.previousHash())) {
      gapIndex = append.previousIndex() > store.getLastIndex() ? store.getLastIndex() : commitIndex;
      return 0;
    }
    for (LogRecord record : append.records()) {
      if (!store.contains(record.index(), record.computeHash())) {
        store.appendRecord(record);
      }
    }
    matchIndex = Math.max(matchIndex, append.previousIndex() + append.records().size());
    if (matchIndex > gapIndex && !append.records().isEmpty()) {
      gapIndex = NO_GAP;
    }
    isAckDue |= append.ackRequested();
    return Math.min(append.commitIndex(), matchIndex);
  }

  /** Returns the last local record of this term that a quorum of voters has synced, or 0. */
  long addPeerAck(int host, long index) {
    peerAckIndexes[host] = Math.max(peerAckIndexes[host], index);
    long quorumIndex = Math.min(Coordinator.selectQuorumValue(peerAckIndexes.clone()), matchIndex);
    return quorumIndex >= termStartIndex ? quorumIndex : 0;
  }

  void onSnapshotChunk(SnapshotChunk chunk, long commitIndex) {
    if (store.contains(chunk.index(), chunk.hash()) || chunk.index() <= commitIndex) {
      gapIndex = Math.max(chunk.index(), commitIndex);
      return;
    }
    if (chunk.index() != snapshotIndex) {
      snapshotIndex = chunk.index();
      snapshotBuffer = ByteBuffer.allocate(chunk.totalBytes());
      snapshot = null;
    }
    if (chunk.offset() == snapshotBuffer.position()) {
      snapshotBuffer.put(chunk.bytes());
      snapshot =
          snapshotBuffer.hasRemaining()
              ? null
              : Snapshot.parse(snapshotBuffer.array()).orElseThrow();
    }
    isSnapshotAckDue = true;
  }

  /** Answers once for all the frames and syncs since the last call. */
  void sendAnswers(long syncedIndex, boolean isVoter) {
    if (isAckDue) {
      sender.accept(new Ack(true, syncedIndex, isVoter));
    }
    if (gapIndex != NO_GAP) {
      sender.accept(new Ack(false, gapIndex, isVoter));
    }
    if (isSnapshotAckDue) {
      sender.accept(new SnapshotAck(snapshotIndex, snapshotBuffer.position()));
    }
    isAckDue = false;
    gapIndex = NO_GAP;
    isSnapshotAckDue = false;
  }

  /** Returns a snapshot that has arrived whole, until {@code commitIndex} has reached it. */
  @Nullable Snapshot findSnapshot(long commitIndex) {
    if (snapshotIndex > 0 && snapshotIndex <= commitIndex) {
      snapshotIndex = 0;
      snapshotBuffer = ByteBuffer.allocate(0);
      snapshot = null;
    }
    return snapshot;
  }
}
