package io.gridcast.protocol.transport;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;

/** Queues frames and serializes them, each after its length as an int. */
final class FrameWriter {
  /** The length that marks a heartbeat, which has no body and is not delivered. */
  static final int HEARTBEAT_LENGTH = -1;

  /** Marks a heartbeat that asks for tail probes, until an ordinary heartbeat follows. */
  static final int PROBING_HEARTBEAT_LENGTH = -2;

  private record Frame(byte[] buffer, int length, Runnable onReleased) {}

  private final ArrayDeque<Frame> frames = new ArrayDeque<>(2);
  private long queuedBytes;
  private boolean heartbeatQueued;
  private boolean requestsProbes;

  /** The serialized bytes of the first frame's body, or -1 before its length. */
  private int bodyOffset = -1;

  void add(byte[] buffer, int length, Runnable onReleased) {
    frames.add(new Frame(buffer, length, onReleased));
    queuedBytes += Integer.BYTES + length;
  }

  /** Queues a heartbeat, unless a frame is waiting to serve as one. */
  void addHeartbeat() {
    if (isEmpty()) {
      heartbeatQueued = true;
    }
  }

  void setRequestsProbes(boolean value) {
    requestsProbes = value;
  }

  boolean hasFrames() {
    return !frames.isEmpty();
  }

  boolean isEmpty() {
    return frames.isEmpty() && !heartbeatQueued;
  }

  long getQueuedBytes() {
    return queuedBytes;
  }

  void clear() {
    frames.clear();
    queuedBytes = 0;
  }

  /** Moves as many queued bytes as fit into {@code target}, which must be empty. */
  void drainTo(ByteBuffer target) {
    if (heartbeatQueued) {
      heartbeatQueued = false;
      target.putInt(requestsProbes ? PROBING_HEARTBEAT_LENGTH : HEARTBEAT_LENGTH);
    }
    int startPosition = target.position();
    while (!frames.isEmpty() && target.remaining() >= Integer.BYTES) {
      Frame frame = frames.element();
      if (bodyOffset < 0) {
        target.putInt(frame.length);
        bodyOffset = 0;
      }
      int byteCount = Math.min(frame.length - bodyOffset, target.remaining());
      target.put(frame.buffer, bodyOffset, byteCount);
      bodyOffset += byteCount;
      if (bodyOffset == frame.length) {
        frames.remove().onReleased.run();
        bodyOffset = -1;
      }
    }
    queuedBytes -= target.position() - startPosition;
  }
}
