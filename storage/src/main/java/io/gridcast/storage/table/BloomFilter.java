package io.gridcast.storage.table;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;

/**
 * A blocked Bloom filter: all bits of a key lie in one line of 64 bytes. A key is hashed once for
 * all tables, with XXH3, whose output is frozen by its specification. The bits are part of a file's
 * digest, so their layout is defined here. An empty filter admits every key.
 */
public final class BloomFilter {
  /** About 0.4% false positives. */
  private static final int BITS_PER_KEY = 12;

  private static final int PROBE_COUNT = 7;
  private static final int LINE_INDEX_BITS = 9;
  private static final int LINE_BYTES = (1 << LINE_INDEX_BITS) / Byte.SIZE;
  private static final Hasher64 HASHER = Hashing.xxh3_64();

  private BloomFilter() {}

  public static long hashKey(byte[] key) {
    return hashKey(key, 0, key.length);
  }

  static long hashKey(byte[] bytes, int offset, int length) {
    return HASHER.hashBytesToLong(bytes, offset, length);
  }

  static byte[] buildFilter(long[] keyHashes) {
    int lineCount = (keyHashes.length * BITS_PER_KEY / Byte.SIZE + LINE_BYTES - 1) / LINE_BYTES;
    byte[] filter = new byte[lineCount * LINE_BYTES];
    for (long keyHash : keyHashes) {
      int lineOffset = getLineOffset(keyHash, lineCount);
      for (int probe = 0; probe < PROBE_COUNT; probe++) {
        int bitIndex = getBitIndex(keyHash, probe);
        filter[lineOffset + (bitIndex >>> 3)] |= (byte) (1 << (bitIndex & 7));
      }
    }
    return filter;
  }

  static boolean mayContain(byte[] bytes, int filterOffset, int filterBytes, long keyHash) {
    if (filterBytes < LINE_BYTES) {
      return true;
    }
    int lineOffset = filterOffset + getLineOffset(keyHash, filterBytes / LINE_BYTES);
    for (int probe = 0; probe < PROBE_COUNT; probe++) {
      int bitIndex = getBitIndex(keyHash, probe);
      if ((bytes[lineOffset + (bitIndex >>> 3)] & (1 << (bitIndex & 7))) == 0) {
        return false;
      }
    }
    return true;
  }

  private static int getLineOffset(long keyHash, int lineCount) {
    return (int) (((keyHash >>> Integer.SIZE) * lineCount) >>> Integer.SIZE) * LINE_BYTES;
  }

  /**
   * The multiplication makes the bits independent of the hash's upper half, which chose the line.
   */
  private static int getBitIndex(long keyHash, int probe) {
    long bits = (keyHash * 0x9e3779b97f4a7c15L) << (probe * LINE_INDEX_BITS);
    return (int) (bits >>> (Long.SIZE - LINE_INDEX_BITS));
  }
}
