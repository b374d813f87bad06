package io.gridcast.base;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/** Reads untrusted bytes. Every length is bounded before anything is allocated for it. */
public final class Decoder {
  private final byte[] bytes;
  private int position;

  public Decoder(byte[] bytes) {
    this.bytes = bytes;
  }

  /** Reads one value that must span all of {@code bytes}. */
  public static <T> T decode(byte[] bytes, Function<Decoder, T> reader) {
    Decoder decoder = new Decoder(bytes);
    T value = reader.apply(decoder);
    if (decoder.getRemaining() != 0) {
      throw new MalformedDataException("trailingBytes=" + decoder.getRemaining());
    }
    return value;
  }

  public int getPosition() {
    return position;
  }

  public int getRemaining() {
    return bytes.length - position;
  }

  /** Reads an unsigned byte. */
  public int getByte() {
    return bytes[consumeBytes(1)] & 0xff;
  }

  /** Returns the next unsigned byte without reading it, or -1 at the end. */
  public int peekByte() {
    return position < bytes.length ? bytes[position] & 0xff : -1;
  }

  public boolean getBoolean() {
    return checkRange("boolean", getByte(), 1) == 1;
  }

  public <E extends Enum<E>> E getEnum(E[] values) {
    return values[checkRange("enumCode", getByte(), values.length - 1)];
  }

  public int getInt() {
    return readInt(bytes, consumeBytes(Integer.BYTES));
  }

  /** Reads an int from 0 to {@code max}. */
  public int getBoundedInt(String name, int max) {
    return checkRange(name, getInt(), max);
  }

  public long getLong() {
    int offset = consumeBytes(Long.BYTES);
    return (long) readInt(bytes, offset) << Integer.SIZE
        | Integer.toUnsignedLong(readInt(bytes, offset + Integer.BYTES));
  }

  /** Reads a long from 0 to 2^62, so that adding an offset to it cannot overflow. */
  public long getCounter() {
    long value = getLong();
    if (value < 0 || value > 1L << 62) {
      throw new MalformedDataException("counter=" + value + " is outside 0..2^62");
    }
    return value;
  }

  /** Reads a version byte that must equal {@code expected}. */
  public void expectVersion(String format, int expected) {
    int version = getByte();
    if (version != expected) {
      throw new MalformedDataException(format + " version=" + version + ", expected " + expected);
    }
  }

  public byte[] getFixedBytes(int length) {
    int offset = consumeBytes(length);
    return Arrays.copyOfRange(bytes, offset, offset + length);
  }

  public byte[] getBytes(int maxLength) {
    return getFixedBytes(getBoundedInt("length", maxLength));
  }

  public <T> List<T> getList(int maxCount, Function<Decoder, T> reader) {
    int count = getBoundedInt("count", Math.min(maxCount, getRemaining()));
    List<T> values = new ArrayList<>(count);
    for (int index = 0; index < count; index++) {
      values.add(reader.apply(this));
    }
    return values;
  }

  /** Returns the offset of the consumed bytes. */
  private int consumeBytes(int byteCount) {
    position += checkRange("length", byteCount, getRemaining());
    return position - byteCount;
  }

  private static int readInt(byte[] source, int offset) {
    return source[offset] << 24
        | (source[offset + 1] & 0xff) << 16
        | (source[offset + 2] & 0xff) << 8
        | (source[offset + 3] & 0xff);
  }

  public static int checkRange(String name, int value, int max) {
    if (value < 0 || value > max) {
      throw new MalformedDataException(name + "=" + value + " is outside 0.." + max);
    }
    return value;
  }
}
