package io.gridcast.grid.message;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A substation's point list, with unique addresses and names, and valid feedback points. */
public final class PointList {
  public static final int MAX_POINT_COUNT = 65_536;
  public static final PointList EMPTY = new PointList(List.of());

  /** Says that one definition conflicts with another. */
  public static final class ConflictException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    private final int index;

    ConflictException(int index, String message) {
      super(message);
      this.index = index;
    }

    /** Returns the definition's index in the constructor's argument. */
    public int getIndex() {
      return index;
    }
  }

  private final Map<Integer, ListedPoint> points = new TreeMap<>();
  private final Map<String, Integer> addresses = new HashMap<>();

  /** Throws {@link ConflictException} for the first definition that conflicts with another. */
  public PointList(List<PointDefinition> definitions) {
    GridFormat.checkRange("pointCount", definitions.size(), 0, MAX_POINT_COUNT);
    for (int index = 0; index < definitions.size(); index++) {
      PointDefinition definition = definitions.get(index);
      ListedPoint earlier =
          points.put(definition.address(), new ListedPoint(definition, List.of()));
      if (earlier != null) {
        throw new ConflictException(
            index,
            "IOA=" + definition.address() + " is also that of " + earlier.definition().name());
      }
      Integer earlierAddress = addresses.put(definition.name(), definition.address());
      if (earlierAddress != null) {
        throw new ConflictException(
            index, "Name=" + definition.name() + " is also that of IOA=" + earlierAddress);
      }
    }
    for (int index = 0; index < definitions.size(); index++) {
      linkFeedback(index, definitions.get(index));
    }
  }

  public int getPointCount() {
    return points.size();
  }

  /** Returns the definitions in the order of their addresses. */
  public List<PointDefinition> listDefinitions() {
    return points.values().stream().map(ListedPoint::definition).toList();
  }

  /** Finds a point by its address or its name. */
  public @Nullable ListedPoint findPoint(PointId point) {
    Integer address =
        point.hasNumber() ? Integer.valueOf(point.number()) : addresses.get(point.name());
    return address == null ? null : points.get(address);
  }

  private void linkFeedback(int index, PointDefinition command) {
    Integer address = command.feedbackAddress();
    if (address == null) {
      return;
    }
    ListedPoint position = points.get(address);
    if (position == null) {
      throw new ConflictException(index, "Feedback IOA=" + address + " is not in the list");
    }
    try {
      points.put(address, position.withCommand(command));
    } catch (IllegalArgumentException e) {
      throw new ConflictException(index, "Feedback IOA: " + e.getMessage());
    }
  }
}
