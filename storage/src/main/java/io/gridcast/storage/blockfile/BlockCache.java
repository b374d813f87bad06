package io.gridcast.storage.blockfile;

import io.gridcast.base.Digest;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The most recently used row blocks and large values of all groups of a process, verified.
 * Thread-safe; no I/O holds the lock.
 */
public final class BlockCache implements RangeReader {
  private static final int MISS_TABLE_SIZE = 1024;
  private static final int MAX_SCANNED_RANGE_COUNT = 4096;

  /** A key, its map entry and an array's header. */
  private static final int ENTRY_OVERHEAD_BYTES = 96;

  private final int maxBytes;
  private final Map<Key, byte[]> ranges = new LinkedHashMap<>(16, 0.75f, true);
  private final int[] missedHashes = new int[MISS_TABLE_SIZE];
  private long byteCount;

  /** The methods are written out, since a record's own are cheap only under C2. */
  record Key(Digest file, int position, int length) {
    @Override
    public boolean equals(Object other) {
      return other instanceof Key that
          && position == that.position
          && length == that.length
          && file.equals(that.file);
    }

    @Override
    public int hashCode() {
      return file.hashCode() ^ Long.hashCode(position * 0x9e3779b97f4a7c15L);
    }
  }

  public BlockCache(int maxBytes) {
    this.maxBytes = maxBytes;
  }

  /**
   * Caches a range only at its second miss. Under scattered reads, cached blocks would be most of
   * what each young collection copies, for few hits.
   */
  @Override
  public byte[] readRange(BlockFile file, int position, int length) {
    return loadRange(file, position, length, false);
  }

  /** Loads and caches a range that is about to be read. */
  public byte[] prefetchRange(BlockFile file, int position, int length) {
    return loadRange(file, position, length, true);
  }

  /** Returns the range if it is cached. */
  public synchronized byte @Nullable [] findRange(BlockFile file, int position, int length) {
    return ranges.get(new Key(file.getDigest(), position, length));
  }

  /**
   * Drops the ranges of deleted files, which would otherwise fill even a small state's cache. A
   * large cache evicts them in turn, since the ordering thread would wait for a scan of it.
   */
  public synchronized void removeFiles(Set<Digest> digests) {
    if (ranges.size() <= MAX_SCANNED_RANGE_COUNT) {
      evictRanges(key -> digests.contains(key.file), 0);
    }
  }

  public int getMaxBytes() {
    return maxBytes;
  }

  public synchronized long getByteCount() {
    return byteCount;
  }

  /**
   * Treats a verified range that the caller has read like one that {@link #readRange} has missed.
   */
  void offerRange(BlockFile file, int position, byte[] bytes) {
    admitRange(new Key(file.getDigest(), position, bytes.length), bytes, false);
  }

  private byte[] loadRange(BlockFile file, int position, int length, boolean isPrefetch) {
    byte[] bytes = findRange(file, position, length);
    if (bytes == null) {
      bytes = file.readRange(position, length);
      admitRange(new Key(file.getDigest(), position, length), bytes, isPrefetch);
    }
    return bytes;
  }

  private synchronized void admitRange(Key key, byte[] bytes, boolean isPrefetch) {
    int missIndex = key.hashCode() & (MISS_TABLE_SIZE - 1);
    if (!isPrefetch && missedHashes[missIndex] != key.hashCode()) {
      missedHashes[missIndex] = key.hashCode();
    } else if (ranges.putIfAbsent(key, bytes) == null) {
      byteCount += ENTRY_OVERHEAD_BYTES + bytes.length;
      evictRanges(unused -> true, maxBytes);
    }
  }

  private void evictRanges(Predicate<Key> isEvictable, int targetBytes) {
    for (Iterator<Key> keys = ranges.keySet().iterator();
        byteCount > targetBytes && keys.hasNext(); ) {
      Key key = keys.next();
      if (isEvictable.test(key)) {
        byteCount -= ENTRY_OVERHEAD_BYTES + key.length;
        keys.remove();
      }
    }
  }
}
