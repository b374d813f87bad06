package io.gridcast.wormhole.log;

import io.gridcast.wormhole.Storage;
import io.gridcast.wormhole.api.Decoder;
import io.gridcast.wormhole.api.Digest;
import io.gridcast.wormhole.api.Encoder;
import java.util.ArrayList;
import java.util.List;

/** The records after a base position, the highest term seen, and whether the disk was lost. */
final class LogStore {
  private static final int PROMISE_ITEM = 0;
  private static final int RECORD_ITEM = 1;

  final SegmentFiles files;
  private final List<LogRecord> records = new ArrayList<>();
  private LogPosition base;
  private long term;
  private boolean diskEmpty = true;

  /** The older segment may be overwritten once a durable snapshot reaches this index. */
  private long olderSegmentEndIndex;

  /** Recovers the records that follow {@code snapshotPosition}. */
  LogStore(Storage storage, int segmentBytes, LogPosition snapshotPosition) {
    files = new SegmentFiles(storage, segmentBytes);
    base = snapshotPosition;
    term = base.term();
    long highestStoredIndex = 0;
    for (byte[] item : files.recoverItems()) {
      highestStoredIndex = Math.max(highestStoredIndex, replayItem(new Decoder(item)));
    }
    olderSegmentEndIndex = getLastIndex();
    if (!files.isStarted()) {
      startNextSegment();
    }
    boolean snapshotLost = getLastIndex() == 0 && highestStoredIndex > 0;
    writePromise(term, diskEmpty || snapshotLost); // A crash may have torn the segment's first.
  }

  long getTerm() {
    return term;
  }

  boolean isDiskEmpty() {
    return diskEmpty;
  }

  long getBaseIndex() {
    return base.index();
  }

  long getLastIndex() {
    return base.index() + records.size();
  }

  LogPosition getLast() {
    return getPosition(getLastIndex());
  }

  LogRecord getRecord(long index) {
    return records.get((int) (index - base.index() - 1));
  }

  LogPosition getPosition(long index) {
    return index == base.index() ? base : getRecord(index).getPosition();
  }

  boolean contains(long index, Digest hash) {
    return index >= base.index()
        && index <= getLastIndex()
        && getPosition(index).hash().equals(hash);
  }

  /** It is never durable before the records that were appended earlier. */
  void writePromise(long newTerm, boolean newDiskEmpty) {
    term = newTerm;
    diskEmpty = newDiskEmpty;
    files.appendItem(
        new Encoder(16).putByte(PROMISE_ITEM).putLong(term).putBoolean(diskEmpty).toBytes());
  }

  /** Appends {@code record}, discarding any records from its index on. */
  void appendRecord(LogRecord record) {
    putRecord(record);
    Encoder item = new Encoder(1 + Long.BYTES + Digest.BYTES + record.getEncodedSize());
    files.appendItem(
        item.putByte(RECORD_ITEM)
            .putLong(record.index())
            .put(record.previousHash())
            .put(record)
            .toBytes());
  }

  /** Moves the base to a committed position, keeping the later records that follow from it. */
  void moveBase(LogPosition position) {
    boolean contained = contains(position.index(), position.hash());
    records
        .subList(0, contained ? (int) (position.index() - base.index()) : records.size())
        .clear();
    base = position;
  }

  /** Returns the index that a snapshot must reach to free the older segment. */
  long getOlderSegmentEndIndex() {
    return olderSegmentEndIndex;
  }

  void rotateIfPossible(long durableSnapshotIndex) {
    if (files.isFull() && durableSnapshotIndex >= olderSegmentEndIndex) {
      startNextSegment();
    }
  }

  private void startNextSegment() {
    olderSegmentEndIndex = getLastIndex();
    files.startNextSegment();
    writePromise(term, diskEmpty);
  }

  /** Returns the item's index if it is a record, and otherwise 0. */
  private long replayItem(Decoder item) {
    if (item.getByte() == PROMISE_ITEM) {
      term = Math.max(term, item.getCounter());
      diskEmpty = item.getBoolean();
      return 0;
    }
    long index = item.getCounter();
    Digest previousHash = Digest.readFrom(item);
    if (contains(index - 1, previousHash)) { // Otherwise the snapshot covers or supersedes it.
      putRecord(LogRecord.readFrom(item, index, previousHash));
    }
    return index;
  }

  private void putRecord(LogRecord record) {
    records.subList((int) (record.index() - base.index() - 1), records.size()).clear();
    records.add(record);
  }
}
