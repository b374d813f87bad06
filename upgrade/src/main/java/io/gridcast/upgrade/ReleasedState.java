package io.gridcast.upgrade;

import io.gridcast.base.Digest;
import io.gridcast.storage.RowStore;
import io.gridcast.storage.memtable.LayeredScan;
import io.gridcast.storage.memtable.Memtable;
import io.gridcast.upgrade.tree.NodeRef;
import io.gridcast.upgrade.tree.NodeStore;
import io.gridcast.upgrade.tree.TreeMerger;
import io.gridcast.upgrade.tree.TreeReader;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A group's rows in the Merkle tree of the earlier releases. Equal writes and flushes give the
 * roots that their replicas computed. It frees no node, so every checkpoint stays readable.
 */
final class ReleasedState implements RowStore {
  private static final long HASH_SEED = new SecureRandom().nextLong();

  private final NodeStore nodes;
  private TreeReader tree;
  private Memtable memtable = new Memtable(HASH_SEED);

  ReleasedState(NodeStore nodes, Digest root) {
    this.nodes = nodes;
    tree =
        new TreeReader(
            nodes, root.equals(Digest.ZERO) ? NodeRef.EMPTY : nodes.readNode(root).createRef(root));
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    byte[] value = memtable.get(key);
    if (value == null) {
      return tree.get(key);
    }
    return Memtable.isTombstone(value) ? null : value;
  }

  @Override
  public List<Map.Entry<byte[], byte[]>> scan(byte[] fromKey, byte[] toKey, int maxCount) {
    LayeredScan scan = new LayeredScan();
    if (Arrays.compareUnsigned(fromKey, toKey) < 0) {
      scan.addLayer(memtable.iterateRange(fromKey, toKey));
      scan.addLayer(tree.iterateRange(fromKey, toKey));
    }
    List<Map.Entry<byte[], byte[]>> rows = new ArrayList<>();
    for (Map.Entry<byte[], byte[]> row;
        rows.size() < maxCount && (row = scan.takeEntry()) != null; ) {
      if (!Memtable.isTombstone(row.getValue())) {
        rows.add(row);
      }
    }
    return rows;
  }

  @Override
  public void put(byte[] key, byte[] value) {
    memtable.put(key, value);
  }

  @Override
  public void delete(byte[] key) {
    if (memtable.putTombstone(key) && tree.get(key) == null) {
      memtable.remove(key);
    }
  }

  /** The release's executor takes a checkpoint when this reaches its limit. */
  long getMemtableBytes() {
    return memtable.getByteCount();
  }

  /** Returns the new root. */
  Digest flushWrites() {
    NodeRef root = TreeMerger.mergeChanges(nodes, tree.getRoot(), memtable);
    tree = new TreeReader(nodes, root);
    memtable = new Memtable(HASH_SEED);
    return root.digest();
  }

  /** Returns the size of the tree as of the last flush. */
  long getTreeBytes() {
    return tree.getRoot().treeBytes();
  }

  /** Visits the rows as of the last flush, in key order. */
  void visitFlushedRows(BiConsumer<byte[], byte[]> visitor) {
    tree.iterateRange(new byte[0], null)
        .forEachRemaining(row -> visitor.accept(row.getKey(), row.getValue()));
  }
}
