package io.gridcast.gateway.iec104;

import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandBinding;
import io.gridcast.grid.message.IecType;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Instant;
import java.time.ZoneId;
import java.util.Arrays;

/**
 * Encodes commands for one outstation.
 *
 * @param timeTagged whether to use the types with a time tag, whose age the outstation can check
 */
public record CommandEncoder(
    CommonAddresses commonAddresses,
    SetPointFormat setPointFormat,
    boolean timeTagged,
    ZoneId zone) {
  private static final int TYPE_SINGLE_COMMAND = 45;
  private static final int TYPE_DOUBLE_COMMAND = 46;
  private static final int TYPE_STEP_COMMAND = 47;
  static final int PULSE_SHIFT = 2;
  private static final int TIME_TAGGED_TYPE_OFFSET = 13;
  static final int SELECT_BIT = 0x80;
  private static final int MAX_OBJECT_BYTES = Asdu.ADDRESS_BYTES + 5 + TimeTag.BYTES;

  /** The representation of a set point's value. */
  public enum SetPointFormat {
    NORMALIZED(48),
    SCALED(49),
    FLOAT(50);

    private final int typeId;

    SetPointFormat(int typeId) {
      this.typeId = typeId;
    }
  }

  public CommandEncoder(
      int commonAddress, SetPointFormat setPointFormat, boolean timeTagged, ZoneId zone) {
    this(CommonAddresses.ofAddress(commonAddress), setPointFormat, timeTagged, zone);
  }

  /**
   * Encodes {@code command}. Its binding decides the format, the raw value and the pulse.
   *
   * @throws IllegalArgumentException if IEC 104 cannot represent its point or value
   */
  public Asdu encodeCommand(Command command, Instant timeTag) {
    CommonAddresses.Location location = commonAddresses.findLocation(command.point().number());
    if (location == null || location.objectAddress() < 1) {
      throw new IllegalArgumentException(
          "the point is not an information object address in 1.." + Asdu.MAX_OBJECT_ADDRESS);
    }
    int address = location.objectAddress();
    boolean cancel = command.action() == Command.Action.CANCEL;
    int qualifier = cancel || command.action() == Command.Action.SELECT ? SELECT_BIT : 0;
    CommandBinding binding = command.binding();
    qualifier |= binding == null ? 0 : binding.pulse().ordinal() << PULSE_SHIFT;
    ByteBuffer object = ByteBuffer.allocate(MAX_OBJECT_BYTES).order(ByteOrder.LITTLE_ENDIAN);
    object.putShort((short) address).put((byte) (address >> 16));
    int typeId =
        switch (command.type()) {
          case SINGLE -> {
            qualifier |= (int) command.value();
            yield TYPE_SINGLE_COMMAND;
          }
          case DOUBLE -> {
            qualifier |= (int) command.value() + 1; // 1 is off and 2 is on.
            yield TYPE_DOUBLE_COMMAND;
          }
          case STEP -> {
            qualifier |= command.value() > 0 ? 2 : 1; // 1 is lower and 2 is higher.
            yield TYPE_STEP_COMMAND;
          }
          case SET_POINT -> {
            SetPointFormat format = binding == null ? setPointFormat : getFormat(binding.type());
            writeSetPoint(object, format, binding == null ? command.value() : binding.rawValue());
            yield format.typeId;
          }
        };
    object.put((byte) qualifier);
    if (timeTagged || (binding != null && binding.type().isTimeTaggedCommand())) {
      TimeTag.writeTime(object, timeTag, zone);
      typeId += TIME_TAGGED_TYPE_OFFSET;
    }
    int cause = cancel ? Asdu.CAUSE_DEACTIVATION : Asdu.CAUSE_ACTIVATION;
    return new Asdu(
        typeId,
        1,
        cause,
        location.commonAddress(),
        Arrays.copyOf(object.array(), object.position()));
  }

  /** Encodes a test command, which operates nothing. Its address and its counter are 0. */
  public Asdu encodeTestCommand(Instant timeTag) {
    int timeOffset = Asdu.ADDRESS_BYTES + Short.BYTES;
    ByteBuffer object =
        ByteBuffer.allocate(timeOffset + TimeTag.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    TimeTag.writeTime(object.position(timeOffset), timeTag, zone);
    return new Asdu(
        Asdu.TYPE_TEST_COMMAND,
        1,
        Asdu.CAUSE_ACTIVATION,
        commonAddresses.listAddresses().get(0),
        object.array());
  }

  public Asdu encodeClockSynchronization(int commonAddress, Instant time) {
    ByteBuffer object =
        ByteBuffer.allocate(Asdu.ADDRESS_BYTES + TimeTag.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    TimeTag.writeTime(object.position(Asdu.ADDRESS_BYTES), time, zone);
    return new Asdu(
        Asdu.TYPE_CLOCK_SYNCHRONIZATION, 1, Asdu.CAUSE_ACTIVATION, commonAddress, object.array());
  }

  /** Returns the value that the outstation receives for the set point {@code value}. */
  public float roundSetPoint(double value) {
    return (float)
        (setPointFormat == SetPointFormat.NORMALIZED
            ? Math.rint(value * MonitorType.NORMALIZED_SCALE) / MonitorType.NORMALIZED_SCALE
            : value);
  }

  private static SetPointFormat getFormat(IecType type) {
    return switch (type.getPointType()) {
      case NORMALIZED -> SetPointFormat.NORMALIZED;
      case SCALED -> SetPointFormat.SCALED;
      default -> SetPointFormat.FLOAT;
    };
  }

  private static void writeSetPoint(ByteBuffer object, SetPointFormat format, double value) {
    boolean representable;
    if (format == SetPointFormat.FLOAT) {
      object.putFloat((float) value);
      representable = Float.isFinite((float) value);
    } else {
      double raw =
          format == SetPointFormat.SCALED ? value : Math.rint(value * MonitorType.NORMALIZED_SCALE);
      object.putShort((short) raw);
      representable = (short) raw == raw;
    }
    if (!representable) {
      throw new IllegalArgumentException(
          "value=" + value + " does not fit setPointFormat=" + format);
    }
  }
}
