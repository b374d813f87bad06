package io.gridcast.bench.workload;

import io.gridcast.grid.message.AlarmCondition;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.GridUpdate;
import io.gridcast.grid.message.IecType;
import io.gridcast.grid.message.PointDefinition;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointLabel;
import io.gridcast.grid.message.PointLimits;
import io.gridcast.grid.message.PointList;
import io.gridcast.grid.message.PointState;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.Pulse;
import io.gridcast.grid.message.Scaling;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The point list of each substation with {@code point_lists}. Each of the workload's points is a
 * scaled measurement with limits that it never reaches, and has a command with a position.
 */
public final class WorkloadPointList {
  public static final int MAX_MEASUREMENT_COUNT = PointList.MAX_POINT_COUNT / 3;
  public static final int FIRST_COMMAND_ADDRESS = 100_000;

  private static final int FIRST_POSITION_ADDRESS = 200_000;
  private static final double SCALE = 0.5;
  private static final String UNIT = "kV";
  private static final int PRIORITY = 2;
  private static final PointLimits LIMITS = new PointLimits(-2, -1, 1e15, 2e15, 0.5);

  private WorkloadPointList() {}

  public static PointList createList(int measurementCount) {
    List<PointDefinition> definitions = new ArrayList<>();
    for (int index = 0; index < measurementCount; index++) {
      int position = FIRST_POSITION_ADDRESS + index;
      int command = FIRST_COMMAND_ADDRESS + index;
      definitions.add(
          new PointDefinition(
              index,
              getName(index),
              "110 kV busbar voltage of feeder bay " + index,
              IecType.M_ME_NC_1,
              new Scaling(SCALE, 0),
              UNIT,
              null,
              LIMITS,
              PRIORITY,
              null,
              false,
              Pulse.DEFAULT));
      definitions.add(new PointDefinition(position, getName(position), IecType.M_DP_TB_1));
      definitions.add(
          new PointDefinition(
              command,
              getName(command),
              "",
              IecType.C_SC_NA_1,
              Scaling.IDENTITY,
              "",
              null,
              PointLimits.NONE,
              0,
              position,
              false,
              Pulse.SHORT));
    }
    return new PointList(definitions);
  }

  /**
   * Returns a message as its client sent it. One with a wrong label stays as it is, and differs.
   */
  public static GridUpdate<?> removeLabel(GridUpdate<?> update) {
    if (update instanceof PointUpdate point
        && hasLabel(point.point(), point.value(), point.label())) {
      return new PointUpdate(
          point.point(),
          point.value() / SCALE,
          point.quality(),
          point.sourceTimeMicros(),
          point.alarm(),
          point.attachment());
    }
    if (update instanceof Command command
        && command.binding() != null
        && command.binding().name().equals(getName(command.point().number()))
        && command.binding().rawValue() == command.value()) {
      return command.withBinding(command.point(), command.type(), null);
    }
    return update;
  }

  /** The same for a point that was read. */
  public static PointState removeLabel(PointState state) {
    return hasLabel(state.point(), state.value(), state.label())
        ? new PointState(
            state.point(),
            state.value() / SCALE,
            state.quality(),
            state.sourceTimeMicros(),
            state.timestampMicros(),
            state.version())
        : state;
  }

  private static boolean hasLabel(PointId point, double value, @Nullable PointLabel label) {
    return label != null
        && label.name().equals(getName(point.number()))
        && label.unit().equals(UNIT)
        && label.rawValue() * SCALE == value
        && label.priority() == PRIORITY
        && (label.condition() == null || label.condition() == AlarmCondition.NORMAL);
  }

  private static String getName(int address) {
    return "E01.BAY.P" + address;
  }
}
