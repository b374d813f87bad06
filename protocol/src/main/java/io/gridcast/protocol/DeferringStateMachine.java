package io.gridcast.protocol;

import io.gridcast.api.Message;
import io.gridcast.api.StateMachine;
import io.gridcast.api.Transaction;

/** The direct part of a version with an extension, which can record a deferred call's failure. */
public interface DeferringStateMachine extends StateMachine {
  /**
   * Applies an update in place of a worker's call of it, which was rejected with {@code reason}. It
   * must not defer. If it throws, the worker's rejection stands. No quota refuses its effects, so
   * it must write only rows whose number and size are bounded.
   */
  byte[] applyRejectedUpdate(Message message, String reason, Transaction transaction);
}
