package io.gridcast.storage.engine;

import io.gridcast.storage.lsm.Snapshot;
import io.gridcast.storage.memtable.Memtable;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A copy of all rows whose keys start with one byte, so that reading one of them, or finding it
 * absent, never waits for the disk. No result depends on it. For the ordering thread.
 */
final class ResidentSection {
  /** A section that outgrows this is read like any other, until the next restore. */
  private static final int MAX_BYTES = 2 << 20;

  private static final int MAX_VALUE_BYTES = 4096;
  private static final int MAX_FAILURE_COUNT = 4;

  /** A map's entry, the key's wrapper and two arrays' headers. */
  private static final int ROW_OVERHEAD_BYTES = 128;

  /** Stands for a value that only the store has. */
  private static final byte[] LARGE_VALUE = new byte[0];

  private final byte[] firstKey;
  private final ReadScheduler.GroupQueue readQueue;

  /** Until {@code isComplete}, it has the writes since its creation, with tombstones. */
  private Map<ByteBuffer, byte[]> rows = new HashMap<>();

  private long byteCount;
  private int failureCount;
  private boolean isComplete;
  private boolean isAbandoned;
  private volatile @Nullable Load finishedLoad;

  /** {@code rows} is null if they were too many, or the snapshot's files were released. */
  private record Load(@Nullable Map<ByteBuffer, byte[]> rows) {}

  /** No memtable may hold a row of the section. */
  ResidentSection(byte firstByte, Snapshot snapshot, ReadScheduler.GroupQueue readQueue) {
    firstKey = new byte[] {firstByte};
    this.readQueue = readQueue;
    isComplete = snapshot.isEmpty();
    if (!isComplete) {
      startLoad(snapshot);
    }
  }

  /** Returns the value, a tombstone if the row is absent, or null if only the store knows it. */
  @SuppressWarnings("ReferenceEquality")
  byte @Nullable [] findValue(byte[] key, Snapshot snapshot) {
    byte[] value = findRow(key, snapshot);
    return value == LARGE_VALUE ? null : value;
  }

  /** Like {@link #findValue}, but only to be tested for a tombstone. */
  byte @Nullable [] findRow(byte[] key, Snapshot snapshot) {
    takeLoad(snapshot);
    byte[] value = rows.get(ByteBuffer.wrap(key));
    return value == null && isComplete ? Memtable.getTombstone() : value;
  }

  /** {@code value} may be a tombstone. */
  void recordWrite(byte[] key, byte[] value) {
    putRow(ByteBuffer.wrap(key), value);
  }

  private void putRow(ByteBuffer key, byte[] value) {
    if (isAbandoned) {
      return;
    }
    byte[] kept = value.length > MAX_VALUE_BYTES ? LARGE_VALUE : value;
    boolean isRemoved = isComplete && Memtable.isTombstone(value);
    byte[] replaced = isRemoved ? rows.remove(key) : rows.put(key, kept);
    byteCount += (isRemoved ? 0 : countBytes(key, kept)) - countBytes(key, replaced);
    if (byteCount > MAX_BYTES) {
      abandonRows();
    }
  }

  private void abandonRows() {
    isAbandoned = true;
    isComplete = false;
    rows = Map.of();
  }

  /** Any later snapshot will do for another attempt, since the writes since then override it. */
  private void takeLoad(Snapshot snapshot) {
    Load load = finishedLoad;
    if (load == null || isAbandoned) {
      return;
    }
    if (load.rows != null) {
      finishedLoad = null;
      Map<ByteBuffer, byte[]> current = load.rows;
      current.putAll(rows);
      rows = new HashMap<>();
      byteCount = 0;
      isComplete = true;
      current.forEach(this::putRow);
    } else if (++failureCount < MAX_FAILURE_COUNT) {
      finishedLoad = null;
      startLoad(snapshot);
    } else {
      abandonRows();
    }
  }

  private void startLoad(Snapshot snapshot) {
    readQueue.startReads(List.of(firstKey), false, unused -> finishedLoad = loadRows(snapshot));
  }

  private Load loadRows(Snapshot snapshot) {
    Map<ByteBuffer, byte[]> loaded = new HashMap<>();
    long[] loadedBytes = {0};
    boolean isLoaded =
        LayeredRows.tryLoad(
            () ->
                snapshot.visitRows(
                    firstKey,
                    new byte[] {(byte) (firstKey[0] + 1)},
                    MAX_VALUE_BYTES,
                    (key, value) -> {
                      byte[] kept = value == null ? LARGE_VALUE : value;
                      loaded.put(ByteBuffer.wrap(key), kept);
                      loadedBytes[0] += countBytes(ByteBuffer.wrap(key), kept);
                      return loadedBytes[0] <= MAX_BYTES;
                    }));
    return new Load(isLoaded && loadedBytes[0] <= MAX_BYTES ? loaded : null);
  }

  private static long countBytes(ByteBuffer key, byte @Nullable [] value) {
    return value == null ? 0 : ROW_OVERHEAD_BYTES + key.remaining() + value.length;
  }
}
