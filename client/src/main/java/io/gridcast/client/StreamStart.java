package io.gridcast.client;

import org.jspecify.annotations.Nullable;

/** The position at which a subscription starts. */
public final class StreamStart {
  /** The oldest event that the stream retains; for an outbox, the first unacknowledged one. */
  public static final StreamStart OLDEST = new StreamStart(0, null);

  /** The first event after the subscription's own position in the group's order. */
  public static final StreamStart NOW = new StreamStart(0, null);

  private static final long MAX_SEQUENCE = 1L << 61;

  final long nextSequence;
  final @Nullable StreamCursor cursor;

  private StreamStart(long nextSequence, @Nullable StreamCursor cursor) {
    this.nextSequence = nextSequence;
    this.cursor = cursor;
  }

  /**
   * Resumes from a saved cursor. The subscription fails with {@link InvalidCursorException} unless
   * the cursor is a position of the subscribed stream in the cell's current history.
   */
  public static StreamStart at(StreamCursor cursor) {
    return new StreamStart(checkSequence(cursor.nextSequence()), cursor);
  }

  /**
   * Starts at a sequence number of the cell's current history, whichever that is. The subscription
   * fails with {@link InvalidCursorException} if the number is past the stream's end.
   */
  public static StreamStart at(long nextSequence) {
    return new StreamStart(checkSequence(nextSequence), null);
  }

  private static long checkSequence(long nextSequence) {
    if (nextSequence < 1 || nextSequence > MAX_SEQUENCE) {
      throw new IllegalArgumentException("nextSequence=" + nextSequence + " is outside 1..2^61");
    }
    return nextSequence;
  }
}
