package io.gridcast.replica.batchlog;

import io.gridcast.protocol.Limits;
import io.gridcast.replica.storage.Disk;
import io.gridcast.replica.storage.DiskFile;
import io.gridcast.replica.storage.file.SequentialReader;
import io.gridcast.wormhole.api.Decoder;
import io.gridcast.wormhole.api.Digest;
import io.gridcast.wormhole.api.Encoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One file of the batch log. A record is a header (magic and version, length, digest) and a batch,
 * and starts on a sector boundary. A record proves itself by its digest, so what remains of a
 * reused file's old content is either a true batch or ignored.
 *
 * <p>A write covers whole blocks, and never one that holds the only synced copy of a record. To add
 * records to a partly filled block, it is copied: two blocks alternate until one is full.
 */
final class Segment {
  private static final int MAGIC = 0x47434201; // "GCB", then version 1.
  private static final int HEADER_BYTES = 2 * Integer.BYTES + Digest.BYTES;
  private static final int SECTOR_BYTES = 512;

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

  private record EncodedRecord(Location location, byte[] bytes) {}

  final String name;
  final DiskFile file;

  /** The batches that are indexed in this file. */
  final List<Digest> digests = new ArrayList<>();

  /** The records of the last block if that is partly filled, and then the unwritten ones. */
  private final List<EncodedRecord> tailRecords = new ArrayList<>();

  /** A block whose records have been copied to another. It is free once that copy is synced. */
  private long vacatedPosition = NO_POSITION;

  private boolean isSynced;
  private int tailBytes;
  private long usedBytes;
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
    SequentialReader reader = new SequentialReader(file);
    byte[] header = new byte[HEADER_BYTES];
    long position = 0;
    long readBytes = 0;
    while (readBytes + reader.getRepeatedBytes() < maxBytes
        && reader.readBytes(position, header) == HEADER_BYTES) {
      Decoder decoder = new Decoder(header);
      int length = decoder.getInt() == MAGIC ? decoder.getInt() : -1;
      boolean hasHeader = length >= 0 && length <= Limits.MAX_BATCH_BYTES;
      readBytes += hasHeader ? getRecordBytes(length) : SECTOR_BYTES;
      Digest digest = Digest.readFrom(decoder);
      if (!hasHeader || !hasBatch(reader, position, length, digest)) {
        position += SECTOR_BYTES;
        continue;
      }
      Location location = new Location(this, length);
      location.position = position;
      if (index.putIfAbsent(digest, location) == null) {
        digests.add(digest);
      }
      position += getRecordBytes(length);
      writePosition = position + countPaddingBytes(position);
      usedBytes = position;
    }
    return readBytes + reader.getRepeatedBytes();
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

  /** Adds the batch in memory, for the next {@link #writeRecords}. */
  Location appendBatch(Digest digest, byte[] batch) {
    int recordBytes = getRecordBytes(batch.length);
    byte[] record =
        Arrays.copyOf(
            new Encoder(HEADER_BYTES).putInt(MAGIC).putInt(batch.length).put(digest).toBytes(),
            recordBytes);
    System.arraycopy(batch, 0, record, HEADER_BYTES, batch.length);
    Location location = new Location(this, batch.length);
    location.cachedBatch = batch;
    tailRecords.add(new EncodedRecord(location, record));
    tailBytes += recordBytes;
    usedBytes += recordBytes;
    digests.add(digest);
    return location;
  }

  /**
   * Writes the appended records with one call. Returns the bytes that it wrote, without padding.
   */
  int writeRecords() {
    if (tailRecords.isEmpty() || tailRecords.get(tailRecords.size() - 1).location.isWritten()) {
      return 0;
    }
    if (!isSynced || tailBytes > DiskFile.BLOCK_BYTES) {
      while (tailRecords.get(0).location.isWritten()) {
        tailBytes -= tailRecords.remove(0).bytes.length;
      }
    }
    long startPosition = allocateTail();
    if (tailRecords.get(0).location.isWritten()) {
      vacatedPosition = tailRecords.get(0).location.position;
    }
    List<ByteBuffer> pieces = new ArrayList<>();
    int byteCount = 0;
    for (EncodedRecord record : tailRecords) {
      record.location.position = startPosition + byteCount;
      pieces.add(ByteBuffer.wrap(record.bytes));
      byteCount += record.bytes.length;
    }
    pieces.add(ByteBuffer.wrap(ZERO_BLOCK, 0, countPaddingBytes(byteCount)));
    isSynced = false;
    file.writeDirect(startPosition, pieces);
    if (tailBytes >= DiskFile.BLOCK_BYTES) {
      clearTail();
    }
    return byteCount;
  }

  void syncFile() {
    file.sync();
    isSynced = true;
  }

  /**
   * Writes zeros ahead, since a sync that extends a file also waits for the file system's journal.
   */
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

  void rewind() {
    digests.clear();
    allocatedBytes = Math.max(allocatedBytes, writePosition);
    writePosition = 0;
    usedBytes = 0;
    vacatedPosition = NO_POSITION;
    clearTail();
  }

  private long allocateTail() {
    long position = writePosition;
    if (isSynced && vacatedPosition != NO_POSITION && tailBytes <= DiskFile.BLOCK_BYTES) {
      position = vacatedPosition;
      vacatedPosition = NO_POSITION;
    } else {
      writePosition += tailBytes + countPaddingBytes(tailBytes);
    }
    return position;
  }

  private void clearTail() {
    tailRecords.clear();
    tailBytes = 0;
  }

  private static boolean hasBatch(
      SequentialReader reader, long position, int length, Digest digest) {
    byte[] batch = new byte[length];
    return reader.readBytes(position + HEADER_BYTES, batch) == length
        && Digest.compute(batch).equals(digest);
  }

  private static int countPaddingBytes(long byteCount) {
    return Math.floorMod(-byteCount, DiskFile.BLOCK_BYTES);
  }

  private static int getRecordBytes(int batchLength) {
    return (HEADER_BYTES + batchLength + SECTOR_BYTES - 1) / SECTOR_BYTES * SECTOR_BYTES;
  }
}
