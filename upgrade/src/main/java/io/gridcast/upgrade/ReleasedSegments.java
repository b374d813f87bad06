package io.gridcast.upgrade;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;

/** Tells which release wrote a segment of a cell log. */
final class ReleasedSegments {
  /** The length of the first item of release 0.1.0, and the version with which it begins. */
  private static final byte[] FIRST_RELEASE_HEADER = {0, 0, 0, 9, 2};

  /** From release 0.2.0, each such part has a checksum of the rest, and then the version. */
  private static final int BLOCK_COPY_BYTES = 2048;

  private ReleasedSegments() {}

  static boolean hasFormat(byte[] segment, Release release) {
    if (release == Release.V0_1_0) {
      return Arrays.equals(
          Arrays.copyOf(segment, FIRST_RELEASE_HEADER.length), FIRST_RELEASE_HEADER);
    }
    for (int offset = 0; offset + BLOCK_COPY_BYTES <= segment.length; offset += BLOCK_COPY_BYTES) {
      CRC32C checksum = new CRC32C();
      checksum.update(segment, offset + Integer.BYTES, BLOCK_COPY_BYTES - Integer.BYTES);
      if (ByteBuffer.wrap(segment).getInt(offset) == (int) checksum.getValue()) {
        return segment[offset + Integer.BYTES] == release.formatVersion;
      }
    }
    return false;
  }
}
