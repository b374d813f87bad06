package io.gridcast.grid.message;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.base.MalformedDataException;
import org.jspecify.annotations.Nullable;

/**
 * A new value of one of the sending substation's points. With a numbered point, no source time and
 * no attachment it encodes to 16 bytes.
 *
 * @param sourceTimeMicros the device's time since the Unix epoch, or 0 if it gave none
 * @param alarm whether the update is also delivered to every console of the group
 * @param attachment opaque bytes that are delivered with the update but not stored with the point
 * @param derivation set by the group if the value is from a gateway; otherwise null
 * @param label set by the group if the point is listed; otherwise null
 */
public record PointUpdate(
    PointId point,
    double value,
    Quality quality,
    long sourceTimeMicros,
    boolean alarm,
    byte[] attachment,
    PointType type,
    @Nullable Derivation derivation,
    @Nullable PointLabel label)
    implements GridUpdate<PointUpdate.Receipt> {
  private static final int ALARM_FLAG = 1;
  private static final int SOURCE_TIME_FLAG = 2;
  private static final int TYPE_FLAG = 4;

  /** Flag 8 is unassigned, so that the update of an earlier release's gateway is refused. */
  private static final int DERIVATION_FLAG = 16;

  private static final int LABEL_FLAG = 32;
  private static final int EXPECTED_HEADER_BYTES = 80;

  /**
   * The result of an update.
   *
   * @param version the number of updates of the point, this one included
   * @param previousValue the value that was replaced; 0 if {@code version} is 1
   * @param timestampMicros the agreed time of the update
   * @param previousType the type of the value that was replaced
   */
  public record Receipt(
      long version, double previousValue, long timestampMicros, PointType previousType)
      implements Encodable {
    public Receipt(long version, double previousValue, long timestampMicros) {
      this(version, previousValue, timestampMicros, PointType.UNSPECIFIED);
    }

    @Override
    public byte[] encode() {
      return new Encoder(1 + 3 * Long.BYTES).put(this).toBytes();
    }

    @Override
    public void writeTo(Encoder encoder) {
      GridFormat.putVersion(encoder).putLong(version);
      GridFormat.putDouble(encoder, previousValue).putLong(timestampMicros);
      if (previousType != PointType.UNSPECIFIED) {
        encoder.putEnum(previousType);
      }
    }

    static Receipt readFrom(Decoder decoder) {
      GridFormat.checkVersion(decoder);
      return new Receipt(
          decoder.getCounter(),
          GridFormat.getDouble(decoder),
          decoder.getCounter(),
          decoder.getRemaining() > 0 ? PointType.readSpecified(decoder) : PointType.UNSPECIFIED);
    }
  }

  public PointUpdate {
    GridFormat.checkFinite(value);
    GridFormat.checkCounter("sourceTimeMicros", sourceTimeMicros);
    GridFormat.checkAttachment(attachment);
    type.findSwitchState(value); // Refuses a value that is no position of a switch.
  }

  /** Creates an update with no label. */
  public PointUpdate(
      PointId point,
      double value,
      Quality quality,
      long sourceTimeMicros,
      boolean alarm,
      byte[] attachment,
      PointType type,
      @Nullable Derivation derivation) {
    this(point, value, quality, sourceTimeMicros, alarm, attachment, type, derivation, null);
  }

  /** Creates an update with no type or derivation. */
  public PointUpdate(
      PointId point,
      double value,
      Quality quality,
      long sourceTimeMicros,
      boolean alarm,
      byte[] attachment) {
    this(point, value, quality, sourceTimeMicros, alarm, attachment, PointType.UNSPECIFIED, null);
  }

  /** Creates an update of a double point, of good quality. */
  public PointUpdate(PointId point, SwitchState state) {
    this(
        point,
        state.ordinal(),
        Quality.GOOD,
        0,
        false,
        GridFormat.NO_BYTES,
        PointType.DOUBLE,
        null);
  }

  /** Creates an update of good quality with no source time, alarm or attachment. */
  public PointUpdate(PointId point, double value) {
    this(point, value, Quality.GOOD, 0, false, GridFormat.NO_BYTES);
  }

  public PointUpdate withPoint(PointId newPoint) {
    return new PointUpdate(
        newPoint, value, quality, sourceTimeMicros, alarm, attachment, type, derivation, label);
  }

  public PointUpdate withQuality(Quality newQuality) {
    return new PointUpdate(
        point, value, newQuality, sourceTimeMicros, alarm, attachment, type, derivation, label);
  }

  public PointUpdate withSourceTime(long newSourceTimeMicros) {
    return new PointUpdate(
        point, value, quality, newSourceTimeMicros, alarm, attachment, type, derivation, label);
  }

  public PointUpdate withAlarm(boolean newAlarm) {
    return new PointUpdate(
        point, value, quality, sourceTimeMicros, newAlarm, attachment, type, derivation, label);
  }

  public PointUpdate withType(PointType newType) {
    return new PointUpdate(
        point, value, quality, sourceTimeMicros, alarm, attachment, newType, derivation, label);
  }

  public PointUpdate withDerivation(@Nullable Derivation newDerivation) {
    return new PointUpdate(
        point, value, quality, sourceTimeMicros, alarm, attachment, type, newDerivation, label);
  }

  public PointUpdate withLabel(double scaledValue, PointType listedType, PointLabel newLabel) {
    return new PointUpdate(
        point,
        scaledValue,
        quality,
        sourceTimeMicros,
        alarm,
        attachment,
        listedType,
        derivation,
        newLabel);
  }

  /** Each byte of {@code newAttachment} adds exactly one byte to the encoding. */
  public PointUpdate withAttachment(byte[] newAttachment) {
    return new PointUpdate(
        point, value, quality, sourceTimeMicros, alarm, newAttachment, type, derivation, label);
  }

  @Override
  public byte[] encode() {
    return new Encoder(EXPECTED_HEADER_BYTES + attachment.length).put(this).toBytes();
  }

  @Override
  public Receipt decodeResult(byte[] bytes) {
    return GridFormat.decode(bytes, Receipt::readFrom);
  }

  @Override
  public void writeTo(Encoder encoder) {
    int flags =
        (alarm ? ALARM_FLAG : 0)
            | (sourceTimeMicros != 0 ? SOURCE_TIME_FLAG : 0)
            | (type != PointType.UNSPECIFIED ? TYPE_FLAG : 0)
            | (derivation != null ? DERIVATION_FLAG : 0)
            | (label != null ? LABEL_FLAG : 0);
    RequestType.POINT_UPDATE.writeHeader(encoder).putByte(flags).put(point);
    if (label != null) {
      encoder.put(label);
    }
    GridFormat.putDouble(encoder, value).putByte(quality.bits());
    if (sourceTimeMicros != 0) {
      encoder.putLong(sourceTimeMicros);
    }
    if (type != PointType.UNSPECIFIED) {
      encoder.putEnum(type);
    }
    if (derivation != null) {
      encoder.put(derivation);
    }
    encoder.putFixedBytes(attachment);
  }

  static PointUpdate readBody(Decoder decoder) {
    int flags = decoder.getByte();
    if ((flags & ~(ALARM_FLAG | SOURCE_TIME_FLAG | TYPE_FLAG | DERIVATION_FLAG | LABEL_FLAG))
        != 0) {
      throw new MalformedDataException("flags=" + flags + " include an undefined flag");
    }
    PointId point = PointId.readFrom(decoder);
    PointLabel label = (flags & LABEL_FLAG) != 0 ? PointLabel.readFrom(decoder) : null;
    double value = GridFormat.getDouble(decoder);
    Quality quality = new Quality(decoder.getByte());
    long sourceTimeMicros =
        (flags & SOURCE_TIME_FLAG) != 0
            ? GridFormat.getFlaggedCounter(decoder, "sourceTimeMicros")
            : 0;
    PointType type =
        (flags & TYPE_FLAG) != 0 ? PointType.readSpecified(decoder) : PointType.UNSPECIFIED;
    Derivation derivation = (flags & DERIVATION_FLAG) != 0 ? Derivation.readFrom(decoder) : null;
    boolean alarm = (flags & ALARM_FLAG) != 0;
    byte[] attachment = GridFormat.getAttachment(decoder);
    return new PointUpdate(
        point, value, quality, sourceTimeMicros, alarm, attachment, type, derivation, label);
  }
}
