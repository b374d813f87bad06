package io.gridcast.replica.io;

/**
 * A message from the ordering thread to an {@link IoCore}. Most stand for a method of a link.
 *
 * @param frame empty unless the kind has one
 * @param maxFrameBytes 0 unless the kind sets it
 */
record LinkCommand(Kind kind, ServedLink link, byte[] frame, int maxFrameBytes) {
  enum Kind {
    SEND,
    SEND_BULK,
    SET_MAX_FRAME_BYTES,
    START_READING,
    STOP_READING,
    USE_SPARSE_HEARTBEATS,
    MARK_GENUINE_HELLO,
    /** Answers a {@link LinkEvent.Kind#LAST_FRAME}. */
    REOPEN_WINDOW,
    CLOSE
  }
}
