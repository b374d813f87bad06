package io.gridcast.gateway.iec104;

import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.IecType;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.Pulse;
import io.gridcast.grid.message.RelayedCommand;
import io.gridcast.grid.message.SwitchState;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Instant;
import java.time.ZoneId;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A command as a master has sent it.
 *
 * @param value a set point's raw value, or else the state's bits
 * @param qualifier QU or QL, without the select bit
 * @param timeTagMicros 0 if it has no valid time tag
 */
public record ControlObject(
    int address, IecType type, double value, int qualifier, boolean isSelect, long timeTagMicros) {
  /** Returns null unless {@code asdu} has a type of command that a point list can have. */
  public static @Nullable ControlObject decode(Asdu asdu, ZoneId zone, Instant now)
      throws MalformedAsduException {
    IecType type = IecType.findType(asdu.typeId());
    if (type == null || !type.isCommand()) {
      return null;
    }
    int valueBytes =
        switch (type.getPointType()) {
          case NORMALIZED, SCALED -> Short.BYTES;
          case FLOAT -> Float.BYTES;
          default -> 0;
        };
    int address =
        asdu.readSingleAddress(valueBytes + 1 + (type.isTimeTaggedCommand() ? TimeTag.BYTES : 0));
    ByteBuffer input = ByteBuffer.wrap(asdu.objects()).order(ByteOrder.LITTLE_ENDIAN);
    int octet = input.position(Asdu.ADDRESS_BYTES).get(Asdu.ADDRESS_BYTES + valueBytes);
    double value =
        switch (type.getPointType()) {
          case NORMALIZED -> input.getShort() / MonitorType.NORMALIZED_SCALE;
          case SCALED -> input.getShort();
          case FLOAT -> input.getFloat();
          default -> octet & 3;
        };
    input.get();
    return new ControlObject(
        address,
        type,
        value,
        (octet & 0x7f) >> (valueBytes == 0 ? CommandEncoder.PULSE_SHIFT : 0),
        (octet & CommandEncoder.SELECT_BIT) != 0,
        type.isTimeTaggedCommand() ? TimeTag.readMicros(input, zone, now) : 0);
  }

  /** Returns why no outstation can be given this command unchanged, or null. */
  public @Nullable String findDefect() {
    if (type.isTimeTaggedCommand() && timeTagMicros == 0) {
      return "its time tag is invalid";
    }
    if (qualifier >= (type.isNumeric() ? 1 : Pulse.values().length)) {
      return "qualifier=" + qualifier + " is not supported";
    }
    boolean isPermitted =
        switch (getCommandType()) {
          case SINGLE -> value <= 1;
          case DOUBLE, STEP -> value == 1 || value == 2;
          case SET_POINT -> Double.isFinite(value);
        };
    return isPermitted ? null : "value=" + value + " is not permitted";
  }

  /** Returns whether an execute with these fields belongs to {@code select}. */
  public boolean matchesSelect(ControlObject select) {
    return type.getPointType() == select.type.getPointType()
        && value == select.value
        && qualifier == select.qualifier;
  }

  /** Requires that it has no defect. */
  public RelayedCommand toCommand(int substation, Command.Action action, long confirmedNumber) {
    PointId point = PointId.ofNumber(address);
    Command.Type commandType = getCommandType();
    Command command =
        switch (commandType) {
          case DOUBLE ->
              new Command(substation, point, action, commandType, SwitchState.ofDoublePoint(value));
          case STEP -> new Command(substation, point, action, commandType, value == 2 ? 1 : -1);
          case SINGLE, SET_POINT -> new Command(substation, point, action, commandType, value);
        };
    // A cancellation operates nothing, and may mirror the time tag of its select.
    long tagMicros = action == Command.Action.CANCEL ? 0 : timeTagMicros;
    return new RelayedCommand(
        command, type, Pulse.values()[qualifier], tagMicros, confirmedNumber, false);
  }

  private Command.Type getCommandType() {
    return Objects.requireNonNull(type.findCommandType());
  }
}
