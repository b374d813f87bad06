package io.gridcast.replica.execution.verified;

import io.gridcast.replica.execution.StateKeys;
import io.gridcast.storage.RowStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A worker's view of the state: its undecided writes, over a cache of the replica's rows. */
final class OverlayStore implements RowStore {
  private static final int ROW_OVERHEAD_BYTES = 96;

  /** From this miss of a call on, an answer also carries neighbouring rows. */
  private static final int READ_AHEAD_MISS_COUNT = 16;

  /** A range costs as much as several single rows, so scattered reads must not fetch one each. */
  private static final int READ_AHEAD_PREFIX_MISS_COUNT = 3;

  /** Marks a key without a row; compared by identity. */
  private static final byte[] ABSENT = new byte[0];

  private final Function<WorkerMessages.Read, WorkerMessages.Rows> replica;
  private final long maxCachedBytes;

  /** The writes and the cached rows. It has no {@code ABSENT} within a complete range. */
  private final TreeMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);

  /** The start and end of each disjoint range of which {@code rows} has every row. */
  private final TreeMap<byte[], byte[]> completeRanges = new TreeMap<>(Arrays::compareUnsigned);

  /** The writes that the replica may not have applied, in order. They survive an eviction. */
  private final List<WorkerMessages.Row> undecidedWrites = new ArrayList<>();

  private final TreeMap<byte[], Integer> prefixMissCounts = new TreeMap<>(Arrays::compareUnsigned);
  private long cachedBytes;
  private int missCount;
  private boolean isStateSmall;

  OverlayStore(Function<WorkerMessages.Read, WorkerMessages.Rows> replica, long maxCachedBytes) {
    this.replica = replica;
    this.maxCachedBytes = maxCachedBytes;
  }

  /** A call may read a small state in any order at no extra price, so it may need all of it. */
  void startCall(boolean isSmall) {
    isStateSmall = isSmall;
    missCount = 0;
    prefixMissCounts.clear();
  }

  /** Returns whether the current call has waited for the replica. */
  boolean hasMissed() {
    return missCount > 0;
  }

  /** Notes that the replica has applied all writes so far. */
  void confirmWrites() {
    undecidedWrites.clear();
    evictIfFull();
  }

  /** Fetches those of {@code keys} that are not cached, in one round trip. */
  void prefetchRows(List<byte[]> keys) {
    List<byte[]> missingKeys = new ArrayList<>();
    for (byte[] key : keys) {
      if (missingKeys.size() < WorkerMessages.Read.MAX_KEYS && !isKnown(key)) {
        missingKeys.add(key);
      }
    }
    if (!missingKeys.isEmpty()) {
      fetchRows(WorkerMessages.Read.createForKeys(missingKeys, true));
    }
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    byte[] value = rows.get(key);
    if (value == null && findCompleteEnd(key) == null) {
      evictIfFull();
      fetchRows(createRead(key));
      value = rows.get(key);
    }
    return value == ABSENT ? null : value;
  }

  @Override
  public List<Map.Entry<byte[], byte[]>> scan(byte[] fromKey, byte[] toKey, int maxCount) {
    List<Map.Entry<byte[], byte[]>> entries = new ArrayList<>();
    byte[] nextKey = fromKey;
    while (entries.size() < maxCount && Arrays.compareUnsigned(nextKey, toKey) < 0) {
      byte[] endKey = findCompleteEnd(nextKey);
      if (endKey == null) {
        evictIfFull();
        fetchRows(createScan(nextKey, toKey, maxCount - entries.size()));
        continue;
      }
      for (Map.Entry<byte[], byte[]> row : rows.subMap(nextKey, getMin(endKey, toKey)).entrySet()) {
        entries.add(Map.entry(row.getKey(), row.getValue()));
        if (entries.size() == maxCount) {
          break;
        }
      }
      nextKey = endKey;
    }
    return entries;
  }

  @Override
  public void put(byte[] key, byte[] value) {
    writeRow(new WorkerMessages.Row(key, value));
  }

  @Override
  public void delete(byte[] key) {
    writeRow(new WorkerMessages.Row(key, null));
  }

  private void writeRow(WorkerMessages.Row row) {
    undecidedWrites.add(row);
    storeRow(row);
  }

  private void storeRow(WorkerMessages.Row row) {
    byte[] key = row.key();
    byte[] value = row.value();
    byte[] previous;
    if (value == null && findCompleteEnd(key) != null) {
      previous = rows.remove(key);
    } else {
      previous = rows.put(key, value == null ? ABSENT : value);
      cachedBytes += ROW_OVERHEAD_BYTES + row.getByteCount();
    }
    cachedBytes -= previous == null ? 0 : ROW_OVERHEAD_BYTES + key.length + previous.length;
  }

  private WorkerMessages.Read createRead(byte[] key) {
    List<byte[]> keys = List.of(key);
    if (++missCount < READ_AHEAD_MISS_COUNT || !StateKeys.isScannable(key) || key.length == 1) {
      return WorkerMessages.Read.createForKeys(keys, false);
    }
    byte[] fromKey = Arrays.copyOf(key, isStateSmall ? 1 : key.length - 1);
    byte[] toKey = StateKeys.getSectionEnd(key);
    if (!isStateSmall) {
      if (prefixMissCounts.merge(fromKey, 1, Integer::sum) < READ_AHEAD_PREFIX_MISS_COUNT) {
        return WorkerMessages.Read.createForKeys(keys, false);
      }
      toKey = Arrays.copyOf(fromKey, key.length + 1); // The keys that WorkMeter takes as adjacent.
      toKey[key.length - 1] = (byte) 0xff;
    }
    Map.Entry<byte[], byte[]> previous = completeRanges.floorEntry(key);
    if (previous != null && Arrays.compareUnsigned(previous.getValue(), fromKey) > 0) {
      fromKey = previous.getValue();
    }
    return new WorkerMessages.Read(
        keys, false, fromKey, limitToGap(fromKey, toKey), WorkerMessages.Read.MAX_ROWS);
  }

  private WorkerMessages.Read createScan(byte[] fromKey, byte[] toKey, int rowCount) {
    boolean readsAhead = ++missCount >= READ_AHEAD_MISS_COUNT;
    byte[] endKey = readsAhead && isStateSmall ? StateKeys.getSectionEnd(fromKey) : toKey;
    Map.Entry<byte[], byte[]> previous = completeRanges.floorEntry(fromKey);
    boolean isSequential = previous != null && Arrays.equals(previous.getValue(), fromKey);
    int maxRows = WorkerMessages.Read.MAX_ROWS;
    return new WorkerMessages.Read(
        List.of(),
        false,
        fromKey,
        limitToGap(fromKey, endKey),
        readsAhead && (isStateSmall || isSequential) ? maxRows : Math.min(rowCount, maxRows));
  }

  /** The range of {@code read}, if it has one, must overlap no complete range. */
  private void fetchRows(WorkerMessages.Read read) {
    WorkerMessages.Rows answer = replica.apply(read);
    for (WorkerMessages.Row row : answer.rows()) {
      if (!rows.containsKey(row.key())) {
        storeRow(row);
      }
    }
    if (read.rowCount() > 0) {
      addCompleteRange(read.fromKey(), answer.endKey());
    }
  }

  private void addCompleteRange(byte[] fromKey, byte[] endKey) {
    rows.subMap(fromKey, endKey).values().removeIf(value -> value == ABSENT);
    Map.Entry<byte[], byte[]> previous = completeRanges.floorEntry(fromKey);
    boolean extendsPrevious = previous != null && Arrays.equals(previous.getValue(), fromKey);
    completeRanges.put(
        previous != null && extendsPrevious ? previous.getKey() : fromKey,
        Objects.requireNonNullElse(completeRanges.remove(endKey), endKey));
    cachedBytes += ROW_OVERHEAD_BYTES + fromKey.length + endKey.length;
  }

  private void evictIfFull() {
    if (cachedBytes > maxCachedBytes) {
      rows.clear();
      completeRanges.clear();
      undecidedWrites.forEach(this::storeRow);
      cachedBytes = 0; // The writes have their own bound.
    }
  }

  private boolean isKnown(byte[] key) {
    return rows.containsKey(key) || findCompleteEnd(key) != null;
  }

  /** Returns the end of the complete range that contains {@code key}, or null. */
  private byte @Nullable [] findCompleteEnd(byte[] key) {
    Map.Entry<byte[], byte[]> range = completeRanges.floorEntry(key);
    return range != null && Arrays.compareUnsigned(key, range.getValue()) < 0
        ? range.getValue()
        : null;
  }

  private byte[] limitToGap(byte[] fromKey, byte[] toKey) {
    byte[] nextRangeStart = completeRanges.higherKey(fromKey);
    return nextRangeStart == null ? toKey : getMin(nextRangeStart, toKey);
  }

  private static byte[] getMin(byte[] first, byte[] second) {
    return Arrays.compareUnsigned(first, second) <= 0 ? first : second;
  }
}
