package io.gridcast.cli.grid;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.gridcast.grid.message.CommandClaim;
import io.gridcast.grid.message.CommandResult;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.Quality;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;

/** Parses one input line of {@code publish}. A key with the value null counts as absent. */
final class PublicationParser {
  private final JsonMapper mapper =
      JsonMapper.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          // Stripping would give an integer an exponent, with which it may be rounded.
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .build();

  /** Throws {@link IllegalArgumentException} with the cause if the line is invalid. */
  Publication parseLine(String line) {
    JsonNode json = parseJson(line);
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

  private JsonNode parseJson(String line) {
    try {
      return mapper.readTree(line);
    } catch (JsonProcessingException e) {
      // The rest of Jackson's message is about its own features and classes.
      String cause =
          e.getOriginalMessage().split(": enable `| \\(start marker| \\(bound as|\\R", 2)[0];
      throw new IllegalArgumentException("invalid JSON: " + cause.replaceAll("\\p{Cc}", "?"), e);
    }
  }

  private static PointUpdate parsePointUpdate(JsonNode json) {
    JsonNode point = getRequired(json, "point");
    if (!point.isTextual() && !(point.isIntegralNumber() && point.asDouble() >= 0)) {
      throw createTypeError("point", point, "a non-negative integer or a string");
    }
    JsonNode value = getRequired(json, "value");
    JsonNode alarm = json.path("alarm");
    if (json.hasNonNull("alarm") && !alarm.isBoolean()) {
      throw createTypeError("alarm", alarm, "true or false");
    }
    return new PointUpdate(
        Values.parsePoint(point.asText()),
        Values.parseNumber(value.isValueNode() ? value.asText() : value.toString()),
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

  private static void checkKeys(JsonNode json, String... keys) {
    List<String> allowedKeys = List.of(keys);
    for (Map.Entry<String, JsonNode> property : json.properties()) {
      if (!allowedKeys.contains(property.getKey())) {
        throw new IllegalArgumentException(
            "unknown key "
                + Values.quoteText(property.getKey())
                + "; expected one of "
                + allowedKeys);
      }
    }
  }

  private static JsonNode getRequired(JsonNode json, String key) {
    if (!json.hasNonNull(key)) {
      throw new IllegalArgumentException("missing key '" + key + "'");
    }
    return json.get(key);
  }

  private static String getText(JsonNode json, String key) {
    JsonNode node = getRequired(json, key);
    if (!node.isTextual() || !StandardCharsets.UTF_8.newEncoder().canEncode(node.textValue())) {
      throw createTypeError(key, node, "a string of valid Unicode");
    }
    return node.textValue();
  }

  private static long getInteger(JsonNode json, String key) {
    JsonNode node = getRequired(json, key);
    if (!node.isIntegralNumber() || !node.canConvertToLong()) {
      throw createTypeError(key, node, "an integer");
    }
    return node.longValue();
  }

  private static byte[] getBase64(JsonNode json, String key) {
    String text = getText(json, key);
    try {
      return Base64.getDecoder().decode(text);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(key + " is not Base64: " + e.getMessage(), e);
    }
  }

  private static IllegalArgumentException createTypeError(
      String key, JsonNode node, String expected) {
    return new IllegalArgumentException(
        key + "=" + Values.quoteText(node.toString()) + " is not " + expected);
  }
}
