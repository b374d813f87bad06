package io.gridcast.gateway.simulation;

import io.gridcast.api.RejectedMessageException;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.CommandResult;
import io.gridcast.grid.message.CommandResult.Status;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.SwitchState;

/** Operates the breaker, and follows each select that keeps its selection with the operate. */
final class SeededConsole {
  private final Simulation simulation;
  private Command lastCommand;
  private long lastCommandNumber;

  SeededConsole(Simulation simulation) {
    this.simulation = simulation;
  }

  boolean isIdle() {
    return lastCommand == null;
  }

  void startCommand(Command.Action action) {
    SwitchState state = simulation.random.nextBoolean() ? SwitchState.ON : SwitchState.OFF;
    sendCommand(
        new Command(
            SimulatedGroup.SUBSTATION_INDEX,
            PointId.ofNumber(SimulatedSubstation.BREAKER_COMMAND),
            action,
            Command.Type.DOUBLE,
            state));
  }

  /** Tags or cancels the open command, if there is one. */
  void stopCommand() {
    if (isIdle()) {
      return;
    }
    if (simulation.random.nextBoolean()) {
      simulation.group.tagCommand(lastCommandNumber);
    } else {
      simulation.group.cancelCommand(lastCommandNumber);
    }
  }

  void pollResult() {
    CommandResult result =
        isIdle() ? null : simulation.group.readCommand(lastCommandNumber).result();
    if (result == null) {
      return;
    }
    Command command = lastCommand;
    lastCommand = null;
    if (command.action() == Command.Action.SELECT
        && (result.status() == Status.SUCCEEDED || result.keepsSelection())) {
      sendCommand(command.withAction(Command.Action.OPERATE));
    }
  }

  private void sendCommand(Command command) {
    try {
      lastCommandNumber = simulation.group.sendCommand(command);
      lastCommand = command;
    } catch (RejectedMessageException e) { // The selection has expired, or is still held.
      simulation.findings.recordEvent("rejected", command, e.getMessage());
    }
  }
}
