package io.gridcast.storage.blockfile;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Reads the ascending row blocks of one run for a scan, through the cache. Each miss reads twice as
 * far ahead as the last, and a block is hashed only when the scan reaches it. For one thread.
 */
public final class ScanReader implements RangeReader {
  /** Ten rows span two blocks half of the time, which then cost one request to the device. */
  private static final int MIN_BLOCK_COUNT = 2;

  private static final int MAX_BLOCK_COUNT = 8;

  private final BlockCache cache;
  private final Runnable onCacheMiss;
  private @Nullable BlockFile bufferedFile;
  private int bufferedPosition;
  private byte[] unverifiedBytes = {};

  public ScanReader(BlockCache cache, Runnable onCacheMiss) {
    this.cache = cache;
    this.onCacheMiss = onCacheMiss;
  }

  /** The range must be one block. */
  @Override
  public byte[] readRange(BlockFile file, int position, int length) {
    byte[] block = cache.findRange(file, position, length);
    if (block != null) {
      return block;
    }
    onCacheMiss.run();
    if (!file.equals(bufferedFile)
        || position < bufferedPosition
        || position - bufferedPosition >= unverifiedBytes.length) {
      readAhead(file, position, length);
    }
    int offset = position - bufferedPosition;
    block = Arrays.copyOfRange(unverifiedBytes, offset, offset + length);
    file.verifyBlocks(position, block, length);
    cache.offerRange(file, position, block);
    return block;
  }

  private void readAhead(BlockFile file, int position, int blockBytes) {
    file.checkRange(position, blockBytes);
    int blockCount =
        Math.max(
            MIN_BLOCK_COUNT, Math.min(MAX_BLOCK_COUNT, 2 * unverifiedBytes.length / blockBytes));
    int length = Math.min(blockCount * blockBytes, file.getContentBytes() - position);
    if (unverifiedBytes.length != length) {
      unverifiedBytes = new byte[length];
    }
    file.readUnverified(position, unverifiedBytes);
    bufferedFile = file;
    bufferedPosition = position;
  }
}
