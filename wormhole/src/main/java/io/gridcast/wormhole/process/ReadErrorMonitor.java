package io.gridcast.wormhole.process;

import io.gridcast.wormhole.Storage;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Ends the wormhole if a block that was unreadable at its start becomes readable before the log's
 * first write. The launcher then restarts it. The block could otherwise prevent a cold start for
 * ever, and a forced start would discard its commits.
 */
final class ReadErrorMonitor implements Runnable {
  private static final long READ_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  record Block(Path file, int offset, int length) {
    private boolean isReadable() {
      try (FileChannel channel = FileChannel.open(file)) {
        return Channels.newInputStream(channel.position(offset)).readNBytes(length).length > 0;
      } catch (IOException e) {
        return false;
      }
    }
  }

  private final List<Block> blocks = new CopyOnWriteArrayList<>();

  void addBlock(Path file, int offset) {
    addRange(file, offset, Storage.BLOCK_BYTES);
  }

  /** The range counts as readable only when all of it is, as far as the file reaches. */
  void addRange(Path file, int offset, int length) {
    blocks.add(new Block(file, offset, length));
  }

  /** Call it before the log's first write, which replaces the blocks. */
  void clearBlocks() {
    blocks.clear();
  }

  Optional<Block> findReadableBlock() {
    return blocks.stream().filter(block -> block.isReadable() && !blocks.isEmpty()).findFirst();
  }

  @Override
  public void run() {
    while (!blocks.isEmpty()) {
      LockSupport.parkNanos(READ_INTERVAL_NANOS);
      Optional<Block> block = findReadableBlock();
      if (block.isPresent()) {
        System.err.println("wormhole: exiting, since " + block.get() + " has become readable");
        System.exit(1);
      }
    }
  }
}
