package io.gridcast.gateway.iec104;

import io.gridcast.grid.message.IecType;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointType;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.Quality;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The process information in the monitoring direction that maps to point updates. */
public enum MonitorType {
  SINGLE_POINT(PointType.SINGLE, 1, 2, 30, 1),
  DOUBLE_POINT(PointType.DOUBLE, 3, 4, 31, 1),
  STEP_POSITION(PointType.STEP_POSITION, 5, 6, 32, 2),
  BIT_STRING(PointType.BIT_STRING, 7, 8, 33, 5),
  NORMALIZED_VALUE(PointType.NORMALIZED, 9, 10, 34, 3),
  SCALED_VALUE(PointType.SCALED, 11, 12, 35, 3),
  FLOAT_VALUE(PointType.FLOAT, 13, 14, 36, 5),
  INTEGRATED_TOTAL(PointType.INTEGRATED_TOTAL, 15, 16, 37, 5),
  PROTECTION_EVENT(PointType.PROTECTION_EVENT, -1, 17, 38, 3),
  PROTECTION_START(PointType.PROTECTION_START, -1, 18, 39, 4),
  PROTECTION_OUTPUT(PointType.PROTECTION_OUTPUT, -1, 19, 40, 4),
  PACKED_SINGLE_POINTS(PointType.PACKED_SINGLE, 20, -1, -1, 5),
  NORMALIZED_VALUE_WITHOUT_QUALITY(PointType.NORMALIZED, 21, -1, -1, 2);

  static final double NORMALIZED_SCALE = 32_768;
  private static final MonitorType[] VALUES = values();

  /** A float preserves any decimal of this many digits, and 9 identify any float. */
  private static final int MIN_FLOAT_DIGITS = 6;

  private final PointType pointType;
  final int plainTypeId;
  private final int shortTimeTaggedTypeId;
  final int timeTaggedTypeId;
  final int elementBytes;

  MonitorType(
      PointType pointType,
      int plainTypeId,
      int shortTimeTaggedTypeId,
      int timeTaggedTypeId,
      int elementBytes) {
    this.pointType = pointType;
    this.plainTypeId = plainTypeId;
    this.shortTimeTaggedTypeId = shortTimeTaggedTypeId;
    this.timeTaggedTypeId = timeTaggedTypeId;
    this.elementBytes = elementBytes;
  }

  /** Returns the type that {@code typeId} identifies, or null if it is none of these. */
  public static @Nullable MonitorType findType(int typeId) {
    for (MonitorType type : VALUES) {
      if (typeId == type.plainTypeId
          || typeId == type.shortTimeTaggedTypeId
          || typeId == type.timeTaggedTypeId) {
        return type;
      }
    }
    return null;
  }

  /** Returns the format of a listed point that is no command. */
  static MonitorType getListedType(IecType type) {
    return Objects.requireNonNull(findType(type.getTypeId()));
  }

  /** Returns whether {@code asdu}, which has this type, has time tags of 24 or 56 bits. */
  public boolean hasTimeTag(Asdu asdu) {
    return asdu.typeId() != plainTypeId;
  }

  /**
   * Decodes all objects of {@code asdu}, or none: after a wrong length, no offset is certain. A
   * point's number is the information object address.
   *
   * @param now helps to resolve a time tag without the summer-time bit
   */
  public List<PointUpdate> decodeObjects(Asdu asdu, ZoneId zone, Instant now)
      throws MalformedAsduException {
    boolean timeTagged = asdu.typeId() == timeTaggedTypeId;
    int contentBytes =
        elementBytes
            + (timeTagged ? TimeTag.BYTES : 0)
            + (asdu.typeId() == shortTimeTaggedTypeId ? TimeTag.SHORT_BYTES : 0);
    int count = asdu.getObjectCount();
    int expectedBytes =
        count * contentBytes
            + Asdu.ADDRESS_BYTES * (asdu.isSequence() ? Math.min(1, count) : count);
    if (asdu.objects().length != expectedBytes) {
      throw createException(
          asdu, asdu.objects().length + " bytes of objects, expected " + expectedBytes);
    }
    if (asdu.describeRefusal() != null) {
      throw createException(asdu, "causeOctet=" + asdu.causeOctet() + ", which is a refusal");
    }
    ByteBuffer input = ByteBuffer.wrap(asdu.objects()).order(ByteOrder.LITTLE_ENDIAN);
    List<PointUpdate> objects = new ArrayList<>(count);
    int address = 0;
    for (int index = 0; index < count; index++) {
      address =
          index > 0 && asdu.isSequence()
              ? address + 1
              : Short.toUnsignedInt(input.getShort()) | Byte.toUnsignedInt(input.get()) << 16;
      if (address > Asdu.MAX_OBJECT_ADDRESS) {
        throw createException(asdu, "a sequence past address=" + Asdu.MAX_OBJECT_ADDRESS);
      }
      ByteBuffer content = ByteBuffer.allocate(contentBytes).order(ByteOrder.LITTLE_ENDIAN);
      input.get(content.array());
      PointUpdate update = readElement(PointId.ofNumber(address), content).withType(pointType);
      if (timeTagged) {
        update = TimeTag.readSourceTime(content.position(elementBytes), zone, now, update);
      }
      objects.add(update);
    }
    return objects;
  }

  private static MalformedAsduException createException(Asdu asdu, String defect) {
    return new MalformedAsduException(
        "typeId="
            + asdu.typeId()
            + " with objectCount="
            + asdu.getObjectCount()
            + " has "
            + defect);
  }

  private PointUpdate readElement(PointId point, ByteBuffer input) {
    double value =
        switch (this) {
          // These share their octet with the quality, which is read below.
          case SINGLE_POINT -> input.get(input.position()) & 1;
          case DOUBLE_POINT, PROTECTION_EVENT -> input.get(input.position()) & 3;
          case STEP_POSITION -> (byte) (input.get() << 1) >> 1; // A signed 7-bit number.
          case BIT_STRING -> (double) Integer.toUnsignedLong(input.getInt());
          case NORMALIZED_VALUE, NORMALIZED_VALUE_WITHOUT_QUALITY ->
              input.getShort() / NORMALIZED_SCALE;
          case SCALED_VALUE -> input.getShort();
          case FLOAT_VALUE -> widenFloat(input.getFloat());
          case INTEGRATED_TOTAL -> input.getInt();
          case PROTECTION_START -> input.get() & 0x3f;
          case PROTECTION_OUTPUT -> input.get() & 0x0f;
          case PACKED_SINGLE_POINTS ->
              input.getInt() & 0xffff; // Without the change detection bits.
        };
    Quality quality = readQuality(input);
    return Double.isFinite(value)
        ? new PointUpdate(point, value).withQuality(quality)
        : new PointUpdate(point, 0).withQuality(quality.withFlag(Quality.Flag.INVALID));
  }

  /**
   * Keeps a whole number exact, and otherwise takes the fewest digits that identify {@code value},
   * so that 0.1f becomes 0.1. The digits of {@link Float#toString} depend on the JDK.
   */
  private static double widenFloat(float value) {
    if (!Float.isFinite(value) || value == Math.rint(value)) {
      return value;
    }
    BigDecimal exact = new BigDecimal(value);
    for (int digitCount = MIN_FLOAT_DIGITS; ; digitCount++) {
      String decimal = exact.round(new MathContext(digitCount)).toString();
      if (Float.parseFloat(decimal) == value) {
        return Double.parseDouble(decimal);
      }
    }
  }

  private Quality readQuality(ByteBuffer input) {
    return switch (this) {
      case NORMALIZED_VALUE_WITHOUT_QUALITY -> Quality.GOOD;
      case SINGLE_POINT, DOUBLE_POINT, PROTECTION_EVENT, PROTECTION_START, PROTECTION_OUTPUT ->
          new Quality(input.get() & 0xf0);
      case INTEGRATED_TOTAL -> {
        int flags = input.get();
        Quality quality = new Quality(flags & 0x80);
        quality =
            (flags & 0x40) != 0 ? quality.withFlag(Quality.Flag.SUBSTITUTED) : quality; // Adjusted.
        yield (flags & 0x20) != 0 ? quality.withFlag(Quality.Flag.OVERFLOW) : quality; // Carry.
      }
      default -> new Quality(input.get() & 0xf1);
    };
  }
}
