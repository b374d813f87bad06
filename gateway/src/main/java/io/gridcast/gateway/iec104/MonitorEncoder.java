package io.gridcast.gateway.iec104;

import io.gridcast.grid.message.IecType;
import io.gridcast.grid.message.Quality;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Instant;
import java.time.ZoneId;
import org.jspecify.annotations.Nullable;

/** Encodes the values of one common address, each as an ASDU with one object. */
public record MonitorEncoder(int commonAddress, ZoneId zone) {
  private static final int ELAPSED_TIME_INVALID_BIT = 0x08;

  /**
   * A listed point's raw value. One that its type cannot represent is sent as an invalid 0.
   *
   * @param rawValue NaN if the point has no value of this type
   */
  public record Value(int address, IecType type, double rawValue, Quality quality) {}

  /** Returns whether {@code type} exists only with a time tag, and so has no state to poll. */
  public static boolean isEventOnly(IecType type) {
    return MonitorType.getListedType(type).plainTypeId < 0;
  }

  public static boolean hasTimeTag(IecType type) {
    return MonitorType.getListedType(type).plainTypeId != type.getTypeId();
  }

  /** Uses the type without a time tag, as the standard requires of a polled value. */
  public Asdu encodePolled(Value value, int cause, int originator) {
    return encodeValue(value, cause, originator, null, TimeTag.Origin.GENUINE);
  }

  /** Uses the listed type. IEC 104 has no 24-bit time tag, so those types get one of 56 bits. */
  public Asdu encodeChange(Value value, Instant time, TimeTag.Origin origin) {
    return encodeValue(
        value, Asdu.CAUSE_SPONTANEOUS, 0, hasTimeTag(value.type()) ? time : null, origin);
  }

  private Asdu encodeValue(
      Value value, int cause, int originator, @Nullable Instant time, TimeTag.Origin origin) {
    MonitorType type = MonitorType.getListedType(value.type());
    double code = computeCode(type, value.rawValue());
    Quality quality = value.quality().withoutFlag(Quality.Flag.AMBIGUOUS_TIME);
    if (Double.isNaN(code)) {
      code = 0;
      quality = quality.withFlag(Quality.Flag.INVALID);
    }
    if (type == MonitorType.NORMALIZED_VALUE_WITHOUT_QUALITY && quality.bits() != 0) {
      type = MonitorType.NORMALIZED_VALUE;
    }
    int objectBytes = Asdu.ADDRESS_BYTES + type.elementBytes + (time == null ? 0 : TimeTag.BYTES);
    ByteBuffer object = ByteBuffer.allocate(objectBytes).order(ByteOrder.LITTLE_ENDIAN);
    object.putShort((short) value.address()).put((byte) (value.address() >> 16));
    writeElement(object, type, code, quality);
    if (time != null) {
      TimeTag.writeTime(object, time, zone, origin);
    }
    int typeId = time == null ? type.plainTypeId : type.timeTaggedTypeId;
    return new Asdu(typeId, 1, cause, originator, commonAddress, object.array());
  }

  /** Returns the number on the wire, or NaN. Only a measurement is rounded. */
  private static double computeCode(MonitorType type, double value) {
    return switch (type) {
      case SINGLE_POINT -> checkCode(value, 0, 1);
      case DOUBLE_POINT, PROTECTION_EVENT -> checkCode(value, 0, 3);
      case STEP_POSITION -> checkCode(value, -64, 63);
      case BIT_STRING -> checkCode(value, 0, 0xffffffffL);
      case NORMALIZED_VALUE, NORMALIZED_VALUE_WITHOUT_QUALITY ->
          Math.abs(value) <= 1
              ? Math.min(Short.MAX_VALUE, Math.rint(value * MonitorType.NORMALIZED_SCALE))
              : Double.NaN;
      case SCALED_VALUE -> checkCode(Math.rint(value), Short.MIN_VALUE, Short.MAX_VALUE);
      case FLOAT_VALUE -> Float.isFinite((float) value) ? value : Double.NaN;
      case INTEGRATED_TOTAL -> checkCode(Math.rint(value), Integer.MIN_VALUE, Integer.MAX_VALUE);
      case PROTECTION_START -> checkCode(value, 0, 0x3f);
      case PROTECTION_OUTPUT -> checkCode(value, 0, 0x0f);
      case PACKED_SINGLE_POINTS -> checkCode(value, 0, 0xffff);
    };
  }

  private static double checkCode(double value, double min, double max) {
    return value >= min && value <= max && value == Math.rint(value) ? value : Double.NaN;
  }

  private static void writeElement(
      ByteBuffer output, MonitorType type, double code, Quality quality) {
    int number = (int) (long) code;
    byte descriptor = (byte) quality.bits();
    // Where the lowest bit holds the value, an overflow can only show as invalid.
    int flags =
        quality.hasFlag(Quality.Flag.OVERFLOW)
            ? quality.withoutFlag(Quality.Flag.OVERFLOW).withFlag(Quality.Flag.INVALID).bits()
            : quality.bits();
    switch (type) {
      case SINGLE_POINT, DOUBLE_POINT -> output.put((byte) (number | flags));
      case STEP_POSITION -> output.put((byte) (number & 0x7f)).put(descriptor);
      case BIT_STRING, PACKED_SINGLE_POINTS -> output.putInt(number).put(descriptor);
      case NORMALIZED_VALUE, SCALED_VALUE -> output.putShort((short) number).put(descriptor);
      case NORMALIZED_VALUE_WITHOUT_QUALITY -> output.putShort((short) number);
      case FLOAT_VALUE -> output.putFloat((float) code).put(descriptor);
      case INTEGRATED_TOTAL -> output.putInt(number).put(computeCounterFlags(quality));
      case PROTECTION_EVENT ->
          output.put((byte) (number | flags | ELAPSED_TIME_INVALID_BIT)).putShort((short) 0);
      case PROTECTION_START, PROTECTION_OUTPUT ->
          output
              .put((byte) number)
              .put((byte) (flags | ELAPSED_TIME_INVALID_BIT))
              .putShort((short) 0);
    }
  }

  /** A counter has only the bits invalid, adjusted and carry. */
  private static byte computeCounterFlags(Quality quality) {
    boolean isInvalid =
        quality.hasFlag(Quality.Flag.INVALID)
            || quality.hasFlag(Quality.Flag.NOT_TOPICAL)
            || quality.hasFlag(Quality.Flag.BLOCKED);
    return (byte)
        ((isInvalid ? 0x80 : 0)
            | (quality.hasFlag(Quality.Flag.SUBSTITUTED) ? 0x40 : 0)
            | (quality.hasFlag(Quality.Flag.OVERFLOW) ? 0x20 : 0));
  }
}
