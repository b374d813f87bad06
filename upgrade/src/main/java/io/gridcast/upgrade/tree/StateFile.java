package io.gridcast.upgrade.tree;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.storage.DiskFile;
import io.gridcast.storage.FileSystemDisk;
import io.gridcast.storage.SequentialReader;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a released replica's state file, which may be damaged or hostile. It consists of records
 * alone, each a header and a node, padded to whole sectors. The index takes 8 bytes for each
 * record.
 */
public final class StateFile implements AutoCloseable {
  public static final String FILE_NAME = "state.dat";
  public static final int SECTOR_BYTES = 512;
  public static final int RECORD_MAGIC = 0x47434e01;

  /** The magic number, the node's length, a nonce and the node's digest. */
  private static final int HEADER_BYTES = 4 + 4 + 8 + Digest.BYTES;

  /** No release allocated a sector above this one. */
  private static final long SECTOR_MASK = (1 << 29) - 1;

  private final DiskFile file;

  /** For each intact record, the upper bits of its digest and its first sector. Sorted. */
  private final long[] indexEntries;

  private interface ByteSource {
    void readBytes(long position, byte[] target);
  }

  private record NodeRecord(Digest digest, byte[] node) {}

  /** Opens the file for reading, and scans all of it. */
  public StateFile(Path path) {
    file = FileSystemDisk.openReadOnly(path.resolveSibling("")).openFile(FILE_NAME);
    SequentialReader reader = new SequentialReader(file);
    LongStream.Builder entries = LongStream.builder();
    long lastSector = Math.min(file.getSize() / SECTOR_BYTES, SECTOR_MASK);
    for (long sector = 0; sector <= lastSector; sector++) {
      // A stale header's length may span live records, so only an intact record is skipped.
      NodeRecord record = tryReadRecord(reader::readBytes, sector);
      if (record != null) {
        entries.add(getDigestPrefix(record.digest) | sector);
        sector += (HEADER_BYTES + record.node.length - 1) / SECTOR_BYTES;
      }
    }
    indexEntries = entries.build().sorted().toArray();
  }

  /** Returns the node's verified encoding, or null. */
  public byte @Nullable [] findNode(Digest digest) {
    long prefix = getDigestPrefix(digest);
    int index = Arrays.binarySearch(indexEntries, prefix);
    for (index = index < 0 ? -index - 1 : index;
        index < indexEntries.length && (indexEntries[index] & ~SECTOR_MASK) == prefix;
        index++) {
      long sector = indexEntries[index] & SECTOR_MASK;
      NodeRecord record =
          tryReadRecord(
              (position, target) -> file.read(position, target, 0, target.length), sector);
      if (record == null) { // The cached pages of a failed sync can hide what the scan has found.
        record =
            tryReadRecord(
                (position, target) -> file.readForRecovery(position, ByteBuffer.wrap(target)),
                sector);
      }
      if (record != null && record.digest.equals(digest)) {
        return record.node;
      }
    }
    return null;
  }

  @Override
  public void close() {
    file.close();
  }

  private static long getDigestPrefix(Digest digest) {
    return digest.word1() & ~SECTOR_MASK;
  }

  private static @Nullable NodeRecord tryReadRecord(ByteSource source, long sector) {
    byte[] headerBytes = new byte[HEADER_BYTES];
    source.readBytes(sector * SECTOR_BYTES, headerBytes);
    Decoder header = new Decoder(headerBytes);
    boolean hasMagic = header.getInt() == RECORD_MAGIC;
    int nodeBytes = header.getInt();
    if (!hasMagic || nodeBytes <= 0 || nodeBytes > Node.MAX_BYTES) {
      return null;
    }
    header.getLong(); // The nonce.
    Digest digest = Digest.readFrom(header);
    byte[] node = new byte[nodeBytes];
    source.readBytes(sector * SECTOR_BYTES + HEADER_BYTES, node);
    return Digest.compute(node).equals(digest) ? new NodeRecord(digest, node) : null;
  }
}
