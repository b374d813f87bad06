package io.gridcast.wormhole.log;

import io.gridcast.base.Decoder;
import io.gridcast.wormhole.Storage;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A sequence of items in two files that are overwritten in turn. A sync therefore changes no file's
 * size and needs no journal commit. Each write has blocks of its own, so it can tear no other.
 */
final class SegmentFiles {
  static final List<String> NAMES = List.of("segment-0", "segment-1");

  /** Names the newer segment, whose loss would otherwise leave the older one looking current. */
  private static final String GENERATION_FILE_NAME = "generation";

  private static final int PREALLOCATION_BLOCKS = 64;

  /** Items fill about a quarter of a busy log's blocks. */
  private static final int FILE_BYTES_PER_SEGMENT_BYTE = 4;

  private final Storage storage;
  private final DiskOwner owner;
  private final int segmentBytes;
  private final int[] fileSizes = new int[NAMES.size()];
  private final List<byte[]> unwrittenBlocks = new ArrayList<>();
  private final ByteArrayOutputStream openBlock = new ByteArrayOutputStream();

  /** The newer segment as it was found, until this boot's first write. */
  private @Nullable Segment recovered;

  private @Nullable Segment damagedOlder;
  private long generation;
  private long highestGeneration;
  private int fileIndex;
  private int size;

  SegmentFiles(Storage storage, DiskOwner owner, int segmentBytes) {
    this.storage = storage;
    this.owner = owner;
    this.segmentBytes = segmentBytes;
  }

  /** Returns the older and the newer segment, and continues after the newer. */
  List<Segment> recoverSegments() {
    List<Segment> segments = NAMES.stream().map(name -> new Segment(storage.read(name))).toList();
    fileIndex = segments.get(1).generation > segments.get(0).generation ? 1 : 0;
    Segment older = segments.get(1 - fileIndex);
    Segment newer = segments.get(fileIndex);
    highestGeneration = Math.max(older.highestGeneration, newer.highestGeneration);
    generation = newer.generation > 0 ? newer.generation : ++highestGeneration;
    size = newer.getSize();
    fileSizes[1 - fileIndex] = older.content.length;
    newer.damaged |=
        StoredFormat.startDecoding(storage.read(GENERATION_FILE_NAME))
                .map(Decoder::getCounter)
                .orElse(0L)
            > newer.generation;
    newer.damaged |= older.damaged && older.blocks.isEmpty(); // Its generation is unknown.
    damagedOlder = older.damaged || older.hasUnreadableBlock ? older : null;
    recovered = newer;
    return List.of(older, newer);
  }

  boolean isFull() {
    return recovered == null && size / FILE_BYTES_PER_SEGMENT_BYTE >= segmentBytes;
  }

  /** Continues in the other file, whose items are discarded. */
  void startNextSegment() {
    fileIndex = 1 - fileIndex;
    generation = ++highestGeneration;
    size = 0;
  }

  void appendItem(byte[] item) {
    if (openBlock.size() + item.length > SegmentBlock.MAX_ITEM_BYTES) {
      closeBlock();
    }
    openBlock.writeBytes(item);
  }

  /**
   * Writes and syncs the appended items. No other write may be in progress.
   *
   * <p>The first write copies the segment to a new file. After a failed sync the page cache shows
   * blocks that no later sync stores, and writing them again in place could tear them.
   */
  void writeItems(Runnable onSynced) {
    closeBlock();
    int startOffset = recovered == null ? size : 0;
    byte[] bytes = encodeBlocks(startOffset);
    Runnable onDurable = startOffset > 0 ? onSynced : createGenerationWriter(onSynced);
    if (recovered == null) {
      storage.write(NAMES.get(fileIndex), startOffset, bytes, onDurable);
    } else {
      System.arraycopy(recovered.content, 0, bytes, 0, recovered.getSize());
      recovered = null;
      String olderName = NAMES.get(1 - fileIndex); // A rotation can precede the callback.
      storage.replace(
          NAMES.get(fileIndex), () -> bytes, () -> repairOlderSegment(olderName, onDurable));
    }
  }

  /**
   * The newer segment has recorded any loss. A bad block that stayed would count as another, at the
   * next boot or when the file is used again.
   */
  private void repairOlderSegment(String name, Runnable onDurable) {
    Segment older = damagedOlder;
    damagedOlder = null;
    if (older == null) {
      onDurable.run();
    } else {
      Arrays.fill(older.content, older.getSize(), older.content.length, (byte) 0);
      storage.replace(name, () -> older.content, onDurable);
    }
  }

  private void closeBlock() {
    unwrittenBlocks.add(openBlock.toByteArray());
    openBlock.reset();
  }

  private Runnable createGenerationWriter(Runnable next) {
    byte[] bytes = StoredFormat.startEncoding(16).putLong(generation).toBytes();
    return () -> {
      storage.replace(GENERATION_FILE_NAME, () -> StoredFormat.addChecksum(bytes), () -> {});
      next.run();
    };
  }

  /** Takes the unwritten blocks, and returns the file's bytes from {@code startOffset}. */
  private byte[] encodeBlocks(int startOffset) {
    int syncedSize = size;
    int endOffset = size + unwrittenBlocks.size() * SegmentBlock.BYTES;
    int durableFileSize = fileSizes[fileIndex];
    // The file grows before its last block is used, so that every truncation can be detected.
    if (endOffset + SegmentBlock.BYTES >= durableFileSize) {
      // In steps, so that no single sync writes much, and at different records on each host.
      int blockCount = Math.min(PREALLOCATION_BLOCKS, 2 + segmentBytes / 1024) + owner.host();
      endOffset += blockCount * SegmentBlock.BYTES;
      fileSizes[fileIndex] = endOffset;
    }
    int fileSize = recovered == null ? durableFileSize : endOffset;
    byte[] bytes = new byte[endOffset - startOffset];
    for (byte[] items : unwrittenBlocks) {
      new SegmentBlock(owner, generation, syncedSize, fileSize, items)
          .writeAt(bytes, size - startOffset);
      size += SegmentBlock.BYTES;
    }
    unwrittenBlocks.clear();
    return bytes;
  }
}
