package io.gridcast.storage;

import io.gridcast.storage.file.NodeFile;
import io.gridcast.storage.tree.NodeCache;
import io.gridcast.storage.tree.TreeReader;
import io.gridcast.wormhole.api.Checkpoint;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A {@link StateStore} on the Merkle tree of the newest synced checkpoint. */
public final class MerkleStateStore extends LayeredStateStore {
  private final NodeFile nodeFile;
  private final NodeCache cache;
  private final CheckpointWriter writer;
  private @Nullable TreeReader tree;
  private long treeIndex;

  public MerkleStateStore(
      NodeFile nodeFile,
      NodeCache cache,
      BackgroundTasks tasks,
      CheckpointWriter writer,
      StateTransfer transfer) {
    super(tasks, transfer);
    this.nodeFile = nodeFile;
    this.cache = cache;
    this.writer = writer;
  }

  @Override
  public boolean isRestored() {
    return tree != null || switchToSyncedTree() != null;
  }

  @Override
  public long getDeviceReadCount() {
    return nodeFile.getDeviceReadCount();
  }

  @Override
  public void delete(byte[] key) {
    // A short-lived key leaves no tombstone, so scans of a queue do not slow down.
    if (getMemtable().putTombstone(key) && !isInOlderLayers(key)) {
      getMemtable().remove(key);
    }
  }

  @Override
  public void startCheckpoint(long index) {
    writer.writeCheckpoint(index, freezeMemtable(index));
  }

  @Override
  public void expediteCheckpoints() {
    writer.expediteThrough(getLastStartedIndex());
  }

  @Override
  public @Nullable Checkpoint pollSyncedCheckpoint() {
    Checkpoint checkpoint = isRestored() ? switchToSyncedTree() : null;
    if (checkpoint != null) {
      dropOldestMemtable(0); // The new tree lacks most keys of the empty ranges.
    }
    return checkpoint;
  }

  @Override
  public void releaseCheckpoint(long index) {
    checkReleasable(index, treeIndex);
    writer.releaseCheckpoint(index);
  }

  @Override
  public long getRetainedBytes() {
    return nodeFile.getUsedBytes();
  }

  @Override
  public Statistics getStatistics() {
    Statistics restore = super.getStatistics();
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

  @Override
  protected StoredState getStoredState() {
    return Objects.requireNonNull(tree, "the state is not restored");
  }
}
