package io.gridcast.storage;

/**
 * The sizes of the LSM store. They shape its files and its transfer frames, so all replicas of a
 * group must use the same values. journal/lsm-store.md has the measurements behind them.
 *
 * @param blockBytes the unit of hashing and of a point read
 * @param pieceBytes the unit of transfer and of sequential I/O, a multiple of {@code blockBytes}
 * @param tableBytes the size at which a table file is closed, and so the output of one step
 * @param mergeFanIn how many runs of similar size are merged into one
 * @param fullMergeDivisor all runs are merged once the newer ones reach this fraction of the oldest
 * @param maxBacklogBytes how far writes may outrun compaction before they are throttled; it affects
 *     no file
 */
public record LsmOptions(
    int blockBytes,
    int pieceBytes,
    int tableBytes,
    int mergeFanIn,
    int fullMergeDivisor,
    int maxBacklogBytes) {
  /** The backlog holds more than two full memtables, so that a burst is not slowed. */
  public static final LsmOptions DEFAULT =
      new LsmOptions(4096, 512 * 1024, 16 << 20, 8, 4, 32 << 20);

  /** Sizes with which a few kilobytes of state make many files, merges and requests. */
  public static final LsmOptions TINY = new LsmOptions(512, 1024, 4096, 3, 4, 8192);

  public LsmOptions withMaxBacklogBytes(int byteCount) {
    return new LsmOptions(
        blockBytes, pieceBytes, tableBytes, mergeFanIn, fullMergeDivisor, byteCount);
  }

  /** A longer value is stored outside its row, so that a block holds at least 3 typical rows. */
  public int getMaxInlineValueBytes() {
    return blockBytes / 4;
  }
}
