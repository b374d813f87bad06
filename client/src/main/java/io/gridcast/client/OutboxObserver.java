package io.gridcast.client;

import io.gridcast.protocol.Event;

/**
 * Lets a library on top of {@link GroupClient} see which outbox events the program is given. Both
 * methods run on the listener's thread.
 */
public interface OutboxObserver {
  /** Precedes the listener's {@code onEvent} or {@code onExpired}. */
  void onCallStart(Event event);

  /** Follows that call, also if it throws. */
  void onCallEnd();
}
