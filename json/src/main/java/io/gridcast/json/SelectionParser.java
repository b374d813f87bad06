package io.gridcast.json;

import io.gridcast.grid.client.FleetSelection;
import io.gridcast.grid.message.PointFilter;
import io.gridcast.grid.message.PointId;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses what a user selects for {@code watch} or for a stream over HTTP. */
public final class SelectionParser {
  private static final Pattern RANGE = Pattern.compile("([0-9]{1,18})-([0-9]{1,18})");

  private enum StartName {
    NOW,
    OLDEST
  }

  private SelectionParser() {}

  /**
   * A parameter that is null has its default.
   *
   * @param groups {@code all}, or numbers with commas between them
   * @param substations each has numbers with commas between them
   */
  public static FleetSelection parseSelection(
      @Nullable String stream,
      @Nullable String groups,
      List<String> substations,
      List<PointId> points,
      boolean hasSnapshot,
      @Nullable String start) {
    StreamName name =
        stream == null ? StreamName.GROUP : Values.parseEnum("stream", stream, StreamName.values());
    return new FleetSelection(
        name.getId(),
        groups == null ? Set.of() : parseGroups(groups),
        new PointFilter(
            substations.stream()
                .flatMap(text -> parseIndexes("substation", text))
                .distinct()
                .toList(),
            points),
        hasSnapshot,
        start == null
            ? name == StreamName.OUTBOX
            : Values.parseEnum("from", start, StartName.values()) == StartName.OLDEST);
  }

  /**
   * Parses the points of a filter. A list or range is a valid name, which would select nothing, so
   * it is refused unless {@code isExactName}.
   *
   * @param exactNameOption how the user sets {@code isExactName}
   */
  public static List<PointId> parsePoints(
      List<String> texts, boolean isExactName, String exactNameOption) {
    List<PointId> points = texts.stream().map(Values::parsePoint).distinct().toList();
    for (PointId point : points) {
      if (!isExactName && isListOrRange(point.toString())) {
        throw new IllegalArgumentException(
            "point=%s is a list or range; repeat the option for each point, or pass %s if it is one point's name"
                .formatted(Values.quoteText(point.toString()), exactNameOption));
      }
    }
    return points;
  }

  /** Returns the empty set for {@code all}. */
  public static Set<Integer> parseGroups(String text) {
    return Values.cleanText(text).equalsIgnoreCase("all")
        ? Set.of()
        : parseIndexes("group", text).collect(Collectors.toSet());
  }

  public static int parseIndex(String name, String text) {
    String digits = Values.cleanText(text);
    if (!digits.matches("[0-9]{1,10}") || Long.parseLong(digits) > Integer.MAX_VALUE) {
      throw new IllegalArgumentException(
          name + "=" + Values.quoteText(text) + " is not a number from 0 to " + Integer.MAX_VALUE);
    }
    return Integer.parseInt(digits);
  }

  /** Unlike {@link Values#isPointList}, it accepts a name such as 52-1, since no group is asked. */
  private static boolean isListOrRange(String name) {
    Matcher range = RANGE.matcher(name);
    return name.contains(",")
        || (range.matches() && Long.parseLong(range.group(1)) < Long.parseLong(range.group(2)));
  }

  private static Stream<Integer> parseIndexes(String name, String text) {
    return Arrays.stream(text.split(",", -1)).map(index -> parseIndex(name, index));
  }
}
