package io.gridcast.base;

import java.util.Arrays;
import java.util.List;

/** Writes the big-endian encoding that {@link Decoder} reads. */
public final class Encoder {
  private byte[] bytes;
  private int size;

  public Encoder(int expectedSize) {
    bytes = new byte[expectedSize];
  }

  public Encoder putByte(int value) {
    reserve(1);
    bytes[size++] = (byte) value;
    return this;
  }

  public Encoder putBoolean(boolean value) {
    return putByte(value ? 1 : 0);
  }

  public Encoder putEnum(Enum<?> value) {
    return putByte(value.ordinal());
  }

  public Encoder putInt(int value) {
    reserve(Integer.BYTES);
    writeInt(bytes, size, value);
    size += Integer.BYTES;
    return this;
  }

  public Encoder putLong(long value) {
    reserve(Long.BYTES);
    writeInt(bytes, size, (int) (value >>> Integer.SIZE));
    writeInt(bytes, size + Integer.BYTES, (int) value);
    size += Long.BYTES;
    return this;
  }

  /** Writes {@code value} without its length. */
  public Encoder putFixedBytes(byte[] value) {
    reserve(value.length);
    System.arraycopy(value, 0, bytes, size, value.length);
    size += value.length;
    return this;
  }

  /** Writes the length of {@code value}, then its bytes. */
  public Encoder putBytes(byte[] value) {
    return putInt(value.length).putFixedBytes(value);
  }

  public Encoder put(Encodable value) {
    value.writeTo(this);
    return this;
  }

  /** Writes the count of {@code values}, then each. */
  public Encoder putList(List<? extends Encodable> values) {
    putInt(values.size());
    for (int index = 0, count = values.size(); index < count; index++) {
      values.get(index).writeTo(this);
    }
    return this;
  }

  public int getSize() {
    return size;
  }

  /** Returns the digest of the bytes that have been written. */
  public Digest computeDigest() {
    return Digest.compute(bytes, 0, size);
  }

  /** Discards the bytes that have been written, and keeps their buffer. */
  public Encoder clear() {
    size = 0;
    return this;
  }

  /** Returns the encoding. The encoder must not be used afterwards. */
  public byte[] toBytes() {
    return size == bytes.length ? bytes : Arrays.copyOf(bytes, size);
  }

  /** Returns the encoding of a new encoder, followed by zeros up to its expected size. */
  public byte[] toPaddedBytes() {
    return bytes;
  }

  /** Has no loop, since neither C1 nor the replicas' C2 options unroll one. */
  private static void writeInt(byte[] target, int offset, int value) {
    target[offset] = (byte) (value >>> 24);
    target[offset + 1] = (byte) (value >>> 16);
    target[offset + 2] = (byte) (value >>> 8);
    target[offset + 3] = (byte) value;
  }

  private void reserve(int byteCount) {
    if (byteCount > bytes.length - size) {
      bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, size + byteCount));
    }
  }
}
