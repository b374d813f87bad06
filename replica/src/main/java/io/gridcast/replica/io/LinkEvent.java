package io.gridcast.replica.io;

/**
 * A message from an {@link IoCore} to the ordering thread.
 *
 * @param frame empty unless the kind has one
 * @param isUrgent whether it overtakes other links' events, together with its link's earlier ones
 */
record LinkEvent(Kind kind, LinkProxy link, byte[] frame, long arrivalNanos, boolean isUrgent) {
  static final byte[] NO_FRAME = {};

  enum Kind {
    OPENED,
    FRAME,
    /** A frame after which the link is not read, until that frame has been handled. */
    LAST_FRAME,
    CLOSED
  }
}
