package io.gridcast.grid.client;

import java.util.function.UnaryOperator;

/** Receives the events of many groups, one call at a time. If it throws, the subscription ends. */
public interface FleetListener {
  /**
   * The first call. A listener that queues events passes each through {@code revalidator} directly
   * before it acts on it, which marks a change that may have expired meanwhile. That is
   * thread-safe. For an outbox command it can wait until the group has said whether its console is
   * revoked, so it must not run on the callback executor, and it throws if the subscription ends
   * first.
   */
  default void onSubscribe(UnaryOperator<FleetEvent> revalidator) {}

  /** {@code cursor} is the position of all groups after {@code event}. */
  void onEvent(FleetEvent event, FleetCursor cursor);

  /** The position has moved without an event: a group has started, or events were excluded. */
  default void onProgress(FleetCursor cursor) {}
}
