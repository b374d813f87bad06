package io.gridcast.cli.grid;

import io.gridcast.cli.csv.PointListWriter;
import io.gridcast.grid.message.ListedPoint;
import io.gridcast.grid.message.PointDefinition;
import io.gridcast.grid.message.PointList;
import io.gridcast.json.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** What an import changes. Points correspond by their addresses. */
final class PointListDifference {
  private final List<String> removals = new ArrayList<>();
  private final List<String> changes = new ArrayList<>();
  private final List<String> additions = new ArrayList<>();
  private final int pointCount;

  PointListDifference(PointList previous, PointList next) {
    pointCount = next.getPointCount();
    for (PointDefinition point : previous.listDefinitions()) {
      if (next.findPoint(point.getPoint()) == null) {
        removals.add(describePoint("remove", point));
      }
    }
    for (PointDefinition point : next.listDefinitions()) {
      ListedPoint earlier = previous.findPoint(point.getPoint());
      if (earlier == null) {
        additions.add(describePoint("add", point));
      } else if (!earlier.definition().equals(point)) {
        changes.add(
            describePoint("change", point)
                + ": "
                + String.join(", ", PointListWriter.listChanges(earlier.definition(), point)));
      }
    }
  }

  /** Returns one line for each point that differs, and the additions last. */
  List<String> listLines() {
    return Stream.of(removals, changes, additions)
        .flatMap(List::stream)
        .map(Values::formatText)
        .toList();
  }

  @Override
  public String toString() {
    return "%s points (%s added, %s changed, %s removed)"
        .formatted(pointCount, additions.size(), changes.size(), removals.size());
  }

  private static String describePoint(String action, PointDefinition point) {
    return action + " " + point.address() + " " + point.name();
  }
}
