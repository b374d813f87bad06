package io.gridcast.grid.message;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;
import io.gridcast.base.MalformedDataException;
import java.util.ArrayList;
import java.util.List;

/**
 * The encoding of a frame's objects, which is compact since a substation's link may have only 64
 * kbit/s. Each object starts with flags, and omits the fields that have their usual content.
 */
final class FrameObjects {
  private static final int ALARM_FLAG = 1;

  /** The address does not follow that of the previous object. */
  private static final int ADDRESS_FLAG = 2;

  /** The value is not an integer from 0 to 255. */
  private static final int DOUBLE_FLAG = 4;

  private static final int QUALITY_FLAG = 8;
  private static final int SOURCE_TIME_FLAG = 16;

  private FrameObjects() {}

  /** Refuses what the encoding cannot represent. */
  static void checkObjects(List<PointUpdate> objects) {
    for (PointUpdate object : objects) {
      if (!object.point().hasNumber()
          || object.type() == PointType.UNSPECIFIED
          || object.type() != objects.get(0).type()
          || object.attachment().length != 0
          || object.derivation() != null) {
        throw new IllegalArgumentException(
            "point="
                + object.point()
                + " needs a number and its frame's type, and no attachment or derivation");
      }
    }
  }

  static void writeObjects(Encoder encoder, List<PointUpdate> objects) {
    encoder.putEnum(objects.get(0).type()).putByte(objects.size());
    int nextAddress = 0;
    for (PointUpdate object : objects) {
      int flags = computeFlags(object, nextAddress);
      encoder.putByte(flags);
      if ((flags & ADDRESS_FLAG) != 0) {
        encoder.putInt(object.point().number());
      }
      if ((flags & DOUBLE_FLAG) != 0) {
        GridFormat.putDouble(encoder, object.value());
      } else {
        encoder.putByte((int) object.value());
      }
      if ((flags & QUALITY_FLAG) != 0) {
        encoder.putByte(object.quality().bits());
      }
      if ((flags & SOURCE_TIME_FLAG) != 0) {
        encoder.putLong(object.sourceTimeMicros());
      }
      nextAddress = object.point().number() + 1;
    }
  }

  static List<PointUpdate> readObjects(Decoder decoder) {
    PointType type = PointType.readSpecified(decoder);
    int objectCount = decoder.getByte();
    List<PointUpdate> objects = new ArrayList<>(objectCount);
    int nextAddress = 0;
    for (int index = 0; index < objectCount; index++) {
      int flags = decoder.getByte();
      PointUpdate object =
          new PointUpdate(
              PointId.ofNumber((flags & ADDRESS_FLAG) != 0 ? decoder.getInt() : nextAddress),
              (flags & DOUBLE_FLAG) != 0 ? GridFormat.getDouble(decoder) : decoder.getByte(),
              (flags & QUALITY_FLAG) != 0 ? new Quality(decoder.getByte()) : Quality.GOOD,
              (flags & SOURCE_TIME_FLAG) != 0 ? decoder.getCounter() : 0,
              (flags & ALARM_FLAG) != 0,
              GridFormat.NO_BYTES,
              type,
              null);
      if (flags != computeFlags(object, nextAddress)) {
        throw new MalformedDataException(
            "flags=" + flags + " do not match the fields of point=" + object.point());
      }
      objects.add(object);
      nextAddress = object.point().number() + 1;
    }
    return objects;
  }

  private static int computeFlags(PointUpdate object, int nextAddress) {
    boolean fitsByte = Double.compare(object.value(), (int) object.value() & 0xff) == 0;
    return (object.alarm() ? ALARM_FLAG : 0)
        | (object.point().number() != nextAddress ? ADDRESS_FLAG : 0)
        | (fitsByte ? 0 : DOUBLE_FLAG)
        | (object.quality().bits() != 0 ? QUALITY_FLAG : 0)
        | (object.sourceTimeMicros() != 0 ? SOURCE_TIME_FLAG : 0);
  }
}
