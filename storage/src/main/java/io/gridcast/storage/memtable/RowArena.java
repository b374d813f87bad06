package io.gridcast.storage.memtable;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Rows of a key and a value, packed into arrays so that the collector has almost no objects to
 * trace. A row is its state, key length, value length, key, and either its value or the index of a
 * large one. Addresses ascend in the order of appending, and none is 0.
 */
final class RowArena {
  /** Marks a deleted key. It is compared by identity, so it differs from an empty value. */
  static final byte[] TOMBSTONE = new byte[0];

  private static final int CHUNK_BITS = 15;
  private static final int CHUNK_BYTES = 1 << CHUNK_BITS;
  private static final int HEADER_BYTES = 4;
  private static final int MAX_INLINE_BYTES = 255;

  // A row's states. The unused end of a chunk is zero.
  private static final byte INLINE = 1;
  private static final byte LARGE = 2;
  private static final byte DELETED = 3;
  private static final byte REMOVED = 4;

  /** The address of the first row. */
  static final int START = CHUNK_BYTES;

  private byte[][] chunks = new byte[4][];
  private final List<byte[]> largeValues = new ArrayList<>();
  private int end = START;

  /** Returns the address of the next row, unless that row starts a chunk. */
  int getEnd() {
    return end;
  }

  int appendRow(byte[] key, byte[] value) {
    boolean isLarge = value.length > MAX_INLINE_BYTES;
    int storedBytes = isLarge ? Integer.BYTES : value.length;
    int rowBytes = HEADER_BYTES + key.length + storedBytes;
    if (getOffset(end) + rowBytes >= CHUNK_BYTES) {
      end += CHUNK_BYTES - getOffset(end);
    }
    int address = end;
    end += rowBytes;
    int offset = getOffset(address);
    if (offset == 0) {
      addChunk(address >>> CHUNK_BITS);
    }
    byte[] chunk = getChunk(address);
    chunk[offset] = isLarge ? LARGE : INLINE;
    chunk[offset + 1] = (byte) (key.length >>> 8);
    chunk[offset + 2] = (byte) key.length;
    chunk[offset + 3] = (byte) storedBytes;
    System.arraycopy(key, 0, chunk, offset + HEADER_BYTES, key.length);
    if (isLarge) {
      ByteBuffer.wrap(chunk).putInt(getValueOffset(chunk, offset), largeValues.size());
      largeValues.add(TOMBSTONE);
    }
    tryReplaceValue(address, value);
    return address;
  }

  /** Returns false, with nothing changed, if {@code value} needs a row of another shape. */
  boolean tryReplaceValue(int address, byte[] value) {
    byte[] chunk = getChunk(address);
    int offset = getOffset(address);
    if (chunk[offset] == LARGE && value.length > MAX_INLINE_BYTES) {
      setLargeValue(chunk, offset, value);
    } else if (chunk[offset] != REMOVED && value == TOMBSTONE) {
      discardValue(address, DELETED);
    } else if (chunk[offset] == INLINE && value.length == (chunk[offset + 3] & 0xff)) {
      System.arraycopy(value, 0, chunk, getValueOffset(chunk, offset), value.length);
    } else {
      return false;
    }
    return true;
  }

  void removeRow(int address) {
    discardValue(address, REMOVED);
  }

  /** Returns the row's value or tombstone, or null if it was removed. */
  byte @Nullable [] getValue(int address) {
    byte[] chunk = getChunk(address);
    int offset = getOffset(address);
    int valueOffset = getValueOffset(chunk, offset);
    return switch (chunk[offset]) {
      case INLINE ->
          Arrays.copyOfRange(chunk, valueOffset, valueOffset + (chunk[offset + 3] & 0xff));
      case LARGE -> largeValues.get(ByteBuffer.wrap(chunk).getInt(valueOffset));
      case DELETED -> TOMBSTONE;
      default -> null;
    };
  }

  /** Returns the length of the row's value, or -1 if it has none. */
  int getValueLength(int address) {
    byte[] chunk = getChunk(address);
    int offset = getOffset(address);
    return switch (chunk[offset]) {
      case INLINE -> chunk[offset + 3] & 0xff;
      case LARGE -> Objects.requireNonNull(getValue(address)).length;
      default -> -1;
    };
  }

  boolean isRemoved(int address) {
    return getChunk(address)[getOffset(address)] == REMOVED;
  }

  byte[] getKey(int address) {
    byte[] chunk = getChunk(address);
    int offset = getOffset(address);
    return Arrays.copyOfRange(chunk, offset + HEADER_BYTES, getValueOffset(chunk, offset));
  }

  /** Returns the first byte of the row's key, or 0 if that is empty. */
  int getFirstKeyByte(int address) {
    byte[] chunk = getChunk(address);
    int keyOffset = getOffset(address) + HEADER_BYTES;
    return getValueOffset(chunk, getOffset(address)) == keyOffset ? 0 : chunk[keyOffset] & 0xff;
  }

  boolean hasKey(int address, byte[] key) {
    byte[] chunk = getChunk(address);
    int offset = getOffset(address);
    return Arrays.equals(
        chunk, offset + HEADER_BYTES, getValueOffset(chunk, offset), key, 0, key.length);
  }

  int compareKeys(int firstAddress, int secondAddress) {
    byte[] first = getChunk(firstAddress);
    byte[] second = getChunk(secondAddress);
    int firstOffset = getOffset(firstAddress);
    int secondOffset = getOffset(secondAddress);
    return Arrays.compareUnsigned(
        first,
        firstOffset + HEADER_BYTES,
        getValueOffset(first, firstOffset),
        second,
        secondOffset + HEADER_BYTES,
        getValueOffset(second, secondOffset));
  }

  /** Returns the row at or after a former {@link #getEnd}, or the present end. */
  int findRow(int formerEnd) {
    int offset = getOffset(formerEnd);
    return formerEnd < end && getChunk(formerEnd)[offset] == 0
        ? formerEnd - offset + CHUNK_BYTES
        : formerEnd;
  }

  /** Returns the row after the one at {@code address}, or {@link #getEnd}. */
  int findNextRow(int address) {
    byte[] chunk = getChunk(address);
    int offset = getOffset(address);
    return findRow(address - offset + getValueOffset(chunk, offset) + (chunk[offset + 3] & 0xff));
  }

  private void discardValue(int address, byte state) {
    byte[] chunk = getChunk(address);
    int offset = getOffset(address);
    if (chunk[offset] == LARGE) {
      setLargeValue(chunk, offset, TOMBSTONE);
    }
    chunk[offset] = state;
  }

  private void setLargeValue(byte[] chunk, int offset, byte[] value) {
    int index = ByteBuffer.wrap(chunk).getInt(getValueOffset(chunk, offset));
    largeValues.set(index, value);
  }

  private void addChunk(int index) {
    if (index == chunks.length) {
      chunks = Arrays.copyOf(chunks, 2 * index);
    }
    chunks[index] = new byte[CHUNK_BYTES];
  }

  private byte[] getChunk(int address) {
    return chunks[address >>> CHUNK_BITS];
  }

  private static int getOffset(int address) {
    return address & (CHUNK_BYTES - 1);
  }

  private static int getValueOffset(byte[] chunk, int offset) {
    return offset + HEADER_BYTES + ((chunk[offset + 1] & 0xff) << 8 | (chunk[offset + 2] & 0xff));
  }
}
