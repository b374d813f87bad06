package io.gridcast.upgrade.tree;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** The entries of one tree level that are not yet in a node, and the rule that splits them. */
final class LevelBuffer {
  private final int level;
  private final int maxNodeBytes;
  private final Deque<Node.Entry> entries = new ArrayDeque<>();
  private int byteCount = Node.HEADER_BYTES;

  LevelBuffer(int level, int maxNodeBytes) {
    this.level = level;
    this.maxNodeBytes = maxNodeBytes;
  }

  void addEntry(Node.Entry entry) {
    entries.add(entry);
    byteCount += entry.getEncodedBytes();
  }

  int getEntryCount() {
    return entries.size();
  }

  Node.Entry getFirstEntry() {
    return entries.getFirst();
  }

  /** Returns whether the entries are too few for a node, and must absorb the next node. */
  boolean isUnderfull() {
    return !entries.isEmpty() && (byteCount < maxNodeBytes / 4 || entries.size() < getMinCount());
  }

  /** Returns whether a full node can be taken and still leave enough for another. */
  boolean isOverfull() {
    return byteCount > 2 * maxNodeBytes && entries.size() >= 2 * getMinCount();
  }

  /** Removes the first node's entries and returns its encoding. The last two nodes are balanced. */
  byte[] takeNode() {
    int targetBytes = byteCount <= maxNodeBytes ? byteCount : Math.min(maxNodeBytes, byteCount / 2);
    List<Node.Entry> taken = new ArrayList<>();
    int nodeBytes = Node.HEADER_BYTES;
    while (!entries.isEmpty()) {
      int grownBytes = nodeBytes + entries.getFirst().getEncodedBytes();
      if (taken.size() >= getMinCount()
          && (nodeBytes >= targetBytes || grownBytes > maxNodeBytes)) {
        break;
      }
      taken.add(entries.remove());
      nodeBytes = grownBytes;
    }
    byteCount -= nodeBytes - Node.HEADER_BYTES;
    return Node.encode(level, taken, nodeBytes);
  }

  /** A branch takes two entries whatever their size, so that each level is narrower. */
  private int getMinCount() {
    return level == 0 ? 1 : 2;
  }
}
