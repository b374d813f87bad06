package io.gridcast.replica.batchlog;

import io.gridcast.protocol.Limits;
import io.gridcast.replica.storage.Disk;
import io.gridcast.replica.storage.DiskFile;
import io.gridcast.wormhole.api.Decoder;
import io.gridcast.wormhole.api.Digest;
import io.gridcast.wormhole.api.Encoder;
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
  private static final int SECTOR_BYTES = 512;

  /** Where a batch is. */
  record Location(Segment segment, long position, int length) {}

  final String name;
  final DiskFile file;

  /** The batches that are indexed in this file. */
  final List<Digest> digests = new ArrayList<>();

  private long writePosition;
  private long allocatedBytes;

  Segment(Disk disk, String name) {
    this.name = name;
    this.file = disk.openFile(name);
    this.allocatedBytes = file.getSize();
  }

  /**
   * Adds to {@code index} every record that verifies and that it lacks. Damage hides no other. It
   * stops after it has read {@code maxBytes}, and returns how many it has read.
   */
  long indexRecords(Map<Digest, Location> index, long maxBytes) {
    byte[] header = new byte[HEADER_BYTES];
    long position = 0;
    long readBytes = 0;
    while (readBytes < maxBytes && file.read(position, header, 0, HEADER_BYTES) == HEADER_BYTES) {
      Decoder decoder = new Decoder(header);
      boolean hasMagic = decoder.getInt() == MAGIC;
      Location location = new Location(this, position, decoder.getInt());
      Digest digest = Digest.readFrom(decoder);
      boolean hasHeader =
          hasMagic && location.length >= 0 && location.length <= Limits.MAX_BATCH_BYTES;
      boolean isValid = hasHeader && readBatch(location, digest) != null;
      readBytes += hasHeader ? getRecordBytes(location.length) : SECTOR_BYTES;
      if (isValid && index.putIfAbsent(digest, location) == null) {
        digests.add(digest);
      }
      position += isValid ? getRecordBytes(location.length) : SECTOR_BYTES;
    }
    return readBytes;
  }

  byte @Nullable [] readBatch(Location location, Digest digest) {
    byte[] batch = new byte[location.length];
    boolean isComplete =
        file.read(location.position + HEADER_BYTES, batch, 0, batch.length) == batch.length;
    return isComplete && Digest.compute(batch).equals(digest) ? batch : null;
  }

  Location appendBatch(Digest digest, byte[] batch) {
    byte[] record =
        new Encoder(HEADER_BYTES + batch.length)
            .putInt(MAGIC)
            .putInt(batch.length)
            .put(digest)
            .putFixedBytes(batch)
            .toBytes();
    file.write(writePosition, record, 0, record.length);
    Location location = new Location(this, writePosition, batch.length);
    writePosition += getRecordBytes(batch.length);
    digests.add(digest);
    return location;
  }

  /**
   * Writes zeros ahead, since a sync that extends a file also waits for the file system's journal.
   */
  void preallocate(int byteCount) {
    if (writePosition >= allocatedBytes) {
      file.write(writePosition, new byte[byteCount], 0, byteCount);
      allocatedBytes = writePosition + byteCount;
    }
  }

  long getWritePosition() {
    return writePosition;
  }

  void rewind() {
    digests.clear();
    allocatedBytes = Math.max(allocatedBytes, writePosition);
    writePosition = 0;
  }

  private static int getRecordBytes(int batchLength) {
    return (HEADER_BYTES + batchLength + SECTOR_BYTES - 1) / SECTOR_BYTES * SECTOR_BYTES;
  }
}
