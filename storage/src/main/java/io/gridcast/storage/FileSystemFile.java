package io.gridcast.storage;

import io.gridcast.base.BootClock;
import io.gridcast.wormhole.api.DataFile;
import io.gridcast.wormhole.api.DirectFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A {@link DiskFile} on a {@link FileChannel}. */
final class FileSystemFile implements DiskFile {
  /** The JDK copies through a native buffer of each call's size, which it caches per thread. */
  private static final int MAX_CALL_BYTES = 256 * 1024;

  private static final int YIELD_FACTOR = 15;

  private final Path path;
  private final Supplier<FileChannel> currentChannel;

  /** Null for a file of a read-only disk. */
  private final @Nullable DataFile dataFile;

  private final boolean isWritable;
  private @Nullable DirectFile directFile;

  /** The channel for whose file {@code directFile} was opened. A restore changes the file. */
  private @Nullable FileChannel directOrigin;

  private interface Read<T> {
    T readFrom(FileChannel channel) throws IOException;
  }

  FileSystemFile(
      Path path,
      Supplier<FileChannel> currentChannel,
      @Nullable DataFile dataFile,
      boolean isWritable) {
    this.isWritable = isWritable;
    this.path = path;
    this.currentChannel = currentChannel;
    this.dataFile = dataFile;
  }

  @Override
  public long getSize() {
    return performRead(FileChannel::size);
  }

  @Override
  public int read(long position, byte[] target, int offset, int length) {
    return performRead(
        channel -> {
          int total = 0;
          while (total < length) {
            int count =
                channel.read(wrapSlice(target, offset + total, length - total), position + total);
            if (count < 0) {
              break;
            }
            total += count;
          }
          return total;
        });
  }

  @Override
  public void write(long position, byte[] source, int offset, int length) {
    applyChange(
        "write",
        channel -> {
          for (int total = 0; total < length; ) {
            total +=
                channel.write(wrapSlice(source, offset + total, length - total), position + total);
          }
        });
  }

  @Override
  public boolean writeDirect(long position, List<ByteBuffer> pieces) {
    int length = countBytes(pieces);
    getDataFile().beginChange();
    try {
      DirectFile direct = DirectFile.isAligned(position, length) ? getDirectFile() : null;
      if (direct == null) {
        return DiskFile.super.writeDirect(position, pieces);
      }
      direct.writePieces(position, pieces, length);
      return true;
    } catch (IOException e) {
      throw wrapFailure("write", e);
    } finally {
      getDataFile().endChange();
    }
  }

  @Override
  public long readThroughCache(long position, byte[] target) {
    // mincore would tell exactly, but its mappings keep a deleted file's space allocated.
    long startNanos = BootClock.getNanos();
    read(position, target, 0, target.length);
    return BootClock.getNanos() - startNanos;
  }

  @Override
  public boolean readDirect(long position, ByteBuffer target) {
    return readDirect(position, List.of(target));
  }

  private boolean readDirect(long position, List<ByteBuffer> pieces) {
    return performRead(
        channel -> {
          DirectFile direct = getDirectFile();
          return direct != null && direct.readPieces(position, pieces, countBytes(pieces));
        });
  }

  @Override
  public void readForRecovery(long position, ByteBuffer target) {
    if (readDirect(position, target)) {
      return;
    }
    int offset = target.arrayOffset() + target.position();
    int readBytes = read(position, target.array(), offset, target.remaining());
    if (isWritable) {
      write(position, target.array(), offset, readBytes); // Marks the cached pages dirty again.
    }
  }

  @Override
  public void truncate(long size) {
    try {
      getDataFile().truncate(size);
    } catch (IOException e) {
      throw wrapFailure("truncate", e);
    }
  }

  @Override
  public void sync() {
    applyChange("sync", channel -> channel.force(false)); // fdatasync, which covers the size too.
  }

  @Override
  public long syncAndYield(long maxPauseNanos) {
    long startNanos = BootClock.getNanos();
    sync();
    long latencyNanos = BootClock.getNanos() - startNanos;
    LockSupport.parkNanos(Math.min(maxPauseNanos, YIELD_FACTOR * latencyNanos));
    return latencyNanos;
  }

  @Override
  public void close() {
    try {
      if (dataFile == null) {
        currentChannel.get().close();
      } else {
        dataFile.close();
      }
      closeDirectFile();
    } catch (IOException e) {
      throw wrapFailure("close", e);
    }
  }

  private <T> T performRead(Read<T> read) {
    while (true) {
      FileChannel channel = currentChannel.get();
      try {
        return read.readFrom(channel);
      } catch (IOException e) {
        if (channel.equals(currentChannel.get())) {
          throw wrapFailure("read", e);
        }
      }
    }
  }

  private void applyChange(String operation, DataFile.Change change) {
    try {
      getDataFile().applyChange(change);
    } catch (IOException e) {
      throw wrapFailure(operation, e);
    }
  }

  private DataFile getDataFile() {
    return Objects.requireNonNull(dataFile, "the file is read-only");
  }

  private synchronized @Nullable DirectFile getDirectFile() throws IOException {
    if (!currentChannel.get().equals(directOrigin)) {
      closeDirectFile();
      directFile = DirectFile.tryOpen(path, isWritable);
      if (dataFile != null && !dataFile.isAtPath()) {
        closeDirectFile(); // It opened another file.
      }
    }
    return directFile;
  }

  private synchronized void closeDirectFile() throws IOException {
    directOrigin = currentChannel.get();
    if (directFile != null) {
      directFile.close();
      directFile = null;
    }
  }

  private static int countBytes(List<ByteBuffer> pieces) {
    int byteCount = 0;
    for (int index = 0; index < pieces.size(); index++) {
      byteCount += pieces.get(index).remaining();
    }
    return byteCount;
  }

  private static ByteBuffer wrapSlice(byte[] bytes, int offset, int length) {
    return ByteBuffer.wrap(bytes, offset, Math.min(length, MAX_CALL_BYTES));
  }

  private UncheckedIOException wrapFailure(String operation, IOException cause) {
    return new UncheckedIOException("cannot " + operation + " file=" + path, cause);
  }
}
