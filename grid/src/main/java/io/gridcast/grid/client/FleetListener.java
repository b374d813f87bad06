package io.gridcast.grid.client;

/** Receives the events of many groups, one call at a time. If it throws, the subscription ends. */
public interface FleetListener {
  /** {@code cursor} is the position of all groups after {@code event}. */
  void onEvent(FleetEvent event, FleetCursor cursor);

  /** The position has moved without an event: a group has started, or events were excluded. */
  default void onProgress(FleetCursor cursor) {}
}
