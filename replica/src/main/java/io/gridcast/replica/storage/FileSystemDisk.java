package io.gridcast.replica.storage;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * A {@link Disk} on a real directory. A hostile incarnation may have written that directory, so
 * symbolic links are never followed and special files are never opened.
 */
public final class FileSystemDisk implements Disk {
  private final Path directory;
  private final boolean writable;

  private FileSystemDisk(Path directory, boolean writable) {
    this.directory = directory;
    this.writable = writable;
  }

  /** Opens {@code directory}, and creates it if it does not exist. */
  public static Disk openWritable(Path directory) {
    Path absolutePath = directory.toAbsolutePath();
    try {
      Files.createDirectories(absolutePath);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot create directory=" + directory, e);
    }
    return new FileSystemDisk(absolutePath, true);
  }

  /** Opens {@code directory} for reading. If it does not exist, it has no files. */
  public static Disk openReadOnly(Path directory) {
    return new FileSystemDisk(directory, false);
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
      if (!writable) {
        if (!regular) {
          throw new IOException("not a regular file");
        }
        return new FileSystemFile(path, FileChannel.open(path, READ, NOFOLLOW_LINKS), false);
      }
      if (!regular) {
        Files.deleteIfExists(path);
      }
      return new FileSystemFile(
          path, FileChannel.open(path, CREATE, READ, WRITE, NOFOLLOW_LINKS), true);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot open file=" + path, e);
    }
  }

  @Override
  public void deleteFile(String name) {
    Path path = directory.resolve(name);
    if (!writable) {
      throw new IllegalStateException("cannot delete file=" + path + " of a read-only disk");
    }
    try {
      Files.deleteIfExists(path);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot delete file=" + path, e);
    }
  }

  @Override
  public void syncDirectory() {
    try (FileChannel channel = FileChannel.open(directory, READ)) {
      channel.force(true);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot sync directory=" + directory, e);
    }
  }
}
