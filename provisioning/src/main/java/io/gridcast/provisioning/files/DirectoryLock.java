package io.gridcast.provisioning.files;

import io.gridcast.provisioning.config.ConfigurationException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileOwnerAttributeView;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** Exclusive use of a directory, which the kernel releases when the process dies. */
public final class DirectoryLock implements Closeable {
  /** Closing a second descriptor of a locked file would release this process's POSIX lock. */
  private static final Set<Path> LOCKED_FILES = ConcurrentHashMap.newKeySet();

  private static final long RETRY_INTERVAL_MILLIS = 50;

  private final Path file;
  private final FileChannel channel;

  private DirectoryLock(Path file, FileChannel channel) {
    this.file = file;
    this.channel = channel;
  }

  /** Locks an existing directory, or throws {@link ConfigurationException} naming the holder. */
  public static DirectoryLock acquire(Path directory) throws IOException {
    return lockFile(directory, "lock");
  }

  /**
   * Waits until no other command changes the bundles or images in {@code directory}. This lock is
   * separate, since a development cell holds that of {@link #acquire} while it runs.
   */
  public static DirectoryLock acquireForChange(Path directory, Consumer<String> log)
      throws IOException, InterruptedException {
    for (boolean isFirstAttempt = true; ; isFirstAttempt = false) {
      try {
        return lockFile(directory, "change.lock");
      } catch (ConfigurationException e) {
        if (isFirstAttempt) {
          log.accept("waiting, since " + e.getMessage());
        }
        Thread.sleep(RETRY_INTERVAL_MILLIS);
      }
    }
  }

  private static DirectoryLock lockFile(Path directory, String fileName) throws IOException {
    Path file = directory.toRealPath().resolve(fileName);
    String pid = Long.toString(ProcessHandle.current().pid());
    if (!LOCKED_FILES.add(file)) {
      throw createInUseError(directory, pid);
    }
    FileChannel channel = null;
    try {
      channel =
          FileChannel.open(
              file, StandardOpenOption.CREATE, StandardOpenOption.WRITE, LinkOption.NOFOLLOW_LINKS);
      if (FileTrees.isRoot()) {
        tryInheritOwner(file, directory);
      }
      if (channel.tryLock() == null) {
        throw createInUseError(directory, Files.readString(file).strip());
      }
      channel.truncate(0).write(StandardCharsets.US_ASCII.encode(pid));
      return new DirectoryLock(file, channel);
    } catch (IOException | RuntimeException e) {
      if (channel != null) {
        channel.close();
      }
      LOCKED_FILES.remove(file);
      throw e;
    }
  }

  /** A file of root would lock the directory's owner out. */
  private static void tryInheritOwner(Path file, Path directory) throws IOException {
    try {
      Files.getFileAttributeView(file, FileOwnerAttributeView.class, LinkOption.NOFOLLOW_LINKS)
          .setOwner(Files.getOwner(directory));
    } catch (FileSystemException ignored) {
      // The file system decides the owners, as FAT and many network shares do.
    }
  }

  @Override
  public synchronized void close() throws IOException {
    if (channel.isOpen()) {
      channel.close();
      LOCKED_FILES.remove(file);
    }
  }

  private static ConfigurationException createInUseError(Path directory, String pid) {
    return new ConfigurationException(
        "directory=" + directory + " is in use by a running gridcast, pid=" + pid);
  }
}
