package io.gridcast.replica.storage.tree;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Writes that are not yet in the tree: hashed for point access, and sorted for scans. */
public final class Memtable {
  /** Marks a deleted key. It is compared by identity, so it differs from an empty value. */
  private static final byte[] TOMBSTONE = new byte[0];

  /** Counted for each key, so that the byte count also bounds the number of keys. */
  private static final int ROW_OVERHEAD_BYTES = 64;

  /** A key and its value. It is comparable so that colliding keys cost logarithmic time. */
  private static final class Row implements Comparable<Row> {
    final byte[] key;
    final int hash;
    byte[] value;

    Row(byte[] key, byte[] value) {
      this.key = key;
      this.value = value;
      int state = key.length;
      for (byte keyByte : key) {
        state = (state ^ keyByte) * 0x9e3779b1;
      }
      hash = state;
    }

    @Override
    public int compareTo(Row other) {
      return Arrays.compareUnsigned(key, other.key);
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Row that && Arrays.equals(key, that.key);
    }

    @Override
    public int hashCode() {
      return hash;
    }
  }

  private final Map<Row, Row> rows = new HashMap<>();
  private final TreeSet<Row> sortedRows = new TreeSet<>();
  private long byteCount;

  public static boolean isTombstone(byte[] value) {
    return value == TOMBSTONE;
  }

  /** Returns the value or tombstone of {@code key}, or null if the key was not written. */
  public byte @Nullable [] get(byte[] key) {
    Row row = rows.get(new Row(key, TOMBSTONE));
    return row == null ? null : row.value;
  }

  public void put(byte[] key, byte[] value) {
    replaceValue(key, value);
  }

  /** Marks {@code key} as deleted, and returns whether it had a value here. */
  public boolean putTombstone(byte[] key) {
    return !isTombstone(replaceValue(key, TOMBSTONE));
  }

  /** Forgets the write to {@code key}. */
  public void remove(byte[] key) {
    Row row = rows.remove(new Row(key, TOMBSTONE));
    if (row != null) {
      sortedRows.remove(row);
      byteCount -= ROW_OVERHEAD_BYTES + key.length + row.value.length;
    }
  }

  public long getByteCount() {
    return byteCount;
  }

  /** Iterates over the values and tombstones with {@code fromKey <= key < toKey}. */
  public Iterator<Map.Entry<byte[], byte[]>> iterateRange(byte[] fromKey, byte[] toKey) {
    return iterateEntries(
        sortedRows.subSet(new Row(fromKey, TOMBSTONE), new Row(toKey, TOMBSTONE)).iterator());
  }

  Iterator<Map.Entry<byte[], byte[]>> iterateAll() {
    return iterateEntries(sortedRows.iterator());
  }

  /** Returns the previous value, or a tombstone if there was none. */
  private byte[] replaceValue(byte[] key, byte[] value) {
    Row newRow = new Row(key, value);
    Row row = rows.putIfAbsent(newRow, newRow);
    if (row == null) {
      sortedRows.add(newRow);
      byteCount += ROW_OVERHEAD_BYTES + key.length + value.length;
      return TOMBSTONE;
    }
    byte[] previous = row.value;
    row.value = value;
    byteCount += value.length - previous.length;
    return previous;
  }

  private static Iterator<Map.Entry<byte[], byte[]>> iterateEntries(Iterator<Row> source) {
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return source.hasNext();
      }

      @Override
      public Map.Entry<byte[], byte[]> next() {
        Row row = source.next();
        return Map.entry(row.key, row.value);
      }
    };
  }
}
