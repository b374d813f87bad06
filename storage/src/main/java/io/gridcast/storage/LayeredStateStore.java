package io.gridcast.storage;

import io.gridcast.storage.tree.Memtable;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.api.View;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A {@link StateStore} of three layers: the memtable that takes writes, the frozen memtables of
 * checkpoints in progress, and the {@link StoredState} that a subclass maintains.
 */
public abstract class LayeredStateStore implements StateStore {
  /** One checkpoint is written while the next waits, which keeps the writer busy. */
  private static final int MAX_FROZEN_MEMTABLES = 2;

  /** Restarting a scan at another key costs about as much as stepping over this many. */
  private static final int SEEK_COST_KEYS = 8;

  private static final long HASH_SEED = new SecureRandom().nextLong();

  private final BackgroundTasks tasks;
  private final StateTransfer transfer;
  private final ArrayList<Memtable> frozenNewestFirst = new ArrayList<>();
  private final EmptyRanges emptyRanges = new EmptyRanges();
  private long skippedKeyCount;
  private Memtable memtable = new Memtable(HASH_SEED);
  private long lastStartedIndex;

  protected LayeredStateStore(BackgroundTasks tasks, StateTransfer transfer) {
    this.tasks = tasks;
    this.transfer = transfer;
  }

  /** Throws unless the state is restored. */
  protected abstract StoredState getStoredState();

  @Override
  public void updateView(View view) {
    transfer.updateView(view);
  }

  @Override
  public long getRequiredLeaseStartNanos() {
    return transfer.getRequiredLeaseStartNanos();
  }

  @Override
  public void updateLease(ViewLease lease) {
    transfer.updateLease(lease);
  }

  @Override
  public void startRestore(Checkpoint checkpoint) {
    lastStartedIndex = checkpoint.index();
    transfer.startRestore(checkpoint);
  }

  @Override
  public boolean isRestoreBlocked() {
    return transfer.isRestoreBlocked();
  }

  @Override
  public int pollFaultySlot() {
    return transfer.pollFaultySlot();
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    byte[] value = memtable.get(key);
    if (value == null) {
      value = getFromFrozenMemtables(key);
    }
    return value == null ? getStoredState().get(key) : filterTombstone(value);
  }

  @Override
  public List<Map.Entry<byte[], byte[]>> scan(byte[] fromKey, byte[] toKey, int maxCount) {
    List<Map.Entry<byte[], byte[]>> entries = new ArrayList<>();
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
    return entries;
  }

  @Override
  public long getSkippedKeyCount() {
    return skippedKeyCount;
  }

  @Override
  public BooleanSupplier startPrefetch(List<byte[]> keys) {
    StoredState reader = getStoredState();
    List<byte[]> uncachedKeys =
        keys.stream().filter(key -> memtable.get(key) == null && !reader.isCached(key)).toList();
    return tasks.executeForEach(
        uncachedKeys,
        key -> {
          try {
            reader.prefetchKey(key);
          } catch (DamagedStateException | UncheckedIOException e) {
            // It may have been released meanwhile. The ordering thread reports real damage.
          }
        });
  }

  @Override
  public void put(byte[] key, byte[] value) {
    StateStore.checkLengths(key, value);
    memtable.put(key, value);
    emptyRanges.excludeKey(key);
  }

  @Override
  public long getMemtableBytes() {
    return memtable.getByteCount();
  }

  @Override
  public boolean canStartCheckpoint() {
    return frozenNewestFirst.size() < MAX_FROZEN_MEMTABLES;
  }

  @Override
  public Statistics getStatistics() {
    return transfer.getStatistics();
  }

  protected final Memtable getMemtable() {
    return memtable;
  }

  protected final long getLastStartedIndex() {
    return lastStartedIndex;
  }

  protected final long getAllMemtableBytes() {
    long byteCount = memtable.getByteCount();
    for (int index = 0; index < frozenNewestFirst.size(); index++) {
      byteCount += frozenNewestFirst.get(index).getByteCount();
    }
    return byteCount;
  }

  protected final boolean isInOlderLayers(byte[] key) {
    byte[] value = getFromFrozenMemtables(key);
    return value == null ? getStoredState().containsKey(key) : !Memtable.isTombstone(value);
  }

  /** Starts a new memtable, and returns the old one for the checkpoint at {@code index}. */
  protected final Memtable freezeMemtable(long index) {
    if (!isRestored() || index <= lastStartedIndex) {
      throw new IllegalStateException(
          "checkpoint index="
              + index
              + " needs a restored state and lastStartedIndex="
              + lastStartedIndex
              + " below it");
    }
    lastStartedIndex = index;
    frozenNewestFirst.add(0, memtable);
    memtable = new Memtable(HASH_SEED);
    return frozenNewestFirst.get(0);
  }

  /** Forgets a memtable that the stored state now includes, and empty ranges above a limit. */
  protected final void dropOldestMemtable(int maxEmptyRangeCount) {
    frozenNewestFirst.remove(frozenNewestFirst.size() - 1);
    emptyRanges.clearIfAbove(maxEmptyRangeCount);
  }

  protected final void throwIfTaskFailed() {
    tasks.throwIfFailed();
  }

  protected static void checkReleasable(long index, long newestSyncedIndex) {
    if (index >= newestSyncedIndex) {
      throw new IllegalStateException(
          "released index=" + index + " is not below newestSyncedIndex=" + newestSyncedIndex);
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
      scan.addLayer(getStoredState().iterateRange(fromKey, toKey));
    }
    return scan;
  }

  private static byte @Nullable [] filterTombstone(byte[] value) {
    return Memtable.isTombstone(value) ? null : value;
  }
}
