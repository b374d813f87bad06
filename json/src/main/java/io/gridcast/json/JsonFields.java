package io.gridcast.json;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.gridcast.grid.message.PointId;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.List;
import java.util.Map;

/**
 * Reads a user's JSON. A key with the value null counts as absent. Each method throws {@link
 * IllegalArgumentException} with the cause.
 */
public final class JsonFields {
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          // Stripping would give an integer an exponent, with which it may be rounded.
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .build();

  private JsonFields() {}

  public static JsonNode parseJson(String line) {
    try {
      return MAPPER.readTree(line);
    } catch (JsonProcessingException e) {
      // The rest of Jackson's message is about its own features and classes.
      String cause =
          e.getOriginalMessage().split(": enable `| \\(start marker| \\(bound as|\\R", 2)[0];
      throw new IllegalArgumentException("invalid JSON: " + cause.replaceAll("\\p{Cc}", "?"), e);
    }
  }

  public static PointId getPoint(JsonNode json) {
    JsonNode point = getRequired(json, "point");
    if (!point.isTextual() && !(point.isIntegralNumber() && point.asDouble() >= 0)) {
      throw createTypeError("point", point, "a non-negative integer or a string");
    }
    return Values.parsePoint(point.asText());
  }

  /** Returns the text of a number or a string. */
  public static String getScalarText(JsonNode json, String key) {
    JsonNode value = getRequired(json, key);
    return value.isValueNode() ? value.asText() : value.toString();
  }

  public static void checkKeys(JsonNode json, String... keys) {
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

  public static JsonNode getRequired(JsonNode json, String key) {
    if (!json.hasNonNull(key)) {
      throw new IllegalArgumentException("missing key '" + key + "'");
    }
    return json.get(key);
  }

  public static String getText(JsonNode json, String key) {
    JsonNode node = getRequired(json, key);
    if (!node.isTextual() || !StandardCharsets.UTF_8.newEncoder().canEncode(node.textValue())) {
      throw createTypeError(key, node, "a string of valid Unicode");
    }
    return node.textValue();
  }

  public static long getInteger(JsonNode json, String key) {
    JsonNode node = getRequired(json, key);
    if (!node.isIntegralNumber() || !node.canConvertToLong()) {
      throw createTypeError(key, node, "an integer");
    }
    return node.longValue();
  }

  public static boolean getBoolean(JsonNode json, String key) {
    JsonNode node = getRequired(json, key);
    if (!node.isBoolean()) {
      throw createTypeError(key, node, "true or false");
    }
    return node.booleanValue();
  }

  public static byte[] getBase64(JsonNode json, String key) {
    String text = getText(json, key);
    try {
      return Base64.getDecoder().decode(text);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(key + " is not Base64: " + e.getMessage(), e);
    }
  }

  public static IllegalArgumentException createTypeError(
      String key, JsonNode node, String expected) {
    return new IllegalArgumentException(
        key + "=" + Values.quoteText(node.toString()) + " is not " + expected);
  }
}
