package io.gridcast.storage.file;

import java.util.Arrays;
import java.util.BitSet;

/**
 * First-fit allocation of block runs. No run crosses a region boundary. Records that were written
 * together can share a block, which is free only when all of them are.
 */
final class BlockAllocator {
  /** A region starts on a record boundary, so regions can be scanned in parallel. */
  static final int REGION_BLOCKS = 1 << 14;

  static final int MAX_BLOCKS = 1 << 26;

  /** A record starts on a sector boundary. */
  static final int SECTORS_PER_BLOCK = 8;

  static final int REGION_SECTORS = REGION_BLOCKS * SECTORS_PER_BLOCK;

  private final BitSet usedBlocks = new BitSet();

  /** For each block, the number of records that have a sector in it. */
  private byte[] recordCounts = new byte[0];

  /** For each run length, a block below which no free run is that long. */
  private final int[] searchStarts = new int[160];

  /**
   * Returns the first sector of enough free blocks for {@code sectorCount} sectors. The caller then
   * reserves each record in them.
   */
  int findFreeRun(int sectorCount) {
    int blockCount = countBlocks(sectorCount);
    int lengthClass = Math.min(blockCount, searchStarts.length - 1);
    int start = usedBlocks.nextClearBit(searchStarts[lengthClass]);
    for (int end = findFreeEnd(start); end - start < blockCount; end = findFreeEnd(start)) {
      start = usedBlocks.nextClearBit(end);
    }
    if (start + blockCount > MAX_BLOCKS) {
      throw new IllegalStateException("the node file exceeds maxBlocks=" + MAX_BLOCKS);
    }
    if (lengthClass == blockCount) {
      searchStarts[lengthClass] = start;
    }
    return start * SECTORS_PER_BLOCK;
  }

  void reserveRecord(int firstSector, int sectorCount) {
    int endBlock = countBlocks(firstSector + sectorCount);
    if (endBlock > recordCounts.length) {
      recordCounts = Arrays.copyOf(recordCounts, endBlock + endBlock / 2);
    }
    for (int block = firstSector / SECTORS_PER_BLOCK; block < endBlock; block++) {
      recordCounts[block]++;
      usedBlocks.set(block);
    }
  }

  void freeRecord(int firstSector, int sectorCount) {
    int firstFreedBlock = -1;
    int endBlock = countBlocks(firstSector + sectorCount);
    for (int block = endBlock - 1; block >= firstSector / SECTORS_PER_BLOCK; block--) {
      if (--recordCounts[block] == 0) {
        usedBlocks.clear(block);
        firstFreedBlock = block;
      }
    }
    if (firstFreedBlock >= 0) {
      lowerSearchStarts(firstFreedBlock);
    }
  }

  /** Returns the sector after the last block in use. */
  int getEndSector() {
    return usedBlocks.length() * SECTORS_PER_BLOCK;
  }

  int countUsedBlocks() {
    return usedBlocks.cardinality();
  }

  static int countBlocks(int sectorCount) {
    return (sectorCount + SECTORS_PER_BLOCK - 1) / SECTORS_PER_BLOCK;
  }

  private void lowerSearchStarts(int firstBlock) {
    int regionStart = firstBlock - firstBlock % REGION_BLOCKS;
    int start = Math.max(regionStart, usedBlocks.previousSetBit(firstBlock) + 1);
    int maxClass = Math.min(findFreeEnd(start) - start, searchStarts.length - 1);
    for (int lengthClass = 1; lengthClass <= maxClass; lengthClass++) {
      searchStarts[lengthClass] = Math.min(searchStarts[lengthClass], start);
    }
  }

  private int findFreeEnd(int start) {
    int regionEnd = start - start % REGION_BLOCKS + REGION_BLOCKS;
    int nextUsed = usedBlocks.nextSetBit(start);
    return nextUsed < 0 ? regionEnd : Math.min(nextUsed, regionEnd);
  }
}
