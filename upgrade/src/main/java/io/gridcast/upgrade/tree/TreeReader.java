package io.gridcast.upgrade.tree;

import io.gridcast.base.Digest;
import io.gridcast.storage.StateStore;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;

/** Reads one version of the tree, on one thread. */
public final class TreeReader {
  private static final int MAX_CACHED_NODES = 256;

  private final NodeStore store;
  private final NodeRef root;
  private final Map<Digest, Node> recentNodes = new LinkedHashMap<>(16, 0.75f, true);

  public TreeReader(NodeStore store, NodeRef root) {
    this.store = store;
    this.root = root;
  }

  public NodeRef getRoot() {
    return root;
  }

  public byte @Nullable [] get(byte[] key) {
    Iterator<Map.Entry<byte[], byte[]>> rows = iterateRange(key, StateStore.getNextKey(key));
    return rows.hasNext() ? rows.next().getValue() : null;
  }

  /** Covers {@code fromKey <= key < toKey}. A null {@code toKey} sets no limit. */
  public Iterator<Map.Entry<byte[], byte[]>> iterateRange(byte[] fromKey, byte @Nullable [] toKey) {
    return new RangeIterator(fromKey, toKey);
  }

  private Node loadNode(Digest digest) {
    Node node = recentNodes.computeIfAbsent(digest, store::readNode);
    if (node.getByteCount() > TreeMerger.MAX_LEAF_BYTES) {
      recentNodes.remove(digest);
    } else if (recentNodes.size() > MAX_CACHED_NODES) {
      recentNodes.remove(recentNodes.keySet().iterator().next());
    }
    return node;
  }

  /** A node on the iterator's path, and the index of its next entry. */
  private static final class PathElement {
    final Node node;
    int index;

    PathElement(Node node, int index) {
      this.node = node;
      this.index = index;
    }
  }

  private final class RangeIterator implements Iterator<Map.Entry<byte[], byte[]>> {
    private final Deque<PathElement> path = new ArrayDeque<>();
    private final byte[] fromKey;
    private final byte @Nullable [] toKey;

    RangeIterator(byte[] fromKey, byte @Nullable [] toKey) {
      this.fromKey = fromKey;
      this.toKey = toKey;
      if (!root.isEmpty()) {
        pushNode(root);
      }
    }

    @Override
    public boolean hasNext() {
      while (!path.isEmpty()) {
        PathElement top = path.getFirst();
        if (top.index == top.node.getEntryCount()) {
          path.pop();
        } else if (toKey != null && top.node.compareKey(top.index, toKey) >= 0) {
          path.clear();
        } else if (top.node.getLevel() > 0) {
          pushNode(top.node.getChild(top.index++));
        } else {
          return true;
        }
      }
      return false;
    }

    @Override
    public Map.Entry<byte[], byte[]> next() {
      if (!hasNext()) {
        throw new NoSuchElementException();
      }
      PathElement leaf = path.getFirst();
      int index = leaf.index++;
      return Map.entry(leaf.node.getKey(index), leaf.node.getValue(index));
    }

    private void pushNode(NodeRef ref) {
      Node node = loadNode(ref.digest());
      int index = Math.max(0, node.findFloor(fromKey));
      boolean belowRange = node.getLevel() == 0 && node.compareKey(index, fromKey) < 0;
      path.push(new PathElement(node, belowRange ? index + 1 : index));
    }
  }
}
