package io.gridcast.grid.message;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * One row of a substation's point list.
 *
 * @param address the point's number, which for a gateway is the information object address
 * @param normalState the position of a switch that is no alarm, or null if each is normal
 * @param limits of a set point, {@code low} and {@code high} are the permitted range
 * @param priority of the point's alarms, where 1 is the most urgent; 0 for none
 * @param feedbackAddress the point that a command moves, or null
 */
public record PointDefinition(
    int address,
    String name,
    String description,
    IecType type,
    Scaling scaling,
    String unit,
    @Nullable SwitchState normalState,
    PointLimits limits,
    int priority,
    @Nullable Integer feedbackAddress,
    boolean requiresSelect,
    Pulse pulse)
    implements Encodable {
  /** With these, a bound command is no longer than one to a named point, as pages require. */
  public static final int MAX_NAME_BYTES = 80;

  public static final int MAX_UNIT_BYTES = 16;
  public static final int MAX_DESCRIPTION_BYTES = 255;
  public static final int MAX_PRIORITY = 255;

  /** The points of an extension's alarms have this prefix. */
  public static final String EXTENSION_PREFIX = "extension/";

  private static final SwitchState[] STATES = SwitchState.values();
  private static final Pulse[] PULSES = Pulse.values();

  public PointDefinition {
    GridFormat.checkIndex("address", address);
    checkName(name);
    GridFormat.checkText("description", description, MAX_DESCRIPTION_BYTES);
    GridFormat.checkText("unit", unit, MAX_UNIT_BYTES);
    GridFormat.checkRange("priority", priority, 0, MAX_PRIORITY);
    boolean isSetPoint = type.isCommand() && type.isNumeric();
    checkApplicable(type, "Scale or Offset", type.isNumeric() || scaling.equals(Scaling.IDENTITY));
    checkApplicable(type, "a limit", type.isNumeric() || !limits.hasLimit());
    checkApplicable(
        type,
        "Low low or High high",
        !isSetPoint
            || (limits.lowLow() == PointLimits.NO_LOW && limits.highHigh() == PointLimits.NO_HIGH));
    checkApplicable(type, "Normal state", normalState == null || hasStates(type));
    checkApplicable(type, "Feedback IOA", feedbackAddress == null || type.isCommand());
    checkApplicable(type, "Select required", !requiresSelect || type.isCommand());
    checkApplicable(type, "Pulse", pulse == Pulse.DEFAULT || (type.isCommand() && !isSetPoint));
    if (normalState == SwitchState.INTERMEDIATE || normalState == SwitchState.INDETERMINATE) {
      throw new IllegalArgumentException("Normal state must be on or off");
    }
    if (feedbackAddress != null) {
      GridFormat.checkIndex("feedbackAddress", feedbackAddress);
    }
  }

  /** Creates a definition with no scaling, alarm or option of a command. */
  public PointDefinition(int address, String name, IecType type) {
    this(
        address,
        name,
        "",
        type,
        Scaling.IDENTITY,
        "",
        null,
        PointLimits.NONE,
        0,
        null,
        false,
        Pulse.DEFAULT);
  }

  /** Throws {@link IllegalArgumentException} unless a listed point may have {@code name}. */
  public static void checkName(String name) {
    if (name.isEmpty() || name.length() > MAX_NAME_BYTES / 3) { // No char takes more bytes.
      GridFormat.checkRange(
          "nameBytes", name.getBytes(StandardCharsets.UTF_8).length, 1, MAX_NAME_BYTES);
    }
    PointId point = new PointId(-1, name);
    if (point.equals(GridEvent.Alarm.CONNECTION_POINT)
        || point.equals(AlarmEntry.OVERFLOW_POINT)
        || name.startsWith(EXTENSION_PREFIX)) {
      throw new IllegalArgumentException("name=" + name + " is reserved for the group's alarms");
    }
  }

  public PointId getPoint() {
    return PointId.ofNumber(address);
  }

  /** Returns whether the list decides this point's alarms. */
  public boolean isMonitored() {
    return !type.isCommand() && (normalState != null || limits.hasLimit());
  }

  /** Returns whether a value with {@code valueType} is what this defines. */
  public boolean matchesValue(PointType valueType, double rawValue) {
    PointType listedType = type.getPointType();
    if (valueType != PointType.UNSPECIFIED) {
      return valueType == listedType;
    }
    int maxPosition = listedType == PointType.SINGLE ? 1 : 3;
    return !hasStates(type)
        || (rawValue >= 0 && rawValue <= maxPosition && rawValue == Math.rint(rawValue));
  }

  /** {@code previous} decides whether the deadband applies. */
  public AlarmCondition computeCondition(
      PointType valueType, double rawValue, Quality quality, AlarmCondition previous) {
    if (!matchesValue(valueType, rawValue)) {
      return AlarmCondition.WRONG_TYPE;
    }
    if (quality.hasFlag(Quality.Flag.INVALID)) {
      return AlarmCondition.INVALID;
    }
    if (normalState == null) {
      return limits.computeCondition(scaling.computeValue(rawValue), previous);
    }
    // A protection event has the codes of a double point.
    int normalValue = normalState.ordinal() - (type.getPointType() == PointType.SINGLE ? 1 : 0);
    return rawValue == normalValue ? AlarmCondition.NORMAL : AlarmCondition.ABNORMAL;
  }

  /** Returns whether {@code position} can show the effect of this command. */
  public boolean acceptsFeedback(PointDefinition position) {
    PointType positionType = position.type.getPointType();
    boolean isSwitch = positionType == PointType.SINGLE || positionType == PointType.DOUBLE;
    boolean commandsSwitch = !type.isNumeric() && type.getPointType() != PointType.STEP_POSITION;
    // A tap changer may have one single command to raise it, and one to lower it.
    return !position.type.isCommand()
        && (commandsSwitch
            ? isSwitch || positionType == PointType.STEP_POSITION
            : position.type.isNumeric());
  }

  public static PointDefinition readFrom(Decoder decoder) {
    return new PointDefinition(
        decoder.getInt(),
        GridFormat.getShortText(decoder),
        GridFormat.getShortText(decoder),
        IecType.readFrom(decoder),
        Scaling.readFrom(decoder),
        GridFormat.getShortText(decoder),
        decoder.getBoolean() ? decoder.getEnum(STATES) : null,
        PointLimits.readFrom(decoder),
        decoder.getByte(),
        decoder.getBoolean() ? decoder.getInt() : null,
        decoder.getBoolean(),
        decoder.getEnum(PULSES));
  }

  @Override
  public void writeTo(Encoder encoder) {
    GridFormat.putShortText(GridFormat.putShortText(encoder.putInt(address), name), description);
    GridFormat.putShortText(encoder.putByte(type.getTypeId()).put(scaling), unit);
    encoder.putBoolean(normalState != null);
    if (normalState != null) {
      encoder.putEnum(normalState);
    }
    encoder.put(limits).putByte(priority).putBoolean(feedbackAddress != null);
    if (feedbackAddress != null) {
      encoder.putInt(feedbackAddress);
    }
    encoder.putBoolean(requiresSelect).putEnum(pulse);
  }

  private static boolean hasStates(IecType type) {
    PointType pointType = type.getPointType();
    return !type.isCommand()
        && (pointType == PointType.SINGLE
            || pointType == PointType.DOUBLE
            || pointType == PointType.PROTECTION_EVENT);
  }

  private static void checkApplicable(IecType type, String column, boolean isValid) {
    if (!isValid) {
      throw new IllegalArgumentException(column + " does not apply to type=" + type);
    }
  }
}
