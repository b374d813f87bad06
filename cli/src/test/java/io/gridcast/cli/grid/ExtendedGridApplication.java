package io.gridcast.cli.grid;

import io.gridcast.api.Message;
import io.gridcast.api.Role;
import io.gridcast.api.StateMachine;
import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;
import io.gridcast.grid.application.GridStateMachine;

/** The grid application, and an empty update that emits events of another topic. */
public final class ExtendedGridApplication implements StateMachine {
  private final StateMachine grid = new GridStateMachine();

  @Override
  public byte[] applyUpdate(Message message, Transaction transaction) {
    if (message.payload().length > 0) {
      return grid.applyUpdate(message, transaction);
    }
    byte[] note = {'h', 'i'};
    transaction.broadcastEvent(Role.CONSOLE, "notes", note, Transaction.NO_EXPIRY);
    transaction.sendEvent(message.sender(), note, Transaction.NO_EXPIRY);
    return note;
  }

  @Override
  public byte[] answerQuery(Message message, StateReader state) {
    return grid.answerQuery(message, state);
  }
}
