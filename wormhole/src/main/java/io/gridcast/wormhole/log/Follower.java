package io.gridcast.wormhole.log;

import io.gridcast.base.Digest;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.log.ControlMessage.Ack;
import io.gridcast.wormhole.log.ControlMessage.Append;
import io.gridcast.wormhole.log.ControlMessage.SnapshotChunk;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Copies the log of one term's coordinator. */
final class Follower {

  /** The local log is known to equal the coordinator's through this index. */
  long matchIndex;

  boolean isAckDue;

  private final LogStore store;
  private final Consumer<Ack> sender;
  private final long[] peerAckIndexes = new long[Thresholds.SLOT_COUNT];
  private long termStartIndex = Long.MAX_VALUE;
  private long admitIndex;
  private long requestedIndex;

  /** The last local record that was seen to differ from the coordinator's. */
  private @Nullable LogPosition conflict;

  private long snapshotIndex;
  private ByteBuffer snapshotBuffer = ByteBuffer.allocate(0);
  private @Nullable Snapshot snapshot;

  Follower(LogStore store, Consumer<Ack> sender) {
    this.store = store;
    this.sender = sender;
  }

  /** Returns whether the coordinator's log lacks a record that this host has committed. */
  static boolean contradictsCommit(Append append, LogStore store, long commitIndex) {
    // A hash covers all earlier records, so the last committed one decides.
    long index = append.previousIndex();
    Digest hash = append.previousHash();
    for (int offset = 0; offset < append.records().size() && index < commitIndex; offset++) {
      hash = append.records().get(offset).computeHash(++index, hash);
    }
    return (index <= commitIndex && store.differsAt(index, hash))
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
    admitIndex = Math.max(admitIndex, append.admitIndex());
    if (!store.contains(append.previousIndex(), append.previousHash())) {
      requestedIndex = 1 + findResumeIndex(append.previousIndex(), commitIndex);
      return 0;
    }
    long index = append.previousIndex();
    for (LogRecord record : append.records()) {
      store.appendRecord(++index, record);
    }
    matchIndex = Math.max(matchIndex, index);
    if (matchIndex >= requestedIndex && !append.records().isEmpty()) {
      requestedIndex = 0;
    }
    isAckDue |= append.ackRequested();
    return Math.max(Math.min(append.commitIndex(), matchIndex), getQuorumIndex());
  }

  /**
   * Returns the index after which records are needed, given a frame that does not fit at {@code
   * previousIndex}. The frames behind a conflicting one show only a gap, so the conflict is kept.
   */
  private long findResumeIndex(long previousIndex, long commitIndex) {
    long lastIndex = store.getLastIndex();
    if (previousIndex > commitIndex && previousIndex <= lastIndex) {
      conflict = store.getPosition(previousIndex);
    }
    boolean hasConflict = conflict != null && store.contains(conflict.index(), conflict.hash());
    return hasConflict || previousIndex <= lastIndex ? commitIndex : lastIndex;
  }

  /** Returns {@link #getQuorumIndex}. */
  long addPeerAck(int host, long index) {
    peerAckIndexes[host] = Math.max(peerAckIndexes[host], index);
    return getQuorumIndex();
  }

  /** Returns the last local record of this term that a quorum of voters has synced, or 0. */
  private long getQuorumIndex() {
    long quorumIndex = Math.min(Coordinator.selectQuorumValue(peerAckIndexes.clone()), matchIndex);
    return quorumIndex >= termStartIndex ? quorumIndex : 0;
  }

  void onSnapshotChunk(SnapshotChunk chunk) {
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
    isAckDue = true;
  }

  /** Answers once for all the frames and syncs since the last call. */
  void sendAckIfDue(long syncedIndex, boolean isVoter) {
    if (isAckDue || requestedIndex > 0) {
      sender.accept(new Ack(syncedIndex, requestedIndex, snapshotBuffer.position(), isVoter));
    }
    isAckDue = false;
    requestedIndex = 0;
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
