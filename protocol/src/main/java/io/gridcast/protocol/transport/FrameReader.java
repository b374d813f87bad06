package io.gridcast.protocol.transport;

import io.gridcast.protocol.Limits;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Reassembles the frames of a {@link FrameWriter} from arbitrary pieces of its output. */
final class FrameReader {
  private int maxFrameBytes = Limits.MAX_HELLO_BYTES;
  private int length;
  private int lengthByteCount;
  private byte @Nullable [] body;
  private int bodyOffset;

  boolean hasPartialFrame() {
    return body != null;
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
      if (length == FrameWriter.HEARTBEAT_LENGTH) {
        return null;
      }
      if (length < 0 || length > maxFrameBytes) {
        throw new ProtocolException("frameBytes=" + length + " is outside 0.." + maxFrameBytes);
      }
      body = new byte[length];
      bodyOffset = 0;
    }
    int byteCount = Math.min(body.length - bodyOffset, source.remaining());
    source.get(body, bodyOffset, byteCount);
    bodyOffset += byteCount;
    if (bodyOffset < body.length) {
      return null;
    }
    byte[] frame = body;
    body = null;
    return frame;
  }
}
