package io.gridcast.json;

import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.SwitchState;
import org.jspecify.annotations.Nullable;

/** What a user commands: a {@code state}, or a {@code setPoint} if that is not null. */
public record CommandValue(Command.Type type, SwitchState state, @Nullable Double setPoint) {
  /**
   * {@code typeName} is what errors call {@code type}, which follows from the value if it is null.
   */
  public static CommandValue parseValue(String value, String typeName, @Nullable String type) {
    boolean isOn = Values.cleanText(value).equalsIgnoreCase("on");
    boolean isState = isOn || Values.cleanText(value).equalsIgnoreCase("off");
    Command.Type defaultType = isState ? Command.Type.SINGLE : Command.Type.SET_POINT;
    Command.Type parsedType =
        type == null ? defaultType : Values.parseEnum(typeName, type, Command.Type.values());
    // No numbers for states: 1 means on in a single command, but off in an IEC 104 double command.
    if (!isState
        && (parsedType != Command.Type.SET_POINT
            || (type == null && value.matches("\\p{Alpha}+")))) {
      throw new IllegalArgumentException(
          "value="
              + Values.quoteText(value)
              + " is not on or off"
              + (type == null ? ", nor a number" : ""));
    }
    SwitchState state = isOn ? SwitchState.ON : SwitchState.OFF;
    Double setPoint = parsedType == Command.Type.SET_POINT ? Values.parseNumber(value) : null;
    return new CommandValue(parsedType, state, setPoint);
  }

  public Command createCommand(int substation, PointId point, Command.Action action) {
    return setPoint == null
        ? new Command(substation, point, action, type, state)
        : new Command(substation, point, action, type, setPoint);
  }
}
