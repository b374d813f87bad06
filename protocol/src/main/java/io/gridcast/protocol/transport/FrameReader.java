package io.gridcast.protocol.transport;

import io.gridcast.protocol.Limits;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Reassembles the frames of a {@link FrameWriter} from arbitrary pieces of its output. */
final class FrameReader {
  private final IntFunction<byte[]> allocator;
  private int maxFrameBytes = Limits.MAX_HELLO_BYTES;
  private int length;
  private int lengthByteCount;
  private byte @Nullable [] body;
  private int bodyOffset;
  private boolean areProbesRequested;

  /** {@code allocator} returns an array of at least the given length. */
  FrameReader(IntFunction<byte[]> allocator) {
    this.allocator = allocator;
  }

  /** Returns whether the last heartbeat has asked for tail probes. */
  boolean areProbesRequested() {
    return areProbesRequested;
  }

  boolean hasPartialFrame() {
    return body != null;
  }

  /** Returns what is allocated for the unfinished frame. */
  int getBufferedBytes() {
    return body == null ? 0 : body.length;
  }

  /** Returns the length of the frame that {@link #readFrame} has just returned. */
  int getFrameBytes() {
    return length;
  }

  int getMaxFrameBytes() {
    return maxFrameBytes;
  }

  void setMaxFrameBytes(int maxFrameBytes) {
    this.maxFrameBytes = maxFrameBytes;
  }

  /**
   * Consumes {@code source} up to the end of the next frame or heartbeat.
   *
   * @return the frame, or null after a heartbeat or when {@code source} is exhausted
   */
  byte @Nullable [] readFrame(ByteBuffer source) throws ProtocolException {
    if (body == null) {
      while (lengthByteCount < Integer.BYTES) {
        if (!source.hasRemaining()) {
          return null;
        }
        length = length << 8 | (source.get() & 0xff);
        lengthByteCount++;
      }
      lengthByteCount = 0;
      if (length == FrameWriter.HEARTBEAT_LENGTH
          || length == FrameWriter.PROBING_HEARTBEAT_LENGTH) {
        areProbesRequested = length == FrameWriter.PROBING_HEARTBEAT_LENGTH;
        return null;
      }
      if (length < 0 || length > maxFrameBytes) {
        throw new ProtocolException("frameBytes=" + length + " is outside 0.." + maxFrameBytes);
      }
      body = allocator.apply(length);
      bodyOffset = 0;
    }
    int byteCount = Math.min(length - bodyOffset, source.remaining());
    source.get(body, bodyOffset, byteCount);
    bodyOffset += byteCount;
    if (bodyOffset < length) {
      return null;
    }
    byte[] frame = body;
    body = null;
    return frame;
  }
}
