package io.gridcast.cli.grid;

import io.gridcast.cli.csv.PointListWriter;
import io.gridcast.grid.message.ListedPoint;
import io.gridcast.grid.message.PointDefinition;
import io.gridcast.grid.message.PointList;
import io.gridcast.json.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** What an import changes. Points correspond by their addresses. */
final class PointListDifference {
  private final List<PointDefinition> removals = new ArrayList<>();
  private final List<PointDefinition> changes = new ArrayList<>();
  private final List<PointDefinition> additions = new ArrayList<>();
  private final PointList previous;
  private final int pointCount;

  PointListDifference(PointList previous, PointList next) {
    this.previous = previous;
    pointCount = next.getPointCount();
    for (PointDefinition point : previous.listDefinitions()) {
      if (next.findPoint(point.getPoint()) == null) {
        removals.add(point);
      }
    }
    for (PointDefinition point : next.listDefinitions()) {
      ListedPoint earlier = previous.findPoint(point.getPoint());
      if (earlier == null) {
        additions.add(point);
      } else if (!earlier.definition().equals(point)) {
        changes.add(point);
      }
    }
  }

  /** Returns one line for each point that differs, and the additions last. */
  Stream<String> streamLines() {
    return Stream.of(
            removals.stream().map(point -> describePoint("remove", point)),
            changes.stream().map(this::describeChange),
            additions.stream().map(point -> describePoint("add", point)))
        .flatMap(lines -> lines)
        .map(Values::formatText);
  }

  private String describeChange(PointDefinition point) {
    PointDefinition earlier =
        Objects.requireNonNull(previous.findPoint(point.getPoint())).definition();
    return describePoint("change", point)
        + ": "
        + String.join(", ", PointListWriter.listChanges(earlier, point));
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
