package io.gridcast.upgrade;

import io.gridcast.base.Digest;
import io.gridcast.storage.BackgroundTasks;
import io.gridcast.storage.CheckpointWriter;
import io.gridcast.storage.DamagedStateException;
import io.gridcast.storage.Disk;
import io.gridcast.storage.FileSystemDisk;
import io.gridcast.storage.MerkleStateStore;
import io.gridcast.storage.StateStore;
import io.gridcast.storage.StateTransfer;
import io.gridcast.storage.StoreOptions;
import io.gridcast.storage.ViewLease;
import io.gridcast.storage.file.NodeFile;
import io.gridcast.storage.file.NodeSlice;
import io.gridcast.storage.tree.NodeCache;
import io.gridcast.storage.tree.NodeRef;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.api.View;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** A stopped replica's state. The checkpoint that it starts from stays intact in the file. */
final class OfflineState implements StateTransfer, AutoCloseable {
  private final NodeFile file;
  private final CheckpointWriter writer;
  private final StateStore store;
  private final List<Path> sourceFiles;
  private final List<NodeFile> openSources = new ArrayList<>();
  private long checkpointCount;

  /** Nodes that {@code directory} lacks are copied from {@code sourceFiles}. */
  OfflineState(Path directory, List<Path> sourceFiles) {
    this.sourceFiles = sourceFiles;
    file = scanFile(FileSystemDisk.openWritable(directory));
    NodeCache cache = new NodeCache(file, StoreOptions.DEFAULT.cacheBytes());
    BackgroundTasks tasks = new BackgroundTasks(Runnable::run, () -> {});
    writer = new CheckpointWriter(file, cache, StoreOptions.DEFAULT, tasks, () -> {});
    store = new MerkleStateStore(file, cache, tasks, writer, this);
  }

  StateStore restoreRoot(Digest root) {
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
    if (!checkpoint.root().equals(Digest.ZERO)) {
      copyNode(checkpoint.root());
      copyDescendants(file.readNode(checkpoint.root()).createRef(checkpoint.root()));
    }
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
    openSources.forEach(NodeFile::close);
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
    for (int index = 0; file.findExtent(digest) == null; index++) {
      if (index == sourceFiles.size()) {
        throw new DamagedStateException("no state directory holds node=" + digest);
      }
      if (index == openSources.size()) {
        openSources.add(
            scanFile(FileSystemDisk.openReadOnly(sourceFiles.get(index).resolveSibling(""))));
      }
      NodeSlice node = openSources.get(index).tryReadNode(digest);
      if (node != null) {
        file.writeVerifiedNodes(List.of(node));
      }
    }
  }

  private static NodeFile scanFile(Disk disk) {
    NodeFile file = new NodeFile(disk, StoreOptions.DEFAULT, new SecureRandom().nextLong());
    file.startScan(Runnable::run, () -> {});
    return file;
  }
}
