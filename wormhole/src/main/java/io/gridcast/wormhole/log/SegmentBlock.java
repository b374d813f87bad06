package io.gridcast.wormhole.log;

import io.gridcast.wormhole.Storage;
import java.util.Arrays;
import java.util.Optional;

/**
 * One block of a segment file. It holds its content twice, because a flipped bit in the last write
 * could not otherwise be told from a write that was torn and never confirmed.
 *
 * @param generation tells this use of the file from earlier ones
 * @param syncedSize the part of the segment that was durable before this block was written
 * @param fileSize a length below which the file has been truncated
 * @param items whole items, one after the other
 */
record SegmentBlock(DiskOwner owner, long generation, int syncedSize, int fileSize, byte[] items) {
  /** The unit in which a power failure destroys what is being written. */
  static final int BYTES = Storage.BLOCK_BYTES;

  private static final int COPY_BYTES = BYTES / 2;

  static final int MAX_ITEM_BYTES = COPY_BYTES - 64;

  static Optional<SegmentBlock> readAt(byte[] file, int offset) {
    return readCopy(file, offset).or(() -> readCopy(file, offset + COPY_BYTES));
  }

  void writeAt(byte[] file, int offset) {
    byte[] fields =
        StoredFormat.startEncoding(items.length + 64)
            .put(owner)
            .putLong(generation)
            .putInt(syncedSize)
            .putInt(fileSize)
            .putBytes(items)
            .toBytes();
    byte[] copy = StoredFormat.addChecksum(Arrays.copyOf(fields, COPY_BYTES));
    System.arraycopy(copy, 0, file, offset, COPY_BYTES);
    System.arraycopy(copy, 0, file, offset + COPY_BYTES, COPY_BYTES);
  }

  private static Optional<SegmentBlock> readCopy(byte[] file, int offset) {
    return StoredFormat.startDecoding(Arrays.copyOfRange(file, offset, offset + COPY_BYTES))
        .map(
            decoder ->
                new SegmentBlock(
                    DiskOwner.readFrom(decoder),
                    decoder.getCounter(),
                    decoder.getInt(),
                    decoder.getInt(),
                    decoder.getBytes(MAX_ITEM_BYTES)));
  }
}
