package io.gridcast.storage.file;

import io.gridcast.base.Digest;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Which nodes are in the file, where, and how often each is referenced. It exists only in memory.
 * Thread-safe, and no method does I/O, so the ordering thread never waits for a disk here.
 */
final class NodeDirectory {
  /** Each shard grows alone, which bounds the time for which the lock is held. */
  private static final int SHARD_COUNT = 16;

  private final NodeIndex[] shards = new NodeIndex[SHARD_COUNT];
  private final BlockAllocator allocator = new BlockAllocator();
  private final NodeRecords records;
  private int cursorShard;
  private int cursorBucket;

  NodeDirectory(NodeRecords records, long salt) {
    this.records = records;
    Arrays.setAll(shards, unused -> new NodeIndex(salt));
  }

  synchronized @Nullable Extent findExtent(Digest digest) {
    return getShard(digest).findExtent(digest);
  }

  /**
   * Reserves adjacent records that start a block and share none with others. Returns their first
   * sectors, which {@link #addNode} must then name.
   */
  synchronized int[] allocateRecords(List<NodeSlice> nodes) {
    int totalSectorCount = 0;
    for (NodeSlice node : nodes) {
      totalSectorCount += records.countSectors(node.length());
    }
    int[] firstSectors = new int[nodes.size()];
    int sector = allocator.findFreeRun(totalSectorCount);
    for (int index = 0; index < firstSectors.length; index++) {
      int sectorCount = records.countSectors(nodes.get(index).length());
      allocator.reserveRecord(sector, sectorCount);
      firstSectors[index] = sector;
      sector += sectorCount;
    }
    return firstSectors;
  }

  /** Adds a node that has been written, with no references. A second copy's space is freed. */
  synchronized void addNode(Digest digest, Extent extent) {
    if (!getShard(digest).addEntry(digest, extent)) {
      freeExtent(extent);
    }
  }

  /** Adds a node that a scan has found. */
  synchronized void addScannedNode(Digest digest, Extent extent) {
    allocator.reserveRecord(extent.firstSector(), records.countSectors(extent.nodeBytes()));
    addNode(digest, extent);
  }

  /** Adds {@code delta} to a node's reference count, and returns the new count. */
  synchronized int addReferences(Digest digest, int delta) {
    return getShard(digest).addReferences(digest, delta);
  }

  synchronized void removeNode(Digest digest) {
    freeExtent(Objects.requireNonNull(findExtent(digest)));
    getShard(digest).removeEntry(digest);
  }

  synchronized void removeUnreferencedNodes() {
    for (NodeIndex shard : shards) {
      for (int bucket = 0; bucket < shard.getCapacity(); ) {
        Digest digest = shard.getDigestAt(bucket);
        if (digest != null && shard.addReferences(digest, 0) == 0) {
          removeNode(digest); // This may move a later entry into the bucket.
        } else {
          bucket++;
        }
      }
    }
  }

  /** Returns the next node of an endless series of passes, and null after each pass. */
  synchronized @Nullable Digest advanceCursor() {
    for (; cursorShard < SHARD_COUNT; cursorShard++, cursorBucket = 0) {
      while (cursorBucket < shards[cursorShard].getCapacity()) {
        Digest digest = shards[cursorShard].getDigestAt(cursorBucket++);
        if (digest != null) {
          return digest;
        }
      }
    }
    cursorShard = 0;
    return null;
  }

  /** Returns the position after the last block in use. */
  synchronized long getEndPosition() {
    return records.getPosition(allocator.getEndSector());
  }

  synchronized int countUsedBlocks() {
    return allocator.countUsedBlocks();
  }

  private void freeExtent(Extent extent) {
    allocator.freeRecord(extent.firstSector(), records.countSectors(extent.nodeBytes()));
  }

  private NodeIndex getShard(Digest digest) {
    return shards[(int) digest.word1() & (SHARD_COUNT - 1)];
  }
}
