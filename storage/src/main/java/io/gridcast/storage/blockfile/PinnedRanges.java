package io.gridcast.storage.blockfile;

import io.gridcast.storage.CacheMissException;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads from memory: from the block cache, from the page cache while reads are fast, or from ranges
 * that a worker has pinned, since the cache may be smaller than what one call reads. A file's
 * digest names a range, so none gets stale.
 */
public final class PinnedRanges implements RangeReader {
  /** The arguments of a read. */
  public record Range(BlockFile file, int position, int length) {}

  /**
   * Bounds the ordering thread's wait for one piece of work on a device that is just fast enough.
   */
  private static final int MAX_INLINE_READS = 32;

  private final BlockCache cache;
  private final Map<BlockCache.Key, byte[]> ranges = new ConcurrentHashMap<>();
  private @Nullable Range missedRange;
  private int inlineReadCount;

  public PinnedRanges(BlockCache cache) {
    this.cache = cache;
  }

  /** Throws {@link CacheMissException} if the range is not in memory. */
  @Override
  public byte[] readRange(BlockFile file, int position, int length) {
    byte[] bytes = findPinnedRange(file, position, length);
    if (bytes == null) {
      bytes = cache.findRange(file, position, length);
    }
    if (bytes == null && inlineReadCount < MAX_INLINE_READS && file.hasFastReads()) {
      inlineReadCount++;
      bytes = cache.readRange(file, position, length);
    }
    if (bytes == null) {
      missedRange = new Range(file, position, length);
      throw new CacheMissException();
    }
    return bytes;
  }

  /** Returns the range for which {@link #readRange} has thrown last. */
  public Range getMissedRange() {
    return Objects.requireNonNull(missedRange);
  }

  /** Returns a reader for any thread, which pins what it obtains from {@code source}. */
  public RangeReader createPinningReader(RangeReader source) {
    return (file, position, length) -> {
      byte[] bytes = findPinnedRange(file, position, length);
      if (bytes == null) {
        bytes = source.readRange(file, position, length);
        ranges.put(new BlockCache.Key(file.getDigest(), position, length), bytes);
      }
      return bytes;
    };
  }

  /** Returns whether the block cache has lacked a range since the last {@link #clear}. */
  public boolean hasMissed() {
    return inlineReadCount > 0 || !ranges.isEmpty();
  }

  public void clear() {
    if (!ranges.isEmpty()) {
      ranges.clear();
    }
    missedRange = null;
    inlineReadCount = 0;
  }

  private byte @Nullable [] findPinnedRange(BlockFile file, int position, int length) {
    return ranges.isEmpty()
        ? null
        : ranges.get(new BlockCache.Key(file.getDigest(), position, length));
  }
}
