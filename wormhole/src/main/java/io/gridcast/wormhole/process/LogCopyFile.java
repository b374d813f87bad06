package io.gridcast.wormhole.process;

import io.gridcast.base.BootClock;
import io.gridcast.wormhole.api.DataFile;
import io.gridcast.wormhole.config.WormholeConfig;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The file of the log copy. It is outside the data directory, whose restore it must outlast. */
final class LogCopyFile {
  /** Above the size of its slots. */
  private static final int MAX_FILE_BYTES = 1 << 20;

  /** A check for each write costs CPU, but the file must return soon after its deletion. */
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final Path path;
  private @Nullable DataFile file;
  private long checkAtNanos;
  private volatile boolean isUnreadable;
  private boolean isDirectorySynced;

  LogCopyFile(Path path) {
    this.path = path;
  }

  static Path getPath(WormholeConfig config) {
    return config.watermarkDirectory().resolve("log-copy");
  }

  /** Returns null if the file is unreadable. */
  byte @Nullable [] readContent(ReadErrorMonitor monitor) {
    try (FileChannel channel = FileChannel.open(path)) {
      byte[] content = Channels.newInputStream(channel).readNBytes(MAX_FILE_BYTES);
      trySync(channel); // The next write overwrites the older slot.
      return content;
    } catch (NoSuchFileException e) {
      return new byte[0];
    } catch (IOException e) {
      System.err.println("wormhole: cannot read file=" + path + ": " + e);
      isUnreadable = true;
      monitor.addRange(path, 0, MAX_FILE_BYTES);
      return null;
    }
  }

  /** Returns whether {@code bytes} are durable. */
  boolean tryWrite(int offset, byte[] bytes) {
    try {
      if (isUnreadable) {
        Files.deleteIfExists(path); // A bad block would outlast the write.
        isUnreadable = false;
      }
      getFile().writeDurably(offset, bytes);
      if (!isDirectorySynced) {
        DataFile.syncDirectory(path.resolveSibling("."));
        isDirectorySynced = true;
      }
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private DataFile getFile() throws IOException {
    long nowNanos = BootClock.getNanos();
    if (file != null && nowNanos >= checkAtNanos) {
      checkAtNanos = nowNanos + CHECK_INTERVAL_NANOS;
      if (!file.isAtPath()) {
        file.close();
        file = null;
      }
    }
    if (file == null) {
      file = DataFile.openUnwatched(path);
      isDirectorySynced = false;
    }
    return file;
  }

  /** A failure is tolerated as that of a write is, and the content is still evidence. */
  private void trySync(FileChannel channel) {
    try {
      channel.force(false);
    } catch (IOException e) {
      System.err.println("wormhole: cannot sync file=" + path + ": " + e);
    }
  }
}
