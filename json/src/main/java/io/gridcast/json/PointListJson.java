package io.gridcast.json;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.gridcast.grid.client.PointListClient;
import io.gridcast.grid.message.AlarmCondition;
import io.gridcast.grid.message.CommandBinding;
import io.gridcast.grid.message.PointDefinition;
import io.gridcast.grid.message.PointLabel;
import io.gridcast.grid.message.PointLimits;
import io.gridcast.grid.message.PointListStatus;
import io.gridcast.grid.message.Pulse;
import org.jspecify.annotations.Nullable;

/** Adds the fields of point lists to a JSON object, and returns that object. */
public final class PointListJson {
  private PointListJson() {}

  /** Leaves out the columns that are empty. */
  public static ObjectNode putDefinition(
      ObjectNode json, PointListClient.Snapshot snapshot, PointDefinition point) {
    json.put("substation", snapshot.substation()).put("revision", snapshot.revision());
    json.put("point", point.address()).put("name", point.name());
    putText(json, "description", point.description()).put("type", point.type().name());
    if (point.type().isNumeric()) {
      GridJson.putNumber(json, "scale", point.scaling().scale());
      GridJson.putNumber(json, "offset", point.scaling().offset());
    }
    putText(json, "unit", point.unit());
    if (point.normalState() != null) {
      json.put("normal_state", Values.formatEnum(point.normalState()));
    }
    PointLimits limits = point.limits();
    putLimit(json, "low_low", limits.lowLow());
    putLimit(json, "low", limits.low());
    putLimit(json, "high", limits.high());
    putLimit(json, "high_high", limits.highHigh());
    if (limits.deadband() != 0) {
      GridJson.putNumber(json, "deadband", limits.deadband());
    }
    putPriority(json, point.priority());
    if (point.feedbackAddress() != null) {
      json.put("feedback", point.feedbackAddress());
    }
    if (point.type().isCommand()) {
      json.put("select_required", point.requiresSelect());
    }
    return putPulse(json, point.pulse());
  }

  static ObjectNode putLabel(ObjectNode json, @Nullable PointLabel label) {
    if (label == null) {
      return json;
    }
    putText(json.put("name", label.name()), "unit", label.unit());
    GridJson.putNumber(json, "raw_value", label.rawValue());
    if (label.condition() != null) {
      json.put("condition", Values.formatEnum(label.condition()));
      json.put("active", label.condition() != AlarmCondition.NORMAL);
    }
    return putPriority(json, label.priority());
  }

  static ObjectNode putBinding(ObjectNode json, @Nullable CommandBinding binding) {
    if (binding == null) {
      return json;
    }
    putText(json.put("name", binding.name()), "unit", binding.unit());
    if (binding.type().isNumeric()) {
      GridJson.putNumber(json, "raw_value", binding.rawValue());
    }
    return putPulse(json, binding.pulse());
  }

  static ObjectNode putStatus(ObjectNode json, PointListStatus status) {
    json.put("type", status.isChanged() ? "point_list" : "point_list_step");
    json.put("substation", status.substation()).put("revision", status.revision());
    return putText(json.put("point_count", status.pointCount()), "operator", status.operator());
  }

  static ObjectNode putText(ObjectNode json, String key, String text) {
    return text.isEmpty() ? json : json.put(key, text);
  }

  private static ObjectNode putPriority(ObjectNode json, int priority) {
    return priority == 0 ? json : json.put("priority", priority);
  }

  private static ObjectNode putPulse(ObjectNode json, Pulse pulse) {
    return pulse == Pulse.DEFAULT ? json : json.put("pulse", Values.formatEnum(pulse));
  }

  private static void putLimit(ObjectNode json, String key, double limit) {
    if (Double.isFinite(limit)) {
      GridJson.putNumber(json, key, limit);
    }
  }
}
