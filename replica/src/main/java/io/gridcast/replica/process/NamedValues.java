package io.gridcast.replica.process;

import io.gridcast.base.MalformedDataException;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Text values by name, from a command line or a file. Every error names the key and its value. */
final class NamedValues {
  private final Map<String, String> remaining;

  NamedValues(Map<String, String> values) {
    remaining = new TreeMap<>(values);
  }

  /** Returns the value, or null if it is absent or empty. */
  @Nullable String takeOptional(String name) {
    String value = remaining.remove(name);
    return value == null || value.isEmpty() ? null : value;
  }

  <T> T take(String name, Function<String, T> parser) {
    String value = takeOptional(name);
    if (value == null) {
      throw new IllegalArgumentException(name + " is missing");
    }
    try {
      return parser.apply(value);
    } catch (IllegalArgumentException | MalformedDataException e) {
      throw new IllegalArgumentException(name + "=" + value + " is invalid: " + e.getMessage(), e);
    }
  }

  long takeNumber(String name, long min, long max) {
    return take(
        name,
        text -> {
          long value = Long.parseLong(text);
          if (value < min || value > max) {
            throw new IllegalArgumentException("expected " + min + ".." + max);
          }
          return value;
        });
  }

  void rejectUnknown() {
    if (!remaining.isEmpty()) {
      throw new IllegalArgumentException(remaining.keySet().iterator().next() + " is unknown");
    }
  }
}
