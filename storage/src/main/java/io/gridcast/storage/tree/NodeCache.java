package io.gridcast.storage.tree;

import io.gridcast.base.Digest;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The most recently used nodes, verified and indexed. Thread-safe; no I/O holds the lock. */
public final class NodeCache {
  private static final int MAX_MISSED_LEAVES = 256;

  private final NodeStore store;
  private final int maxBytes;
  private final Map<Digest, Node> nodes = new LinkedHashMap<>(16, 0.75f, true);
  private final Set<Digest> missedLeaves = new HashSet<>();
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

  /**
   * Caches a leaf only at its second miss. Under scattered reads, cached leaves would be most of
   * what each young collection copies, for few hits.
   */
  Node loadNode(Digest digest) {
    Node node = findNode(digest);
    if (node == null) {
      node = store.readNode(digest);
      if (node.getLevel() > 0 || !recordFirstMiss(digest)) {
        addNode(digest, node);
      }
    }
    return node;
  }

  /** Loads and caches a node that is about to be read. */
  Node prefetchNode(Digest digest) {
    Node node = loadNode(digest);
    addNode(digest, node);
    return node;
  }

  private synchronized boolean recordFirstMiss(Digest digest) {
    if (missedLeaves.size() == MAX_MISSED_LEAVES) {
      missedLeaves.clear();
    }
    return missedLeaves.add(digest);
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
