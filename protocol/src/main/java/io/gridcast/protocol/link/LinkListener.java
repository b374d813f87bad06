package io.gridcast.protocol.link;

/**
 * Receives the events of links. No call is made from inside a call of {@link Link} or {@link
 * Network}.
 */
public interface LinkListener {
  /** The TLS handshake has completed. Any key is accepted, so the listener must authorize it. */
  void onOpen(Link link, long nowNanos);

  /** A frame has arrived, and now belongs to the listener. Links are read round-robin. */
  void onFrame(Link link, byte[] frame, long nowNanos);

  /** Returns the array for an arriving frame. A longer one needs {@link #onBuffer} overridden. */
  default byte[] allocateBuffer(int frameBytes) {
    return new byte[frameBytes];
  }

  /** A frame has arrived at the start of an array from {@link #allocateBuffer}. */
  default void onBuffer(Link link, byte[] buffer, int frameBytes, long nowNanos) {
    onFrame(link, buffer, nowNanos);
  }

  /** Returns the input of {@code link} that this listener holds, for the network's limit. */
  default long getBufferedBytes(Link link) {
    return 0;
  }

  /** The link failed or the other end closed it, possibly before it opened. */
  void onClose(Link link, long nowNanos);
}
