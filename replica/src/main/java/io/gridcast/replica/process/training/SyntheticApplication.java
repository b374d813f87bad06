package io.gridcast.replica.process.training;

import io.gridcast.api.Message;
import io.gridcast.api.Role;
import io.gridcast.api.StateMachine;
import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;

/**
 * Writes a row and sends an event of each kind. A joiner warms the image's application by applying
 * the log, and synthetic messages never reach it.
 */
final class SyntheticApplication implements StateMachine {
  @Override
  public byte[] applyUpdate(Message message, Transaction transaction) {
    byte[] payload = message.payload();
    transaction.put(payload, payload);
    transaction.sendEvent(message.sender(), payload, Transaction.NO_EXPIRY);
    transaction.broadcastEvent(Role.CONSOLE, payload, Transaction.NO_EXPIRY);
    return payload;
  }

  @Override
  public byte[] answerQuery(Message message, StateReader state) {
    return message.payload();
  }
}
