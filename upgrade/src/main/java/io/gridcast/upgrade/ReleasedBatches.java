package io.gridcast.upgrade;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds batches in the batch logs of an earlier release. */
final class ReleasedBatches {
  private static final int MAGIC = 0x47434201;
  private static final int HEADER_BYTES = 2 * Integer.BYTES + Digest.BYTES;
  private static final int SECTOR_BYTES = 512;

  /** A correct replica's file has about 4 MiB. */
  private static final int MAX_FILE_BYTES = 16 << 20;

  private ReleasedBatches() {}

  /** The position of a record that claims to hold a batch. */
  record Location(Path file, int offset, int length) {
    /** Returns null unless the record has {@code digest}. */
    byte @Nullable [] readBatch(Digest digest) throws IOException {
      try (InputStream input = Files.newInputStream(file)) {
        input.skipNBytes(offset);
        byte[] batch = input.readNBytes(length);
        return Digest.compute(batch).equals(digest) ? batch : null;
      }
    }
  }

  /** Returns the unverified records in the hosts' logs of a group or a shard, by their digests. */
  static Map<Digest, List<Location>> indexBatches(int id, List<ReleasedHost> hosts)
      throws IOException {
    Map<Digest, List<Location>> index = new HashMap<>();
    for (ReleasedHost host : hosts) {
      for (Path file : host.listReplicaFiles(id, "batches-")) {
        indexFile(file, index);
      }
    }
    return index;
  }

  /** Returns null if no record of {@code index} is intact. */
  static byte @Nullable [] findBatch(Map<Digest, List<Location>> index, Digest digest)
      throws IOException {
    for (Location location : index.getOrDefault(digest, List.of())) {
      byte[] batch = location.readBatch(digest);
      if (batch != null) {
        return batch;
      }
    }
    return null;
  }

  /** Returns those batches of {@code range} that a host holds. */
  static Map<Digest, byte[]> findBatches(
      int group, ReleasedLog.Range range, List<ReleasedHost> hosts) throws IOException {
    Map<Digest, List<Location>> index = range.hasBatch() ? indexBatches(group, hosts) : Map.of();
    Map<Digest, byte[]> batches = new HashMap<>();
    for (Digest digest : range.listBatches()) {
      byte[] batch = findBatch(index, digest);
      if (batch != null) {
        batches.put(digest, batch);
      }
    }
    return batches;
  }

  private static void indexFile(Path file, Map<Digest, List<Location>> index) throws IOException {
    byte[] content;
    try (InputStream input = Files.newInputStream(file)) {
      content = input.readNBytes(MAX_FILE_BYTES);
    }
    for (int start = HEADER_BYTES; start <= content.length; start += SECTOR_BYTES) {
      Decoder header = new Decoder(Arrays.copyOfRange(content, start - HEADER_BYTES, start));
      boolean hasMagic = header.getInt() == MAGIC;
      int length = header.getInt();
      Digest digest = Digest.readFrom(header);
      if (hasMagic && length >= 0 && length <= content.length - start) {
        index
            .computeIfAbsent(digest, key -> new ArrayList<>())
            .add(new Location(file, start, length));
      }
    }
  }
}
