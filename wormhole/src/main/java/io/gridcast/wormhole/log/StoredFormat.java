package io.gridcast.wormhole.log;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;
import io.gridcast.wormhole.admin.RefusedException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.zip.CRC32C;

/** The checksum and the version with which a snapshot and each block of a segment begin. */
final class StoredFormat {
  private static final int VERSION = 6;

  private StoredFormat() {}

  static Encoder startEncoding(int expectedSize) {
    return new Encoder(expectedSize).putInt(0).putByte(VERSION);
  }

  static byte[] addChecksum(byte[] bytes) {
    return ByteBuffer.wrap(bytes).putInt(computeChecksum(bytes)).array();
  }

  /** Returns the content after the version, or nothing if {@code bytes} is empty or damaged. */
  static Optional<Decoder> startDecoding(byte[] bytes) {
    Decoder decoder = new Decoder(bytes);
    if (bytes.length <= Integer.BYTES || decoder.getInt() != computeChecksum(bytes)) {
      return Optional.empty();
    }
    if (bytes[Integer.BYTES] > 0 && bytes[Integer.BYTES] < VERSION) {
      throw new RefusedException(
          "the cell log has version="
              + bytes[Integer.BYTES]
              + "; convert it with `gridcast upgrade`");
    }
    decoder.expectVersion("cell log", VERSION);
    return Optional.of(decoder);
  }

  private static int computeChecksum(byte[] bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, Integer.BYTES, bytes.length - Integer.BYTES);
    return (int) crc.getValue();
  }
}
