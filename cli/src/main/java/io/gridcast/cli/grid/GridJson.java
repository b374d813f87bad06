package io.gridcast.cli.grid;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandClaim;
import io.gridcast.grid.message.CommandResult;
import io.gridcast.grid.message.GatewayLeaseState;
import io.gridcast.grid.message.GatewayLeaseUpdate;
import io.gridcast.grid.message.GatewayOrigin;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridUpdate;
import io.gridcast.grid.message.LateAlarm;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointState;
import io.gridcast.grid.message.PointType;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.Quality;
import io.gridcast.grid.message.RecordDeletion;
import io.gridcast.grid.message.RecordWrite;
import io.gridcast.grid.message.SwitchState;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;

/** Adds the fields of the grid application's messages to a JSON object, and returns that object. */
final class GridJson {
  private GridJson() {}

  static ObjectNode putPointState(ObjectNode json, PointState state) {
    putMeasurement(json, state.point(), state.value(), state.quality(), state.sourceTimeMicros());
    putPointType(json, state.type(), state.value());
    return json.put("time", Values.formatTime(state.timestampMicros()))
        .put("version", state.version());
  }

  static ObjectNode putGridEvent(ObjectNode json, GridEvent event) {
    if (event instanceof GridEvent.Alarm alarm) {
      putUpdate(json, alarm.update());
      if (alarm.possibleRepeat()) {
        json.put("possible_repeat", true);
      }
      return json.put("type", "alarm")
          .put("substation", alarm.substation())
          .put("version", alarm.version());
    }
    if (event instanceof GridEvent.CommandCompleted completed) {
      return putUpdate(putGridEvent(json, completed.issued()), completed.result());
    }
    if (event instanceof GridEvent.GatewayNotice) {
      return json.put("type", "gateway_notice");
    }
    GridEvent.CommandIssued issued = (GridEvent.CommandIssued) event;
    putUpdate(json, issued.command())
        .put("command", issued.commandNumber())
        .put("console", issued.console());
    return json.put("expiry", Values.formatTime(issued.expiryMicros()))
        .put("checksum", issued.computeChecksum());
  }

  static ObjectNode putUpdate(ObjectNode json, GridUpdate<?> update) {
    putUpdateFields(json, update);
    // A gateway that is killed or cut off sends nothing, so a follower needs the timeout.
    return GatewayLeaseState.extendsLease(update)
        ? json.put("topical_for_ms", GatewayLeaseState.TOPICAL_DURATION_MICROS / 1000)
        : json;
  }

  private static ObjectNode putUpdateFields(ObjectNode json, GridUpdate<?> update) {
    if (update instanceof PointUpdate point) {
      putMeasurement(
          json.put("type", "update"),
          point.point(),
          point.value(),
          point.quality(),
          point.sourceTimeMicros());
      putPointType(json, point.type(), point.value());
      if (point.origin() != null && point.origin().kind() == GatewayOrigin.Kind.POSSIBLE_REPEAT) {
        json.put("possible_repeat", true);
      }
      return putAttachment(json.put("alarm", point.alarm()), point.attachment());
    }
    if (update instanceof LateAlarm alarm) {
      return putUpdateFields(json, alarm.update())
          .put("type", "late_alarm")
          .put("possible_repeat", true);
    }
    if (update instanceof Command command) {
      return putCommand(json, command);
    }
    if (update instanceof CommandClaim claim) {
      return json.put("type", "claim").put("command", claim.commandNumber());
    }
    if (update instanceof CommandResult result) {
      json.put("type", "result").put("command", result.commandNumber());
      return json.put("status", Values.formatEnum(result.status())).put("detail", result.detail());
    }
    if (update instanceof GatewayLeaseUpdate lease) {
      return json.put("type", "gateway_lease").put("action", Values.formatEnum(lease.action()));
    }
    if (update instanceof RecordWrite write) {
      return json.put("type", "record")
          .put("record", write.recordNumber())
          .put("bytes", write.data().length);
    }
    return json.put("type", "record_deletion")
        .put("record", ((RecordDeletion) update).recordNumber());
  }

  /** Adds opaque bytes as text if they are UTF-8, and otherwise in Base64. */
  static ObjectNode putMessage(ObjectNode json, byte[] payload) {
    try {
      return json.put(
          "message",
          StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(payload)).toString());
    } catch (CharacterCodingException e) {
      return json.put("message_base64", payload);
    }
  }

  static ObjectNode putNumber(ObjectNode json, String key, double value) {
    return json.putRawValue(key, new RawValue(Values.formatNumber(value)));
  }

  private static ObjectNode putCommand(ObjectNode json, Command command) {
    putPoint(json.put("type", "command").put("substation", command.substation()), command.point());
    json.put("action", Values.formatEnum(command.action()))
        .put("command_type", Values.formatEnum(command.type()));
    if (command.state() == null) {
      putNumber(json, "value", command.value());
    } else {
      json.put("value", Values.formatEnum(command.state()));
    }
    return putAttachment(json, command.attachment());
  }

  private static void putMeasurement(
      ObjectNode json, PointId point, double value, Quality quality, long sourceTimeMicros) {
    ArrayNode flags = putNumber(putPoint(json, point), "value", value).putArray("quality");
    quality.getFlags().forEach(flag -> flags.add(Values.formatEnum(flag)));
    if (sourceTimeMicros != 0) {
      json.put("source_time", Values.formatTime(sourceTimeMicros));
    }
  }

  private static void putPointType(ObjectNode json, PointType type, double value) {
    if (type != PointType.UNSPECIFIED) {
      json.put("point_type", Values.formatEnum(type));
    }
    SwitchState state = type.findSwitchState(value);
    if (state != null) {
      json.put("state", Values.formatEnum(state));
    }
  }

  private static ObjectNode putPoint(ObjectNode json, PointId point) {
    return point.hasNumber() ? json.put("point", point.number()) : json.put("point", point.name());
  }

  private static ObjectNode putAttachment(ObjectNode json, byte[] attachment) {
    return attachment.length == 0 ? json : json.put("attachment_base64", attachment);
  }
}
