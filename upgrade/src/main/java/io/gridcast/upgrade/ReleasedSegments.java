package io.gridcast.upgrade;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;

/** Tells which release wrote a segment of a cell log. */
final class ReleasedSegments {
  /** The length of the first item of release 0.1.0, and the version with which it begins. */
  private static final byte[] FIRST_RELEASE_HEADER = {0, 0, 0, 9, 2};

  /** From release 0.2.0, each such part has a checksum of the rest, and then the version. */
  private static final int BLOCK_COPY_BYTES = 2048;

  private ReleasedSegments() {}

  static boolean hasFormat(Path segment, Release release) throws IOException {
    try (InputStream input = Files.newInputStream(segment)) {
      if (release == Release.V0_1_0) {
        return Arrays.equals(input.readNBytes(FIRST_RELEASE_HEADER.length), FIRST_RELEASE_HEADER);
      }
      byte[] block = new byte[BLOCK_COPY_BYTES];
      while (input.readNBytes(block, 0, block.length) == block.length) {
        CRC32C checksum = new CRC32C();
        checksum.update(block, Integer.BYTES, block.length - Integer.BYTES);
        if (ByteBuffer.wrap(block).getInt() == (int) checksum.getValue()) {
          return block[Integer.BYTES] == release.formatVersion;
        }
      }
      return false;
    }
  }
}
