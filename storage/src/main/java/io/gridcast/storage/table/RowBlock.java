package io.gridcast.storage.table;

import io.gridcast.base.MalformedDataException;
import io.gridcast.storage.StateStore;
import java.util.Arrays;

/**
 * The layout of a block of rows. Rows fill it from the start. The row count is at its end, and
 * before that, backwards, the end offset of each row. A block is searched without being parsed.
 */
final class RowBlock {
  private static final int KEY_LENGTH_BITS = 14;
  private static final Row.Kind[] KINDS = Row.Kind.values();

  private RowBlock() {}

  static int getRowCount(byte[] block) {
    int rowCount = getShort(block, block.length - Short.BYTES);
    if (rowCount >= block.length / (2 * Short.BYTES)) {
      throw new MalformedDataException("rowCount=" + rowCount + " does not fit in a block");
    }
    return rowCount;
  }

  static Row getRow(Table table, byte[] block, int rowIndex) {
    int keyOffset = getKeyOffset(block, rowIndex);
    int payloadOffset = getKeyEndOffset(block, keyOffset);
    int endOffset = getStartOffset(block, rowIndex + 1);
    int kindCode = getShort(block, keyOffset - Short.BYTES) >>> KEY_LENGTH_BITS;
    if (kindCode >= KINDS.length
        || payloadOffset > endOffset
        || payloadOffset - keyOffset > StateStore.MAX_KEY_BYTES) {
      throw new MalformedDataException("the row at rowIndex=" + rowIndex + " is malformed");
    }
    return new Row(table, block, KINDS[kindCode], keyOffset, payloadOffset, endOffset);
  }

  /** Returns the index of the first row whose key is at least {@code key}, or the row count. */
  static int findRowIndex(byte[] block, byte[] key) {
    int low = 0;
    for (int high = getRowCount(block); low < high; ) {
      int middle = (low + high) >>> 1;
      int keyOffset = getKeyOffset(block, middle);
      int keyEndOffset = getKeyEndOffset(block, keyOffset);
      if (Arrays.compareUnsigned(block, keyOffset, keyEndOffset, key, 0, key.length) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Adds a row's header. Returns the offset for its key and payload, or -1 if they do not fit. */
  static int tryReserveRow(byte[] block, Row.Kind kind, int keyBytes, int payloadBytes) {
    int rowCount = getRowCount(block);
    int startOffset = getStartOffset(block, rowCount);
    int endOffset = startOffset + Short.BYTES + keyBytes + payloadBytes;
    int slotOffset = getSlotOffset(block, rowCount + 1);
    if (endOffset > slotOffset) {
      return -1;
    }
    putShort(block, startOffset, kind.ordinal() << KEY_LENGTH_BITS | keyBytes);
    putShort(block, slotOffset, endOffset);
    putShort(block, block.length - Short.BYTES, rowCount + 1);
    return startOffset + Short.BYTES;
  }

  private static int getStartOffset(byte[] block, int rowIndex) {
    return rowIndex == 0 ? 0 : checkOffset(block, getShort(block, getSlotOffset(block, rowIndex)));
  }

  static int getKeyOffset(byte[] block, int rowIndex) {
    return getStartOffset(block, rowIndex) + Short.BYTES;
  }

  static int getKeyEndOffset(byte[] block, int keyOffset) {
    int keyBytes = getShort(block, keyOffset - Short.BYTES) & ((1 << KEY_LENGTH_BITS) - 1);
    return checkOffset(block, keyOffset + keyBytes);
  }

  private static int getSlotOffset(byte[] block, int rowIndex) {
    return block.length - Short.BYTES * (rowIndex + 1);
  }

  private static int checkOffset(byte[] block, int offset) {
    if (offset > block.length - Short.BYTES) {
      throw new MalformedDataException("rowOffset=" + offset + " is outside its block");
    }
    return offset;
  }

  private static int getShort(byte[] block, int offset) {
    return (block[offset] & 0xff) << Byte.SIZE | (block[offset + 1] & 0xff);
  }

  private static void putShort(byte[] block, int offset, int value) {
    block[offset] = (byte) (value >>> Byte.SIZE);
    block[offset + 1] = (byte) value;
  }
}
