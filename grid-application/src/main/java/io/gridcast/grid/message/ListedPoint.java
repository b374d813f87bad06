package io.gridcast.grid.message;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A point within its list.
 *
 * @param commandAddresses the commands that have this point as their feedback, and that its tags
 *     therefore block
 */
public record ListedPoint(PointDefinition definition, List<Integer> commandAddresses)
    implements Encodable {
  public static final int MAX_COMMAND_COUNT = 16;

  public ListedPoint {
    commandAddresses = List.copyOf(commandAddresses);
  }

  /** Throws {@link IllegalArgumentException} if this cannot be the feedback of {@code command}. */
  public ListedPoint withCommand(PointDefinition command) {
    if (!command.acceptsFeedback(definition)) {
      throw new IllegalArgumentException(
          "feedback point="
              + definition.address()
              + " has type="
              + definition.type()
              + ", which does not show the effect of type="
              + command.type());
    }
    if (commandAddresses.size() == MAX_COMMAND_COUNT) {
      throw new IllegalArgumentException(
          "point="
              + definition.address()
              + " is the feedback of more than "
              + MAX_COMMAND_COUNT
              + " commands");
    }
    List<Integer> addresses = new ArrayList<>(commandAddresses);
    addresses.add(command.address());
    return new ListedPoint(definition, addresses);
  }

  /**
   * Returns why a tag would no longer protect the same equipment under a new list, or an empty
   * string.
   *
   * @param previous the tagged point in the present list, or null if there is no list
   * @param next the tagged point in the new list, or null if that lacks it
   */
  public static String findTagConflict(
      PointId tagged, @Nullable ListedPoint previous, @Nullable ListedPoint next) {
    String change = "";
    if (next == null) {
      change = "lacks it";
    } else if (previous != null && !previous.definition.name().equals(next.definition.name())) {
      change = "renames it from " + previous.definition.name() + " to " + next.definition.name();
    } else if (previous != null && !next.commandAddresses.containsAll(previous.commandAddresses)) {
      change = "does not make it the feedback of each of commands=" + previous.formatCommands();
    }
    return change.isEmpty()
        ? ""
        : "point="
            + tagged
            + " is tagged, and the new list "
            + change
            + "; correct the list, or clear the tag first";
  }

  public String formatCommands() {
    return commandAddresses.stream()
        .map(address -> "" + (int) address)
        .collect(Collectors.joining(", ", "[", "]"));
  }

  public static ListedPoint readFrom(Decoder decoder) {
    return new ListedPoint(
        PointDefinition.readFrom(GridFormat.checkVersion(decoder)),
        decoder.getList(MAX_COMMAND_COUNT, GridFormat::getIndex));
  }

  @Override
  public void writeTo(Encoder encoder) {
    GridFormat.putVersion(encoder).put(definition).putInt(commandAddresses.size());
    commandAddresses.forEach(encoder::putInt);
  }
}
