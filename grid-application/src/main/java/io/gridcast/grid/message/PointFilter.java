package io.gridcast.grid.message;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import java.util.List;

/** Selects {@code points} in each of {@code substations}. An empty list excludes nothing. */
public record PointFilter(List<Integer> substations, List<PointId> points) implements Encodable {
  public static final int MAX_VALUE_COUNT = 64;
  public static final PointFilter ALL = new PointFilter(List.of(), List.of());

  public PointFilter {
    GridFormat.checkRange("substationCount", substations.size(), 0, MAX_VALUE_COUNT);
    GridFormat.checkRange("pointCount", points.size(), 0, MAX_VALUE_COUNT);
    substations = List.copyOf(substations);
    points = List.copyOf(points);
    for (int substation : substations) {
      GridFormat.checkIndex("substation", substation);
    }
  }

  public boolean acceptsPoint(int substation, PointId point) {
    return (substations.isEmpty() || substations.contains(substation))
        && (points.isEmpty() || points.contains(point));
  }

  /** Also accepts a listed point by its name. */
  public boolean acceptsState(int substation, PointState state) {
    return acceptsPoint(substation, state.point())
        || (state.label() != null
            && acceptsPoint(substation, new PointId(-1, state.label().name())));
  }

  @Override
  public void writeTo(Encoder encoder) {
    encoder.putInt(substations.size());
    for (int substation : substations) {
      encoder.putInt(substation);
    }
    encoder.putList(points);
  }

  static PointFilter readFrom(Decoder decoder) {
    return new PointFilter(
        decoder.getList(MAX_VALUE_COUNT, GridFormat::getIndex),
        decoder.getList(MAX_VALUE_COUNT, PointId::readFrom));
  }
}
