package io.gridcast.upgrade.tree;

import io.gridcast.base.Decoder;
import io.gridcast.storage.memtable.Memtable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Builds the next version of a tree from a memtable, in one pass in key order. Subtrees without
 * changes are shared, so time is proportional to the changes, and memory to the height. The result
 * is a function of the old tree, the changes and the node sizes.
 */
public final class TreeMerger {
  static final int MAX_LEAF_BYTES = 32 * 1024 - 64;
  private static final int MAX_BRANCH_BYTES = 8 * 1024 - 64;

  private final NodeStore store;
  private final Iterator<Map.Entry<byte[], byte[]>> changes;
  private final List<LevelBuffer> levels = new ArrayList<>();
  private Map.@Nullable Entry<byte[], byte[]> nextChange;

  private TreeMerger(NodeStore store, Memtable memtable) {
    this.store = store;
    changes = memtable.iterateAll();
    advanceChange();
  }

  /** Writes the nodes that differ from the tree at {@code root}, and returns the new root. */
  public static NodeRef mergeChanges(NodeStore store, NodeRef root, Memtable memtable) {
    TreeMerger merger = new TreeMerger(store, memtable);
    if (merger.nextChange == null) {
      return root;
    }
    if (root.isEmpty()) {
      merger.addChangesBelow(null);
    } else {
      merger.mergeNode(store.readNode(root.digest()), null);
    }
    return merger.finishTree();
  }

  /** Merges the changes below {@code endKey}, or all if it is null, into {@code node}. */
  private void mergeNode(Node node, byte @Nullable [] endKey) {
    if (node.getLevel() == 0) {
      mergeLeaf(node, endKey);
      return;
    }
    int entryCount = node.getEntryCount();
    for (int index = 0; index < entryCount; index++) {
      byte[] childEndKey = index + 1 < entryCount ? node.getKey(index + 1) : endKey;
      if (flushLevelsBelow(node.getLevel()) && !hasChangeBelow(childEndKey)) {
        addEntry(node.getLevel(), new Node.Entry(node.getKey(index), node.getValue(index)));
      } else {
        mergeNode(store.readNode(node.getChild(index).digest()), childEndKey);
      }
    }
  }

  private void mergeLeaf(Node leaf, byte @Nullable [] endKey) {
    for (int index = 0; index < leaf.getEntryCount(); index++) {
      byte[] key = leaf.getKey(index);
      addChangesBelow(key);
      if (nextChange == null || !Arrays.equals(nextChange.getKey(), key)) {
        addEntry(0, new Node.Entry(key, leaf.getValue(index)));
      }
    }
    addChangesBelow(endKey);
  }

  private void addChangesBelow(byte @Nullable [] endKey) {
    while (nextChange != null && hasChangeBelow(endKey)) {
      if (!Memtable.isTombstone(nextChange.getValue())) {
        addEntry(0, new Node.Entry(nextChange.getKey(), nextChange.getValue()));
      }
      advanceChange();
    }
  }

  private boolean hasChangeBelow(byte @Nullable [] endKey) {
    return nextChange != null
        && (endKey == null || Arrays.compareUnsigned(nextChange.getKey(), endKey) < 0);
  }

  private void advanceChange() {
    nextChange = changes.hasNext() ? changes.next() : null;
  }

  /** Returns false if a level is underfull: the next subtree must be opened to fill it. */
  private boolean flushLevelsBelow(int endLevel) {
    for (int level = 0; level < endLevel; level++) {
      if (getLevel(level).isUnderfull()) {
        return false;
      }
      flushLevel(level);
    }
    return true;
  }

  private void addEntry(int level, Node.Entry entry) {
    LevelBuffer buffer = getLevel(level);
    buffer.addEntry(entry);
    while (buffer.isOverfull()) {
      writeFirstNode(level);
    }
  }

  private void flushLevel(int level) {
    while (getLevel(level).getEntryCount() > 0) {
      writeFirstNode(level);
    }
  }

  private void writeFirstNode(int level) {
    byte[] bytes = getLevel(level).takeNode();
    Node node = new Node(bytes);
    NodeRef ref = node.createRef(store.writeNode(bytes));
    addEntry(level + 1, new Node.Entry(node.getKey(0), ref.encode()));
  }

  private NodeRef finishTree() {
    for (int level = 0; level < levels.size(); level++) {
      int remainingCount =
          levels.subList(level, levels.size()).stream().mapToInt(LevelBuffer::getEntryCount).sum();
      if (level > 0 && remainingCount == 1 && getLevel(level).getEntryCount() == 1) {
        byte[] encodedRef = getLevel(level).getFirstEntry().value();
        return collapseRoot(Decoder.decode(encodedRef, NodeRef::readFrom));
      }
      flushLevel(level);
    }
    return NodeRef.EMPTY;
  }

  /** Skips branches with one child, which deletions can leave at the top. */
  private NodeRef collapseRoot(NodeRef root) {
    if (!root.isBranch()) {
      return root;
    }
    Node node = store.readNode(root.digest());
    return node.getEntryCount() == 1 ? collapseRoot(node.getChild(0)) : root;
  }

  private LevelBuffer getLevel(int level) {
    while (levels.size() <= level) {
      int maxNodeBytes = levels.isEmpty() ? MAX_LEAF_BYTES : MAX_BRANCH_BYTES;
      levels.add(new LevelBuffer(levels.size(), maxNodeBytes));
    }
    return levels.get(level);
  }
}
