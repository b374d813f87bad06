package io.gridcast.storage;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.READ;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Unlinks files at once, but frees the blocks of large ones at intervals, by keeping them open
 * until their turn. A burst of discards delays every flush of the device; see
 * journal/store-tuning.md.
 */
final class SpaceReclaimer {
  static final int MIN_DEFERRED_FILE_BYTES = 1 << 20;

  /** Limits the space that is held to about 512 MiB. Further files are freed at once. */
  private static final int MAX_DEFERRED_FILE_COUNT = 32;

  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final Executor closer;

  SpaceReclaimer() {
    this(
        new ThreadPoolExecutor(
            0,
            1,
            INTERVAL_NANOS,
            TimeUnit.NANOSECONDS,
            new ArrayBlockingQueue<>(MAX_DEFERRED_FILE_COUNT),
            task -> {
              Thread thread = new Thread(task, "state-reclaimer");
              thread.setDaemon(true);
              return thread;
            }));
  }

  /** {@code closer} runs one task at a time, and may reject tasks. */
  SpaceReclaimer(Executor closer) {
    this.closer = closer;
  }

  void deleteFile(Path path) throws IOException {
    FileChannel channel = tryOpenLargeFile(path);
    try {
      Files.deleteIfExists(path);
    } finally {
      if (channel != null) {
        scheduleClose(channel);
      }
    }
  }

  private void scheduleClose(FileChannel channel) {
    try {
      closer.execute(
          () -> {
            closeChannel(channel);
            LockSupport.parkNanos(INTERVAL_NANOS);
          });
    } catch (RejectedExecutionException queueIsFull) {
      closeChannel(channel);
    }
  }

  private static @Nullable FileChannel tryOpenLargeFile(Path path) {
    try {
      BasicFileAttributes attributes =
          Files.readAttributes(path, BasicFileAttributes.class, NOFOLLOW_LINKS);
      return attributes.isRegularFile() && attributes.size() >= MIN_DEFERRED_FILE_BYTES
          ? FileChannel.open(path, READ, NOFOLLOW_LINKS)
          : null;
    } catch (IOException missingOrUnreadable) {
      return null;
    }
  }

  private static void closeChannel(FileChannel channel) {
    try {
      channel.close();
    } catch (IOException ignored) {
      // The file is deleted, and Linux releases the descriptor even if close fails.
    }
  }
}
