package io.gridcast.storage.memtable;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Writes that are not yet in a table. They are hashed, and sorted only for a scan or a checkpoint.
 * Once it takes no more writes, a second thread may call {@link #iterateAll}.
 */
public final class Memtable {

  /** Part of the replicated state's version, since it decides where checkpoints are taken. */
  private static final int WRITE_OVERHEAD_BYTES = 64;

  private final long hashSeed;
  private final RowArena rows = new RowArena();

  /** Open addressing. A slot holds a key's hash above its newest row's address, or 0. */
  private long[] slots = new long[1024];

  private int keyCount;
  private long byteCount;
  private final TreeSet<byte[]> sortedKeys = new TreeSet<>(Arrays::compareUnsigned);

  /**
   * For each first byte of a key, the address from which rows may be missing in {@code sortedKeys}.
   * A scan thus does not pay for sorting the other sections of the state.
   */
  private final int[] unsortedAddresses = new int[256];

  /**
   * {@code hashSeed} is secret, so that clients cannot choose keys that collide. No result depends
   * on it.
   */
  public Memtable(long hashSeed) {
    this.hashSeed = hashSeed;
    Arrays.fill(unsortedAddresses, RowArena.START);
  }

  /** Returns the value that stands for a deleted key. */
  public static byte[] getTombstone() {
    return RowArena.TOMBSTONE;
  }

  public static boolean isTombstone(byte[] value) {
    return value == RowArena.TOMBSTONE;
  }

  /** Returns the value or tombstone of {@code key}, or null if the key was not written. */
  public byte @Nullable [] get(byte[] key) {
    int address = findAddress(key);
    return address == 0 ? null : rows.getValue(address);
  }

  public void put(byte[] key, byte[] value) {
    int hash = computeHash(key);
    int index = findSlot(key, hash);
    int address = (int) slots[index];
    int previousLength = address == 0 ? -1 : rows.getValueLength(address);
    if (previousLength != value.length || isTombstone(value)) {
      byteCount += WRITE_OVERHEAD_BYTES + key.length + value.length - Math.max(0, previousLength);
    }
    if (address != 0) {
      if (rows.tryReplaceValue(address, value)) {
        return;
      }
      rows.removeRow(address);
    }
    slots[index] = (long) hash << Integer.SIZE | rows.appendRow(key, value);
    if (address == 0 && ++keyCount > slots.length / 2) {
      growSlots();
    }
  }

  /** Marks {@code key} as deleted, and returns whether it had a value here. */
  public boolean putTombstone(byte[] key) {
    byte[] previous = get(key);
    put(key, RowArena.TOMBSTONE);
    return previous != null && !isTombstone(previous);
  }

  /** Forgets the write to {@code key}. */
  public void remove(byte[] key) {
    int address = findAddress(key);
    if (address != 0) {
      byteCount -= Math.max(0, rows.getValueLength(address));
      rows.removeRow(address);
      sortedKeys.remove(key);
    }
  }

  /**
   * Returns the length of the present values, plus the key and a fixed overhead for each write that
   * did not replace a value of its own length.
   */
  public long getByteCount() {
    return byteCount;
  }

  /** Returns whether nothing has been written. */
  public boolean isUnused() {
    return keyCount == 0;
  }

  /** Iterates over the values and tombstones with {@code fromKey <= key < toKey}. */
  public Iterator<Map.Entry<byte[], byte[]>> iterateRange(byte[] fromKey, byte[] toKey) {
    sortSections(getSection(fromKey), getSection(toKey));
    return iterateEntries(sortedKeys.subSet(fromKey, toKey).iterator(), this::findAddress);
  }

  /** Iterates over all values and tombstones, in key order. */
  public Iterator<Map.Entry<byte[], byte[]>> iterateAll() {
    List<Integer> addresses = new ArrayList<>(keyCount);
    for (int address = RowArena.START;
        address < rows.getEnd();
        address = rows.findNextRow(address)) {
      if (!rows.isRemoved(address)) {
        addresses.add(address);
      }
    }
    addresses.sort(rows::compareKeys);
    return iterateEntries(addresses.iterator(), Integer::intValue);
  }

  private void sortSections(int firstSection, int lastSection) {
    int address = rows.getEnd();
    for (int section = firstSection; section <= lastSection; section++) {
      address = Math.min(address, unsortedAddresses[section]);
      unsortedAddresses[section] = rows.getEnd();
    }
    for (address = rows.findRow(address);
        address < rows.getEnd();
        address = rows.findNextRow(address)) {
      int section = rows.getFirstKeyByte(address);
      if (section >= firstSection && section <= lastSection && !rows.isRemoved(address)) {
        sortedKeys.add(rows.getKey(address));
      }
    }
  }

  private <T> Iterator<Map.Entry<byte[], byte[]>> iterateEntries(
      Iterator<T> source, ToIntFunction<T> toAddress) {
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return source.hasNext();
      }

      @Override
      public Map.Entry<byte[], byte[]> next() {
        int address = toAddress.applyAsInt(source.next());
        return Map.entry(rows.getKey(address), Objects.requireNonNull(rows.getValue(address)));
      }
    };
  }

  private int findAddress(byte[] key) {
    return (int) slots[findSlot(key, computeHash(key))];
  }

  /** Returns the index of the key's slot, or of the free slot that it would take. */
  private int findSlot(byte[] key, int hash) {
    for (int index = hash; ; index++) {
      index &= slots.length - 1;
      long slot = slots[index];
      if (slot == 0 || ((int) (slot >>> Integer.SIZE) == hash && rows.hasKey((int) slot, key))) {
        return index;
      }
    }
  }

  private void growSlots() {
    long[] grown = new long[2 * slots.length];
    for (long slot : slots) {
      if (slot != 0) {
        int index = (int) (slot >>> Integer.SIZE) & (grown.length - 1);
        while (grown[index] != 0) {
          index = (index + 1) & (grown.length - 1);
        }
        grown[index] = slot;
      }
    }
    slots = grown;
  }

  private static int getSection(byte[] key) {
    return key.length == 0 ? 0 : key[0] & 0xff;
  }

  private int computeHash(byte[] key) {
    long state = hashSeed;
    for (byte keyByte : key) {
      state = (state ^ keyByte) * 0x9e3779b97f4a7c15L;
      state ^= state >>> Integer.SIZE;
    }
    return (int) state;
  }
}
