package io.gridcast.protocol.transport;

import java.nio.ByteBuffer;

/**
 * The buffers that all connections of one thread share. A connection copies out only what it leaves
 * unfinished, so an idle one holds no buffer. Reads and writes have their own buffers, because a
 * listener may flush from inside a read.
 */
final class ScratchBuffers {
  static final int MAX_RECORD_PLAINTEXT_BYTES = 16 * 1024;

  /** Above every record size that an engine accepts or produces. */
  static final int MAX_RECORD_BYTES = 17 * 1024;

  static final ByteBuffer EMPTY = ByteBuffer.allocate(0);

  final ByteBuffer receivedRecords = ByteBuffer.allocate(4 * MAX_RECORD_BYTES);

  final ByteBuffer receivedPlaintext = ByteBuffer.allocate(MAX_RECORD_BYTES);

  final ByteBuffer outgoingRecords = ByteBuffer.allocate(8 * MAX_RECORD_BYTES);

  final ByteBuffer outgoingPlaintext = ByteBuffer.allocate(MAX_RECORD_PLAINTEXT_BYTES);

  /** Returns the remaining bytes of {@code buffer} in a buffer that is not shared. */
  ByteBuffer retainRemaining(ByteBuffer buffer) {
    return retainRemaining(buffer, EMPTY);
  }

  /** The same, but copies into {@code spare} if that is large enough. */
  ByteBuffer retainRemaining(ByteBuffer buffer, ByteBuffer spare) {
    if (!buffer.hasRemaining()) {
      return EMPTY;
    }
    if (!isShared(buffer)) {
      return buffer;
    }
    boolean fitsSpare = buffer.remaining() <= spare.capacity();
    return (fitsSpare ? spare.clear() : ByteBuffer.allocate(buffer.remaining())).put(buffer).flip();
  }

  @SuppressWarnings("ReferenceEquality") // ByteBuffer.equals compares contents.
  private boolean isShared(ByteBuffer buffer) {
    return buffer == receivedRecords || buffer == receivedPlaintext || buffer == outgoingRecords;
  }
}
