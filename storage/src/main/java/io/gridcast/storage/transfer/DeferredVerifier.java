package io.gridcast.storage.transfer;

import io.gridcast.storage.Disk;
import io.gridcast.storage.blockfile.BlockFile;
import io.gridcast.storage.blockfile.FileCatalog;
import io.gridcast.storage.engine.ShardEngine;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Lets a restarted replica use its own large files at once, and hashes them afterwards. Every read
 * is checked anyway, so only the detection of damage is deferred. See journal/fast-restart.md.
 *
 * <p>A marker says that an incarnation has verified this directory, and has met no damage since. No
 * answer depends on it, and a hostile incarnation can forge it: the next one then exits at the
 * damage, and the one after that repairs it before it joins.
 */
final class DeferredVerifier {
  static final String MARKER_NAME = "verified";

  private final TransferContext context;
  private final ShardEngine engine;
  private final Disk disk;
  private final Queue<BlockFile> unverifiedFiles = new ArrayDeque<>();
  private volatile boolean isEnabled;
  private volatile long unverifiedBytes;
  private boolean hasStarted;
  private @Nullable Boolean hadMarker;

  DeferredVerifier(TransferContext context, ShardEngine engine) {
    this.context = context;
    this.engine = engine;
    disk = context.ports().disk();
  }

  static void writeMarker(Disk disk) {
    disk.openFile(MARKER_NAME).close();
  }

  void enable() {
    isEnabled = true;
  }

  /**
   * A successor verifies first: its admission erases the predecessor's directory, and nobody waits
   * for it meanwhile unless the predecessor was removed as a suspect.
   */
  boolean isApplicable() {
    return isEnabled && context.ports().predecessorDisk() == null;
  }

  /** Runs on a worker. */
  synchronized boolean hasMarker() {
    if (hadMarker == null) {
      try {
        hadMarker = disk.listFiles().contains(MARKER_NAME);
      } catch (UncheckedIOException e) {
        hadMarker = false;
      }
    }
    return hadMarker;
  }

  /** Runs on the thread that has met the damage, before the incarnation ends. */
  void handleDamage() {
    if (isEnabled) {
      changeMarker(() -> disk.deleteFile(MARKER_NAME));
    }
  }

  /** Returns the size of the files that do not yet count as a durable copy, to any thread. */
  long getUnverifiedBytes() {
    return unverifiedBytes;
  }

  /** Starts once the restore has ended. One read at a time leaves the device to the messages. */
  void poll() {
    if (isEnabled && !hasStarted && !engine.isRestoring()) {
      hasStarted = true;
      engine
          .streamCatalogs()
          .map(FileCatalog::listUnverifiedFiles)
          .forEach(unverifiedFiles::addAll);
      unverifiedBytes = unverifiedFiles.stream().mapToLong(BlockFile::getFileBytes).sum();
      context.tasks().execute(this::verifyNextFile);
    }
  }

  private void verifyNextFile() {
    BlockFile file = unverifiedFiles.poll();
    if (file == null) {
      changeMarker(() -> writeMarker(disk));
      return;
    }
    file.verifyUnlessClosed();
    unverifiedBytes = unverifiedFiles.isEmpty() ? 0 : getUnverifiedBytes() - file.getFileBytes();
    context.tasks().execute(this::verifyNextFile);
  }

  private static void changeMarker(Runnable change) {
    try {
      change.run();
    } catch (UncheckedIOException e) {
      // It only selects how the next start verifies. Repeated exits lead to a rebuild.
    }
  }
}
