package io.gridcast.wormhole.log;

import io.gridcast.wormhole.Storage;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** What one segment file holds at the start of a boot. */
final class Segment {
  final byte[] content;

  /** The blocks of one generation, from the file's start to the first that is missing. */
  final List<SegmentBlock> blocks = new ArrayList<>();

  /** The generation of {@code blocks}, or 0 if there are none. */
  long generation;

  long highestGeneration;

  /** Whether blocks are missing that had been synced, as opposed to a torn last write. */
  boolean damaged;

  boolean hasUnreadableBlock;

  Segment(byte[] content) {
    this.content = content;
    for (int index = 0; index < content.length / SegmentBlock.BYTES; index++) {
      int offset = index * SegmentBlock.BYTES;
      SegmentBlock.readAt(content, offset).ifPresent(block -> addBlock(block, offset));
      if (IntStream.range(offset, offset + SegmentBlock.BYTES)
          .allMatch(position -> content[position] == Storage.UNREADABLE_BYTE)) {
        hasUnreadableBlock = true;
        damaged |= offset == getSize(); // It may hold a last write that was confirmed.
      }
    }
    damaged |= !blocks.isEmpty() && blocks.get(blocks.size() - 1).fileSize() > content.length;
  }

  int getSize() {
    return blocks.size() * SegmentBlock.BYTES;
  }

  private void addBlock(SegmentBlock block, int offset) {
    highestGeneration = Math.max(highestGeneration, block.generation());
    if (offset == 0) {
      generation = block.generation();
    }
    if (block.generation() == generation && block.syncedSize() > getSize()) {
      damaged = true;
    } else if (block.generation() == generation && offset == getSize()) {
      blocks.add(block);
    }
  }
}
