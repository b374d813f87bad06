package io.gridcast.grid.extension;

import io.gridcast.grid.message.PointId;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A list in an {@link ExtensionManifest}, such as {@code 7, 10-19, "trip"} or {@code *}. */
final class Selector {
  private static final Pattern ITEM =
      Pattern.compile(
          "\\s*(?:\\*|(\\d{1,10})(?:\\s*-\\s*(\\d{1,10}))?|\"([^\"]+)\")\\s*(?:,\\s*|$)");

  private record Range(long first, long last) {}

  private final List<Range> ranges = new ArrayList<>();
  private final List<PointId> names = new ArrayList<>();
  private boolean matchesAll;

  Selector(String key, String text, boolean allowsNames) {
    Matcher item = ITEM.matcher(text);
    for (int index = 0; index < text.length(); index = item.end()) {
      if (!item.region(index, text.length()).lookingAt() || !addItem(item, allowsNames)) {
        throw new IllegalArgumentException(
            key
                + " is invalid at '"
                + text.substring(index)
                + "': expected *, or a comma-separated list of numbers, ascending ranges (10-19)"
                + (allowsNames ? " and names in double quotes" : ""));
      }
    }
  }

  boolean isEmpty() {
    return !matchesAll && ranges.isEmpty() && names.isEmpty();
  }

  boolean containsNumber(int number) {
    for (Range range : ranges) {
      if (range.first <= number && number <= range.last) {
        return true;
      }
    }
    return matchesAll;
  }

  boolean containsPoint(PointId point) {
    return containsNumber(point.number()) || names.contains(point);
  }

  private boolean addItem(Matcher item, boolean allowsNames) {
    if (item.group(3) != null) {
      names.add(PointId.parse(item.group(3)));
      return allowsNames;
    }
    if (item.group(1) == null) {
      matchesAll = true;
      return true;
    }
    long first = Long.parseLong(item.group(1));
    long last = item.group(2) == null ? first : Long.parseLong(item.group(2));
    ranges.add(new Range(first, last));
    return first <= last && last <= Integer.MAX_VALUE;
  }

  List<PointId> listNames() {
    return names;
  }
}
