package io.gridcast.audit.commands;

import io.gridcast.api.Message;
import io.gridcast.api.RejectedMessageException;
import io.gridcast.api.StateMachine;
import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;
import io.gridcast.grid.application.GridStateMachine;
import io.gridcast.grid.message.Command;
import io.gridcast.grid.message.GridUpdate;

/** The grid application without every fifth command, so that a replay shifts the numbers. */
public final class RejectingApplication implements StateMachine {
  private final GridStateMachine grid = new GridStateMachine();

  @Override
  public byte[] applyUpdate(Message message, Transaction transaction) {
    if (GridUpdate.decode(message.payload()) instanceof Command command
        && Integer.parseInt(command.point().toString()) % 5 == 0) {
      throw new RejectedMessageException("this version rejects point=" + command.point());
    }
    return grid.applyUpdate(message, transaction);
  }

  @Override
  public byte[] answerQuery(Message message, StateReader state) {
    return grid.answerQuery(message, state);
  }
}
