package io.gridcast.json;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.gridcast.grid.message.Actor;
import io.gridcast.grid.message.AlarmAcknowledgement;
import io.gridcast.grid.message.AlarmEntry;
import io.gridcast.grid.message.AlarmShelving;
import io.gridcast.grid.message.CommandCancellation;
import io.gridcast.grid.message.CommandState;
import io.gridcast.grid.message.OperatorUpdate;
import io.gridcast.grid.message.Tag;
import io.gridcast.grid.message.TagClear;
import io.gridcast.grid.message.TagSet;

/** Adds the fields of tags, alarm entries and operator actions to a JSON object, and returns it. */
public final class ControlRoomJson {
  private ControlRoomJson() {}

  public static ObjectNode putTag(ObjectNode json, Tag tag) {
    GridJson.putPoint(json.put("substation", tag.substation()), tag.point());
    PointListJson.putText(json, "name", tag.name());
    json.put("tag", tag.number()).put("reason", tag.reason());
    return putActor(json, tag.setBy()).put("time", Values.formatTime(tag.timestampMicros()));
  }

  public static ObjectNode putAlarmEntry(ObjectNode json, AlarmEntry entry) {
    AlarmEntry.Occurrence last = entry.lastOccurrence();
    json.put("substation", entry.substation());
    GridJson.putMeasurement(
        json, entry.point(), last.value(), last.quality(), last.sourceTimeMicros());
    GridJson.putPointType(json, last.type(), last.value());
    PointListJson.putLabel(json, entry.label());
    json.put("time", Values.formatTime(last.timestampMicros())).put("occurrence", last.number());
    GridJson.putAlarmLabels(json, last.disconnectCause(), last.possibleRepeat());
    json.put("active", entry.isActive()).put("acknowledged", entry.isAcknowledged());
    if (entry.acknowledgedBy() != null) {
      json.put("acknowledged_occurrence", entry.acknowledgedOccurrence());
      putActor(json.putObject("acknowledged_by"), entry.acknowledgedBy());
    }
    json.put("shelved", entry.isShelved());
    if (entry.shelving() != null) {
      json.put("shelved_until", Values.formatTime(entry.shelving().endMicros()));
      putActor(json.putObject("shelved_by"), entry.shelving().shelvedBy());
    }
    return json;
  }

  public static ObjectNode putPendingCommand(ObjectNode json, CommandState command) {
    return GridJson.putGridEvent(json, command.issued()).put("claimed", command.claimed());
  }

  public static ObjectNode putUpdate(ObjectNode json, OperatorUpdate<?> update) {
    if (update instanceof TagSet set) {
      json.put("type", "tag_set").put("reason", set.reason());
    } else if (update instanceof TagClear clear) {
      json.put("type", "tag_clear").put("tag", clear.tagNumber()).put("reason", clear.reason());
    } else if (update instanceof CommandCancellation cancellation) {
      json.put("type", "command_cancellation").put("command", cancellation.commandNumber());
    } else if (update instanceof AlarmAcknowledgement acknowledgement) {
      json.put("type", "alarm_acknowledgement")
          .put("occurrence", acknowledgement.occurrenceNumber());
    } else {
      json.put("type", "alarm_shelving")
          .put("duration_ms", ((AlarmShelving) update).durationMillis());
    }
    GridJson.putPoint(json.put("substation", update.substation()), update.point());
    return putOperator(PointListJson.putText(json, "name", update.name()), update.operator());
  }

  public static ObjectNode putOperator(ObjectNode json, String operator) {
    return operator.isEmpty() ? json : json.put("operator", operator);
  }

  private static ObjectNode putActor(ObjectNode json, Actor actor) {
    return putOperator(json.put("console", actor.console()), actor.operator());
  }
}
