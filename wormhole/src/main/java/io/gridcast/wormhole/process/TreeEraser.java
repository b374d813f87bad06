package io.gridcast.wormhole.process;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntSupplier;

/**
 * Erases a tree that a hostile replica wrote. It follows no link, and its memory and path lengths
 * do not grow with the tree: each subdirectory is moved up to the root instead of being entered.
 */
final class TreeEraser {
  /**
   * A discard can block the whole disk for tens of milliseconds, so erasing takes at most 1/64 of
   * the disk's time, and 64 MiB/s. Each tree that waits doubles both. See
   * journal/state-transfer.md.
   */
  private static final long TRUNCATE_STEP_BYTES = 4 << 20;

  private static final long MIN_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final long MAX_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int MAX_DOUBLING_COUNT = 6;

  /** With less free space than this and twice the remaining size, it uses the highest rate. */
  private static final long MIN_FREE_BYTES = 8L << 30;

  private TreeEraser() {}

  /** Erases {@code root}, which holds only directories. The next boot retries after a failure. */
  static void eraseTree(Path root, IntSupplier waitingTreeCount) {
    try {
      boolean found = true;
      while (found) {
        found = false;
        try (DirectoryStream<Path> directories = Files.newDirectoryStream(root)) {
          for (Path directory : directories) {
            found = true;
            eraseDirectory(directory, root, waitingTreeCount);
          }
        }
      }
      Files.delete(root);
    } catch (IOException | DirectoryIteratorException e) {
      System.err.println("wormhole: cannot erase directory=" + root + ": " + e);
    }
  }

  /** Undoes a chmod by the replica. {@code path} must not be a symbolic link. */
  static void grantOwnerAccess(Path path) throws IOException {
    Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(path);
    if (permissions.addAll(PosixFilePermissions.fromString("rwx------"))) {
      Files.setPosixFilePermissions(path, permissions);
    }
  }

  private static void eraseDirectory(Path directory, Path root, IntSupplier waitingTreeCount)
      throws IOException {
    if (Files.isDirectory(directory, LinkOption.NOFOLLOW_LINKS)) {
      try (DirectoryStream<Path> entries = Files.newDirectoryStream(directory)) {
        for (Path entry : entries) {
          if (Files.isDirectory(entry, LinkOption.NOFOLLOW_LINKS)) {
            grantOwnerAccess(entry);
            Files.move(
                entry, root.resolve(UUID.randomUUID().toString()), StandardCopyOption.ATOMIC_MOVE);
          } else {
            eraseFile(entry, waitingTreeCount);
          }
        }
      }
    }
    deletePath(directory, waitingTreeCount);
  }

  /** A file with another hard link is only unlinked, since truncating it would destroy that one. */
  private static void eraseFile(Path path, IntSupplier waitingTreeCount) throws IOException {
    if (Files.isRegularFile(path, LinkOption.NOFOLLOW_LINKS)
        && Files.size(path) > TRUNCATE_STEP_BYTES
        && Files.getAttribute(path, "unix:nlink").equals(1)) {
      grantOwnerAccess(path);
      try (FileChannel file = FileChannel.open(path, StandardOpenOption.WRITE)) {
        // The step grows with the file, so that a huge sparse one cannot occupy the eraser for
        // long.
        long stepBytes = Math.max(TRUNCATE_STEP_BYTES, file.size() / 2048);
        FileStore store = Files.getFileStore(path);
        for (long size = file.size() - stepBytes; size > 0; size -= stepBytes) {
          long startNanos = System.nanoTime();
          file.truncate(size);
          long stepNanos = Math.max(MIN_STEP_NANOS, System.nanoTime() - startNanos);
          boolean isSpaceShort = store.getUsableSpace() < 2 * size + MIN_FREE_BYTES;
          pauseAfterStep(
              stepNanos, isSpaceShort ? MAX_DOUBLING_COUNT : waitingTreeCount.getAsInt());
        }
      }
    }
    deletePath(path, waitingTreeCount);
  }

  private static void deletePath(Path path, IntSupplier waitingTreeCount) throws IOException {
    long startNanos = System.nanoTime();
    Files.delete(path);
    pauseAfterStep(System.nanoTime() - startNanos, waitingTreeCount.getAsInt());
  }

  private static void pauseAfterStep(long stepNanos, int doublingCount) {
    LockSupport.parkNanos(
        Math.min(MAX_STEP_NANOS, stepNanos) << Math.max(0, MAX_DOUBLING_COUNT - doublingCount));
  }
}
