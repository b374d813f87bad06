package io.gridcast.grid.message;

import io.gridcast.base.Decoder;
import io.gridcast.base.MalformedDataException;
import org.jspecify.annotations.Nullable;

/** What a point's value represents. The ordinal is the stored code. */
public enum PointType {
  /** The publisher gave only a number. */
  UNSPECIFIED,
  SINGLE,
  DOUBLE,
  STEP_POSITION,
  BIT_STRING,
  NORMALIZED,
  SCALED,
  FLOAT,
  INTEGRATED_TOTAL,
  PROTECTION_EVENT,
  PROTECTION_START,
  PROTECTION_OUTPUT,
  PACKED_SINGLE;

  /** Returns whether the value changes continuously, so that not every change is reported. */
  public boolean isMeasurement() {
    return this == NORMALIZED || this == SCALED || this == FLOAT || this == INTEGRATED_TOTAL;
  }

  /** Returns whether it is known to be a state or an event, such as a switch's position. */
  public boolean isDiscrete() {
    return this != UNSPECIFIED && !isMeasurement();
  }

  /** Returns the position that {@code value} represents, or null if this is not a switch. */
  public @Nullable SwitchState findSwitchState(double value) {
    if (this == SINGLE) {
      return SwitchState.ofSinglePoint(value);
    }
    return this == DOUBLE ? SwitchState.ofDoublePoint(value) : null;
  }

  /** {@link #UNSPECIFIED} is encoded by omission, so it is refused. */
  static PointType readSpecified(Decoder decoder) {
    PointType type = decoder.getEnum(values());
    if (type == UNSPECIFIED) {
      throw new MalformedDataException("pointType=UNSPECIFIED must be omitted");
    }
    return type;
  }
}
