package io.gridcast.storage.tree;

import io.gridcast.base.Digest;
import io.gridcast.storage.StoredState;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads one version of the tree. Any thread may use it. */
public final class TreeReader implements StoredState {
  private final NodeCache cache;
  private final NodeRef root;

  /** Created once, since C1 allocates a capturing lambda through a call of the VM. */
  private final Function<Digest, @Nullable Node> nodeLoader;

  public TreeReader(NodeCache cache, NodeRef root) {
    this.cache = cache;
    this.root = root;
    this.nodeLoader = cache::loadNode;
  }

  public NodeRef getRoot() {
    return root;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    Node node = root.isEmpty() ? null : descendToKey(key, nodeLoader);
    int index = node == null ? -1 : node.findFloor(key);
    return node != null && index >= 0 && node.compareKey(index, key) == 0
        ? node.getValue(index)
        : null;
  }

  @Override
  public void prefetchKey(byte[] key) {
    if (!root.isEmpty()) {
      descendToKey(key, cache::prefetchNode);
    }
  }

  @Override
  public boolean isCached(byte[] key) {
    return root.isEmpty() || descendToKey(key, cache::findNode) != null;
  }

  @Override
  public Iterator<Map.Entry<byte[], byte[]>> iterateRange(byte[] fromKey, byte[] toKey) {
    return new RangeIterator(fromKey, toKey);
  }

  /**
   * Returns the leaf in which {@code key} belongs, the root if {@code key} precedes all keys, or
   * null if {@code nodes} lacks a node on the path.
   */
  private @Nullable Node descendToKey(byte[] key, Function<Digest, @Nullable Node> nodes) {
    Node node = nodes.apply(root.digest());
    for (int index; node != null && node.getLevel() > 0 && (index = node.findFloor(key)) >= 0; ) {
      node = nodes.apply(node.getChild(index).digest());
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
    private final byte[] toKey;

    RangeIterator(byte[] fromKey, byte[] toKey) {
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
        } else if (top.node.compareKey(top.index, toKey) >= 0) {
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
      Node node = cache.loadNode(ref.digest());
      int index = Math.max(0, node.findFloor(fromKey));
      boolean belowRange = node.getLevel() == 0 && node.compareKey(index, fromKey) < 0;
      path.push(new PathElement(node, belowRange ? index + 1 : index));
    }
  }
}
