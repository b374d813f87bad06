package io.gridcast.gateway.outstation;

import io.gridcast.gateway.iec104.Asdu;
import io.gridcast.gateway.iec104.TimeTag;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * A decoded command, without its time tag.
 *
 * @param value the state as on the wire, or the set point
 */
public record ControlRequest(Action action, Type type, int address, double value) {
  private static final int FIRST_TAGGED_TYPE_ID = 58;
  private static final int TAGGED_TYPE_OFFSET = 13;
  private static final int SELECT_BIT = 0x80;

  /** The step of a command. */
  public enum Action {
    SELECT,
    EXECUTE,
    CANCEL
  }

  /** What a command controls. */
  public enum Type {
    SINGLE,
    DOUBLE,
    SET_POINT
  }

  static boolean hasTimeTag(Asdu command) {
    return command.typeId() >= FIRST_TAGGED_TYPE_ID;
  }

  /** Returns null unless {@code asdu} is a single, double or set-point command. */
  static @Nullable ControlRequest decode(Asdu asdu) throws ProtocolException {
    int untaggedTypeId = asdu.typeId() - (hasTimeTag(asdu) ? TAGGED_TYPE_OFFSET : 0);
    int valueBytes =
        switch (untaggedTypeId) {
          case 45, 46 -> 0;
          case 48, 49 -> 2;
          case 50 -> 4;
          default -> -1;
        };
    if (valueBytes < 0) {
      return null;
    }
    int qualifierOffset = Asdu.ADDRESS_BYTES + valueBytes;
    int expectedBytes = qualifierOffset + 1 + (hasTimeTag(asdu) ? TimeTag.BYTES : 0);
    if (asdu.structure() != 1 || asdu.objects().length != expectedBytes) {
      throw new ProtocolException(
          "typeId=%d has structure=%d and objectBytes=%d, expected 1 and %d"
              .formatted(asdu.typeId(), asdu.structure(), asdu.objects().length, expectedBytes));
    }
    ByteBuffer object = ByteBuffer.wrap(asdu.objects()).order(ByteOrder.LITTLE_ENDIAN);
    int address = Short.toUnsignedInt(object.getShort()) | Byte.toUnsignedInt(object.get()) << 16;
    int qualifier = object.get(qualifierOffset);
    Action action = (qualifier & SELECT_BIT) != 0 ? Action.SELECT : Action.EXECUTE;
    if (asdu.getCause() == Asdu.CAUSE_DEACTIVATION) {
      action = Action.CANCEL;
    }
    return switch (untaggedTypeId) {
      case 45 -> new ControlRequest(action, Type.SINGLE, address, qualifier & 1);
      case 46 -> new ControlRequest(action, Type.DOUBLE, address, qualifier & 3);
      case 48 -> new ControlRequest(action, Type.SET_POINT, address, object.getShort() / 32_768.0);
      case 49 -> new ControlRequest(action, Type.SET_POINT, address, object.getShort());
      default -> new ControlRequest(action, Type.SET_POINT, address, object.getFloat());
    };
  }
}
