package io.gridcast.grid.application;

import io.gridcast.api.Message;
import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.PointId;
import java.util.List;

/** Where an extension takes part in {@link Commands}. */
interface CommandHooks {
  CommandHooks NONE = new CommandHooks() {};

  /** Returns the operator name under which the extension acts. */
  default String getName() {
    return "";
  }

  /** Returns whether {@link #findRefusal} asks an extension about {@code command}. */
  default boolean validatesCommand(Command command) {
    return false;
  }

  /** Returns why {@code command} must not be carried out now, or an empty string. */
  default String findRefusal(int console, Command command, Message message, StateReader state) {
    return "";
  }

  default void onResult(
      GridEvent.CommandCompleted completed, Message message, Transaction transaction) {}

  /** Returns the names by which the extension selects points of {@code substation}. */
  default List<PointId> listSelectedNames(int substation) {
    return List.of();
  }
}
