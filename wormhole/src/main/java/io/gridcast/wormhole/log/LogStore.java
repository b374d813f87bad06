package io.gridcast.wormhole.log;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encoder;
import io.gridcast.wormhole.Storage;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The records after a base position, the highest term seen, and whether the disk was lost. */
final class LogStore {
  private static final int PROMISE_ITEM = 0;
  private static final int RECORD_ITEM = 1;

  private record Entry(LogRecord record, LogPosition position) {}

  final SegmentFiles files;

  /** The host that wrote the files, if it is not this one. */
  @Nullable DiskOwner foreignOwner;

  private final List<Entry> records = new ArrayList<>();

  /**
   * The record items since the last write. Null before a boot's first write, and after a change
   * that {@link #repairLog} cannot repeat: a replaced record, or a change of {@code diskEmpty}.
   */
  private @Nullable Encoder appendedItems;

  private LogPosition base;
  private long term;
  private boolean diskEmpty = true;

  /** The log's last record when the last recovered item was written. */
  private long recoveredTerm;

  private long recoveredIndex;

  /** Recovers the records that follow {@code snapshotPosition}. */
  LogStore(Storage storage, DiskOwner owner, int segmentBytes, LogPosition snapshotPosition) {
    files = new SegmentFiles(storage, owner, segmentBytes);
    base = snapshotPosition;
    term = base.term();
    List<Segment> segments = files.recoverSegments();
    for (Segment segment : segments) {
      for (SegmentBlock block : segment.blocks) {
        foreignOwner = block.owner().equals(owner) ? foreignOwner : block.owner();
        Decoder items = new Decoder(block.items());
        while (items.getRemaining() > 0) {
          replayItem(items);
        }
      }
    }
    // Damage to the snapshot or the older segment matters only if it leaves a gap.
    boolean complete =
        base.isAfter(recoveredTerm, recoveredIndex)
            || (getLast().term() == recoveredTerm && getLastIndex() == recoveredIndex);
    writePromise(term, diskEmpty || !complete || segments.get(1).damaged);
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
    return getEntry(index).record();
  }

  LogPosition getPosition(long index) {
    return index == base.index() ? base : getEntry(index).position();
  }

  boolean contains(long index, Digest hash) {
    return index >= base.index()
        && index <= getLastIndex()
        && getPosition(index).hash().equals(hash);
  }

  /** Returns whether the log retains a record at {@code index}, which has another hash. */
  boolean differsAt(long index, Digest hash) {
    return index >= base.index() && !getPosition(index).hash().equals(hash);
  }

  /** It is never durable before the records that were appended earlier. */
  void writePromise(long newTerm, boolean newDiskEmpty) {
    term = newTerm;
    appendedItems = diskEmpty == newDiskEmpty ? appendedItems : null;
    diskEmpty = newDiskEmpty;
    Encoder item = new Encoder(32).putByte(PROMISE_ITEM).putLong(term).putBoolean(diskEmpty);
    files.appendItem(item.putLong(getLast().term()).putLong(getLastIndex()).toBytes());
  }

  /** Puts {@code record} at {@code index}. If it differs from the one there, it ends the log. */
  void appendRecord(long index, LogRecord record) {
    LogPosition previous = getPosition(index - 1);
    LogPosition position = previous.appendRecord(record);
    if (!contains(index, position.hash())) {
      Encoder encoder = new Encoder(1 + Long.BYTES + Digest.BYTES + record.getEncodedSize());
      byte[] item =
          encoder.putByte(RECORD_ITEM).putLong(index).put(previous.hash()).put(record).toBytes();
      appendedItems =
          appendedItems != null
                  && index > getLastIndex()
                  && appendedItems.getSize() + item.length <= LogCopy.MAX_ITEM_BYTES
              ? appendedItems.putFixedBytes(item)
              : null;
      putRecord(record, position);
      files.appendItem(item);
    }
  }

  /** Returns {@link #appendedItems}, and begins those of the next write. */
  byte @Nullable [] takeAppendedItems() {
    byte[] items = appendedItems == null ? null : appendedItems.toBytes();
    appendedItems = new Encoder(256);
    return items;
  }

  /** Appends those records of the log copy's {@code items} that continue the log. */
  void repairLog(byte[] items) {
    for (Decoder item = new Decoder(items); item.getRemaining() > 0; ) {
      item.getByte();
      long index = item.getCounter();
      Digest previousHash = Digest.readFrom(item);
      LogRecord record = LogRecord.readFrom(item);
      if (index == getLastIndex() + 1 && previousHash.equals(getLast().hash())) {
        if (record.term() > term) {
          writePromise(record.term(), diskEmpty);
        }
        appendRecord(index, record);
      }
    }
  }

  /** Moves the base to a committed position, keeping the later records that follow from it. */
  void moveBase(LogPosition position) {
    boolean contained = contains(position.index(), position.hash());
    records
        .subList(0, contained ? (int) (position.index() - base.index()) : records.size())
        .clear();
    base = position;
  }

  private Entry getEntry(long index) {
    return records.get((int) (index - base.index() - 1));
  }

  private void replayItem(Decoder item) {
    if (item.getByte() == PROMISE_ITEM) {
      term = Math.max(term, item.getCounter());
      diskEmpty = item.getBoolean();
      recoveredTerm = item.getCounter();
      recoveredIndex = item.getCounter();
      return;
    }
    recoveredIndex = item.getCounter();
    Digest previousHash = Digest.readFrom(item);
    LogRecord record = LogRecord.readFrom(item);
    recoveredTerm = record.term();
    // Otherwise the snapshot covers or supersedes it.
    if (contains(recoveredIndex - 1, previousHash)) {
      putRecord(record, getPosition(recoveredIndex - 1).appendRecord(record));
    }
  }

  private void putRecord(LogRecord record, LogPosition position) {
    records.subList((int) (position.index() - base.index() - 1), records.size()).clear();
    records.add(new Entry(record, position));
  }
}
