package io.gridcast.json;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.gridcast.api.ClientId;
import io.gridcast.api.Role;
import io.gridcast.base.MalformedDataException;
import io.gridcast.grid.client.FleetEvent;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridUpdate;
import io.gridcast.protocol.Event;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.View;

/** Adds the fields of a stream's events to a JSON object, and returns that object. */
public final class EventJson {
  private EventJson() {}

  /**
   * The content of an expired event is left out, so that a consumer cannot act on it by mistake.
   */
  public static ObjectNode putEvent(ObjectNode json, Event event, boolean isExpired) {
    putHeader(json, event);
    return isExpired ? json.put("type", "expired") : putPayload(json, event);
  }

  public static ObjectNode putView(ObjectNode json, Event event, View view) {
    putHeader(json, event).put("type", "view").put("view", view.number());
    ArrayNode slots = json.putArray("slots");
    for (Member member : view.slots()) {
      slots
          .addObject()
          .put("state", Values.formatEnum(member.state()))
          .put("incarnation", member.incarnation());
    }
    return json;
  }

  public static ObjectNode putGap(ObjectNode json, long firstMissing, long nextSequence) {
    json.put("sequence", firstMissing).put("type", "gap");
    return json.put("missing_count", nextSequence - firstMissing);
  }

  public static ObjectNode putFleetEvent(ObjectNode json, FleetEvent event) {
    json.put("group", event.group());
    if (event instanceof FleetEvent.Change change) {
      putEvent(json, change.event(), change.isExpired());
      ClientId sender = change.event().sender();
      return sender == null || sender.role() != Role.SUBSTATION || json.has("substation")
          ? json
          : json.put("substation", sender.index());
    }
    if (event instanceof FleetEvent.Point point) {
      GridJson.putSubstationPoint(json.put("type", "point"), point.point());
      return point.hasDeadline()
          ? json.put("evidence", "snapshot").put("topical_for_ms", point.topicalMillis())
          : json;
    }
    if (event instanceof FleetEvent.ViewChange change) {
      return putView(json, change.event(), change.view());
    }
    if (event instanceof FleetEvent.Gap gap) {
      return putGap(json, gap.firstMissing(), gap.nextSequence());
    }
    if (event instanceof FleetEvent.Unreachable unreachable) {
      return json.put("type", "unreachable").put("reason", unreachable.reason());
    }
    if (event instanceof FleetEvent.Failure failure) {
      return json.put("type", "failure").put("reason", failure.reason());
    }
    if (event instanceof FleetEvent.HistoryChange) {
      return json.put("type", "history_change");
    }
    return json.put("type", event instanceof FleetEvent.Reachable ? "reachable" : "snapshot_end");
  }

  private static ObjectNode putHeader(ObjectNode json, Event event) {
    json.put("sequence", event.sequence()).put("log_index", event.logIndex());
    json.put("time", Values.formatTime(event.timestampMicros()));
    if (!event.topic().isEmpty()) {
      json.put("topic", event.topic());
    }
    return event.sender() == null ? json : json.put("sender", event.sender().toString());
  }

  private static ObjectNode putPayload(ObjectNode json, Event event) {
    try {
      return switch (event.kind()) {
        case UPDATE -> GridJson.putUpdate(json, GridUpdate.decode(event.payload()));
        case APPLICATION -> {
          GridEvent content = GridEvent.decodeIfGrid(event.topic(), event.payload());
          yield content != null
              ? GridJson.putGridEvent(json, content)
              : GridJson.putMessage(json.put("type", "application_event"), event.payload());
        }
        case MULTICAST, VIEW -> GridJson.putMessage(json.put("type", "message"), event.payload());
      };
    } catch (MalformedDataException e) { // The group runs another application.
      String type = event.kind() == Event.Kind.UPDATE ? "application_update" : "application_event";
      return GridJson.putMessage(json.put("type", type), event.payload());
    }
  }
}
