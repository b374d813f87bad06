package io.gridcast.cli.grid;

import com.fasterxml.jackson.databind.JsonNode;
import io.gridcast.api.ClientId;
import io.gridcast.api.Role;
import io.gridcast.protocol.Event;
import org.jspecify.annotations.Nullable;

/** Selects the events that {@code watch} prints. A component that is null excludes nothing. */
record EventFilter(@Nullable String topic, @Nullable Integer substation) {
  static final EventFilter NONE = new EventFilter(null, null);

  /** {@code line} is the event as it would be printed. */
  boolean acceptsEvent(Event event, JsonNode line) {
    return (topic == null || topic.equals(event.topic()))
        && (substation == null || !concernsOtherSubstation(event.sender(), line, substation));
  }

  private static boolean concernsOtherSubstation(
      @Nullable ClientId sender, JsonNode line, int substation) {
    if (line.has("substation")) {
      return line.get("substation").intValue() != substation;
    }
    return sender != null && sender.role() == Role.SUBSTATION && sender.index() != substation;
  }
}
