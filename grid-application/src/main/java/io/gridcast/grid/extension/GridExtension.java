package io.gridcast.grid.extension;

import io.gridcast.api.Message;
import io.gridcast.api.RejectedMessageException;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.PointUpdate;

/**
 * Control logic inside the groups of the grid application. Its {@link ExtensionManifest} selects
 * the points for which it is called.
 *
 * <p>The rules of {@link io.gridcast.api.StateMachine} apply. One instance serves several groups.
 * If a method throws, it has no effect.
 */
public interface GridExtension {
  /**
   * Checks a command to a validated point, at its submission and again at its claim. Any failure of
   * this method stops the command. A {@code CANCEL} is not checked.
   *
   * @param console the issuer, or {@link GridEvent.CommandIssued#EXTENSION_CONSOLE}
   * @throws io.gridcast.api.RejectedMessageException to refuse the command with a reason
   */
  default void validateCommand(Command command, int console, GridView grid) {}

  /** Follows an update of a watched point. The point may have changed again since. */
  default void onPointUpdate(int substation, PointUpdate update, GridContext grid) {}

  /** Follows the result of a command of this extension, or of one to a validated point. */
  default void onCommandResult(GridEvent.CommandCompleted completed, GridContext grid) {}

  /** Handles a timer of {@link GridContext#setTimer}. */
  default void onTimer(int substation, String name, GridContext grid) {}

  /** Handles a console's or an administrator's update whose first byte is not 1. */
  default byte[] applyUpdate(Message message, GridContext grid) {
    throw new RejectedMessageException("the extension accepts no update");
  }

  /** Handles a console's or an administrator's query whose first byte is not 1. */
  default byte[] answerQuery(Message message, GridView grid) {
    throw new RejectedMessageException("the extension accepts no query");
  }
}
