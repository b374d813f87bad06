package io.gridcast.grid.application;

import io.gridcast.api.RejectedMessageException;
import io.gridcast.api.StateReader;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandBinding;
import io.gridcast.grid.message.ListedPoint;
import io.gridcast.grid.message.PointDefinition;
import io.gridcast.grid.message.PointLimits;
import io.gridcast.grid.message.PointType;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Checks a command against the tags and the point list, and completes it from that list. */
final class CommandBinder {
  /** A normalized value counts in units of this fraction. */
  private static final double NORMALIZED_SCALE = 32_768;

  private CommandBinder() {}

  /** Returns the command as its substation gets it, or rejects it. */
  static Command bindCommand(Command command, StateReader state) {
    int substation = command.substation();
    ListedPoints list = ListedPoints.readActive(state, substation);
    ListedPoint listed = list.requirePoint(command.point());
    if (listed == null) {
      Tags.requireUntagged(substation, command.point(), null, list, state);
      return command.binding() == null
          ? command
          : command.withBinding(command.point(), command.type(), null);
    }
    PointDefinition definition = listed.definition();
    Integer feedbackAddress = definition.feedbackAddress();
    Tags.requireUntagged(substation, definition.getPoint(), feedbackAddress, list, state);
    Command.Type type = requireType(command, listed);
    double rawValue =
        type == Command.Type.SET_POINT
            ? computeRawSetPoint(definition, command.value())
            : command.value();
    ListedPoint feedback = feedbackAddress == null ? null : list.findAddress(feedbackAddress);
    Double feedbackRawValue =
        feedback == null ? null : computeFeedback(definition, rawValue, feedback.definition());
    if (definition.requiresSelect() && command.action() == Command.Action.DIRECT_OPERATE) {
      throw createRejection(definition, Command.SELECT_REQUIRED_REASON);
    }
    return command.withBinding(
        definition.getPoint(),
        type,
        new CommandBinding(
            definition.name(),
            definition.unit(),
            definition.type(),
            rawValue,
            definition.pulse(),
            feedbackAddress,
            feedbackRawValue));
  }

  private static Command.Type requireType(Command command, ListedPoint listed) {
    PointDefinition definition = listed.definition();
    Command.Type type = definition.type().findCommandType();
    if (type == null) {
      List<Integer> addresses = listed.commandAddresses();
      throw createRejection(
          definition,
          "is not a command"
              + (addresses.isEmpty()
                  ? ""
                  : "; it shows the effect of commands=" + listed.formatCommands()));
    }
    boolean takesState = type == Command.Type.SINGLE || type == Command.Type.DOUBLE;
    if (takesState ? command.state() == null : command.type() != type) {
      String numericValues = type == Command.Type.STEP ? "raise or lower" : "a number";
      throw createRejection(
          definition,
          "has type="
              + definition.type()
              + ", which takes "
              + (takesState ? "on or off" : numericValues));
    }
    return type;
  }

  private static double computeRawSetPoint(PointDefinition definition, double value) {
    PointLimits range = definition.limits();
    if (value < range.low() || value > range.high()) {
      String limit =
          value < range.low()
              ? "at least " + formatNumber(range.low())
              : "at most " + formatNumber(range.high());
      throw createRejection(
          definition,
          "has a range, and value="
              + formatNumber(value)
              + " is outside it: expected "
              + limit
              + (definition.unit().isEmpty() ? "" : " " + definition.unit()));
    }
    double rawValue = roundRawValue(definition, value);
    PointType type = definition.type().getPointType();
    if (type != PointType.FLOAT
        && !isInRange(definition, rawValue)) { // It was rounded past a limit.
      double step = type == PointType.NORMALIZED ? 1 / NORMALIZED_SCALE : 1;
      rawValue += Math.copySign(step, definition.scaling().computeRawValue(value) - rawValue);
      if (!isInRange(definition, rawValue)) {
        throw createRejection(definition, "has a range that holds no raw value");
      }
    }
    double count = type == PointType.NORMALIZED ? rawValue * NORMALIZED_SCALE : rawValue;
    if (type == PointType.NORMALIZED && count == NORMALIZED_SCALE) {
      return (NORMALIZED_SCALE - 1) / NORMALIZED_SCALE; // The code for full scale.
    }
    if (type == PointType.FLOAT ? Float.isInfinite((float) count) : (short) count != count) {
      throw createRejection(
          definition,
          "has type="
              + definition.type()
              + ", which cannot represent value="
              + formatNumber(value));
    }
    return rawValue;
  }

  private static boolean isInRange(PointDefinition definition, double rawValue) {
    double value = definition.scaling().computeValue(rawValue);
    double margin = 4 * Math.ulp(value); // For a scale that is no short decimal.
    return value + margin >= definition.limits().low()
        && value - margin <= definition.limits().high();
  }

  private static @Nullable Double computeFeedback(
      PointDefinition command, double rawValue, PointDefinition feedback) {
    if (!command.type().isNumeric()) {
      if (feedback.type().isNumeric()) {
        return null;
      }
      return feedback.type().getPointType() == PointType.DOUBLE ? rawValue + 1 : rawValue;
    }
    double feedbackRawValue = roundRawValue(feedback, command.scaling().computeValue(rawValue));
    return Math.max(-Double.MAX_VALUE, Math.min(Double.MAX_VALUE, feedbackRawValue));
  }

  private static double roundRawValue(PointDefinition definition, double value) {
    double rawValue = definition.scaling().computeRawValue(value);
    return switch (definition.type().getPointType()) {
      case FLOAT -> rawValue;
      case NORMALIZED -> Math.rint(rawValue * NORMALIZED_SCALE) / NORMALIZED_SCALE;
      default -> Math.rint(rawValue);
    };
  }

  /** {@link Double#toString} differs between JDK versions. */
  private static String formatNumber(double value) {
    BigDecimal decimal = new BigDecimal(value).round(new MathContext(15)).stripTrailingZeros();
    return Math.abs(decimal.scale()) < 15 ? decimal.toPlainString() : decimal.toString();
  }

  private static RejectedMessageException createRejection(
      PointDefinition definition, String reason) {
    return new RejectedMessageException(
        "point=" + definition.address() + " (" + definition.name() + ") " + reason);
  }
}
