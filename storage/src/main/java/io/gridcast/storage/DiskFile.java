package io.gridcast.storage;

import java.nio.ByteBuffer;
import java.util.List;

/** An open file of a {@link Disk}. Methods are thread-safe. */
public interface DiskFile extends AutoCloseable {
  /** A power failure during a write can destroy all of each block of this size that it touches. */
  int BLOCK_BYTES = 4096;

  long getSize();

  /** Returns the number of bytes read, which is below {@code length} only at the end of file. */
  int read(long position, byte[] target, int offset, int length);

  /** Writes all {@code length} bytes. A gap after the end of file reads as zeros. */
  void write(long position, byte[] source, int offset, int length);

  /**
   * Writes whole blocks like {@link #writePieces}, past the page cache wherever that is possible.
   * Returns whether it was.
   */
  default boolean writeDirect(long position, List<ByteBuffer> pieces) {
    writePieces(position, pieces);
    return false;
  }

  /** Writes the array-backed {@code pieces} back to back. */
  default void writePieces(long position, List<ByteBuffer> pieces) {
    ByteBuffer joined = ByteBuffer.allocate(pieces.stream().mapToInt(ByteBuffer::remaining).sum());
    pieces.forEach(joined::put);
    write(position, joined.array(), 0, joined.capacity());
  }

  /**
   * Fills {@code target} up to the end of file, and leaves the range in the page cache.
   *
   * @return how long it took in nanoseconds, or {@code Long.MAX_VALUE} without a clock
   */
  default long readThroughCache(long position, byte[] target) {
    read(position, target, 0, target.length);
    return Long.MAX_VALUE;
  }

  /**
   * Fills {@code target} from the device. Returns false, with it unchanged, if that is impossible.
   */
  default boolean readDirect(long position, ByteBuffer target) {
    return false;
  }

  /**
   * Fills the array-backed {@code target} with bytes that are durable after the next {@link #sync}.
   * Other reads do not promise that: after a failed sync, also an earlier process's, Linux keeps
   * the unwritten pages in its cache, marks them clean, and lets the next sync succeed.
   */
  default void readForRecovery(long position, ByteBuffer target) {
    if (!readDirect(position, target)) {
      read(position, target.array(), target.arrayOffset() + target.position(), target.remaining());
    }
  }

  /** Shortens the file to {@code size}. Does nothing if it is not longer. */
  void truncate(long size);

  /** Blocks until the content and size are durable. After a failure, the file must be recovered. */
  void sync();

  /**
   * Syncs, and then leaves the device to other processes for a multiple of the time it took, at
   * most {@code maxPauseNanos}. Returns that time in nanoseconds, or 0 without a clock.
   */
  default long syncAndYield(long maxPauseNanos) {
    sync();
    return 0;
  }

  @Override
  void close();
}
