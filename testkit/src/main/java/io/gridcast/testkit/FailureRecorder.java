package io.gridcast.testkit;

import io.gridcast.api.DueTimer;
import io.gridcast.api.Membership;
import io.gridcast.api.Message;
import io.gridcast.api.StateMachine;
import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Keeps what the application throws, of which a replica reports only the class. */
final class FailureRecorder implements StateMachine {
  private final StateMachine application;
  private @Nullable Throwable firstFailure;

  FailureRecorder(StateMachine application) {
    this.application = application;
  }

  /** Returns the first exception since the previous call of this method, or null. */
  @Nullable Throwable takeFailure() {
    Throwable failure = firstFailure;
    firstFailure = null;
    return failure;
  }

  @Override
  public byte[] applyUpdate(Message message, Transaction transaction) {
    return runCall(() -> application.applyUpdate(message, transaction));
  }

  @Override
  public byte[] answerQuery(Message message, StateReader state) {
    return runCall(() -> application.answerQuery(message, state));
  }

  @Override
  public void applyView(Membership membership, Transaction transaction) {
    runCall(
        () -> {
          application.applyView(membership, transaction);
          return new byte[0];
        });
  }

  @Override
  public void applyTimer(DueTimer timer, Transaction transaction) {
    runCall(
        () -> {
          application.applyTimer(timer, transaction);
          return new byte[0];
        });
  }

  private byte[] runCall(Supplier<byte[]> call) {
    try {
      return call.get();
    } catch (RuntimeException | Error e) {
      firstFailure = firstFailure == null ? e : firstFailure;
      throw e;
    }
  }
}
