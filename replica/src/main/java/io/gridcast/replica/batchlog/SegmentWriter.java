package io.gridcast.replica.batchlog;

import static io.gridcast.storage.DiskFile.BLOCK_BYTES;

import io.gridcast.base.Digest;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Writes records to the active segment. A write covers whole blocks, and never one that holds the
 * only durable copy of a record. To add records to a partly filled block, it copies them to another
 * block, and reuses the first once that copy is durable.
 */
final class SegmentWriter {
  /** A block whose records the write with {@code writeNumber} has copied. */
  private record VacatedBlock(long position, long writeNumber) {}

  private final ArrayDeque<VacatedBlock> vacatedBlocks = new ArrayDeque<>();

  /** The records of the last block if that is partly filled, and then the unwritten ones. */
  private ByteBuffer tail = ByteBuffer.allocate(2 * BLOCK_BYTES);

  private final List<Segment.Location> tailLocations = new ArrayList<>();
  private int writtenTailBytes;
  private long writeNumber;
  private long durableWriteNumber;
  private Segment segment;

  SegmentWriter(Segment segment) {
    this.segment = segment;
  }

  Segment getSegment() {
    return segment;
  }

  /** Every appended record must be written. */
  void switchSegment(Segment nextSegment) {
    segment = nextSegment;
    vacatedBlocks.clear();
    dropWrittenRecords();
  }

  /** Notes that all writes so far are durable. */
  void markSynced() {
    durableWriteNumber = writeNumber;
  }

  /** Adds the batch in memory, for the next {@link #writeRecords}. */
  Segment.Location appendBatch(Digest digest, byte[] batch) {
    int requiredBytes = tail.position() + Segment.getRecordBytes(batch.length) + BLOCK_BYTES;
    if (requiredBytes > tail.capacity()) {
      tail = ByteBuffer.allocate(requiredBytes + requiredBytes / 4).put(tail.flip());
    }
    Segment.Location location = segment.addRecord(digest, batch, tail);
    padTail(Segment.SECTOR_BYTES);
    tailLocations.add(location);
    return location;
  }

  /** Writes the appended records with one call. Returns the bytes written, without padding. */
  int writeRecords() {
    if (tail.position() == writtenTailBytes) {
      return 0;
    }
    writeNumber++;
    if (tail.position() > BLOCK_BYTES) {
      dropWrittenRecords();
    } else if (writtenTailBytes > 0) {
      vacatedBlocks.add(new VacatedBlock(tailLocations.get(0).position, writeNumber));
    }
    writtenTailBytes = tail.position();
    padTail(BLOCK_BYTES);
    long position = allocateBlocks(tail.position());
    segment.writeBlocks(position, tail.flip());
    tail.clear().position(writtenTailBytes);
    for (Segment.Location location : tailLocations) {
      location.position = position;
      position += Segment.getRecordBytes(location.length);
    }
    return writtenTailBytes;
  }

  private long allocateBlocks(int byteCount) {
    VacatedBlock oldest = vacatedBlocks.peek();
    return byteCount == BLOCK_BYTES && oldest != null && oldest.writeNumber <= durableWriteNumber
        ? vacatedBlocks.remove().position
        : segment.allocateBlocks(byteCount);
  }

  private void dropWrittenRecords() {
    tail.flip().position(writtenTailBytes).compact();
    tailLocations.removeIf(Segment.Location::isWritten);
    writtenTailBytes = 0;
  }

  private void padTail(int alignmentBytes) {
    int end = tail.position() + Math.floorMod(-tail.position(), alignmentBytes);
    Arrays.fill(tail.array(), tail.position(), end, (byte) 0);
    tail.position(end);
  }
}
