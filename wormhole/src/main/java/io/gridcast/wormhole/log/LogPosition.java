package io.gridcast.wormhole.log;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.wormhole.api.HistoryId;
import java.util.ArrayList;
import java.util.List;

/**
 * Identifies a record and, through its hash, every record before it.
 *
 * @param commitIndex what was known to be committed when the record was appended
 * @param syncedHostMask bit i is set if host i is known to have synced a part of this log
 * @param branches the log's most recent branches, oldest first
 */
record LogPosition(
    long index,
    long term,
    long timestampMicros,
    long commitIndex,
    Digest hash,
    int syncedHostMask,
    List<Branch> branches)
    implements Encodable {
  static final LogPosition START =
      new LogPosition(0, 0, 0, 0, Digest.ZERO, 0, List.of(Branch.NONE));

  /** As many as fit a probe. */
  private static final int MAX_BRANCHES = 28;

  /** Returns the position of {@code record}, which follows this one. */
  LogPosition appendRecord(LogRecord record) {
    Digest recordHash = record.computeHash(index + 1, hash);
    List<Branch> nextBranches = branches;
    if (record.kind() != LogRecord.Kind.ORDINARY) {
      long id = recordHash.word0();
      HistoryId historyId =
          record.kind() == LogRecord.Kind.NEW_HISTORY ? new HistoryId(id) : getHistoryId();
      nextBranches = new ArrayList<>(branches);
      nextBranches.add(new Branch(id, historyId, index + 1, term));
      if (nextBranches.size() > MAX_BRANCHES) {
        nextBranches.remove(0);
      }
    }
    return new LogPosition(
        index + 1,
        record.term(),
        record.timestampMicros(),
        Math.max(commitIndex, record.commitIndex()),
        recordHash,
        syncedHostMask | record.syncedHostMask(),
        nextBranches);
  }

  HistoryId getHistoryId() {
    return getBranch(index).historyId();
  }

  long getBranchId() {
    return getBranch(index).id();
  }

  /** If that host now has no record, it was formatted again, and has lost its disk. */
  boolean wasSyncedBy(int host) {
    return (syncedHostMask >> host & 1) == 1;
  }

  boolean isHistoryCommitted() {
    return dropUncommittedHistory().index == index;
  }

  /** Returns whether this log holds all that can have been committed in {@code other}. */
  boolean covers(LogPosition other) {
    if (getHistoryId().equals(other.getHistoryId())) {
      return !other.isAfter(term, index) && !contradicts(other);
    }
    Branch successor = findSuccessor(other.getHistoryId());
    if (other.index == 0 || !other.isAfter(successor.previousTerm(), successor.startIndex() - 1)) {
      return true;
    }
    // A history takes no commands until its first record commits, so a later term may discard it.
    return !other.isHistoryCommitted()
        && other.term < term
        && covers(other.dropUncommittedHistory());
  }

  boolean divergesFrom(LogPosition other) {
    return !covers(other) && !other.covers(this);
  }

  /** Returns whether a forced start led from the history {@code other} to this one. */
  boolean replaces(HistoryId other) {
    return !findSuccessor(other).equals(Branch.NONE);
  }

  /** Orders the logs of one history: a later one holds all that an earlier one has committed. */
  boolean isAfter(long otherTerm, long otherIndex) {
    return term != otherTerm ? term > otherTerm : index > otherIndex;
  }

  /** Returns whether the two logs have committed different records at one index. */
  private boolean contradicts(LogPosition other) {
    long commonIndex = Math.min(commitIndex, other.commitIndex);
    long id = getBranch(commonIndex).id();
    long otherId = other.getBranch(commonIndex).id();
    return id != 0 && otherId != 0 && id != otherId;
  }

  private Branch getBranch(long recordIndex) {
    for (int offset = branches.size() - 1; offset >= 0; offset--) {
      if (branches.get(offset).startIndex() <= recordIndex) {
        return branches.get(offset);
      }
    }
    return Branch.NONE;
  }

  /** Returns the branch at which this log left that history, or {@link Branch#NONE}. */
  private Branch findSuccessor(HistoryId historyId) {
    return branches.stream()
        .dropWhile(branch -> !branch.historyId().equals(historyId))
        .filter(branch -> !branch.historyId().equals(historyId))
        .findFirst()
        .orElse(Branch.NONE);
  }

  private LogPosition dropUncommittedHistory() {
    Branch first = findSuccessor(getBranch(commitIndex).historyId());
    return first.equals(Branch.NONE)
        ? this
        : new LogPosition(
            first.startIndex() - 1, first.previousTerm(), 0, commitIndex, Digest.ZERO, 0, branches);
  }

  static LogPosition readFrom(Decoder decoder) {
    return new LogPosition(
        decoder.getCounter(),
        decoder.getCounter(),
        decoder.getCounter(),
        decoder.getCounter(),
        Digest.readFrom(decoder),
        decoder.getByte(),
        decoder.getList(MAX_BRANCHES, Branch::readFrom));
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putLong(index).putLong(term).putLong(timestampMicros).putLong(commitIndex);
    encoder.put(hash).putByte(syncedHostMask).putList(branches);
  }

  @Override
  public String toString() {
    return "history=" + getHistoryId() + " term=" + term + " index=" + index;
  }
}
