package io.gridcast.grid.message;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;

/**
 * The alarm limits of a measurement, or the range of a set point, in the point's unit. An absent
 * limit is infinite.
 *
 * @param deadband how far a value must be back within a limit for its alarm to end
 */
public record PointLimits(double lowLow, double low, double high, double highHigh, double deadband)
    implements Encodable {
  public static final double NO_LOW = Double.NEGATIVE_INFINITY;
  public static final double NO_HIGH = Double.POSITIVE_INFINITY;
  public static final PointLimits NONE = new PointLimits(NO_LOW, NO_LOW, NO_HIGH, NO_HIGH, 0);

  public PointLimits {
    double maxLow = Math.max(lowLow, low);
    double minHigh = Math.min(high, highHigh);
    // Each comparison also fails for NaN.
    if (!(maxLow <= minHigh && maxLow < NO_HIGH && minHigh > NO_LOW)
        || (low != NO_LOW && lowLow > low)
        || (high != NO_HIGH && highHigh < high)) {
      throw new IllegalArgumentException("the limits must ascend: Low low, Low, High, High high");
    }
    if (!(deadband >= 0 && deadband < NO_HIGH && deadband <= minHigh - maxLow)) {
      throw new IllegalArgumentException(
          "Deadband must not be negative, or exceed the distance between the low and high limits");
    }
  }

  public boolean hasLimit() {
    return Math.max(lowLow, low) != NO_LOW || Math.min(high, highHigh) != NO_HIGH;
  }

  /** A value that equals a limit is within it. */
  public AlarmCondition computeCondition(double value, AlarmCondition previous) {
    boolean wasHighHigh = previous == AlarmCondition.HIGH_HIGH;
    boolean wasLowLow = previous == AlarmCondition.LOW_LOW;
    if (exceedsLimit(value, highHigh, wasHighHigh)) {
      return AlarmCondition.HIGH_HIGH;
    }
    if (exceedsLimit(-value, -lowLow, wasLowLow)) {
      return AlarmCondition.LOW_LOW;
    }
    if (exceedsLimit(value, high, wasHighHigh || previous == AlarmCondition.HIGH)) {
      return AlarmCondition.HIGH;
    }
    return exceedsLimit(-value, -low, wasLowLow || previous == AlarmCondition.LOW)
        ? AlarmCondition.LOW
        : AlarmCondition.NORMAL;
  }

  @Override
  public void writeTo(Encoder encoder) {
    for (double value : new double[] {lowLow, low, high, highHigh, deadband}) {
      GridFormat.putDouble(encoder, value);
    }
  }

  static PointLimits readFrom(Decoder decoder) {
    return new PointLimits(
        GridFormat.getDouble(decoder),
        GridFormat.getDouble(decoder),
        GridFormat.getDouble(decoder),
        GridFormat.getDouble(decoder),
        GridFormat.getDouble(decoder));
  }

  private boolean exceedsLimit(double value, double limit, boolean wasExceeded) {
    // The margin covers the rounding of decimals: 49.8 + 0.02 is not the double nearest 49.82.
    return value > limit
        || (wasExceeded && value > limit - deadband + 2 * Math.ulp(Math.abs(value) + deadband));
  }
}
