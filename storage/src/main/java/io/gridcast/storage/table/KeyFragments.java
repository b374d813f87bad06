package io.gridcast.storage.table;

import java.util.Arrays;

/**
 * A range filter. For each row it holds the 4 bytes of the key that follow the prefix which all
 * keys of its block share. That bounds a run's next key from below without a read, so a scan reads
 * only the runs that have a row in its range.
 */
final class KeyFragments {
  private KeyFragments() {}

  /**
   * Returns the length of the prefix that all keys from {@code lowKey} to {@code highKey} share.
   */
  static int getPrefixBytes(byte[] lowKey, byte[] highKey) {
    int index = Arrays.mismatch(lowKey, highKey);
    return index < 0 ? lowKey.length : index;
  }

  /** Pads with zeros, so the fragments of ascending keys do not descend as unsigned numbers. */
  static int extractFragment(byte[] bytes, int offset, int endOffset) {
    int fragment = 0;
    for (int index = offset; index < offset + Integer.BYTES; index++) {
      fragment = fragment << Byte.SIZE | (index < endOffset ? bytes[index] & 0xff : 0);
    }
    return fragment;
  }

  /**
   * Returns the smallest key with the first {@code prefixBytes} of {@code key} and that fragment.
   */
  static byte[] createLowerBound(byte[] key, int prefixBytes, int fragment) {
    int fragmentBytes = Integer.BYTES - Integer.numberOfTrailingZeros(fragment) / Byte.SIZE;
    byte[] bound = Arrays.copyOf(key, prefixBytes + fragmentBytes);
    for (int index = 0; index < fragmentBytes; index++) {
      bound[prefixBytes + index] = (byte) Integer.rotateLeft(fragment, Byte.SIZE * (index + 1));
    }
    return bound;
  }
}
