package io.gridcast.upgrade;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds batches in the batch logs of an earlier release. */
final class ReleasedBatches {
  private static final int MAGIC = 0x47434201;
  private static final int HEADER_BYTES = 2 * Integer.BYTES + Digest.BYTES;
  private static final int SECTOR_BYTES = 512;

  /** A correct replica's file has about 4 MiB. */
  private static final int MAX_FILE_BYTES = 16 << 20;

  private ReleasedBatches() {}

  /** Returns those batches of {@code range} that a host holds. */
  static Map<Digest, byte[]> findBatches(
      int group, ReleasedLog.Range range, List<ReleasedHost> hosts) throws IOException {
    Set<Digest> missingDigests = new HashSet<>(range.listBatches());
    Map<Digest, byte[]> batches = new HashMap<>();
    for (ReleasedHost host : hosts) {
      for (Path file : host.listReplicaFiles(group, "batches-")) {
        if (!missingDigests.isEmpty()) {
          scanFile(file, missingDigests, batches);
        }
      }
    }
    return batches;
  }

  private static void scanFile(Path file, Set<Digest> missingDigests, Map<Digest, byte[]> batches)
      throws IOException {
    byte[] content;
    try (InputStream input = Files.newInputStream(file)) {
      content = input.readNBytes(MAX_FILE_BYTES);
    }
    for (int start = HEADER_BYTES; start <= content.length; start += SECTOR_BYTES) {
      Decoder header = new Decoder(Arrays.copyOfRange(content, start - HEADER_BYTES, start));
      boolean hasMagic = header.getInt() == MAGIC;
      int length = header.getInt();
      Digest digest = Digest.readFrom(header);
      if (hasMagic
          && length >= 0
          && length <= content.length - start
          && missingDigests.contains(digest)
          && Digest.compute(content, start, length).equals(digest)) {
        missingDigests.remove(digest);
        batches.put(digest, Arrays.copyOfRange(content, start, start + length));
      }
    }
  }
}
