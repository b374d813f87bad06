package io.gridcast.wormhole.core;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.base.MalformedDataException;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.WormholeNotice;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** A shard's retained entries, encoded back to back so that they cost the collector nothing. */
final class EntryHistory {

  private long firstIndex;
  private int count;
  private byte[] bytes = new byte[1024];

  /** Entry {@code firstIndex + i} spans {@code offsets[i]} to {@code offsets[i + 1]}. */
  private int[] offsets = new int[16];

  /**
   * An open-addressed table of the batches since the last void. A bucket holds the hash of a digest
   * in its upper half, and the distance from the void in its lower half.
   */
  private long[] batchTable = new long[16];

  /** The last view or committed checkpoint. */
  private long voteEpoch;

  private long viewIndex;

  /** The entries that truncations have removed. It keeps {@link #getVoteEpoch} from repeating. */
  long truncatedCount;

  /** Whether a snapshot may still read the arrays, which can then only be appended to. */
  private boolean captured;

  EntryHistory(long firstIndex) {
    voteEpoch = firstIndex - 1;
    this.firstIndex = firstIndex;
  }

  static EntryHistory readFrom(Decoder decoder) {
    EntryHistory history = new EntryHistory(decoder.getCounter());
    history.truncatedCount = decoder.getCounter();
    int[] offsets =
        new int[decoder.getBoundedInt("offsetBytes", decoder.getRemaining()) / Integer.BYTES];
    ByteBuffer.wrap(decoder.getFixedBytes(offsets.length * Integer.BYTES))
        .asIntBuffer()
        .get(offsets);
    history.offsets = offsets;
    history.count = offsets.length - 1;
    history.bytes = decoder.getBytes(Integer.MAX_VALUE);
    if (history.count < 0 || offsets[history.count] != history.bytes.length) {
      throw new MalformedDataException("offsets do not end at entryBytes=" + history.bytes.length);
    }
    for (long index = history.firstIndex; index <= history.getLastIndex(); index++) {
      history.indexEntry(history.getEntry(index));
    }
    return history;
  }

  long getFirstIndex() {
    return firstIndex;
  }

  long getLastIndex() {
    return firstIndex + count - 1;
  }

  LogEntry getEntry(long index) {
    int position = (int) (index - firstIndex);
    return (LogEntry)
        Decoder.decode(
            Arrays.copyOfRange(bytes, offsets[position], offsets[position + 1]),
            WormholeNotice::readFrom);
  }

  void appendEntry(LogEntry entry) {
    byte[] encoded = entry.encode();
    int endOffset = offsets[count] + encoded.length;
    if (endOffset > bytes.length) {
      bytes = Arrays.copyOf(bytes, endOffset * 3 / 2);
    }
    if (count + 1 == offsets.length) {
      offsets = Arrays.copyOf(offsets, offsets.length * 2);
    }
    System.arraycopy(encoded, 0, bytes, offsets[count], encoded.length);
    offsets[++count] = endOffset;
    indexEntry(entry);
  }

  /** Returns a number for the last void, which is its index unless the log was truncated. */
  long getVoteEpoch() {
    return voteEpoch + truncatedCount;
  }

  /** Returns the index of the last view, or that of the last discarded entry if it is higher. */
  long getViewIndex() {
    return Math.max(viewIndex, firstIndex - 1);
  }

  /** Returns whether {@code batch} has neither been voided nor committed. */
  boolean isOpen(Command.Batch batch) {
    return batch.voteEpoch() == getVoteEpoch() && !hasBatch(batch.digest());
  }

  void discardThrough(long index) {
    if (captured) {
      bytes = bytes.clone();
      offsets = offsets.clone();
      captured = false;
    }
    int discardedCount = (int) (index + 1 - firstIndex);
    int discardedBytes = offsets[discardedCount];
    System.arraycopy(bytes, discardedBytes, bytes, 0, offsets[count] - discardedBytes);
    count -= discardedCount;
    for (int position = 0; position <= count; position++) {
      offsets[position] = offsets[position + discardedCount] - discardedBytes;
    }
    firstIndex = index + 1;
  }

  /** Returns a history that ends at {@code index}, which may precede the retained entries. */
  EntryHistory copyThrough(long index) {
    EntryHistory copy = new EntryHistory(Math.min(firstIndex, index + 1));
    copy.truncatedCount = truncatedCount + getLastIndex() - index;
    for (long copiedIndex = firstIndex; copiedIndex <= index; copiedIndex++) {
      copy.appendEntry(getEntry(copiedIndex));
    }
    return copy;
  }

  /** Returns the present entries, without copying them. */
  Encodable captureEntries() {
    captured = true;
    EntryHistory view = new EntryHistory(firstIndex);
    view.count = count;
    view.truncatedCount = truncatedCount;
    view.bytes = bytes;
    view.offsets = offsets;
    return view::writeTo;
  }

  private void writeTo(Encoder encoder) {
    ByteBuffer encodedOffsets = ByteBuffer.allocate((count + 1) * Integer.BYTES);
    encodedOffsets.asIntBuffer().put(offsets, 0, count + 1);
    encoder.putLong(firstIndex).putLong(truncatedCount);
    encoder.putBytes(encodedOffsets.array()).putBytes(Arrays.copyOf(bytes, offsets[count]));
  }

  private void indexEntry(LogEntry entry) {
    if (entry instanceof LogEntry.ViewCommitted || entry instanceof LogEntry.CheckpointCommitted) {
      voteEpoch = entry.index();
      viewIndex = entry instanceof LogEntry.ViewCommitted ? voteEpoch : viewIndex;
      Arrays.fill(batchTable, 0);
    } else if (entry instanceof LogEntry.BatchCommitted batch) {
      int distance = (int) (entry.index() - voteEpoch);
      if (2 * distance > batchTable.length) {
        growBatchTable();
      }
      addToTable(((long) batch.digest().hashCode() << Integer.SIZE) | distance);
    }
  }

  private void growBatchTable() {
    long[] values = batchTable;
    batchTable = new long[2 * values.length];
    for (long value : values) {
      if (value != 0) {
        addToTable(value);
      }
    }
  }

  private void addToTable(long value) {
    int mask = batchTable.length - 1;
    int bucket = (int) (value >> Integer.SIZE) & mask;
    while (batchTable[bucket] != 0) {
      bucket = (bucket + 1) & mask;
    }
    batchTable[bucket] = value;
  }

  /** Digests that are chosen to collide cost at worst a sequential scan of a few microseconds. */
  private boolean hasBatch(Digest digest) {
    int mask = batchTable.length - 1;
    int hash = digest.hashCode();
    for (int bucket = hash & mask; batchTable[bucket] != 0; bucket = (bucket + 1) & mask) {
      long value = batchTable[bucket];
      if (value >> Integer.SIZE == hash && digest.equals(getBatchDigest((int) value))) {
        return true;
      }
    }
    return false;
  }

  /** A batch's encoding ends with its digest. */
  private Digest getBatchDigest(int distance) {
    int endOffset = offsets[(int) (voteEpoch + distance - firstIndex) + 1];
    ByteBuffer words = ByteBuffer.wrap(bytes, endOffset - Digest.BYTES, Digest.BYTES);
    return new Digest(words.getLong(), words.getLong(), words.getLong(), words.getLong());
  }
}
