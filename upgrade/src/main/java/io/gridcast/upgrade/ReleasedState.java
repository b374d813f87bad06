package io.gridcast.upgrade;

import io.gridcast.base.Digest;
import io.gridcast.storage.LayeredScan;
import io.gridcast.storage.StoreOptions;
import io.gridcast.storage.tree.Memtable;
import io.gridcast.storage.tree.NodeCache;
import io.gridcast.storage.tree.NodeRef;
import io.gridcast.storage.tree.NodeStore;
import io.gridcast.storage.tree.TreeMerger;
import io.gridcast.storage.tree.TreeReader;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A group's rows in the Merkle tree of the earlier releases. Equal writes and flushes give the
 * roots that their replicas computed. It frees no node, so every checkpoint stays readable.
 */
final class ReleasedState {
  private static final long HASH_SEED = new SecureRandom().nextLong();

  private final NodeStore nodes;
  private final NodeCache cache;
  private TreeReader tree;
  private Memtable memtable = new Memtable(HASH_SEED);

  ReleasedState(NodeStore nodes, Digest root) {
    this.nodes = nodes;
    cache = new NodeCache(nodes, StoreOptions.DEFAULT.cacheBytes());
    tree =
        new TreeReader(
            cache, root.equals(Digest.ZERO) ? NodeRef.EMPTY : nodes.readNode(root).createRef(root));
  }

  byte @Nullable [] getValue(byte[] key) {
    byte[] value = memtable.get(key);
    if (value == null) {
      return tree.get(key);
    }
    return Memtable.isTombstone(value) ? null : value;
  }

  List<Map.Entry<byte[], byte[]>> scanRows(byte[] fromKey, byte[] toKey, int maxCount) {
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

  void putRow(byte[] key, byte[] value) {
    memtable.put(key, value);
  }

  void deleteRow(byte[] key) {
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
    NodeRef root = TreeMerger.mergeChanges(nodes, StoreOptions.DEFAULT, tree.getRoot(), memtable);
    tree = new TreeReader(cache, root);
    memtable = new Memtable(HASH_SEED);
    return root.digest();
  }
}
