package io.gridcast.storage;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.READ;

import io.gridcast.base.BootClock;
import io.gridcast.wormhole.api.DataFile;
import io.gridcast.wormhole.api.DataFileWatcher;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Disk} on a real directory. A hostile incarnation may have written that directory, so
 * symbolic links are never followed and special files are never opened.
 */
public final class FileSystemDisk implements Disk {

  /** The sandbox mounts a new directory in place of a deleted one well within this time. */
  private static final long RETRY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final long RETRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private interface PathOperation<T> {
    T runOperation() throws IOException;
  }

  private final Path directory;

  /** Null for a read-only disk. */
  private final @Nullable DataFileWatcher watcher;

  private final SpaceReclaimer reclaimer = new SpaceReclaimer();

  private FileSystemDisk(Path directory, @Nullable DataFileWatcher watcher) {
    this.directory = directory;
    this.watcher = watcher;
  }

  /** Opens {@code directory}, and creates it if it does not exist. */
  public static Disk openWritable(Path directory) {
    return openWritable(directory, new DataFileWatcher(System.err::println));
  }

  /** Like {@link #openWritable(Path)}, and adds each open file to {@code watcher}. */
  public static Disk openWritable(Path directory, DataFileWatcher watcher) {
    Path absolutePath = directory.toAbsolutePath();
    try {
      Files.createDirectories(absolutePath);
      return new FileSystemDisk(absolutePath, watcher);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot create directory=" + directory, e);
    }
  }

  /** Opens {@code directory} for reading. If it does not exist, it has no files. */
  public static Disk openReadOnly(Path directory) {
    return new FileSystemDisk(directory, null);
  }

  @Override
  public List<String> listFiles() {
    if (!Files.isDirectory(directory)) {
      return List.of();
    }
    try (Stream<Path> paths = Files.list(directory)) {
      return paths
          .filter(path -> Files.isRegularFile(path, NOFOLLOW_LINKS))
          .map(path -> path.getFileName().toString())
          .sorted()
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot list directory=" + directory, e);
    }
  }

  @Override
  public DiskFile openFile(String name) {
    Path path = directory.resolve(name);
    try {
      boolean regular = Files.isRegularFile(path, NOFOLLOW_LINKS);
      if (watcher == null) {
        if (!regular) {
          throw new IOException("not a regular file");
        }
        FileChannel channel = FileChannel.open(path, READ, NOFOLLOW_LINKS);
        return new FileSystemFile(path, () -> channel, null, false);
      }
      if (!regular) {
        Files.deleteIfExists(path);
      }
      DataFileWatcher fileWatcher = watcher;
      DataFile file = retryWhileDeleted(() -> fileWatcher.openFile(path));
      return new FileSystemFile(path, file::getChannel, file, true);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot open file=" + path, e);
    }
  }

  @Override
  public @Nullable DiskFile openImmutableFile(String name) {
    Path path = directory.resolve(name);
    DataFileWatcher fileWatcher = watcher;
    if (fileWatcher == null) {
      return Files.isRegularFile(path, NOFOLLOW_LINKS) ? openFile(name) : null;
    }
    try {
      return retryWhileDeleted(() -> tryOpenWatchedFile(path, fileWatcher)).orElse(null);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot open file=" + path, e);
    }
  }

  @Override
  public void renameFile(String name, String newName) {
    Path path = resolveWritable(name);
    try {
      retryWhileDeleted(
          () -> Objects.requireNonNull(watcher).moveFile(path, directory.resolve(newName)));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot rename file=" + path + " to newName=" + newName, e);
    }
  }

  @Override
  public void deleteFile(String name) {
    Path path = resolveWritable(name);
    try {
      reclaimer.deleteFile(path);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot delete file=" + path, e);
    }
  }

  @Override
  public void syncDirectory() {
    try {
      retryWhileDeleted(
          () -> {
            DataFile.syncDirectory(directory);
            return directory;
          });
    } catch (IOException e) {
      throw new UncheckedIOException("cannot sync directory=" + directory, e);
    }
  }

  private static Optional<DiskFile> tryOpenWatchedFile(Path path, DataFileWatcher watcher)
      throws IOException {
    if (!Files.isRegularFile(path, NOFOLLOW_LINKS) && watcher.restoreFile(path).isEmpty()) {
      return Optional.empty();
    }
    DataFile file = watcher.watchFile(path, FileChannel.open(path, READ, NOFOLLOW_LINKS));
    return Optional.of(new FileSystemFile(path, file::getChannel, file, false));
  }

  /**
   * Outlasts another program's deletion of the files or of the directory. An exit would close the
   * descriptors, which may be the last copy.
   */
  private static <T> T retryWhileDeleted(PathOperation<T> operation) throws IOException {
    long startNanos = BootClock.getNanos();
    while (true) {
      try {
        return operation.runOperation();
      } catch (NoSuchFileException | AccessDeniedException e) {
        // The second occurs while no directory is mounted.
        if (BootClock.getNanos() - startNanos > RETRY_TIMEOUT_NANOS) {
          throw e;
        }
        LockSupport.parkNanos(RETRY_INTERVAL_NANOS);
      }
    }
  }

  private Path resolveWritable(String name) {
    Path path = directory.resolve(name);
    if (watcher == null) {
      throw new IllegalStateException("cannot change file=" + path + " of a read-only disk");
    }
    return path;
  }
}
