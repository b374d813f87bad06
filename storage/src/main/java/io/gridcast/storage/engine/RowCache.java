package io.gridcast.storage.engine;

import io.gridcast.storage.table.BloomFilter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The current values of small rows that were recently read and then written. Telemetry reads each
 * row before it overwrites it, and after a checkpoint that read would search the runs and load a
 * new block.
 *
 * <p>It is direct-mapped and has no object for a row, so a lookup costs one miss of the CPU's
 * cache. No result depends on it. See journal/peak-load.md.
 */
final class RowCache {
  /**
   * A slot is the key's length plus 1, or 0 if it is empty, the value's length, the key and the
   * value.
   */
  private static final int SLOT_BYTES = 80;

  private static final int HEADER_BYTES = 2;
  private static final int MIN_SLOT_COUNT = 1 << 8;
  private static final int MAX_SLOT_COUNT = 1 << 17;

  private byte[] slots = new byte[MIN_SLOT_COUNT * SLOT_BYTES];
  private int lastReadOffset = -1;

  // Since the last decision on the size.
  private int evictionCount;
  private long hitCount;

  byte @Nullable [] findValue(byte[] key) {
    int offset = computeOffset(key);
    lastReadOffset = offset;
    if (!hasKey(offset, key)) {
      return null;
    }
    hitCount++;
    int valueOffset = offset + HEADER_BYTES + key.length;
    return Arrays.copyOfRange(slots, valueOffset, valueOffset + slots[offset + 1]);
  }

  boolean containsKey(byte[] key) {
    return hasKey(computeOffset(key), key);
  }

  void putRow(byte[] key, byte[] value) {
    if (HEADER_BYTES + key.length + value.length > SLOT_BYTES) {
      removeRow(key);
      return;
    }
    int offset = computeOffset(key);
    boolean isCached = hasKey(offset, key);
    if (!isCached && offset != lastReadOffset) {
      return; // Events and other blind writes would only evict the useful rows.
    }
    boolean evictsRow = slots[offset] != 0 && !isCached;
    slots[offset] = (byte) (key.length + 1);
    slots[offset + 1] = (byte) value.length;
    System.arraycopy(key, 0, slots, offset + HEADER_BYTES, key.length);
    System.arraycopy(value, 0, slots, offset + HEADER_BYTES + key.length, value.length);
    if (evictsRow && ++evictionCount >= getSlotCount() / 2) {
      growIfUseful();
    }
  }

  void removeRow(byte[] key) {
    int offset = computeOffset(key);
    if (hasKey(offset, key)) {
      slots[offset] = 0;
    }
  }

  int getSlotCount() {
    return slots.length / SLOT_BYTES;
  }

  /**
   * Grows while over a tenth of the reads miss, if the hit rate predicts that the rows will fit.
   */
  private void growIfUseful() {
    double hitRate = (double) hitCount / (hitCount + evictionCount);
    evictionCount = 0;
    hitCount = 0;
    if (hitRate > 0.9 || getSlotCount() >= hitRate * MAX_SLOT_COUNT) {
      return;
    }
    byte[] previous = slots;
    slots = new byte[2 * previous.length];
    for (int offset = 0; offset < previous.length; offset += SLOT_BYTES) {
      if (previous[offset] != 0) {
        int keyOffset = offset + HEADER_BYTES;
        byte[] key = Arrays.copyOfRange(previous, keyOffset, keyOffset + previous[offset] - 1);
        System.arraycopy(previous, offset, slots, computeOffset(key), SLOT_BYTES);
      }
    }
  }

  private int computeOffset(byte[] key) {
    return ((int) BloomFilter.hashKey(key) & (getSlotCount() - 1)) * SLOT_BYTES;
  }

  private boolean hasKey(int offset, byte[] key) {
    int keyOffset = offset + HEADER_BYTES;
    return slots[offset] == key.length + 1
        && Arrays.equals(slots, keyOffset, keyOffset + key.length, key, 0, key.length);
  }
}
