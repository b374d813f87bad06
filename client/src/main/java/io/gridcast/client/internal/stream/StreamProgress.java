package io.gridcast.client.internal.stream;

import io.gridcast.client.BranchPosition;
import io.gridcast.client.StreamCursor;
import io.gridcast.protocol.Event;
import org.jspecify.annotations.Nullable;

/**
 * The position that one listener has reached in one history. It gives a time and a log entry to the
 * cursors that the listener advances by a number. The listener's calls write it, one at a time.
 */
public final class StreamProgress {
  /** Precedes every event. */
  private static final long MIN_TIMESTAMP_MICROS = StreamCursor.NO_TIMESTAMP + 1;

  private static final ThreadLocal<@Nullable StreamProgress> CURRENT = new ThreadLocal<>();

  private volatile StreamCursor position;

  StreamProgress(StreamCursor start) {
    position = CursorAccess.get().withProgress(start, null);
  }

  /** Returns the listener's position, or null if it has not reached {@code nextSequence}. */
  public @Nullable StreamCursor findPosition(long nextSequence) {
    StreamCursor current = position;
    return nextSequence <= current.nextSequence() ? current : null;
  }

  /**
   * Returns the progress of the listener that this thread is calling, or null unless that follows
   * the stream and history of {@code cursor}.
   */
  public static @Nullable StreamProgress findCurrent(StreamCursor cursor) {
    StreamProgress current = CURRENT.get();
    return current != null
            && CursorChecks.findStreamMismatch(cursor, current.position) == null
            && cursor.historyId().equals(current.position.historyId())
        ? current
        : null;
  }

  /** Runs a {@code call} of the listener, which may advance a cursor that it has parsed. */
  void runCall(Runnable call) {
    StreamProgress outer = CURRENT.get();
    CURRENT.set(this);
    try {
      call.run();
    } finally {
      CURRENT.set(outer);
    }
  }

  synchronized void recordEvent(Event event) {
    position = position.advancePast(event);
  }

  /**
   * A gap names no log entry, so the latest that the client has seen stands for it. The timestamp
   * stays, so that a retained event with a missing number shows a restore of later entries.
   */
  synchronized void recordGap(long nextSequence, BranchPosition lastEntry) {
    long previousMicros = Math.max(MIN_TIMESTAMP_MICROS, position.maxPreviousMicros());
    position =
        CursorAccess.get()
            .withLastEntry(position.withPosition(nextSequence, previousMicros), lastEntry);
  }
}
