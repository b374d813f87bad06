package io.gridcast.json;

import static io.gridcast.json.JsonFields.checkKeys;
import static io.gridcast.json.JsonFields.createTypeError;
import static io.gridcast.json.JsonFields.getBase64;
import static io.gridcast.json.JsonFields.getInteger;
import static io.gridcast.json.JsonFields.getPoint;
import static io.gridcast.json.JsonFields.getScalarText;
import static io.gridcast.json.JsonFields.getText;
import static io.gridcast.json.JsonFields.parseJson;

import com.fasterxml.jackson.databind.JsonNode;
import io.gridcast.grid.message.CommandClaim;
import io.gridcast.grid.message.CommandResult;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.Quality;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** Parses one input line of {@code publish}. A key with the value null counts as absent. */
public final class PublicationParser {
  /** Throws {@link IllegalArgumentException} with the cause if the line is invalid. */
  public Publication parseLine(String line) {
    return parseObject(parseJson(line));
  }

  public static Publication parseObject(JsonNode json) {
    if (json.has("point") || json.has("value")) {
      checkKeys(json, "point", "value", "quality", "source_time", "alarm", "attachment_base64");
      return new Publication.Update(parsePointUpdate(json));
    }
    if (json.has("message")) {
      checkKeys(json, "message");
      return new Publication.Multicast(getText(json, "message").getBytes(StandardCharsets.UTF_8));
    }
    if (json.has("message_base64")) {
      checkKeys(json, "message_base64");
      return new Publication.Multicast(getBase64(json, "message_base64"));
    }
    if (json.has("claim")) {
      checkKeys(json, "claim", "expiry", "checksum");
      return new Publication.Update(
          new CommandClaim(
              getInteger(json, "claim"), 0, parseExpiry(json), getInteger(json, "checksum")));
    }
    if (json.has("command")) {
      checkKeys(json, "command", "status", "detail", "expiry", "checksum");
      return new Publication.Update(
          new CommandResult(
              getInteger(json, "command"),
              Values.parseEnum("status", getText(json, "status"), CommandResult.Status.values()),
              json.hasNonNull("detail") ? getText(json, "detail") : "",
              parseExpiry(json),
              getInteger(json, "checksum")));
    }
    throw new IllegalArgumentException(
        "expected a JSON object with the key point, message, message_base64, claim or command");
  }

  private static long parseExpiry(JsonNode json) {
    if (!json.hasNonNull("expiry") || !json.hasNonNull("checksum")) {
      throw new IllegalArgumentException(
          "a claim or a result needs the key 'expiry' and the key 'checksum', as watch prints them"
              + " for the command: numbers repeat after a format, a restore or a replay");
    }
    return Values.parseTimeMicros(getText(json, "expiry"));
  }

  private static PointUpdate parsePointUpdate(JsonNode json) {
    PointId point = getPoint(json);
    JsonNode alarm = json.path("alarm");
    if (json.hasNonNull("alarm") && !alarm.isBoolean()) {
      throw createTypeError("alarm", alarm, "true or false");
    }
    return new PointUpdate(
        point,
        Values.parseNumber(getScalarText(json, "value")),
        parseQuality(json.path("quality")),
        json.hasNonNull("source_time") ? Values.parseTimeMicros(getText(json, "source_time")) : 0,
        alarm.booleanValue(),
        json.hasNonNull("attachment_base64") ? getBase64(json, "attachment_base64") : new byte[0]);
  }

  private static Quality parseQuality(JsonNode quality) {
    List<String> names = new ArrayList<>();
    if (quality.isArray()) {
      quality.forEach(flag -> names.add(flag.asText()));
    } else if (!quality.isMissingNode() && !quality.isNull()) {
      names.add(quality.asText());
    }
    return Values.parseQuality(names);
  }
}
