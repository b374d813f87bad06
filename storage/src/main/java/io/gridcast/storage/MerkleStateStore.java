package io.gridcast.storage;

import io.gridcast.storage.file.NodeFile;
import io.gridcast.storage.tree.Memtable;
import io.gridcast.storage.tree.NodeCache;
import io.gridcast.storage.tree.TreeReader;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.api.View;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A {@link StateStore} of three layers: the memtable that takes writes, the frozen memtables of
 * checkpoints in progress, and the Merkle tree of the newest synced checkpoint.
 */
public final class MerkleStateStore implements StateStore {
  /** One checkpoint is written while the next waits, which keeps the writer busy. */
  private static final int MAX_FROZEN_MEMTABLES = 2;

  /** Restarting a scan at another key costs about as much as stepping over this many. */
  private static final int SEEK_COST_KEYS = 8;

  private static final long HASH_SEED = new SecureRandom().nextLong();

  private final NodeFile nodeFile;
  private final NodeCache cache;
  private final BackgroundTasks tasks;
  private final CheckpointWriter writer;
  private final StateTransfer transfer;
  private final ArrayList<Memtable> frozenNewestFirst = new ArrayList<>();
  private final EmptyRanges emptyRanges = new EmptyRanges();
  private long skippedKeyCount;
  private Memtable memtable = new Memtable(HASH_SEED);
  private @Nullable TreeReader tree;
  private long treeIndex;
  private long lastStartedIndex;

  public MerkleStateStore(
      NodeFile nodeFile,
      NodeCache cache,
      BackgroundTasks tasks,
      CheckpointWriter writer,
      StateTransfer transfer) {
    this.nodeFile = nodeFile;
    this.cache = cache;
    this.tasks = tasks;
    this.writer = writer;
    this.transfer = transfer;
  }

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
  public boolean isRestored() {
    return tree != null || switchToSyncedTree() != null;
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
    return value == null ? getFromOlderLayers(key) : filterTombstone(value);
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
  public long getDeviceReadCount() {
    return nodeFile.getDeviceReadCount();
  }

  @Override
  public BooleanSupplier startPrefetch(List<byte[]> keys) {
    TreeReader reader = getTree();
    List<byte[]> uncachedKeys =
        keys.stream().filter(key -> memtable.get(key) == null && !reader.isCached(key)).toList();
    return tasks.executeForEach(
        uncachedKeys,
        key -> {
          try {
            reader.prefetchKey(key);
          } catch (DamagedStateException e) {
            // This tree may have been released meanwhile. The ordering thread reports real damage.
          }
        });
  }

  @Override
  public void put(byte[] key, byte[] value) {
    checkLength("keyBytes", key, MAX_KEY_BYTES);
    checkLength("valueBytes", value, MAX_VALUE_BYTES);
    memtable.put(key, value);
    emptyRanges.excludeKey(key);
  }

  @Override
  public void delete(byte[] key) {
    // A short-lived key leaves no tombstone, so scans of a queue do not slow down.
    if (memtable.putTombstone(key) && getFromOlderLayers(key) == null) {
      memtable.remove(key);
    }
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
  public void startCheckpoint(long index) {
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
    writer.writeCheckpoint(index, memtable);
    memtable = new Memtable(HASH_SEED);
  }

  @Override
  public void expediteCheckpoints() {
    writer.expediteThrough(lastStartedIndex);
  }

  @Override
  public @Nullable Checkpoint pollSyncedCheckpoint() {
    Checkpoint checkpoint = isRestored() ? switchToSyncedTree() : null;
    if (checkpoint != null) {
      frozenNewestFirst.remove(frozenNewestFirst.size() - 1);
      emptyRanges.clear(); // The new tree lacks most of their keys.
    }
    return checkpoint;
  }

  @Override
  public void releaseCheckpoint(long index) {
    if (index >= treeIndex) {
      throw new IllegalStateException(
          "released index=" + index + " is not below newestSyncedIndex=" + treeIndex);
    }
    writer.releaseCheckpoint(index);
  }

  @Override
  public long getRetainedBytes() {
    return nodeFile.getUsedBytes();
  }

  @Override
  public Statistics getStatistics() {
    Statistics restore = transfer.getStatistics();
    return tree == null
        ? restore
        : new Statistics(
            tree.getRoot().treeBytes(), restore.fetchedBytes(), 0, restore.rejectedCount());
  }

  private @Nullable Checkpoint switchToSyncedTree() {
    CheckpointWriter.SyncedTree synced = writer.pollSyncedTree();
    if (synced == null) {
      return null;
    }
    tree = new TreeReader(cache, synced.root());
    cache.removeNodes(synced.replacedNodes());
    treeIndex = synced.index();
    return new Checkpoint(synced.index(), synced.root().digest());
  }

  private LayeredScan startScan(byte[] fromKey, byte[] toKey) {
    LayeredScan scan = new LayeredScan();
    if (Arrays.compareUnsigned(fromKey, toKey) < 0) {
      scan.addLayer(memtable.iterateRange(fromKey, toKey));
      for (Memtable frozen : frozenNewestFirst) {
        scan.addLayer(frozen.iterateRange(fromKey, toKey));
      }
      scan.addLayer(getTree().iterateRange(fromKey, toKey));
    }
    return scan;
  }

  private byte @Nullable [] getFromOlderLayers(byte[] key) {
    for (int index = 0; index < frozenNewestFirst.size(); index++) {
      byte[] value = frozenNewestFirst.get(index).get(key);
      if (value != null) {
        return filterTombstone(value);
      }
    }
    return getTree().get(key);
  }

  private TreeReader getTree() {
    return Objects.requireNonNull(tree, "the state is not restored");
  }

  private static byte @Nullable [] filterTombstone(byte[] value) {
    return Memtable.isTombstone(value) ? null : value;
  }

  private static void checkLength(String name, byte[] bytes, int maxLength) {
    if (bytes.length > maxLength) {
      throw new IllegalArgumentException(name + "=" + bytes.length + " exceeds max=" + maxLength);
    }
  }
}
