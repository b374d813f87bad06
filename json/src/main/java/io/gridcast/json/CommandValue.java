package io.gridcast.json;

import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.SwitchState;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** What a user commands: a {@code state}, or a {@code setPoint} or step if that is not null. */
public record CommandValue(Command.Type type, SwitchState state, @Nullable Double setPoint) {
  /**
   * {@code typeName} is what errors call {@code type}, which follows from the value if it is null.
   */
  public static CommandValue parseValue(String value, String typeName, @Nullable String type) {
    int stepIndex =
        List.of("lower", "raise").indexOf(Values.cleanText(value).toLowerCase(Locale.ROOT));
    Command.Type givenType =
        type == null ? null : Values.parseEnum(typeName, type, Command.Type.values());
    if (givenType == Command.Type.STEP || (givenType == null && stepIndex >= 0)) {
      if (stepIndex < 0) {
        throw new IllegalArgumentException(
            "value=" + Values.quoteText(value) + " is not raise or lower");
      }
      return new CommandValue(Command.Type.STEP, SwitchState.OFF, stepIndex == 0 ? -1.0 : 1.0);
    }
    boolean isOn = Values.cleanText(value).equalsIgnoreCase("on");
    boolean isState = isOn || Values.cleanText(value).equalsIgnoreCase("off");
    Command.Type defaultType = isState ? Command.Type.SINGLE : Command.Type.SET_POINT;
    Command.Type parsedType = givenType == null ? defaultType : givenType;
    // No numbers for states: 1 means on in a single command, but off in an IEC 104 double command.
    if (!isState
        && (parsedType != Command.Type.SET_POINT
            || (type == null && value.matches("\\p{Alpha}+")))) {
      throw new IllegalArgumentException(
          "value="
              + Values.quoteText(value)
              + " is not on or off"
              + (type == null ? ", nor a number, raise or lower" : ""));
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
