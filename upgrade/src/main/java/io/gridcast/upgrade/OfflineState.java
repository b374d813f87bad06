package io.gridcast.upgrade;

import io.gridcast.base.Digest;
import io.gridcast.storage.BackgroundTasks;
import io.gridcast.storage.CheckpointWriter;
import io.gridcast.storage.FileSystemDisk;
import io.gridcast.storage.MerkleStateStore;
import io.gridcast.storage.StateStore;
import io.gridcast.storage.StateTransfer;
import io.gridcast.storage.StoreOptions;
import io.gridcast.storage.ViewLease;
import io.gridcast.storage.file.NodeFile;
import io.gridcast.storage.tree.NodeCache;
import io.gridcast.storage.tree.NodeRef;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.api.View;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;

/** A replica's state in the present format, which the upgrade writes. */
final class OfflineState implements StateTransfer, AutoCloseable {
  private final NodeFile file;
  private final CheckpointWriter writer;
  private final StateStore store;
  private final ReleasedNodes source;
  private long checkpointCount;

  /** Nodes that {@code directory} lacks are copied from {@code source}. */
  OfflineState(Path directory, ReleasedNodes source) {
    this.source = source;
    file = ReleasedNodes.scanFile(FileSystemDisk.openWritable(directory));
    NodeCache cache = new NodeCache(file, StoreOptions.DEFAULT.cacheBytes());
    BackgroundTasks tasks = new BackgroundTasks(Runnable::run, () -> {});
    writer = new CheckpointWriter(file, cache, StoreOptions.DEFAULT, tasks, () -> {});
    store = new MerkleStateStore(file, cache, tasks, writer, this);
  }

  /**
   * Returns a store with the rows of {@code root}. The release's replica shares the file, so the
   * tree of {@code committedRoot} stays intact in it, for that release or a repeated upgrade.
   */
  StateStore restoreRoot(Digest root, Digest committedRoot) {
    file.retainTree(copyTree(committedRoot));
    store.startRestore(new Checkpoint(0, root));
    if (!store.isRestored()) {
      throw new IllegalStateException("root=" + root + " was not restored by the calling thread");
    }
    return store;
  }

  /** Syncs the writes, and returns the new root. */
  Digest flushWrites() {
    store.startCheckpoint(++checkpointCount);
    return Objects.requireNonNull(store.pollSyncedCheckpoint()).root();
  }

  @Override
  public void startRestore(Checkpoint checkpoint) {
    copyTree(checkpoint.root());
    writer.adoptCheckpoint(checkpoint);
  }

  @Override
  public void updateView(View view) {}

  @Override
  public long getRequiredLeaseStartNanos() {
    return Long.MIN_VALUE;
  }

  @Override
  public void updateLease(ViewLease lease) {}

  @Override
  public boolean isRestoreBlocked() {
    return false;
  }

  @Override
  public int pollFaultySlot() {
    return -1;
  }

  @Override
  public StateStore.Statistics getStatistics() {
    return new StateStore.Statistics(0, 0, 0, 0);
  }

  @Override
  public void close() {
    file.close();
  }

  private NodeRef copyTree(Digest root) {
    if (root.equals(Digest.ZERO)) {
      return NodeRef.EMPTY;
    }
    copyNode(root);
    NodeRef rootRef = file.readNode(root).createRef(root);
    copyDescendants(rootRef);
    return rootRef;
  }

  private void copyDescendants(NodeRef node) {
    if (node.isBranch()) {
      for (NodeRef child : file.readNode(node.digest()).getChildren()) {
        copyNode(child.digest());
        copyDescendants(child);
      }
    }
  }

  private void copyNode(Digest digest) {
    if (file.findExtent(digest) == null) {
      file.writeVerifiedNodes(List.of(source.readSlice(digest)));
    }
  }
}
