package io.gridcast.grid.client;

import io.gridcast.client.EventListener;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.protocol.Event;

/**
 * Receives the decoded events of an outbox or of the alarm stream. A gap in the alarms ends the
 * subscription unless {@link #onGap} is overridden.
 */
public interface GridEventListener extends EventListener {
  /** An event on which 3 members agree, and which has not expired. */
  void onGridEvent(Event event, GridEvent content);

  /** An event of another topic, from an application that extends the grid's. It is skipped. */
  default void onOtherTopic(Event event) {}

  @Override
  default void onEvent(Event event) {
    GridEvent content = GridEvent.decodeIfGrid(event.topic(), event.payload());
    if (content != null) {
      onGridEvent(event, content);
    } else {
      onOtherTopic(event);
    }
  }
}
