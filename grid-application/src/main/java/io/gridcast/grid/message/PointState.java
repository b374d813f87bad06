package io.gridcast.grid.message;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;

/**
 * The last value of a point.
 *
 * @param sourceTimeMicros the device's time since the Unix epoch, or 0 if it gave none
 * @param timestampMicros the agreed time of the last update
 * @param version the number of updates of the point
 */
public record PointState(
    PointId point,
    double value,
    Quality quality,
    long sourceTimeMicros,
    long timestampMicros,
    long version,
    PointType type)
    implements Encodable {
  private static final int NUMBERED_POINT_BYTES = 38;

  /** The encoding that ends with a type. */
  private static final int TYPED_FORMAT_VERSION = 2;

  /** Creates the state of a point with no type. */
  public PointState(
      PointId point,
      double value,
      Quality quality,
      long sourceTimeMicros,
      long timestampMicros,
      long version) {
    this(point, value, quality, sourceTimeMicros, timestampMicros, version, PointType.UNSPECIFIED);
  }

  public static PointState readFrom(Decoder decoder) {
    int formatVersion = decoder.getByte();
    GridFormat.checkRange("formatVersion", formatVersion, GridFormat.VERSION, TYPED_FORMAT_VERSION);
    return new PointState(
        PointId.readFrom(decoder),
        GridFormat.getDouble(decoder),
        new Quality(decoder.getByte()),
        decoder.getCounter(),
        decoder.getCounter(),
        decoder.getCounter(),
        formatVersion == TYPED_FORMAT_VERSION
            ? PointType.readSpecified(decoder)
            : PointType.UNSPECIFIED);
  }

  /**
   * Returns the position of a single or double point, as a {@link Command} takes it.
   *
   * @throws IllegalStateException if the point has another type or none, since 1 is then ambiguous
   */
  public SwitchState getSwitchState() {
    SwitchState state = type.findSwitchState(value);
    if (state == null) {
      throw new IllegalStateException(
          "point="
              + point
              + " has type="
              + type
              + "; use SwitchState.ofSinglePoint or SwitchState.ofDoublePoint");
    }
    return state;
  }

  public PointState withQuality(Quality newQuality) {
    return new PointState(
        point, value, newQuality, sourceTimeMicros, timestampMicros, version, type);
  }

  @Override
  public byte[] encode() {
    return new Encoder(NUMBERED_POINT_BYTES).put(this).toBytes();
  }

  @Override
  public void writeTo(Encoder encoder) {
    boolean typed = type != PointType.UNSPECIFIED;
    encoder.putByte(typed ? TYPED_FORMAT_VERSION : GridFormat.VERSION).put(point);
    GridFormat.putDouble(encoder, value).putByte(quality.bits());
    encoder.putLong(sourceTimeMicros).putLong(timestampMicros).putLong(version);
    if (typed) {
      encoder.putEnum(type);
    }
  }
}
