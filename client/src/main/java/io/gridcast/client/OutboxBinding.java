package io.gridcast.client;

import io.gridcast.client.RangeAcknowledger.Range;
import io.gridcast.protocol.Event;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a client's outbox listeners have been given, which tells the event that a message means by a
 * number. It is thread-safe.
 */
final class OutboxBinding {
  /** The position after the event of the last call. */
  record Position(StreamCursor cursor, int historyNumber) {
    SendOptions bindOptions(SendOptions options) {
      return options.withHistoryId(cursor.historyId()).withHistoryNumber(historyNumber);
    }
  }

  private final OutboxObservers observers;
  private volatile @Nullable Position position;

  // Guarded by this. The numbers in (min, max] that the program has not yet passed to
  // resolveSequence: those that a listener was given in this history, and in earlier ones.
  private long minPendingSequence;
  private long minStaleSequence;
  private long maxStaleSequence;

  OutboxBinding(OutboxObservers observers) {
    this.observers = observers;
  }

  /** Returns null before the first listener's start. */
  @Nullable Position findPosition() {
    return position;
  }

  <T extends OutboxObserver> T getObserver(Class<T> type, Supplier<T> factory) {
    return observers.getObserver(type, factory);
  }

  synchronized void startAt(StreamCursor cursor, int historyNumber) {
    Position previous = position;
    if (previous != null && previous.historyNumber != historyNumber) {
      long lastSequence = previous.cursor.nextSequence() - 1;
      if (minStaleSequence >= maxStaleSequence) {
        minStaleSequence = minPendingSequence;
        maxStaleSequence = lastSequence;
      } else {
        minStaleSequence = Math.min(minStaleSequence, minPendingSequence);
        maxStaleSequence = Math.max(maxStaleSequence, lastSequence);
      }
      minPendingSequence = 0;
    }
    position = new Position(cursor, historyNumber);
  }

  /** Passes the events that the calling thread means by {@code sequence} to {@code submitter}. */
  <T> T resolveSequence(long sequence, BiFunction<Range, SendOptions, T> submitter) {
    Position current;
    Range range;
    synchronized (this) {
      current = position;
      if (!observers.isInCall() && sequence > minStaleSequence && sequence <= maxStaleSequence) {
        minStaleSequence = sequence;
        range = Range.createUnverified(sequence, "the listener was given it before the change");
      } else if (current == null || sequence >= current.cursor.nextSequence()) {
        range =
            Range.createUnverified(sequence, "no outbox listener of this client has reached it");
      } else {
        minPendingSequence = Math.max(minPendingSequence, sequence);
        StreamCursor cursor = current.cursor;
        range =
            Range.createHandled(
                cursor.withPosition(sequence + 1, cursor.maxPreviousMicros()).withFirstSequence(1));
      }
    }
    return submitter.apply(
        range,
        current == null
            ? SendOptions.DEFAULT.withHistoryNumber(1)
            : current.bindOptions(SendOptions.DEFAULT));
  }

  /** Runs the listener's {@code call} for {@code event}. */
  void runCall(Event event, Runnable call) {
    synchronized (this) {
      Position previous = Objects.requireNonNull(position);
      position = new Position(previous.cursor.advancePast(event), previous.historyNumber);
    }
    observers.runCall(event, call);
  }
}
