package io.gridcast.storage.file;

import io.gridcast.base.Digest;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A hash table from digest to extent and reference count, with linear probing. Entries are not
 * objects, and large tables are off the heap, so garbage collection does not grow with the state.
 */
final class NodeIndex {
  /** Four words of digest, sector and length, checksum and reference count. */
  private static final int ENTRY_WORDS = 6;

  private static final int LOCATION_WORD = 4;
  private static final int COUNT_WORD = 5;
  private static final int MAX_HEAP_CAPACITY = 256;

  private final long salt;
  private LongBuffer table = LongBuffer.allocate(4 * ENTRY_WORDS);
  private int entryCount;

  /** {@code salt} keeps a client from choosing values whose digests form one long probe run. */
  NodeIndex(long salt) {
    this.salt = salt;
  }

  int getCapacity() {
    return table.capacity() / ENTRY_WORDS;
  }

  /** Returns the digest in {@code bucket}, or null if it is empty. */
  @Nullable Digest getDigestAt(int bucket) {
    return isOccupied(bucket) ? readDigest(table, bucket) : null;
  }

  @Nullable Extent findExtent(Digest digest) {
    int bucket = findBucket(digest);
    if (!isOccupied(bucket)) {
      return null;
    }
    long location = getWord(bucket, LOCATION_WORD);
    return new Extent(
        (int) (location >>> 32), (int) location, (int) (getWord(bucket, COUNT_WORD) >>> 32));
  }

  /** Adds an entry with no references, unless {@code digest} has one. Returns whether it did. */
  boolean addEntry(Digest digest, Extent extent) {
    if (4 * (entryCount + 1) > 3 * getCapacity()) {
      doubleCapacity();
    }
    int bucket = findBucket(digest);
    if (isOccupied(bucket)) {
      return false;
    }
    long location = (long) extent.firstSector() << 32 | extent.nodeBytes();
    long count = (long) extent.checksum() << 32;
    table.put(
        bucket * ENTRY_WORDS,
        new long[] {
          digest.word0(), digest.word1(), digest.word2(), digest.word3(), location, count
        });
    entryCount++;
    return true;
  }

  /** Adds {@code delta} to the reference count of {@code digest}, and returns the new count. */
  int addReferences(Digest digest, int delta) {
    int bucket = findBucket(digest);
    long word = getWord(bucket, COUNT_WORD);
    if (!isOccupied(bucket) || (int) word + delta < 0) {
      throw new IllegalStateException(
          "cannot add delta=" + delta + " references to node=" + digest);
    }
    table.put(bucket * ENTRY_WORDS + COUNT_WORD, word + delta);
    return (int) word + delta;
  }

  /** Removes the entry of {@code digest}, which must exist, and closes the gap in its probe run. */
  void removeEntry(Digest digest) {
    int mask = getCapacity() - 1;
    int gap = findBucket(digest);
    for (int next = (gap + 1) & mask; isOccupied(next); next = (next + 1) & mask) {
      int probeDistance = (next - computeHomeBucket(getWord(next, 0))) & mask;
      if (probeDistance >= ((next - gap) & mask)) {
        copyEntry(table, next, gap);
        gap = next;
      }
    }
    table.put(gap * ENTRY_WORDS + LOCATION_WORD, 0);
    entryCount--;
  }

  /** Returns the bucket of {@code digest}, or the empty bucket in which it belongs. */
  private int findBucket(Digest digest) {
    int bucket = computeHomeBucket(digest.word0());
    while (isOccupied(bucket)
        && !(getWord(bucket, 0) == digest.word0() && readDigest(table, bucket).equals(digest))) {
      bucket = (bucket + 1) & (getCapacity() - 1);
    }
    return bucket;
  }

  private int computeHomeBucket(long word0) {
    return (int) (((word0 ^ salt) * 0x9e3779b97f4a7c15L) >>> 32) & (getCapacity() - 1);
  }

  private void doubleCapacity() {
    LongBuffer oldTable = table;
    int oldCapacity = getCapacity();
    int wordCount = 2 * oldTable.capacity();
    table =
        2 * oldCapacity <= MAX_HEAP_CAPACITY
            ? LongBuffer.allocate(wordCount)
            : ByteBuffer.allocateDirect(wordCount * Long.BYTES)
                .order(ByteOrder.nativeOrder())
                .asLongBuffer();
    for (int bucket = 0; bucket < oldCapacity; bucket++) {
      if (oldTable.get(bucket * ENTRY_WORDS + LOCATION_WORD) != 0) {
        copyEntry(oldTable, bucket, findBucket(readDigest(oldTable, bucket)));
      }
    }
  }

  private void copyEntry(LongBuffer source, int sourceBucket, int targetBucket) {
    table.put(targetBucket * ENTRY_WORDS, source, sourceBucket * ENTRY_WORDS, ENTRY_WORDS);
  }

  /** No node is empty, so a location is never 0. */
  private boolean isOccupied(int bucket) {
    return getWord(bucket, LOCATION_WORD) != 0;
  }

  private long getWord(int bucket, int word) {
    return table.get(bucket * ENTRY_WORDS + word);
  }

  private static Digest readDigest(LongBuffer source, int bucket) {
    int base = bucket * ENTRY_WORDS;
    return new Digest(
        source.get(base), source.get(base + 1), source.get(base + 2), source.get(base + 3));
  }
}
