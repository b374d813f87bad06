package io.gridcast.host;

import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.files.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An in-memory copy of a host's generated configuration. Without those files no replica can start,
 * so a deleted state directory could not be rebuilt from the running members.
 */
final class GeneratedFiles {
  private static final long POLL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** {@code content} is null for a directory. */
  private record Entry(
      Path path, Set<PosixFilePermission> permissions, byte @Nullable [] content) {}

  private final List<Entry> entries = new ArrayList<>();

  GeneratedFiles(HostBundle bundle) throws IOException {
    addEntry(bundle.getStateDirectory());
    addEntry(bundle.getLogDirectory());
    for (Path directory :
        List.of(
            bundle.getRunDirectory(),
            bundle.getWormholeRunDirectory(),
            HostConfigurator.getReplicaConfigDirectory(bundle))) {
      if (Files.isDirectory(directory)) { // A machine may have only the wormhole or the replicas.
        addEntry(directory);
      }
      for (Path file : FileTrees.listDirectory(directory)) {
        if (Files.isRegularFile(file) && !file.equals(bundle.getPidFile())) {
          addEntry(file);
        }
      }
    }
  }

  /** Writes missing entries again until {@code isClosed}. */
  void restoreFiles(BooleanSupplier isClosed, Consumer<String> log) {
    while (!isClosed.getAsBoolean()) {
      try {
        for (Entry entry : entries) {
          if (Files.notExists(entry.path)) {
            restoreEntry(entry);
            log.accept("path=" + entry.path + " was deleted, and has been restored");
          }
        }
      } catch (IOException ignored) {
        // The disk is full or the deletion is still running, and the next poll tries again.
      }
      LockSupport.parkNanos(POLL_INTERVAL_NANOS);
    }
  }

  private void addEntry(Path path) throws IOException {
    entries.add(
        new Entry(
            path,
            Files.getPosixFilePermissions(path),
            Files.isDirectory(path) ? null : Files.readAllBytes(path)));
  }

  private static void restoreEntry(Entry entry) throws IOException {
    if (entry.content == null) {
      Files.setPosixFilePermissions(Files.createDirectory(entry.path), entry.permissions);
    } else {
      Path temporary = Files.write(Path.of(entry.path + ".restored"), entry.content);
      Files.move(Files.setPosixFilePermissions(temporary, entry.permissions), entry.path);
    }
  }
}
