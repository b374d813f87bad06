package io.gridcast.bench.host;

import io.gridcast.wormhole.process.WormholeMain;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;

/** Runs the product's wormhole with a filter that drops its control frames during a partition. */
public final class PartitionedWormholeMain {
  private static final long POLL_MILLIS = 10;

  private final ControlPartition partition;
  private final AtomicLong droppedCount;
  private volatile boolean partitioned;

  private PartitionedWormholeMain(ControlPartition partition) throws IOException {
    this.partition = partition;
    droppedCount = new AtomicLong(partition.readDroppedCount());
    partitioned = partition.isPartitioned();
  }

  /** Takes the wormhole's own arguments, the last of which is its configuration file. */
  public static void main(String[] arguments) throws IOException {
    Path configFile = Path.of(arguments[arguments.length - 1]).toAbsolutePath();
    PartitionedWormholeMain filter =
        new PartitionedWormholeMain(
            new ControlPartition(Objects.requireNonNull(configFile.getParent())));
    Thread watcher = new Thread(filter::followPartition, "partition-watcher");
    watcher.setDaemon(true);
    watcher.start();
    WormholeMain.run(arguments, peerHost -> filter.passFrame());
  }

  private boolean passFrame() {
    boolean isDropped = partitioned;
    if (isDropped) {
      droppedCount.incrementAndGet();
    }
    return !isDropped;
  }

  private void followPartition() {
    try {
      while (true) {
        Thread.sleep(POLL_MILLIS);
        if (partitioned) {
          partition.writeDroppedCount(droppedCount.get());
        }
        partitioned = partition.isPartitioned();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
