package io.gridcast.http;

import com.fasterxml.jackson.databind.JsonNode;
import io.gridcast.json.JsonFields;
import io.gridcast.json.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.eclipse.jetty.http.HttpStatus;

/** Reads the fields that several requests have. */
final class RequestFields {
  private RequestFields() {}

  /** Parses all elements first, so that an invalid one keeps the others from being sent. */
  static <T> List<T> parseElements(
      JsonNode array, String countName, int maxCount, Function<JsonNode, T> parser) {
    if (array.size() > maxCount) {
      throw new Refusal(
          HttpStatus.PAYLOAD_TOO_LARGE_413,
          countName + "=" + array.size() + " exceeds " + maxCount);
    }
    List<T> elements = new ArrayList<>();
    try {
      array.forEach(element -> elements.add(parser.apply(element)));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "nothing was sent: the element at index="
              + elements.size()
              + " is invalid: "
              + e.getMessage(),
          e);
    }
    return elements;
  }

  static int parseMillis(JsonNode body, String key, int defaultMillis, long maxMillis) {
    return body.hasNonNull(key)
        ? (int)
            Values.parseSeconds(
                    key,
                    Values.parseNumber(JsonFields.getScalarText(body, key)),
                    maxMillis / 1000.0)
                .toMillis()
        : defaultMillis;
  }

  static String parseOperator(JsonNode body) {
    return body.hasNonNull("operator")
        ? Values.parseText("operator", JsonFields.getText(body, "operator"))
        : "";
  }

  static String parseQueryOperator(Exchange exchange) {
    exchange.parseObject(); // An operator in the body would otherwise be lost.
    String name = exchange.findQueryValue("operator");
    return name == null ? "" : Values.parseText("operator", name);
  }
}
