package io.gridcast.storage;

import io.gridcast.base.Digest;
import io.gridcast.storage.file.NodeFile;
import io.gridcast.storage.tree.Memtable;
import io.gridcast.storage.tree.Node;
import io.gridcast.storage.tree.NodeCache;
import io.gridcast.storage.tree.NodeRef;
import io.gridcast.storage.tree.NodeStore;
import io.gridcast.storage.tree.TreeMerger;
import io.gridcast.wormhole.api.Checkpoint;
import java.util.HashSet;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Builds, frees and scrubs checkpoints in the background, one task at a time in the order of the
 * calls. Any thread may call it, and no call waits for the disk.
 */
public final class CheckpointWriter {
  private final NodeFile nodeFile;
  private final NodeCache cache;
  private final StoreOptions options;
  private final BackgroundTasks tasks;
  private final Runnable wakeOrdering;
  private final Queue<SyncedTree> syncedTrees = new ConcurrentLinkedQueue<>();

  /** Only serial tasks use this. */
  private final NavigableMap<Long, NodeRef> retainedRoots = new TreeMap<>();

  /** Checkpoints through this index are not paced. Only the ordering thread writes it. */
  private volatile long expeditedIndex;

  /** A checkpoint that is durable, and the nodes of its predecessor that it has replaced. */
  record SyncedTree(long index, NodeRef root, Set<Digest> replacedNodes) {}

  public CheckpointWriter(
      NodeFile nodeFile,
      NodeCache cache,
      StoreOptions options,
      BackgroundTasks tasks,
      Runnable wakeOrdering) {
    this.nodeFile = nodeFile;
    this.cache = cache;
    this.options = options;
    this.tasks = tasks;
    this.wakeOrdering = wakeOrdering;
  }

  /** Completes a restore whose nodes are all stored, and that no task still writes to. */
  public void adoptCheckpoint(Checkpoint checkpoint) {
    tasks.executeSerially(
        () ->
            publishTree(
                new SyncedTree(
                    checkpoint.index(), nodeFile.adoptTree(checkpoint.root()), Set.of())));
  }

  /** Verifies the next share of the retained checkpoints. */
  public void scrubCheckpoints() {
    tasks.executeSerially(nodeFile::scrubRecords);
  }

  /** Merges {@code changes}, which nobody may change afterwards, into the newest checkpoint. */
  void writeCheckpoint(long index, Memtable changes) {
    expediteThrough(index - 1);
    tasks.executeSerially(
        () -> {
          MergeStore store = new MergeStore(index);
          NodeRef previousRoot = retainedRoots.lastEntry().getValue();
          NodeRef root = TreeMerger.mergeChanges(store, options, previousRoot, changes);
          nodeFile.retainTree(root);
          nodeFile.syncWrites();
          publishTree(new SyncedTree(index, root, store.replacedNodes));
        });
  }

  void expediteThrough(long index) {
    expeditedIndex = index;
  }

  void releaseCheckpoint(long index) {
    tasks.executeSerially(
        () -> {
          NodeRef root = retainedRoots.remove(index);
          if (root == null) {
            throw new IllegalStateException("checkpoint index=" + index + " is not retained");
          }
          nodeFile.releaseTree(root);
          nodeFile.truncateFreeTail();
        });
  }

  /** Returns the restored checkpoint and then each written one, or throws a task's failure. */
  @Nullable SyncedTree pollSyncedTree() {
    tasks.throwIfFailed();
    return syncedTrees.poll();
  }

  private void publishTree(SyncedTree tree) {
    retainedRoots.put(tree.index(), tree.root());
    syncedTrees.add(tree);
    wakeOrdering.run();
  }

  /**
   * The node file, as one merge uses it. All members checkpoint at the same moment, so a burst of
   * writes would delay the syncs of every quorum.
   */
  private final class MergeStore implements NodeStore {
    final Set<Digest> replacedNodes = new HashSet<>();
    private final long index;

    MergeStore(long index) {
      this.index = index;
    }

    @Override
    public Node readNode(Digest digest) {
      replacedNodes.add(digest);
      Node cached = cache.findNode(digest);
      return cached != null ? cached : nodeFile.readNode(digest);
    }

    @Override
    public Digest writeNode(byte[] bytes) {
      nodeFile.paceWrites(index <= expeditedIndex);
      return nodeFile.writeNode(bytes);
    }
  }
}
