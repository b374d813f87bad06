package io.gridcast.client;

import io.gridcast.protocol.Event;
import org.jspecify.annotations.Nullable;

/**
 * Lets a library on top of {@link GroupClient} see which outbox events the program is given. Both
 * notifications run on the listener's thread. One that is a {@link java.util.ServiceLoader}
 * provider also sees the events from before the program first uses that library.
 */
public interface OutboxObserver {
  /** Precedes the listener's {@code onEvent} or {@code onExpired}. */
  void onCallStart(Event event);

  /** Follows that call, also if it throws. */
  void onCallEnd();

  /** Returns the check for a subscription of {@code client}, or null. It must not block. */
  default @Nullable WithdrawalCheck createWithdrawalCheck(GroupClient client) {
    return null;
  }
}
