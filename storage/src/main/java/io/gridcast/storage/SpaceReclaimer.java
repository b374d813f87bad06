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
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Unlinks files at once, but frees the blocks of large ones at intervals, by keeping them open
 * until their turn. A burst of discards delays every flush of the device; see
 * journal/disk-stalls.md.
 */
final class SpaceReclaimer {
  static final int MIN_DEFERRED_FILE_BYTES = 1 << 20;

  /** Further files are freed at once. */
  static final long MAX_DEFERRED_BYTES = 512 << 20;

  private static final int MAX_DEFERRED_FILE_COUNT = 256;

  /** About 0.5% of the time of a disk that discards 1.4 GB/s. */
  private static final long PACED_BYTES_PER_SECOND = 6 << 20;

  private static final long MIN_PACED_USABLE_BYTES = 4L << 30;

  private static final long URGENT_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final Executor closer;
  private final AtomicLong deferredBytes = new AtomicLong();

  SpaceReclaimer() {
    this(
        new ThreadPoolExecutor(
            0,
            1,
            URGENT_PAUSE_NANOS,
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
    long fileBytes = channel == null ? 0 : path.toFile().length();
    try {
      Files.deleteIfExists(path);
    } finally {
      if (channel != null) {
        scheduleClose(channel, fileBytes, path.resolveSibling("."));
      }
    }
  }

  /** Returns the pause after a file is freed. A large backlog or a nearly full disk shortens it. */
  static long computePauseNanos(long fileBytes, long backlogBytes, long usableBytes) {
    long pauseNanos =
        TimeUnit.SECONDS.toNanos(Math.min(fileBytes, PACED_BYTES_PER_SECOND))
            / PACED_BYTES_PER_SECOND;
    boolean isUrgent =
        backlogBytes > MAX_DEFERRED_BYTES / 2 || usableBytes < MIN_PACED_USABLE_BYTES;
    return isUrgent ? Math.min(pauseNanos, URGENT_PAUSE_NANOS) : pauseNanos;
  }

  private void scheduleClose(FileChannel channel, long fileBytes, Path directory) {
    if (deferredBytes.getAndAdd(fileBytes) >= MAX_DEFERRED_BYTES) {
      freeFile(channel, fileBytes);
      return;
    }
    try {
      closer.execute(
          () -> {
            freeFile(channel, fileBytes);
            LockSupport.parkNanos(
                computePauseNanos(
                    fileBytes, deferredBytes.get(), directory.toFile().getUsableSpace()));
          });
    } catch (RejectedExecutionException queueIsFull) {
      freeFile(channel, fileBytes);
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

  private void freeFile(FileChannel channel, long fileBytes) {
    deferredBytes.addAndGet(-fileBytes);
    try {
      channel.close();
    } catch (IOException ignored) {
      // The file is deleted, and Linux releases the descriptor even if close fails.
    }
  }
}
