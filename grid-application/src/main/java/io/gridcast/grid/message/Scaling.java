package io.gridcast.grid.message;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;

/** Converts a raw value to {@code raw * scale + offset}, which is in the point's unit. */
public record Scaling(double scale, double offset) implements Encodable {
  public static final Scaling IDENTITY = new Scaling(1, 0);

  private static final double MAX_DENOMINATOR = 1e9;

  public Scaling {
    if (scale == 0 || !Double.isFinite(scale) || !Double.isFinite(offset)) {
      throw new IllegalArgumentException("Scale must not be 0, and Scale and Offset be finite");
    }
  }

  /** With a short decimal scale the result is rounded only once, so 1020 * 0.1 - 40 is 62. */
  public double computeValue(double rawValue) {
    double denominator = findDenominator();
    double value =
        denominator == 1
            ? rawValue * scale + offset
            : (rawValue * Math.rint(scale * denominator) + Math.rint(offset * denominator))
                / denominator;
    return Math.max(-Double.MAX_VALUE, Math.min(Double.MAX_VALUE, value));
  }

  /** The inverse of {@link #computeValue}. The result may be infinite. */
  public double computeRawValue(double value) {
    return (value - offset) / scale;
  }

  @Override
  public void writeTo(Encoder encoder) {
    GridFormat.putDouble(GridFormat.putDouble(encoder, scale), offset);
  }

  static Scaling readFrom(Decoder decoder) {
    return new Scaling(GridFormat.getDouble(decoder), GridFormat.getDouble(decoder));
  }

  /** Returns the lowest power of 10 that makes both factors integers, or else 1. */
  private double findDenominator() {
    for (double power = 1; power <= MAX_DENOMINATOR; power *= 10) {
      if (Math.rint(scale * power) / power == scale
          && Math.rint(offset * power) / power == offset) {
        return power;
      }
    }
    return 1;
  }
}
