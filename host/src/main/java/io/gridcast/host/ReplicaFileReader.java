package io.gridcast.host;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Polls files that untrusted replicas write, and hands each new content to the file's handler. */
final class ReplicaFileReader {
  /** A replica can block the opening of its file with a lease, so each read has its own thread. */
  private final Executor readers = Executors.newCachedThreadPool(ReplicaFileReader::createThread);

  private final List<WatchedFile> files = new ArrayList<>();
  private final int maxFileBytes;
  private final Consumer<String> log;

  interface ContentHandler {
    void handleContent(byte[] content) throws IOException;
  }

  private record FileVersion(FileTime modifiedTime, long size) {}

  ReplicaFileReader(int maxFileBytes, Consumer<String> log) {
    this.maxFileBytes = maxFileBytes;
    this.log = log;
  }

  synchronized void addFile(Path path, ContentHandler handler) {
    files.add(new WatchedFile(path, handler));
  }

  /** A file has one read at a time. The next is queued only if {@code queuesRead}. */
  synchronized CompletableFuture<Void> startReads(boolean queuesRead) {
    for (WatchedFile file : files) {
      if (file.lastRead.isDone() ? file.findNewVersion().isPresent() : queuesRead) {
        file.lastRead = file.lastRead.thenRunAsync(file::readNewContent, readers);
      }
    }
    return CompletableFuture.allOf(
        files.stream().map(file -> file.lastRead).toArray(CompletableFuture<?>[]::new));
  }

  /** Starts to read the files that have changed, and returns at once. */
  @SuppressWarnings("FutureReturnValueIgnored") // Each read reports its own failure.
  void pollFiles() {
    startReads(false);
  }

  private final class WatchedFile {
    private final Path path;
    private final ContentHandler handler;
    private CompletableFuture<Void> lastRead = CompletableFuture.completedFuture(null);

    // Only the file's current read changes these.
    private @Nullable FileVersion handledVersion;
    private boolean hasFailed;

    WatchedFile(Path path, ContentHandler handler) {
      this.path = path;
      this.handler = handler;
    }

    Optional<FileVersion> findNewVersion() {
      try {
        BasicFileAttributes attributes =
            Files.readAttributes(path, BasicFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
        FileVersion version = new FileVersion(attributes.lastModifiedTime(), attributes.size());
        // Replicas do not sync these files, so a power failure can leave them empty.
        return attributes.isRegularFile()
                && attributes.size() > 0
                && !version.equals(handledVersion)
            ? Optional.of(version)
            : Optional.empty();
      } catch (IOException absent) {
        return Optional.empty();
      }
    }

    void readNewContent() {
      try {
        Optional<FileVersion> version = findNewVersion();
        if (version.isPresent()) {
          handler.handleContent(readUntrustedFile(path));
          handledVersion = version.get();
        }
      } catch (NoSuchFileException erasedMeanwhile) {
        handledVersion = null;
      } catch (IOException | RuntimeException e) {
        if (!hasFailed) { // Once, so that a replica cannot fill the log.
          log.accept("warning: cannot collect file=" + path + " of a replica: " + e);
        }
        hasFailed = true;
      }
    }
  }

  private static Thread createThread(Runnable task) {
    Thread thread = new Thread(task, "gridcast-file-reader");
    thread.setDaemon(true);
    return thread;
  }

  /** The replica may swap in a link, or a FIFO, which Linux opens at once only with both modes. */
  private byte[] readUntrustedFile(Path file) throws IOException {
    try (FileChannel channel =
        FileChannel.open(
            file, StandardOpenOption.READ, StandardOpenOption.WRITE, LinkOption.NOFOLLOW_LINKS)) {
      ByteBuffer content = ByteBuffer.allocate((int) Math.min(channel.size(), maxFileBytes));
      channel.read(content, 0); // A positional read fails on a FIFO instead of blocking.
      return content.array();
    }
  }
}
