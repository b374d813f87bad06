package io.gridcast.storage.table;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.MalformedDataException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * A table's trailer, read in place: where its blocks are, its two filters, and the files to which
 * its rows refer. {@link TableIndexWriter} writes it.
 */
final class TableIndex {
  static final int VERSION = 1;

  /** A row block's position, and the end offsets of its separator and its fragments. */
  private static final int ENTRY_BYTES = 3 * Integer.BYTES;

  private final TableInfo info;
  private final byte[] bytes;
  private final ByteBuffer view;
  private final int blockCount;
  private final int entriesOffset;
  private final int separatorsOffset;
  private final int filterOffset;
  private final int fragmentsOffset;
  private final int valueFilesOffset;

  /** Takes constant time: each entry is checked when it is used. */
  TableIndex(TableInfo info, byte[] bytes) {
    this.info = info;
    this.bytes = bytes;
    view = ByteBuffer.wrap(bytes);
    Decoder header = new Decoder(bytes);
    header.expectVersion("table", VERSION);
    blockCount = header.getBoundedInt("blockCount", bytes.length / ENTRY_BYTES);
    entriesOffset = header.getPosition() + 3 * Integer.BYTES;
    separatorsOffset = entriesOffset + blockCount * ENTRY_BYTES;
    filterOffset = separatorsOffset + header.getBoundedInt("separatorBytes", bytes.length);
    fragmentsOffset = filterOffset + header.getBoundedInt("filterBytes", bytes.length);
    valueFilesOffset = fragmentsOffset + header.getBoundedInt("fragmentBytes", bytes.length);
    if (blockCount == 0 || valueFilesOffset > bytes.length) {
      throw new MalformedDataException(
          "an index of blockCount=" + blockCount + " does not fit trailerBytes=" + bytes.length);
    }
  }

  int getBlockCount() {
    return blockCount;
  }

  int getBlockPosition(int blockIndex) {
    return view.getInt(entriesOffset + blockIndex * ENTRY_BYTES);
  }

  boolean hasFilters() {
    return valueFilesOffset > filterOffset;
  }

  boolean mayContain(long keyHash) {
    return BloomFilter.mayContain(bytes, filterOffset, fragmentsOffset - filterOffset, keyHash);
  }

  /** Returns the last block whose separator is at most {@code key}. The first one's is empty. */
  int findBlockIndex(byte[] key) {
    int low = 0;
    for (int high = blockCount - 1; low < high; ) {
      int middle = (low + high + 1) >>> 1;
      int startOffset = getSeparatorEnd(middle - 1, separatorsOffset);
      int endOffset = getSeparatorEnd(middle, startOffset);
      if (Arrays.compareUnsigned(bytes, startOffset, endOffset, key, 0, key.length) <= 0) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  /**
   * Returns a key from {@code key} up to the first row at or after it. {@code key} lies within the
   * table's range, and belongs in the block at {@code blockIndex}.
   */
  byte[] findLowerBound(int blockIndex, byte[] key) {
    if (!hasFilters()) {
      return key;
    }
    boolean isLastBlock = blockIndex == blockCount - 1;
    byte[] highKey = isLastBlock ? info.lastKey() : copySeparator(blockIndex + 1);
    int prefixBytes =
        KeyFragments.getPrefixBytes(
            blockIndex == 0 ? info.firstKey() : copySeparator(blockIndex), highKey);
    int keyFragment = KeyFragments.extractFragment(key, prefixBytes, key.length);
    int offset = blockIndex == 0 ? fragmentsOffset : getFragmentsEnd(blockIndex - 1);
    for (int endOffset = getFragmentsEnd(blockIndex);
        offset + Integer.BYTES <= endOffset;
        offset += Integer.BYTES) {
      int fragment = view.getInt(offset);
      if (Integer.compareUnsigned(fragment, keyFragment) >= 0) {
        return fragment == keyFragment
            ? key
            : KeyFragments.createLowerBound(key, prefixBytes, fragment);
      }
    }
    return highKey;
  }

  int getValueFileCount() {
    return (bytes.length - valueFilesOffset) / Digest.BYTES;
  }

  Digest getValueFile(int fileIndex) {
    int offset =
        valueFilesOffset
            + checkRange("valueFileIndex", fileIndex, 0, getValueFileCount() - 1) * Digest.BYTES;
    return Digest.readFrom(new Decoder(Arrays.copyOfRange(bytes, offset, offset + Digest.BYTES)));
  }

  private byte[] copySeparator(int blockIndex) {
    int startOffset = getSeparatorEnd(blockIndex - 1, separatorsOffset);
    return Arrays.copyOfRange(bytes, startOffset, getSeparatorEnd(blockIndex, startOffset));
  }

  private int getSeparatorEnd(int blockIndex, int minOffset) {
    int length = view.getInt(entriesOffset + blockIndex * ENTRY_BYTES + Integer.BYTES);
    return checkRange("separatorEnd", separatorsOffset + length, minOffset, filterOffset);
  }

  private int getFragmentsEnd(int blockIndex) {
    int length = view.getInt(entriesOffset + blockIndex * ENTRY_BYTES + 2 * Integer.BYTES);
    return checkRange("fragmentsEnd", fragmentsOffset + length, fragmentsOffset, valueFilesOffset);
  }

  private static int checkRange(String name, int value, int min, int max) {
    if (value < min || value > max) {
      throw new MalformedDataException(name + "=" + value + " is outside " + min + ".." + max);
    }
    return value;
  }
}
