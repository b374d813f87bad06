package io.gridcast.storage;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Recovers a file that does not change, in reads of one chunk each. The kernel's read-ahead would
 * queue megabytes for each scanning thread, ahead of every sync on the device.
 */
public final class SequentialReader {
  private static final int CHUNK_BYTES = 512 * 1024;

  private final DiskFile file;
  private final long fileBytes;
  private final byte[] chunk;
  private long chunkPosition = -1;
  private long repeatedBytes;
  private boolean hasFailedRead;

  public SequentialReader(DiskFile file) {
    this.file = file;
    fileBytes = file.getSize();
    chunk = new byte[(int) Math.min(CHUNK_BYTES, fileBytes)];
  }

  /** Returns the number of bytes read, which is below the target's length only at end of file. */
  public int readBytes(long position, byte[] target) {
    int length = (int) Math.max(0, Math.min(target.length, fileBytes - position));
    for (int copiedBytes = 0; copiedBytes < length; ) {
      int offset = (int) ((position + copiedBytes) % CHUNK_BYTES);
      loadChunk(position + copiedBytes - offset);
      int byteCount = Math.min(length - copiedBytes, CHUNK_BYTES - offset);
      System.arraycopy(chunk, offset, target, copiedBytes, byteCount);
      copiedBytes += byteCount;
    }
    return length;
  }

  /** Returns the cost of the reads that went back to an earlier chunk. */
  public long getRepeatedBytes() {
    return repeatedBytes;
  }

  /** Returns whether zeros have stood for a block, which a later read may find intact. */
  public boolean hasFailedRead() {
    return hasFailedRead;
  }

  private void loadChunk(long position) {
    if (position != chunkPosition) {
      int length = (int) Math.min(CHUNK_BYTES, fileBytes - position);
      try {
        file.readForRecovery(position, ByteBuffer.wrap(chunk, 0, length));
      } catch (UncheckedIOException e) {
        loadReadableBlocks(position, length);
      }
      repeatedBytes += position < chunkPosition ? chunkPosition + CHUNK_BYTES - position : 0;
      chunkPosition = position;
    }
  }

  /** An unreadable block becomes zeros, which the caller's digests reject like any other damage. */
  private void loadReadableBlocks(long position, int length) {
    for (int offset = 0; offset < length; offset += DiskFile.BLOCK_BYTES) {
      int blockBytes = Math.min(DiskFile.BLOCK_BYTES, length - offset);
      try {
        file.readForRecovery(position + offset, ByteBuffer.wrap(chunk, offset, blockBytes));
      } catch (UncheckedIOException e) {
        hasFailedRead = true;
        Arrays.fill(chunk, offset, offset + blockBytes, (byte) 0);
      }
    }
  }
}
