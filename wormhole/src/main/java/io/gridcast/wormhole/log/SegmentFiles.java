package io.gridcast.wormhole.log;

import io.gridcast.wormhole.Storage;
import io.gridcast.wormhole.WormholePorts;
import io.gridcast.wormhole.api.Decoder;
import io.gridcast.wormhole.api.Encoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * A sequence of checksummed items in two files that are overwritten in turn. A sync therefore
 * changes no file's size and needs no journal commit.
 *
 * <p>A file starts with its generation. Each item is its length, its bytes, and a checksum that
 * covers the previous checksum, so nothing left from an earlier use or a torn write is read back.
 */
final class SegmentFiles {
  static final List<String> NAMES = List.of("segment-0", "segment-1");

  private static final int VERSION = 2;
  private static final int MAX_ITEM_BYTES = 2 * WormholePorts.MAX_FRAME_BYTES;
  private static final int PREALLOCATION_BYTES = 256 << 10;

  private record Segment(long generation, List<byte[]> items, int size, int checksum) {}

  private final Storage storage;
  private final int segmentBytes;
  private final int[] fileSizes = new int[NAMES.size()];
  private final CRC32C crc = new CRC32C();
  private List<Runnable> unwrittenCallbacks = new ArrayList<>();
  private List<Runnable> lastWriteCallbacks = new ArrayList<>();
  private Encoder unwritten = new Encoder(256);
  private long generation = -1;
  private int size;
  private int submittedSize;
  private int activeWriteCount;
  private long syncCount;
  private int checksum;

  SegmentFiles(Storage storage, int segmentBytes) {
    this.storage = storage;
    this.segmentBytes = segmentBytes;
  }

  /** Returns the intact items in order, and continues after the last. */
  List<byte[]> recoverItems() {
    List<Segment> segments = new ArrayList<>();
    for (int fileIndex = 0; fileIndex < NAMES.size(); fileIndex++) {
      byte[] content = storage.read(NAMES.get(fileIndex));
      fileSizes[fileIndex] = content.length;
      parseSegment(content).ifPresent(segments::add);
    }
    segments.sort(Comparator.comparingLong(Segment::generation));
    List<byte[]> items = new ArrayList<>();
    for (Segment segment : segments) {
      items.addAll(segment.items());
      generation = segment.generation();
      size = segment.size();
      submittedSize = size;
      checksum = segment.checksum();
    }
    return items;
  }

  boolean isStarted() {
    return generation >= 0;
  }

  boolean isFull() {
    return size >= segmentBytes;
  }

  /** Continues in the other file, whose items are discarded. */
  void startNextSegment() {
    submitWrite();
    generation++;
    size = 0;
    submittedSize = 0;
    checksum = 0;
    appendItem(new Encoder(1 + Long.BYTES).putByte(VERSION).putLong(generation).toBytes());
  }

  void appendItem(byte[] item) {
    checksum = computeChecksum(checksum, item);
    unwritten.putBytes(item).putInt(checksum);
    size += item.length + 2 * Integer.BYTES;
  }

  long getSyncCount() {
    return syncCount;
  }

  /** Runs {@code callback} when all items so far are durable, which may be at once. */
  void runWhenSynced(Runnable callback) {
    if (size > submittedSize) {
      unwrittenCallbacks.add(callback);
    } else if (activeWriteCount > 0) {
      lastWriteCallbacks.add(callback);
    } else {
      callback.run();
    }
  }

  /** Starts a write unless one is in progress, so that one sync serves all items that waited. */
  void startSync() {
    if (activeWriteCount == 0) {
      submitWrite();
    }
  }

  private void submitWrite() {
    if (size == submittedSize) {
      return;
    }
    int fileIndex = (int) (generation % NAMES.size());
    if (size > fileSizes[fileIndex]) { // In steps, so that no single sync writes much.
      int paddingBytes = Math.min(PREALLOCATION_BYTES, segmentBytes);
      unwritten.putFixedBytes(new byte[paddingBytes]);
      fileSizes[fileIndex] = size + paddingBytes;
    }
    List<Runnable> callbacks = unwrittenCallbacks;
    lastWriteCallbacks = callbacks;
    unwrittenCallbacks = new ArrayList<>();
    activeWriteCount++;
    storage.write(
        NAMES.get(fileIndex),
        submittedSize,
        unwritten.toBytes(),
        () -> {
          activeWriteCount--;
          syncCount++;
          callbacks.forEach(Runnable::run);
        });
    unwritten = new Encoder(256);
    submittedSize = size;
  }

  private Optional<Segment> parseSegment(byte[] content) {
    ByteBuffer buffer = ByteBuffer.wrap(content);
    List<byte[]> items = new ArrayList<>();
    int validSize = 0;
    int lastChecksum = 0;
    while (buffer.remaining() >= Integer.BYTES) {
      int length = buffer.getInt();
      if (length <= 0 || length > Math.min(MAX_ITEM_BYTES, buffer.remaining() - Integer.BYTES)) {
        break;
      }
      byte[] item = new byte[length];
      int storedChecksum = buffer.get(item).getInt();
      if (storedChecksum != computeChecksum(lastChecksum, item)) {
        break;
      }
      items.add(item);
      validSize = buffer.position();
      lastChecksum = storedChecksum;
    }
    if (items.isEmpty()) {
      return Optional.empty();
    }
    Decoder header = new Decoder(items.remove(0));
    header.expectVersion("cell log segment", VERSION);
    return Optional.of(new Segment(header.getCounter(), items, validSize, lastChecksum));
  }

  private int computeChecksum(int previousChecksum, byte[] item) {
    crc.reset();
    crc.update(ByteBuffer.allocate(Integer.BYTES).putInt(previousChecksum).array());
    crc.update(item);
    return (int) crc.getValue();
  }
}
