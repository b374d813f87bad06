package io.gridcast.storage;

import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Key ranges in which scans found only tombstones, so that later scans skip them. It is a cache: no
 * scan's rows depend on it.
 */
public final class EmptyRanges {
  /** The ranges are disjoint. Each includes its start and excludes its end. */
  private final TreeMap<byte[], byte[]> endsByStart = new TreeMap<>(Arrays::compareUnsigned);

  public void addRange(byte[] fromKey, byte[] toKey) {
    Map.Entry<byte[], byte[]> first = findRange(fromKey);
    Map.Entry<byte[], byte[]> last = findRange(toKey);
    byte[] startKey = first == null ? fromKey : first.getKey();
    byte[] endKey = last == null ? toKey : last.getValue();
    endsByStart.subMap(startKey, endKey).clear();
    endsByStart.put(startKey, endKey);
  }

  /** Returns the end of the empty range that includes {@code key}, or null. */
  public byte @Nullable [] findEnd(byte[] key) {
    Map.Entry<byte[], byte[]> range = findRange(key);
    return range == null ? null : range.getValue();
  }

  /** Splits the range that includes {@code key}, which now has a value. */
  public void excludeKey(byte[] key) {
    Map.Entry<byte[], byte[]> range = findRange(key);
    if (range != null) {
      endsByStart.put(range.getKey(), key);
      byte[] nextKey = StateStore.getNextKey(key);
      if (!Arrays.equals(nextKey, range.getValue())) {
        endsByStart.put(nextKey, range.getValue());
      }
    }
  }

  public void clearIfAbove(int maxRangeCount) {
    if (endsByStart.size() > maxRangeCount) {
      endsByStart.clear();
    }
  }

  private Map.@Nullable Entry<byte[], byte[]> findRange(byte[] key) {
    Map.Entry<byte[], byte[]> range = endsByStart.floorEntry(key);
    return range != null && Arrays.compareUnsigned(key, range.getValue()) < 0 ? range : null;
  }
}
