package io.gridcast.storage.transfer;

import io.gridcast.storage.LsmOptions;
import java.util.Deque;
import java.util.concurrent.LinkedBlockingDeque;

/**
 * Reuses the arrays of large responses. Allocating them would cause a young collection every few
 * megabytes, and each one stops the ordering thread. Thread-safe.
 */
final class FrameBuffers {
  /** A frame below this fraction of a full response gets an array of its own. */
  private static final int MIN_FILL_DIVISOR = 16;

  /** Arrays that were allocated elsewhere are released too, and would accumulate. */
  static final int MAX_IDLE_BUFFERS = 64;

  private final Deque<byte[]> idleBuffers = new LinkedBlockingDeque<>(MAX_IDLE_BUFFERS);
  private final int bufferBytes;

  FrameBuffers(LsmOptions options) {
    bufferBytes = PieceResponse.HEADER_BYTES + options.pieceBytes();
  }

  /** Returns an array of at least {@code frameBytes}, with arbitrary content. */
  byte[] takeBuffer(int frameBytes) {
    if (frameBytes > bufferBytes || frameBytes < bufferBytes / MIN_FILL_DIVISOR) {
      return new byte[frameBytes];
    }
    byte[] buffer = idleBuffers.poll();
    return buffer == null ? new byte[bufferBytes] : buffer;
  }

  void releaseBuffer(byte[] buffer) {
    if (buffer.length == bufferBytes) {
      idleBuffers.offerFirst(buffer);
    }
  }

  void discardIdleBuffers() {
    idleBuffers.clear();
  }
}
