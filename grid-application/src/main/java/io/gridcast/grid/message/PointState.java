package io.gridcast.grid.message;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * The last value of a point.
 *
 * @param sourceTimeMicros the device's time since the Unix epoch, or 0 if it gave none
 * @param timestampMicros the agreed time of the last update
 * @param version the number of updates of the point
 * @param label set in the answer to a read if the point is listed; otherwise null
 */
public record PointState(
    PointId point,
    double value,
    Quality quality,
    long sourceTimeMicros,
    long timestampMicros,
    long version,
    PointType type,
    @Nullable PointLabel label)
    implements Encodable {
  private static final int NUMBERED_POINT_BYTES = 38;

  /** The encoding that ends with a type. */
  private static final int TYPED_FORMAT_VERSION = 2;

  /** The encoding that ends with a type and a label. It is never stored. */
  private static final int LABELLED_FORMAT_VERSION = 3;

  /** Creates the state of a point with no label. */
  public PointState(
      PointId point,
      double value,
      Quality quality,
      long sourceTimeMicros,
      long timestampMicros,
      long version,
      PointType type) {
    this(point, value, quality, sourceTimeMicros, timestampMicros, version, type, null);
  }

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
    GridFormat.checkRange(
        "formatVersion", formatVersion, GridFormat.VERSION, LABELLED_FORMAT_VERSION);
    return new PointState(
        PointId.readFrom(decoder),
        GridFormat.getDouble(decoder),
        new Quality(decoder.getByte()),
        decoder.getCounter(),
        decoder.getCounter(),
        decoder.getCounter(),
        switch (formatVersion) {
          case TYPED_FORMAT_VERSION -> PointType.readSpecified(decoder);
          case LABELLED_FORMAT_VERSION -> decoder.getEnum(PointType.values());
          default -> PointType.UNSPECIFIED;
        },
        formatVersion == LABELLED_FORMAT_VERSION ? PointLabel.readFrom(decoder) : null);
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
        point, value, newQuality, sourceTimeMicros, timestampMicros, version, type, label);
  }

  public PointState withLabel(double scaledValue, PointType listedType, PointLabel newLabel) {
    return new PointState(
        point,
        scaledValue,
        quality,
        sourceTimeMicros,
        timestampMicros,
        version,
        listedType,
        newLabel);
  }

  @Override
  public byte[] encode() {
    return new Encoder(NUMBERED_POINT_BYTES).put(this).toBytes();
  }

  @Override
  public void writeTo(Encoder encoder) {
    boolean typed = type != PointType.UNSPECIFIED;
    int plainVersion = typed ? TYPED_FORMAT_VERSION : GridFormat.VERSION;
    encoder.putByte(label != null ? LABELLED_FORMAT_VERSION : plainVersion).put(point);
    GridFormat.putDouble(encoder, value).putByte(quality.bits());
    encoder.putLong(sourceTimeMicros).putLong(timestampMicros).putLong(version);
    if (label != null) {
      encoder.putEnum(type).put(label);
    } else if (typed) {
      encoder.putEnum(type);
    }
  }
}
