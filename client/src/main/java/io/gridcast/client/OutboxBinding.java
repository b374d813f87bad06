package io.gridcast.client;

import io.gridcast.protocol.Event;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a client's outbox listeners have been given, which tells the event that a message means by a
 * number. It is thread-safe.
 */
final class OutboxBinding {
  /**
   * The position after the event of the last call.
   *
   * @param followsChange whether a listener was given a position of an earlier history
   */
  record Position(StreamCursor cursor, int historyNumber, boolean followsChange) {
    SendOptions bindOptions(SendOptions options) {
      return options.withHistoryId(cursor.historyId()).withHistoryNumber(historyNumber);
    }
  }

  private final Map<Class<?>, OutboxObserver> observers = new ConcurrentHashMap<>();
  private volatile @Nullable Position position;

  /** Returns null before the first listener's start. */
  @Nullable Position findPosition() {
    return position;
  }

  <T extends OutboxObserver> T getObserver(Class<T> type, Supplier<T> factory) {
    return type.cast(observers.computeIfAbsent(type, unused -> factory.get()));
  }

  synchronized void startAt(StreamCursor cursor, int historyNumber) {
    Position previous = position;
    position =
        new Position(
            cursor,
            historyNumber,
            previous != null
                && (previous.followsChange || previous.historyNumber != historyNumber));
  }

  /** Runs the listener's {@code call} for {@code event}. */
  void runCall(Event event, Runnable call) {
    synchronized (this) {
      Position previous = Objects.requireNonNull(position);
      position =
          new Position(
              previous.cursor.advancePast(event), previous.historyNumber, previous.followsChange);
    }
    observers.values().forEach(observer -> observer.onCallStart(event));
    try {
      call.run();
    } finally {
      observers.values().forEach(OutboxObserver::onCallEnd);
    }
  }
}
