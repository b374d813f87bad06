package io.gridcast.simulator;

import io.gridcast.api.DueTimer;
import io.gridcast.api.Membership;
import io.gridcast.api.Message;
import io.gridcast.api.StateMachine;
import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;
import io.gridcast.replica.execution.ReadPredictor;
import java.util.Objects;
import java.util.function.BiConsumer;

/**
 * Runs {@code costlyUpdate} for the updates of the substations from {@code FIRST_SENDER} on, which
 * the history checker does not see. It also runs for each timer, with the key as its payload.
 */
record CostlyApplication(StateMachine checked, BiConsumer<Message, Transaction> costlyUpdate)
    implements StateMachine {
  static final int FIRST_SENDER = 100;

  /** An update that also runs for predictions. */
  interface PredictedUpdate extends BiConsumer<Message, Transaction> {}

  @Override
  public byte[] applyUpdate(Message message, Transaction transaction) {
    if (message.sender().index() < FIRST_SENDER) {
      return checked.applyUpdate(message, transaction);
    }
    transaction.put(new byte[] {-1, -1}, new byte[0]);
    if (costlyUpdate instanceof PredictedUpdate || !ReadPredictor.isPrediction(transaction)) {
      costlyUpdate.accept(message, transaction);
    }
    return new byte[0];
  }

  @Override
  public byte[] answerQuery(Message message, StateReader state) {
    return checked.answerQuery(message, state);
  }

  @Override
  public void applyTimer(DueTimer timer, Transaction transaction) {
    costlyUpdate.accept(
        new Message(
            Objects.requireNonNull(timer.owner()),
            timer.logIndex(),
            timer.timestampMicros(),
            timer.epochMicros(),
            timer.key()),
        transaction);
  }

  @Override
  public void applyView(Membership membership, Transaction transaction) {
    checked.applyView(membership, transaction);
  }
}
