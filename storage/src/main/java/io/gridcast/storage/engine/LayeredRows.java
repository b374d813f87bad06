package io.gridcast.storage.engine;

import io.gridcast.storage.CacheMissException;
import io.gridcast.storage.DamagedStateException;
import io.gridcast.storage.EmptyRanges;
import io.gridcast.storage.RowStore;
import io.gridcast.storage.StateStore;
import io.gridcast.storage.blockfile.PinnedRanges;
import io.gridcast.storage.lsm.Snapshot;
import io.gridcast.storage.memtable.LayeredScan;
import io.gridcast.storage.memtable.Memtable;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A restored group's rows in three layers: the memtable that takes writes, the frozen memtables of
 * checkpoints in progress, and a snapshot. It belongs to the ordering thread.
 */
final class LayeredRows implements RowStore {
  /** One checkpoint is written while the next waits, which keeps the writer busy. */
  private static final int MAX_FROZEN_MEMTABLES = 2;

  /** Restarting a scan at another key costs about as much as stepping over this many. */
  private static final int SEEK_COST_KEYS = 8;

  /** Tombstones outlive checkpoints, so what scans have learned of them is kept up to this size. */
  private static final int MAX_EMPTY_RANGE_COUNT = 4096;

  /** Bounds the time for which the load after one miss of a scan occupies a worker. */
  private static final int MAX_LOADED_ROWS = 1024;

  private static final Memtable UNUSED_MEMTABLE = new Memtable(0);

  private final long hashSeed;
  private final ArrayList<Memtable> frozenNewestFirst = new ArrayList<>();
  private final EmptyRanges emptyRanges = new EmptyRanges();
  private final RowCache rowCache = new RowCache();
  private @Nullable ResidentSection[] residentSections = {};
  private long skippedKeyCount;
  private Memtable memtable;
  private Snapshot snapshot;

  /** Null while reads may wait for the disk. */
  private @Nullable RepeatingReader reader;

  LayeredRows(Snapshot snapshot, long hashSeed) {
    this.snapshot = snapshot;
    this.hashSeed = hashSeed;
    memtable = new Memtable(hashSeed);
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    ResidentSection section = findResidentSection(key);
    byte[] value = section == null ? rowCache.findValue(key) : section.findValue(key, snapshot);
    if (value == null) {
      value = memtable.get(key);
    }
    if (value == null) {
      value = getFromFrozenMemtables(key);
    }
    return value == null ? getFromSnapshot(key) : filterTombstone(value);
  }

  @Override
  public List<Map.Entry<byte[], byte[]>> scan(byte[] fromKey, byte[] toKey, int maxCount) {
    List<Map.Entry<byte[], byte[]>> entries = new ArrayList<>();
    try {
      scanInto(entries, fromKey, toKey, maxCount);
    } catch (CacheMissException e) {
      Snapshot source = snapshot;
      RepeatingReader waiting = Objects.requireNonNull(reader);
      PinnedRanges pinned = waiting.getPinnedRanges();
      byte[] nextKey =
          entries.isEmpty()
              ? fromKey
              : StateStore.getNextKey(entries.get(entries.size() - 1).getKey());
      int rowCount = Math.min(MAX_LOADED_ROWS, maxCount - entries.size());
      waiting.startLoad(
          source, unused -> source.loadRows(nextKey, toKey, rowCount, pinned::createPinningReader));
      throw e;
    }
    return entries;
  }

  /** Returns false if {@code load} meets a file that is damaged, or was released meanwhile. */
  static boolean tryLoad(Runnable load) {
    try {
      load.run();
      return true;
    } catch (DamagedStateException | UncheckedIOException e) {
      return false;
    }
  }

  void keepInMemory(List<Integer> firstBytes, ReadScheduler.GroupQueue readQueue) {
    if (getAllMemtableBytes() > 0) {
      return;
    }
    residentSections = new ResidentSection[Collections.max(firstBytes) + 1];
    for (int firstByte : firstBytes) {
      residentSections[firstByte] = new ResidentSection((byte) firstByte, snapshot, readQueue);
    }
  }

  private @Nullable ResidentSection findResidentSection(byte[] key) {
    int firstByte = key.length == 0 ? -1 : key[0];
    return firstByte >= 0 && firstByte < residentSections.length
        ? residentSections[firstByte]
        : null;
  }

  void setReader(@Nullable RepeatingReader newReader) {
    reader = newReader;
  }

  Snapshot getSnapshot() {
    return snapshot;
  }

  private byte @Nullable [] getFromSnapshot(byte[] key) {
    RepeatingReader waiting = reader;
    if (waiting == null) {
      return snapshot.get(key);
    }
    Snapshot source = snapshot;
    try {
      return source.readValue(key, waiting.getPinnedRanges());
    } catch (CacheMissException e) {
      waiting.startLoad(source, pinning -> source.readValue(key, pinning));
      throw e;
    }
  }

  private void scanInto(
      List<Map.Entry<byte[], byte[]>> entries, byte[] fromKey, byte[] toKey, int maxCount) {
    LayeredScan scan = startScan(fromKey, toKey);
    byte[] runStartKey = fromKey;
    long runStartCount = skippedKeyCount;
    while (entries.size() < maxCount) {
      Map.Entry<byte[], byte[]> entry = scan.takeEntry();
      if (entry != null && Memtable.isTombstone(entry.getValue())) {
        runStartKey = skippedKeyCount == runStartCount ? entry.getKey() : runStartKey;
        byte[] endKey = emptyRanges.findEnd(entry.getKey());
        skippedKeyCount += endKey == null ? 1 : SEEK_COST_KEYS;
        scan = endKey == null ? scan : startScan(endKey, toKey);
        continue;
      }
      if (skippedKeyCount - runStartCount > SEEK_COST_KEYS) {
        emptyRanges.addRange(runStartKey, entry == null ? toKey : entry.getKey());
      }
      if (entry == null) {
        break;
      }
      runStartCount = skippedKeyCount;
      entries.add(entry);
    }
  }

  long getSkippedKeyCount() {
    return skippedKeyCount;
  }

  boolean isCached(byte[] key) {
    return rowCache.containsKey(key) || memtable.get(key) != null || snapshot.isCached(key);
  }

  BooleanSupplier startPrefetch(
      List<byte[]> keys, boolean hasCommand, ReadScheduler.GroupQueue readQueue) {
    Snapshot source = snapshot;
    return readQueue.startReads(keys, hasCommand, key -> tryLoad(() -> source.prefetchKey(key)));
  }

  @Override
  public void put(byte[] key, byte[] value) {
    StateStore.checkLengths(key, value);
    memtable.put(key, value);
    updateCopy(key, value);
    emptyRanges.excludeKey(key);
  }

  long getMemtableBytes() {
    return memtable.getByteCount();
  }

  boolean canFreezeMemtable() {
    return memtable.isUnused() || frozenNewestFirst.size() < MAX_FROZEN_MEMTABLES;
  }

  long getAllMemtableBytes() {
    long byteCount = memtable.getByteCount();
    for (int index = 0; index < frozenNewestFirst.size(); index++) {
      byteCount += frozenNewestFirst.get(index).getByteCount();
    }
    return byteCount;
  }

  /** Compaction relies on every tombstone hiding a value. */
  @Override
  public void delete(byte[] key) {
    if (isInOlderLayers(key)) {
      memtable.putTombstone(key);
    } else {
      memtable.remove(key);
    }
    updateCopy(key, Memtable.getTombstone());
  }

  @Override
  public void deleteExisting(byte[] key) {
    if (memtable.get(key) == null) {
      memtable.putTombstone(key);
      updateCopy(key, Memtable.getTombstone());
    } else {
      delete(key);
    }
  }

  @Override
  public void endRepeatableWork(Runnable reads) {
    if (reader != null) {
      reads.run();
      reader = null;
    }
  }

  private boolean isInOlderLayers(byte[] key) {
    byte[] value = getFromFrozenMemtables(key);
    ResidentSection section = findResidentSection(key);
    if (value == null && section != null && memtable.get(key) == null) {
      value = section.findRow(key, snapshot);
    }
    return value == null ? snapshot.containsKey(key) : !Memtable.isTombstone(value);
  }

  private void updateCopy(byte[] key, byte[] value) {
    ResidentSection section = findResidentSection(key);
    if (section != null) {
      section.recordWrite(key, value);
    } else if (Memtable.isTombstone(value)) {
      rowCache.removeRow(key);
    } else {
      rowCache.putRow(key, value);
    }
  }

  /** Starts a new memtable, and returns the old one. An unused one does not become a layer. */
  Memtable freezeMemtable() {
    if (memtable.isUnused()) {
      return UNUSED_MEMTABLE;
    }
    frozenNewestFirst.add(0, memtable);
    memtable = new Memtable(hashSeed);
    return frozenNewestFirst.get(0);
  }

  /** Switches to {@code newSnapshot}, which includes the oldest {@code memtableCount} memtables. */
  void replaceSnapshot(Snapshot newSnapshot, int memtableCount) {
    snapshot = newSnapshot;
    for (int count = 0; count < memtableCount; count++) {
      frozenNewestFirst.remove(frozenNewestFirst.size() - 1);
      emptyRanges.clearIfAbove(MAX_EMPTY_RANGE_COUNT);
    }
  }

  private byte @Nullable [] getFromFrozenMemtables(byte[] key) {
    byte[] value = null;
    for (int index = 0; value == null && index < frozenNewestFirst.size(); index++) {
      value = frozenNewestFirst.get(index).get(key);
    }
    return value;
  }

  private LayeredScan startScan(byte[] fromKey, byte[] toKey) {
    LayeredScan scan = new LayeredScan();
    if (Arrays.compareUnsigned(fromKey, toKey) < 0) {
      scan.addLayer(memtable.iterateRange(fromKey, toKey));
      for (Memtable frozen : frozenNewestFirst) {
        scan.addLayer(frozen.iterateRange(fromKey, toKey));
      }
      scan.addLayer(
          snapshot.iterateRange(fromKey, toKey, reader == null ? null : reader.getPinnedRanges()));
    }
    return scan;
  }

  private static byte @Nullable [] filterTombstone(byte[] value) {
    return Memtable.isTombstone(value) ? null : value;
  }
}
