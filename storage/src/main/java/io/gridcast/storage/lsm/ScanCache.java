package io.gridcast.storage.lsm;

import io.gridcast.storage.StateStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The merged rows of the hot key ranges of one snapshot, so that a repeated scan does not seek in
 * every run. A segment holds exactly the source's rows in its range, and the source never changes.
 * So segments may overlap, and none is ever invalidated. For one thread.
 */
final class ScanCache {
  /** The objects around a row's or a segment's keys. */
  private static final int OVERHEAD_BYTES = 64;

  private static final Comparator<Map.Entry<byte[], byte[]>> KEY_ORDER =
      (row, other) -> Arrays.compareUnsigned(row.getKey(), other.getKey());

  private final Source source;
  private final int maxBytes;
  private final TreeMap<byte[], Segment> segmentsByStartKey =
      new TreeMap<>(Arrays::compareUnsigned);
  private long byteCount;

  interface Source {
    SourceIterator iterateRange(byte[] fromKey, byte[] toKey);
  }

  interface SourceIterator extends Iterator<Map.Entry<byte[], byte[]>> {
    /** Returns whether the rows so far are worth caching. */
    boolean isHot();
  }

  private static final class Segment {
    final List<Map.Entry<byte[], byte[]>> rows = new ArrayList<>();

    /** Exclusive. */
    byte[] endKey;

    Segment(byte[] startKey) {
      endKey = startKey;
    }
  }

  ScanCache(Source source, int maxBytes) {
    this.source = source;
    this.maxBytes = maxBytes;
  }

  /** Returns the source's rows with {@code fromKey <= key < toKey}. */
  Iterator<Map.Entry<byte[], byte[]>> iterateRange(byte[] fromKey, byte[] toKey) {
    return new CachedIterator(fromKey, toKey);
  }

  /** Empties a full cache, and then returns false. */
  private boolean tryReserveBytes(int contentBytes) {
    byteCount += OVERHEAD_BYTES + contentBytes;
    if (byteCount <= maxBytes) {
      return true;
    }
    segmentsByStartKey.clear();
    byteCount = 0;
    return false;
  }

  /** Follows segments while they leave no gap, and then the source. */
  private final class CachedIterator implements Iterator<Map.Entry<byte[], byte[]>> {
    private final byte[] toKey;
    private Segment segment;
    private int rowIndex;
    private @Nullable RecordingIterator uncachedRows;

    CachedIterator(byte[] fromKey, byte[] toKey) {
      this.toKey = toKey;
      segment = new Segment(fromKey);
    }

    @Override
    public boolean hasNext() {
      while (uncachedRows == null) {
        if (rowIndex < segment.rows.size()) {
          return Arrays.compareUnsigned(segment.rows.get(rowIndex).getKey(), toKey) < 0;
        } else if (Arrays.compareUnsigned(segment.endKey, toKey) >= 0) {
          return false;
        }
        seekToKey(segment.endKey);
      }
      return uncachedRows.hasNext();
    }

    @Override
    public Map.Entry<byte[], byte[]> next() {
      if (!hasNext()) {
        throw new NoSuchElementException();
      }
      return uncachedRows == null ? segment.rows.get(rowIndex++) : uncachedRows.next();
    }

    private void seekToKey(byte[] key) {
      Map.Entry<byte[], Segment> floor = segmentsByStartKey.floorEntry(key);
      if (floor == null || Arrays.compareUnsigned(floor.getValue().endKey, key) <= 0) {
        uncachedRows = new RecordingIterator(key, toKey);
      } else {
        segment = floor.getValue();
        int index = Collections.binarySearch(segment.rows, Map.entry(key, key), KEY_ORDER);
        rowIndex = index < 0 ? -index - 1 : index;
      }
    }
  }

  /** Reads the source, and appends its rows to a new segment while they are hot. */
  private final class RecordingIterator implements Iterator<Map.Entry<byte[], byte[]>> {
    private final SourceIterator rows;
    private final byte[] toKey;
    private @Nullable Segment segment;

    RecordingIterator(byte[] fromKey, byte[] toKey) {
      this.toKey = toKey;
      rows = source.iterateRange(fromKey, toKey);
      if (rows.isHot() && tryReserveBytes(OVERHEAD_BYTES + fromKey.length + toKey.length)) {
        segment = new Segment(fromKey);
        segmentsByStartKey.put(fromKey, segment);
      }
    }

    @Override
    public boolean hasNext() {
      boolean hasRow = rows.hasNext();
      if (!hasRow && segment != null) {
        segment.endKey = toKey;
      }
      return hasRow;
    }

    @Override
    public Map.Entry<byte[], byte[]> next() {
      Map.Entry<byte[], byte[]> row = rows.next();
      // Taking a large value may read it, which ends the hot rows.
      byte[] value = segment != null && rows.isHot() ? row.getValue() : null;
      if (segment != null
          && value != null
          && rows.isHot()
          && tryReserveBytes(row.getKey().length + value.length)) {
        segment.rows.add(Map.entry(row.getKey(), value));
        segment.endKey = StateStore.getNextKey(row.getKey());
      } else {
        segment = null;
      }
      return row;
    }
  }
}
