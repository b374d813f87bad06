package io.gridcast.protocol.link;

import io.gridcast.wormhole.api.VerificationKey;
import java.util.Arrays;

/** An ordered, authenticated stream of frames. Only the thread that owns its core may use it. */
public interface Link {
  int LONG_TURN_FRAME_COUNT = 256;

  /** One heartbeat a second on 7 links would take 16 kbit/s. */
  int SPARSE_HEARTBEAT_FACTOR = 10;

  /** Returns the key that the other end proved. Valid from {@link LinkListener#onOpen}. */
  VerificationKey getRemoteKey();

  /**
   * Queues {@code frame}, which must not change afterwards. It never blocks. The caller bounds the
   * queue with {@link #getQueuedBytes}. On a closed link it does nothing.
   */
  void send(byte[] frame);

  /** Like {@link #send}, but frames of that method may overtake {@code frame}. */
  default void sendBulk(byte[] frame) {
    send(frame);
  }

  /**
   * Sends the first {@code length} bytes of {@code buffer} as a frame. {@code onReleased} runs once
   * the buffer may change, or never if the link closes first. It must not use the link.
   */
  default void sendBuffer(byte[] buffer, int length, Runnable onReleased) {
    send(Arrays.copyOf(buffer, length));
    onReleased.run();
  }

  /** Returns the bytes that are queued and that the operating system has not yet taken. */
  int getQueuedBytes();

  /**
   * Sets the largest frame accepted; a larger one closes the link. It starts at MAX_HELLO_BYTES.
   */
  void setMaxFrameBytes(int maxFrameBytes);

  /** Stops or resumes the delivery of frames. Stopping applies backpressure and loses nothing. */
  void setReading(boolean reading);

  /** Returns whether a frame has begun to arrive. A link that moves whole frames never has one. */
  default boolean hasPartialFrame() {
    return false;
  }

  /** Returns a count that grows with each arrival of bytes, also within a frame, or else 0. */
  default long getReceivedBytes() {
    return 0;
  }

  /**
   * Returns since when the frame that is being delivered may have waited for this process: the poll
   * before the one that read it, or that poll if the thread slept.
   */
  default long getArrivalNanos(long nowNanos) {
    return nowNanos;
  }

  /** Returns how long the handshake of a connection took that this link shares, or else 0. */
  default long getSharedHandshakeNanos() {
    return 0;
  }

  /**
   * Makes heartbeats, if the link has any, {@link #SPARSE_HEARTBEAT_FACTOR} times rarer, and
   * extends the silence timeout by two of them. Both ends of a client's link call it.
   */
  default void useSparseHeartbeats() {}

  /**
   * Delivers up to {@link #LONG_TURN_FRAME_COUNT} frames in a round. A replica that lags has few
   * rounds, and fetches the requests of all clients over 6 links.
   */
  default void useLongTurns() {}

  /**
   * Has both ends send a heartbeat shortly after their last write. TCP then resends a lost segment
   * after about a round trip, and not after 200 ms more. Only the dialer's call has an effect.
   */
  default void setTailProbes(boolean isEnabled) {}

  /**
   * States that the hello has a genuine credential, although it is not admitted. A client repeats
   * such a hello until its group is served, which must not count against its other groups.
   */
  default void markGenuineHello() {}

  /** Closes the link. Its listener gets no further call, not even {@code onClose}. */
  void close();
}
