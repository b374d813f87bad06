package io.gridcast.json;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.gridcast.base.MalformedDataException;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandClaim;
import io.gridcast.grid.message.CommandResult;
import io.gridcast.grid.message.ConnectionStatus;
import io.gridcast.grid.message.Derivation;
import io.gridcast.grid.message.DisconnectCause;
import io.gridcast.grid.message.GatewayLeaseUpdate;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.GridUpdate;
import io.gridcast.grid.message.HistoryEntry;
import io.gridcast.grid.message.LateUpdate;
import io.gridcast.grid.message.OperatorUpdate;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointListPermission;
import io.gridcast.grid.message.PointListStatus;
import io.gridcast.grid.message.PointState;
import io.gridcast.grid.message.PointType;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.Quality;
import io.gridcast.grid.message.RecordBatch;
import io.gridcast.grid.message.RecordDeletion;
import io.gridcast.grid.message.RecordWrite;
import io.gridcast.grid.message.StandingClaim;
import io.gridcast.grid.message.SubstationPoint;
import io.gridcast.grid.message.SwitchState;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Adds the fields of the grid application's messages to a JSON object, and returns that object. */
public final class GridJson {
  private GridJson() {}

  public static ObjectNode putPointState(ObjectNode json, PointState state) {
    putMeasurement(json, state.point(), state.value(), state.quality(), state.sourceTimeMicros());
    putPointType(json, state.type(), state.value());
    PointListJson.putLabel(json, state.label());
    return json.put("time", Values.formatTime(state.timestampMicros()))
        .put("version", state.version());
  }

  public static ObjectNode putSubstationPoint(ObjectNode json, SubstationPoint point) {
    return putPointState(json.put("substation", point.substation()), point.state());
  }

  public static ObjectNode putHistoryEntry(ObjectNode json, HistoryEntry entry) {
    json.put("sequence", entry.sequence()).put("time", Values.formatTime(entry.timestampMicros()));
    return putGridEvent(json, entry.event());
  }

  public static ObjectNode putGridEvent(ObjectNode json, GridEvent event) {
    if (event instanceof GridEvent.Alarm alarm) {
      putPointUpdate(json, alarm.update());
      putAlarmLabels(json, alarm.disconnectCause(), alarm.possibleRepeat());
      return json.put("type", "alarm")
          .put("substation", alarm.substation())
          .put("version", alarm.version());
    }
    if (event instanceof GridEvent.CommandCompleted completed) {
      return putUpdate(putGridEvent(json, completed.issued()), completed.result());
    }
    if (event instanceof GridEvent.OperatorAction action) {
      return putUpdate(json, action.update()).put("console", action.console());
    }
    if (event instanceof GridEvent.PointListChange change) {
      return putUpdate(json, change.status()).put("sender", change.sender().toString());
    }
    if (event instanceof GridEvent.GatewayNotice) {
      return json.put("type", "gateway_notice");
    }
    GridEvent.CommandIssued issued = (GridEvent.CommandIssued) event;
    putUpdate(json, issued.command()).put("command", issued.commandNumber());
    if (issued.isFromExtension()) {
      json.put("extension", issued.command().operator());
    } else {
      json.put("console", issued.console());
    }
    return json.put("expiry", Values.formatTime(issued.expiryMicros()))
        .put("checksum", issued.computeChecksum());
  }

  public static ObjectNode putUpdate(ObjectNode json, GridUpdate<?> update) {
    // A gateway that is killed or cut off sends nothing, so a follower needs topical_for_ms.
    if (update instanceof PointUpdate point) {
      putPointUpdate(json, point);
      return point.derivation() == null
          ? json
          : json.put("topical_for_ms", point.derivation().topicalMillis());
    }
    if (update instanceof ConnectionStatus status) {
      json.put("type", "gateway_lease").put("action", Values.formatEnum(status.leaseEffect()));
      json.put("connection", status.connectionId());
      return status.leaseEffect() == ConnectionStatus.LeaseEffect.RENEW
          ? json.put("topical_for_ms", status.topicalMillis())
          : json;
    }
    if (update instanceof LateUpdate late) {
      return putPointUpdate(json, late.update())
          .put("type", late.update().alarm() ? "late_alarm" : "late_update");
    }
    if (update instanceof Command command) {
      return putCommand(json, command);
    }
    if (update instanceof OperatorUpdate<?> action) {
      return ControlRoomJson.putUpdate(json, action);
    }
    if (update instanceof PointListStatus status) {
      return PointListJson.putStatus(json, status);
    }
    if (update instanceof PointListPermission permission) {
      return json.put("type", "point_list_permission")
          .put("console", permission.console())
          .put("permitted", permission.isPermitted());
    }
    return putSubstationUpdate(json, update);
  }

  private static ObjectNode putSubstationUpdate(ObjectNode json, GridUpdate<?> update) {
    if (update instanceof CommandClaim claim) {
      return json.put("type", "claim").put("command", claim.commandNumber());
    }
    if (update instanceof StandingClaim claim) {
      return json.put("type", "standing_claim").put("action", Values.formatEnum(claim.action()));
    }
    if (update instanceof CommandResult result) {
      json.put("type", "result").put("command", result.commandNumber());
      if (result.keepsSelection()) {
        json.put("keeps_selection", true);
      }
      return json.put("status", Values.formatEnum(result.status())).put("detail", result.detail());
    }
    if (update instanceof GatewayLeaseUpdate lease) {
      return json.put("type", "gateway_lease").put("action", Values.formatEnum(lease.action()));
    }
    if (update instanceof RecordBatch batch) {
      ArrayNode records = json.put("type", "record_batch").putArray("records");
      for (RecordWrite write : batch.writes()) {
        records.addObject().put("record", write.recordNumber()).put("bytes", write.data().length);
      }
      return json;
    }
    if (update instanceof RecordWrite write) {
      return json.put("type", "record")
          .put("record", write.recordNumber())
          .put("bytes", write.data().length);
    }
    if (update instanceof RecordDeletion deletion) {
      return json.put("type", "record_deletion").put("record", deletion.recordNumber());
    }
    throw new MalformedDataException("the grid application puts no such update in a stream");
  }

  /** Adds opaque bytes as text if they are UTF-8, and otherwise in Base64. */
  public static ObjectNode putMessage(ObjectNode json, byte[] payload) {
    try {
      return json.put(
          "message",
          StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(payload)).toString());
    } catch (CharacterCodingException e) {
      return json.put("message_base64", payload);
    }
  }

  public static ObjectNode putNumber(ObjectNode json, String key, double value) {
    return json.putRawValue(key, new RawValue(Values.formatNumber(value)));
  }

  /** Returns the value as {@code gridcast command} takes it. */
  public static String formatCommandValue(Command command) {
    if (command.type() == Command.Type.STEP) {
      return command.value() > 0 ? "raise" : "lower";
    }
    SwitchState state = command.state();
    return state == null ? Values.formatNumber(command.value()) : Values.formatEnum(state);
  }

  private static ObjectNode putPointUpdate(ObjectNode json, PointUpdate update) {
    putMeasurement(
        json.put("type", "update"),
        update.point(),
        update.value(),
        update.quality(),
        update.sourceTimeMicros());
    putPointType(json, update.type(), update.value());
    PointListJson.putLabel(json, update.label());
    Derivation derivation = update.derivation();
    if (derivation != null && derivation.evidence() != null) {
      json.put("evidence", Values.formatEnum(derivation.evidence()));
    }
    if (derivation != null && derivation.possibleRepeat()) {
      json.put("possible_repeat", true);
    }
    return putAttachment(json.put("alarm", update.alarm()), update.attachment());
  }

  private static ObjectNode putCommand(ObjectNode json, Command command) {
    putPoint(json.put("type", "command").put("substation", command.substation()), command.point());
    json.put("action", Values.formatEnum(command.action()))
        .put("command_type", Values.formatEnum(command.type()));
    PointListJson.putBinding(json, command.binding());
    if (command.type() != Command.Type.STEP && command.state() == null) {
      putNumber(json, "value", command.value());
    } else {
      json.put("value", formatCommandValue(command));
    }
    ControlRoomJson.putOperator(json, command.operator());
    return putAttachment(json, command.attachment());
  }

  public static void putAlarmLabels(
      ObjectNode json, @Nullable DisconnectCause cause, boolean possibleRepeat) {
    if (cause != null) {
      json.put("cause", Values.formatEnum(cause));
    }
    if (possibleRepeat) {
      json.put("possible_repeat", true);
    }
  }

  public static void putMeasurement(
      ObjectNode json, PointId point, double value, Quality quality, long sourceTimeMicros) {
    ArrayNode flags = putNumber(putPoint(json, point), "value", value).putArray("quality");
    quality.getFlags().forEach(flag -> flags.add(Values.formatEnum(flag)));
    if (sourceTimeMicros != 0) {
      json.put("source_time", Values.formatTime(sourceTimeMicros));
    }
  }

  public static void putPointType(ObjectNode json, PointType type, double value) {
    if (type != PointType.UNSPECIFIED) {
      json.put("point_type", Values.formatEnum(type));
    }
    SwitchState state = type.findSwitchState(value);
    if (state != null) {
      json.put("state", Values.formatEnum(state));
    }
  }

  public static ObjectNode putPoint(ObjectNode json, PointId point) {
    return point.hasNumber() ? json.put("point", point.number()) : json.put("point", point.name());
  }

  private static ObjectNode putAttachment(ObjectNode json, byte[] attachment) {
    return attachment.length == 0 ? json : json.put("attachment_base64", attachment);
  }
}
