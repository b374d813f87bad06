package io.gridcast.protocol.transport;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;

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

  /** The cipher needs arrays, for which the JDK would look up a direct buffer at every call. */
  private final ByteBuffer socketBuffer = ByteBuffer.allocateDirect(outgoingRecords.capacity());

  /** Appends to {@link #receivedRecords} with one system call, and returns that call's result. */
  int readRecords(SocketChannel socket) throws IOException {
    int byteCount = socket.read(socketBuffer.clear().limit(receivedRecords.remaining()));
    if (byteCount > 0) {
      int offset = receivedRecords.position();
      socketBuffer.get(0, receivedRecords.array(), offset, byteCount);
      receivedRecords.position(offset + byteCount);
    }
    return byteCount;
  }

  /** Consumes {@link #outgoingRecords} with one system call, and returns the byte count. */
  int writeRecords(SocketChannel socket) throws IOException {
    int offset = outgoingRecords.position();
    int length = outgoingRecords.remaining();
    int byteCount =
        socket.write(
            socketBuffer.clear().limit(length).put(0, outgoingRecords.array(), offset, length));
    outgoingRecords.position(offset + byteCount);
    return byteCount;
  }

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
