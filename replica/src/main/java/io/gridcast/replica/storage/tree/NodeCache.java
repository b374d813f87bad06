package io.gridcast.replica.storage.tree;

import io.gridcast.wormhole.api.Digest;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The most recently used nodes, verified and indexed. Thread-safe; no I/O holds the lock. */
public final class NodeCache {
  private final NodeStore store;
  private final int maxBytes;
  private final Map<Digest, Node> nodes = new LinkedHashMap<>(16, 0.75f, true);
  private int byteCount;

  public NodeCache(NodeStore store, int maxBytes) {
    this.store = store;
    this.maxBytes = maxBytes;
  }

  /** Returns the node if it is cached. */
  public synchronized @Nullable Node findNode(Digest digest) {
    return nodes.get(digest);
  }

  /** Drops nodes that a checkpoint has replaced, which would otherwise fill every cache. */
  public synchronized void removeNodes(Set<Digest> digests) {
    removeEldestIf(digests::contains, 0);
  }

  Node loadNode(Digest digest) {
    Node node = findNode(digest);
    if (node == null) {
      node = store.readNode(digest);
      addNode(digest, node);
    }
    return node;
  }

  private synchronized void addNode(Digest digest, Node node) {
    if (nodes.putIfAbsent(digest, node) == null) {
      byteCount += node.getByteCount();
      removeEldestIf(unused -> true, maxBytes);
    }
  }

  private void removeEldestIf(Predicate<Digest> isRemovable, int targetBytes) {
    Iterator<Map.Entry<Digest, Node>> entries = nodes.entrySet().iterator();
    while (byteCount > targetBytes && entries.hasNext()) {
      Map.Entry<Digest, Node> entry = entries.next();
      if (isRemovable.test(entry.getKey())) {
        byteCount -= entry.getValue().getByteCount();
        entries.remove();
      }
    }
  }
}
