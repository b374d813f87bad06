package io.gridcast.replica.batchlog;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.protocol.Limits;
import io.gridcast.storage.Disk;
import io.gridcast.storage.DiskFile;
import io.gridcast.storage.SequentialReader;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One file of the batch log. A record is a header (magic and version, length, digest) and a batch,
 * and starts on a sector boundary. A record proves itself by its digest, so what remains of a
 * reused file's old content is either a true batch or ignored.
 */
final class Segment {
  private static final int MAGIC = 0x47434201; // "GCB", then version 1.
  private static final int HEADER_BYTES = 2 * Integer.BYTES + Digest.BYTES;
  static final int SECTOR_BYTES = 512;

  private static final long NO_POSITION = -1;
  private static final byte[] ZERO_BLOCK = new byte[DiskFile.BLOCK_BYTES];

  /** Where a batch is. */
  static final class Location {
    final Segment segment;
    final int length;
    long position = NO_POSITION;

    /** The batch while it is recent, and always until it is written. */
    byte @Nullable [] cachedBatch;

    Location(Segment segment, int length) {
      this.segment = segment;
      this.length = length;
    }

    boolean isWritten() {
      return position != NO_POSITION;
    }
  }

  /** The unverified start of a record. */
  record Header(int length, Digest digest) {
    static @Nullable Header readFrom(SequentialReader reader, long position) {
      byte[] bytes = new byte[HEADER_BYTES];
      if (reader.readBytes(position, bytes) < HEADER_BYTES) {
        return null;
      }
      Decoder decoder = new Decoder(bytes);
      int length = decoder.getInt() == MAGIC ? decoder.getInt() : -1;
      return length >= 0 && length <= Limits.MAX_BATCH_BYTES
          ? new Header(length, Digest.readFrom(decoder))
          : null;
    }

    /** Returns the batch of the record at {@code position}, if it matches the digest. */
    byte @Nullable [] readBatch(SequentialReader reader, long position) {
      byte[] batch = new byte[length];
      boolean isComplete = reader.readBytes(position + HEADER_BYTES, batch) == length;
      return isComplete && Digest.compute(batch).equals(digest) ? batch : null;
    }
  }

  final String name;
  final DiskFile file;

  /** The batches that are indexed in this file. */
  final ArrayDeque<Digest> digests = new ArrayDeque<>();

  private long usedBytes;
  private long writePosition;

  /** From {@code writePosition} up to here, every block has been written by this process. */
  private long allocatedBytes;

  /** Blocks that another process left may be holes, as after a sparse copy or a power failure. */
  private boolean mayHaveHoles;

  Segment(Disk disk, String name) {
    this.name = name;
    this.file = disk.openFile(name);
    this.mayHaveHoles = file.getSize() > 0;
  }

  /**
   * Adds to {@code index} every record that verifies and that it lacks. Damage hides no other.
   *
   * @return false if a block was unreadable, so that the file may hold further records
   */
  boolean indexRecords(Map<Digest, Location> index) {
    SequentialReader reader = new SequentialReader(file);
    long fileBytes = file.getSize();
    for (long position = 0; position < fileBytes; ) {
      Header header = Header.readFrom(reader, position);
      if (header == null || header.readBatch(reader, position) == null) {
        position += SECTOR_BYTES;
        continue;
      }
      Location location = new Location(this, header.length);
      location.position = position;
      if (index.putIfAbsent(header.digest, location) == null) {
        digests.add(header.digest);
      }
      position += getRecordBytes(header.length);
      writePosition = position + Math.floorMod(-position, DiskFile.BLOCK_BYTES);
      usedBytes = position;
    }
    return !reader.hasFailedRead();
  }

  byte @Nullable [] readBatch(Location location, Digest digest) {
    if (location.cachedBatch != null) {
      return location.cachedBatch;
    }
    byte[] batch = new byte[location.length];
    boolean isComplete =
        file.read(location.position + HEADER_BYTES, batch, 0, batch.length) == batch.length;
    return isComplete && Digest.compute(batch).equals(digest) ? batch : null;
  }

  /** Puts the batch's record, without padding, into {@code target}. */
  Location addRecord(Digest digest, byte[] batch, ByteBuffer target) {
    target.putInt(MAGIC).putInt(batch.length);
    target.putLong(digest.word0()).putLong(digest.word1());
    target.putLong(digest.word2()).putLong(digest.word3());
    target.put(batch);
    usedBytes += getRecordBytes(batch.length);
    digests.add(digest);
    Location location = new Location(this, batch.length);
    location.cachedBatch = batch;
    return location;
  }

  /** Returns the position of {@code byteCount} bytes that hold no needed record. */
  long allocateBlocks(int byteCount) {
    writePosition += byteCount;
    return writePosition - byteCount;
  }

  void writeBlocks(long position, ByteBuffer blocks) {
    long end = position + blocks.remaining();
    file.writeDirect(position, List.of(blocks));
    allocatedBytes = Math.max(allocatedBytes, end);
  }

  /** Writes zeros ahead, so that the next writes change no metadata of the file system. */
  void preallocate(int byteCount) {
    if (writePosition >= allocatedBytes) {
      List<ByteBuffer> blocks = new ArrayList<>();
      for (allocatedBytes = writePosition;
          allocatedBytes < writePosition + byteCount;
          allocatedBytes += DiskFile.BLOCK_BYTES) {
        blocks.add(ByteBuffer.wrap(ZERO_BLOCK));
      }
      file.writeDirect(writePosition, blocks);
    }
  }

  /** Returns the size of the records, and of the gaps between those that were recovered. */
  long getUsedBytes() {
    return usedBytes;
  }

  /** Keeps the file from being written until it is rewound. */
  void markFull(int segmentBytes) {
    usedBytes = Math.max(usedBytes, segmentBytes);
  }

  void rewind() {
    digests.clear();
    allocatedBytes = mayHaveHoles ? 0 : allocatedBytes;
    mayHaveHoles = false;
    writePosition = 0;
    usedBytes = 0;
  }

  static int getRecordBytes(int batchLength) {
    return (HEADER_BYTES + batchLength + SECTOR_BYTES - 1) / SECTOR_BYTES * SECTOR_BYTES;
  }
}
