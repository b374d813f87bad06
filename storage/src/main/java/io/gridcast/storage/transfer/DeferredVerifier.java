package io.gridcast.storage.transfer;

import io.gridcast.storage.Disk;
import io.gridcast.storage.DiskFile;
import io.gridcast.storage.blockfile.BlockFile;
import io.gridcast.storage.blockfile.FileCatalog;
import io.gridcast.storage.blockfile.FileImport;
import io.gridcast.storage.engine.ShardEngine;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Lets a restarted replica use its own large files at once, and hashes them afterwards. Every read
 * is checked anyway, so only the detection of damage is deferred. See journal/fast-restart.md.
 *
 * <p>Files that the host has hashed are not hashed again, even by a successor. The scrub covers
 * them.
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
  private volatile Set<String> hashedNames = Set.of();
  private volatile boolean isEnabled;
  private volatile boolean hasMetDamage;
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

  /** Reads the list of seal.pl. No input may have reached the process, since it could forge one. */
  static Set<String> readHashedNames(Disk disk) {
    String listName = System.getenv("GRIDCAST_HASHED_FILES");
    try (DiskFile list = listName == null ? null : disk.openImmutableFile(listName)) {
      if (list == null) {
        return Set.of();
      }
      byte[] bytes = new byte[Math.toIntExact(list.getSize())];
      list.read(0, bytes, 0, bytes.length);
      return new String(bytes, StandardCharsets.US_ASCII).lines().collect(Collectors.toSet());
    } catch (UncheckedIOException e) {
      return Set.of(); // The replica then hashes all files itself.
    }
  }

  void enable(Set<String> hashedNames) {
    this.hashedNames = hashedNames;
    isEnabled = true;
  }

  /**
   * A successor verifies the other files first: its admission erases the predecessor's directory,
   * and damage would let a hostile predecessor crash a correct member.
   */
  boolean mayOpen(FileImport file) {
    return isEnabled && (!isSuccessor() || hashedNames.contains(file.getFinalName()));
  }

  /** Runs on a worker, if {@link #mayOpen}. The host tests the marker of a predecessor. */
  void tryOpenFile(FileImport file) {
    if (isSuccessor() || hasMarker()) {
      file.tryOpenUnverified(hashedNames.contains(file.getFinalName()));
    }
  }

  private boolean isSuccessor() {
    return context.ports().predecessorDisk() != null;
  }

  private synchronized boolean hasMarker() {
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
  synchronized void handleDamage() {
    hasMetDamage = true;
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
      hasMetDamage = false; // The restore has repaired it.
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
      writeMarkerUnlessDamaged();
      return;
    }
    file.verifyUnlessClosed();
    unverifiedBytes = unverifiedFiles.isEmpty() ? 0 : getUnverifiedBytes() - file.getFileBytes();
    context.tasks().execute(this::verifyNextFile);
  }

  private synchronized void writeMarkerUnlessDamaged() {
    if (!hasMetDamage) {
      changeMarker(() -> writeMarker(disk));
    }
  }

  private static void changeMarker(Runnable change) {
    try {
      change.run();
    } catch (UncheckedIOException e) {
      // It only selects how the next start verifies. Repeated exits lead to a rebuild.
    }
  }
}
