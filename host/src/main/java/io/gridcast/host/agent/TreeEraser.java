package io.gridcast.host.agent;

import io.gridcast.base.BootClock;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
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
 * do not grow with the tree: each entry is moved up to the root before it is examined. No replica
 * can write the root, so a name there keeps its file between two calls.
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

  /** Each whole GiB by which the free space is below this doubles the rate too. */
  private static final int RESERVE_GIB = 7;

  private static final int MAX_STEPS_PER_FILE = 2048;

  /**
   * The rest of a tree is unlinked at once, so that sparse or countless files delay no other tree.
   */
  private static final int MAX_STEPS_PER_TREE = 2 * MAX_STEPS_PER_FILE;

  private final Path root;
  private final FileStore store;
  private final IntSupplier waitingTreeCount;
  private int remainingStepCount = MAX_STEPS_PER_TREE;

  private TreeEraser(Path root, IntSupplier waitingTreeCount) throws IOException {
    this.root = root;
    this.store = Files.getFileStore(root);
    this.waitingTreeCount = waitingTreeCount;
  }

  /** Erases {@code root}, which no replica can write. Returns false after a failure. */
  static boolean eraseTree(Path root, IntSupplier waitingTreeCount) {
    try {
      TreeEraser eraser = new TreeEraser(root, waitingTreeCount);
      boolean found = true;
      while (found) {
        found = false;
        try (DirectoryStream<Path> directories = Files.newDirectoryStream(root)) {
          for (Path directory : directories) {
            found = true;
            eraser.eraseDirectory(directory);
          }
        }
      }
      Files.delete(root);
      return true;
    } catch (IOException | DirectoryIteratorException e) {
      if (!Thread.currentThread().isInterrupted()) { // The next connection erases the rest.
        System.err.println("agent: cannot erase directory=" + root + ": " + e);
      }
      return false;
    }
  }

  /** Returns the pause after a step that took {@code stepNanos}. */
  static long computePauseNanos(long stepNanos, int waitingTreeCount, long freeBytes) {
    long doublingCount = Math.max(waitingTreeCount, RESERVE_GIB - (freeBytes >> 30));
    return Math.min(MAX_STEP_NANOS, stepNanos) << Math.max(0, MAX_DOUBLING_COUNT - doublingCount);
  }

  /** Undoes a chmod by the replica. {@code path} must not be a symbolic link. */
  static void grantOwnerAccess(Path path) throws IOException {
    Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(path);
    if (permissions.addAll(PosixFilePermissions.fromString("rwx------"))) {
      Files.setPosixFilePermissions(path, permissions);
    }
  }

  /** {@code directory} is an entry of the root; an interrupted erasure can leave a file there. */
  private void eraseDirectory(Path directory) throws IOException {
    if (Files.isDirectory(directory, LinkOption.NOFOLLOW_LINKS)) {
      grantOwnerAccess(directory);
      try (DirectoryStream<Path> entries = Files.newDirectoryStream(directory)) {
        for (Path entry : entries) {
          Path moved = moveToRoot(entry);
          if (!Files.isDirectory(moved, LinkOption.NOFOLLOW_LINKS)) {
            eraseFile(moved);
          }
        }
      }
    }
    eraseFile(directory);
  }

  private Path moveToRoot(Path entry) throws IOException {
    Path target = root.resolve(UUID.randomUUID().toString());
    try {
      return Files.move(entry, target, StandardCopyOption.ATOMIC_MOVE);
    } catch (AccessDeniedException readOnlyDirectory) {
      // Never for root. Any other user is also the replicas' user, so a link gains them nothing.
      grantOwnerAccess(entry);
      return Files.move(entry, target, StandardCopyOption.ATOMIC_MOVE);
    }
  }

  /** A file with another hard link is only unlinked, since truncating it would destroy that one. */
  private void eraseFile(Path path) throws IOException {
    if (Files.isRegularFile(path, LinkOption.NOFOLLOW_LINKS)
        && Files.size(path) > TRUNCATE_STEP_BYTES
        && Files.getAttribute(path, "unix:nlink").equals(1)) {
      grantOwnerAccess(path);
      try (FileChannel file = FileChannel.open(path, StandardOpenOption.WRITE)) {
        long stepBytes = Math.max(TRUNCATE_STEP_BYTES, file.size() / MAX_STEPS_PER_FILE);
        for (long size = file.size() - stepBytes;
            size > 0 && remainingStepCount > 0;
            size -= stepBytes) {
          long startNanos = BootClock.getNanos();
          file.truncate(size);
          pauseAfterStep(Math.max(MIN_STEP_NANOS, BootClock.getNanos() - startNanos));
        }
      }
    }
    deletePath(path);
  }

  private void deletePath(Path path) throws IOException {
    long startNanos = BootClock.getNanos();
    Files.delete(path);
    pauseAfterStep(BootClock.getNanos() - startNanos);
  }

  /** A long pause is computed again as it goes, since a joiner fills gigabytes meanwhile. */
  private void pauseAfterStep(long stepNanos) throws IOException {
    if (Thread.currentThread().isInterrupted()) {
      throw new InterruptedIOException();
    } else if (remainingStepCount == 0) {
      return;
    }
    remainingStepCount--;
    long remainingNanos = Long.MAX_VALUE;
    for (long pausedNanos = 0; remainingNanos > MAX_STEP_NANOS; pausedNanos += MAX_STEP_NANOS) {
      remainingNanos =
          computePauseNanos(stepNanos, waitingTreeCount.getAsInt(), store.getUsableSpace())
              - pausedNanos;
      LockSupport.parkNanos(Math.min(MAX_STEP_NANOS, remainingNanos));
    }
  }
}
