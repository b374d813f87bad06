package io.gridcast.wormhole.log;

import io.gridcast.base.Decoder;
import io.gridcast.wormhole.Storage;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The end of the log, kept on another volume, where it reveals a rollback of the segments. It holds
 * the records of the last write too, so both files can be synced at once: if a power failure keeps
 * only this one, the next boot completes the log from it. model/log_copy.pml checks that.
 *
 * <p>Writes alternate between two slots, so a torn one leaves its predecessor.
 */
final class LogCopy {
  static final int SLOT_BYTES = 64 << 10;
  static final int MAX_ITEM_BYTES = SLOT_BYTES - 128;

  private static final int SLOT_COUNT = 2;

  /**
   * One write's content.
   *
   * @param stored the log's last record once {@code items} are durable
   * @param watermark a record that is committed
   * @param items record items, which replace no record
   */
  record Slot(StoredPosition stored, StoredPosition watermark, byte[] items) {}

  /** The newest slot that was found or written. */
  Slot lastSlot = new Slot(StoredPosition.NONE, StoredPosition.NONE, new byte[0]);

  private final Storage storage;

  /** The number of the newest durable write, which selects its slot. */
  private long writeNumber;

  /** A boot's first writes allocate their whole slots, so that a full disk fails no later one. */
  private int allocatedSlotCount;

  /** A missing or damaged file proves nothing, and an unreadable one may hide any position. */
  LogCopy(Storage storage) {
    this.storage = storage;
    byte[] content = storage.readLogCopy();
    if (content == null) {
      lastSlot = new Slot(StoredPosition.UNREADABLE, StoredPosition.NONE, new byte[0]);
      return;
    }
    int endOffset = Math.min(content.length - Integer.BYTES, SLOT_COUNT * SLOT_BYTES);
    for (int offset = 0; offset < endOffset; offset += SLOT_BYTES) {
      int length = ByteBuffer.wrap(content).getInt(offset);
      int start = offset + Integer.BYTES;
      if (length > 0 && length <= Math.min(SLOT_BYTES - Integer.BYTES, content.length - start)) {
        StoredFormat.startDecoding(Arrays.copyOfRange(content, start, start + length))
            .ifPresent(this::adoptIfNewer);
      }
    }
  }

  /**
   * Runs {@code onFinished} even after a failure, since a full or lost volume has an alarm of its
   * own. No other write may be in progress.
   */
  void writeSlot(Slot slot, Runnable onFinished) {
    lastSlot = slot;
    byte[] fields =
        StoredFormat.startEncoding(slot.items().length + 128)
            .putLong(writeNumber + 1)
            .put(slot.stored())
            .put(slot.watermark())
            .putBytes(slot.items())
            .toBytes();
    int length = allocatedSlotCount < SLOT_COUNT ? SLOT_BYTES : Integer.BYTES + fields.length;
    // A partial write of a block would have to read it.
    ByteBuffer bytes = ByteBuffer.allocate(length + Math.floorMod(-length, Storage.BLOCK_BYTES));
    bytes.putInt(fields.length).put(StoredFormat.addChecksum(fields));
    storage.writeLogCopy(
        (int) ((writeNumber + 1) % SLOT_COUNT) * SLOT_BYTES,
        bytes.array(),
        isDurable -> {
          if (isDurable) {
            writeNumber++;
            allocatedSlotCount = Math.min(SLOT_COUNT, allocatedSlotCount + 1);
          }
          onFinished.run();
        });
  }

  private void adoptIfNewer(Decoder decoder) {
    long number = decoder.getCounter();
    if (number > writeNumber) {
      writeNumber = number;
      lastSlot =
          new Slot(
              StoredPosition.readFrom(decoder),
              StoredPosition.readFrom(decoder),
              decoder.getBytes(MAX_ITEM_BYTES));
    }
  }
}
