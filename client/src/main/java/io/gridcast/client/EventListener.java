package io.gridcast.client;

import io.gridcast.protocol.Event;
import io.gridcast.protocol.StreamFilter;
import io.gridcast.wormhole.api.View;

/**
 * Receives a stream. Calls are made one at a time, and cover each sequence number from the start
 * exactly once and in order. By default a discontinuity throws, which ends the subscription.
 */
public interface EventListener {
  /** The first call: the subscription starts at {@code cursor}. */
  default void onStart(StreamCursor cursor) {
    onStart(cursor.nextSequence());
  }

  /** Called by {@link #onStart(StreamCursor)}, for a listener that saves no cursor. */
  default void onStart(long nextSequence) {}

  /** An event on which 3 members agree, and which has not expired. */
  void onEvent(Event event);

  /** An event that may have expired, or is withdrawn. The subscriber must not act on it. */
  default void onExpired(Event event) {}

  /**
   * The stream dropped the events from {@code firstMissing} to {@code nextSequence - 1}.
   *
   * @throws StreamGapException unless it is overridden
   */
  default void onGap(long firstMissing, long nextSequence) {
    throw new StreamGapException(firstMissing, nextSequence);
  }

  /**
   * The cell began another history, which may lack events that were delivered and reuse their
   * sequence numbers. The subscription continues at {@code cursor}, the oldest retained event.
   *
   * @throws HistoryChangedException unless it is overridden
   */
  default void onHistoryChange(StreamCursor cursor) {
    throw new HistoryChangedException(cursor.historyId());
  }

  /** A view, at its position in the group stream. */
  default void onView(Event event, View view) {}

  /** Returns what the replicas apply to a shared stream. It is read once, by {@code subscribe}. */
  default StreamFilter getFilter() {
    return StreamFilter.ALL;
  }

  /**
   * Returns whether outbox events wait for their {@link WithdrawalCheck}. A listener that asks the
   * group before it acts, as by a claim, does not need it. It is read once, by {@code subscribe}.
   */
  default boolean needsWithdrawalCheck() {
    return true;
  }

  /** One of the few events that the filter excludes and the replicas send, to advance a cursor. */
  default void onExcluded(Event event) {}

  /**
   * The filter excludes the events up to {@code nextSequence - 1}. That is no position to save, and
   * after a reconnection later calls may cover these numbers again.
   */
  default void onSkip(long nextSequence) {}
}
