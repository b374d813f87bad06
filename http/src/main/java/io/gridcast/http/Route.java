package io.gridcast.http;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One operation of the OpenAPI description.
 *
 * @param template a path in which a name in braces stands for one segment
 * @param queryNames the query parameters that it takes
 */
record Route(String method, String template, Action action, String... queryNames) {
  /** Sends the response, or throws. */
  interface Action {
    void handleExchange(Exchange exchange) throws IOException, InterruptedException;
  }

  /** Returns the encoded parameters by their names, or null if the path is another route's. */
  @Nullable Map<String, String> matchPath(String[] segments) {
    String[] expected = template.split("/", -1);
    if (expected.length != segments.length) {
      return null;
    }
    Map<String, String> parameters = new HashMap<>();
    for (int index = 0; index < expected.length; index++) {
      if (expected[index].startsWith("{")) {
        parameters.put(expected[index].substring(1, expected[index].length() - 1), segments[index]);
      } else if (!expected[index].equals(segments[index])) {
        return null;
      }
    }
    return parameters;
  }
}
