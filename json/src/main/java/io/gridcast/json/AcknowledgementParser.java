package io.gridcast.json;

import com.fasterxml.jackson.databind.JsonNode;
import io.gridcast.grid.message.AlarmAcknowledgement;

/** Reads which occurrence of an alarm an operator has seen. */
public final class AcknowledgementParser {
  private AcknowledgementParser() {}

  /** Ignores other keys, so that {@code json} can be an entry of the alarm list. */
  public static AlarmAcknowledgement parseEntry(JsonNode json, String operator) {
    if (!json.isObject()) {
      throw JsonFields.createTypeError("alarm", json, "a JSON object");
    }
    return new AlarmAcknowledgement(
        SelectionParser.parseIndex("substation", JsonFields.getScalarText(json, "substation")),
        JsonFields.getPoint(json),
        JsonFields.getInteger(json, "occurrence"),
        0,
        operator);
  }
}
