package io.gridcast.replica.storage;

import io.gridcast.wormhole.api.BootClock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** A {@link DiskFile} on a {@link FileChannel}. */
final class FileSystemFile implements DiskFile {
  /** The JDK copies through a native buffer of each call's size, which it caches per thread. */
  private static final int MAX_CALL_BYTES = 256 * 1024;

  /** A small state stays in the page cache, and needs no buffers for direct I/O. */
  private static final long MIN_DIRECT_POSITION = 16 << 20;

  private static final int YIELD_FACTOR = 15;

  private final Path path;
  private final FileChannel channel;
  private final boolean isWritable;
  private final PageCacheProbe pageCache;
  private @Nullable DirectFile directFile;
  private boolean directOpenAttempted;

  FileSystemFile(Path path, FileChannel channel, boolean isWritable) {
    this.isWritable = isWritable;
    this.path = path;
    this.channel = channel;
    pageCache = new PageCacheProbe(path);
  }

  @Override
  public long getSize() {
    try {
      return channel.size();
    } catch (IOException e) {
      throw wrapFailure("get the size of", e);
    }
  }

  @Override
  public int read(long position, byte[] target, int offset, int length) {
    int total = 0;
    try {
      while (total < length) {
        int count =
            channel.read(wrapSlice(target, offset + total, length - total), position + total);
        if (count < 0) {
          break;
        }
        total += count;
      }
    } catch (IOException e) {
      throw wrapFailure("read", e);
    }
    return total;
  }

  @Override
  public void write(long position, byte[] source, int offset, int length) {
    try {
      for (int total = 0; total < length; ) {
        total += channel.write(wrapSlice(source, offset + total, length - total), position + total);
      }
    } catch (IOException e) {
      throw wrapFailure("write", e);
    }
  }

  @Override
  public void writeBulk(long position, List<ByteBuffer> pieces) {
    if (position >= MIN_DIRECT_POSITION) {
      writeDirect(position, pieces);
    } else {
      writePieces(position, pieces);
    }
  }

  @Override
  public void writeDirect(long position, List<ByteBuffer> pieces) {
    int length = countBytes(pieces);
    DirectFile direct = DirectFile.isAligned(position, length) ? getDirectFile() : null;
    try {
      if (direct == null) {
        writePieces(position, pieces);
      } else {
        direct.writePieces(position, pieces, length);
      }
    } catch (IOException e) {
      throw wrapFailure("write", e);
    }
  }

  @Override
  public boolean readBulk(long position, List<ByteBuffer> pieces) {
    int length = countBytes(pieces);
    // Cached data costs no disk time. Other data bypasses the cache, whose read-ahead can turn the
    // read of one node into megabytes.
    boolean isUncached = position >= MIN_DIRECT_POSITION && !pageCache.isCached(position, length);
    DirectFile direct = isUncached ? getDirectFile() : null;
    try {
      if (direct == null || !direct.readPieces(position, pieces, length)) {
        DiskFile.super.readBulk(position, pieces);
      }
    } catch (IOException e) {
      throw wrapFailure("read", e);
    }
    return isUncached;
  }

  @Override
  public boolean readDirect(long position, ByteBuffer target) {
    DirectFile direct = getDirectFile();
    try {
      return direct != null && direct.readPieces(position, List.of(target), target.remaining());
    } catch (IOException e) {
      throw wrapFailure("read", e);
    }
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
      channel.truncate(size);
    } catch (IOException e) {
      throw wrapFailure("truncate", e);
    }
  }

  @Override
  public void sync() {
    try {
      channel.force(false); // fdatasync, which covers the size too.
    } catch (IOException e) {
      throw wrapFailure("sync", e);
    }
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
  public synchronized void close() {
    directOpenAttempted = true;
    try {
      channel.close();
      if (directFile != null) {
        directFile.close();
      }
    } catch (IOException e) {
      throw wrapFailure("close", e);
    }
  }

  private synchronized @Nullable DirectFile getDirectFile() {
    if (!directOpenAttempted) {
      directOpenAttempted = true;
      directFile = DirectFile.tryOpen(path);
    }
    return directFile;
  }

  private static int countBytes(List<ByteBuffer> pieces) {
    int byteCount = 0;
    for (ByteBuffer piece : pieces) {
      byteCount += piece.remaining();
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
