package io.gridcast.storage.file;

import io.gridcast.base.Digest;
import java.nio.ByteBuffer;
import java.util.zip.CRC32;

/** A node's encoding within a larger array, and the digest that it has or should have. */
public record NodeSlice(Digest digest, byte[] array, int offset, int length) {
  public boolean matchesDigest() {
    return Digest.compute(array, offset, length).equals(digest);
  }

  /** CRC-32 and not CRC-32C, which the C1 compiler does not accelerate on x86. */
  int computeChecksum() {
    CRC32 crc = new CRC32();
    crc.update(array, offset, length);
    return (int) crc.getValue();
  }

  ByteBuffer wrapBytes() {
    return ByteBuffer.wrap(array, offset, length);
  }
}
