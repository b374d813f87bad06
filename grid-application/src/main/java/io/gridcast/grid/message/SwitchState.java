package io.gridcast.grid.message;

/**
 * The position of a switch, in points and in commands. Their numbers differ: 1 is on for a single
 * point, and off for a double point. The ordinal is the value of a double point.
 */
public enum SwitchState {
  /** Between the two positions. It cannot be commanded. */
  INTERMEDIATE,
  /** Open. */
  OFF,
  /** Closed. */
  ON,
  /** Both contacts are signalled. It cannot be commanded. */
  INDETERMINATE;

  /** Returns the position that a single point's {@code value} of 0 or 1 represents. */
  public static SwitchState ofSinglePoint(double value) {
    if (value != 0 && value != 1) {
      throw new IllegalArgumentException("the value of a single point or command must be 0 or 1");
    }
    return value == 0 ? OFF : ON;
  }

  /** Returns the position that a double point's {@code value} of 0 to 3 represents. */
  public static SwitchState ofDoublePoint(double value) {
    for (SwitchState state : values()) {
      if (state.ordinal() == value) {
        return state;
      }
    }
    throw new IllegalArgumentException("the value of a double point must be 0, 1, 2 or 3");
  }
}
