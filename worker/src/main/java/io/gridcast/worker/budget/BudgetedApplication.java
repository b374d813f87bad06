package io.gridcast.worker.budget;

import io.gridcast.api.ClientId;
import io.gridcast.api.DueTimer;
import io.gridcast.api.Membership;
import io.gridcast.api.Message;
import io.gridcast.api.RejectedMessageException;
import io.gridcast.api.StateMachine;
import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;
import java.util.Locale;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs each call of an instrumented application under a new {@link CallBudget}. */
public final class BudgetedApplication implements StateMachine {
  private static final CallBudget BUDGET = CallBudget.INSTANCE;

  private final StateMachine application;
  private final Consumer<String> abortListener;
  private boolean isDamaged;

  /** Takes its arguments explicitly, so that no call allocates a capturing lambda. */
  private interface Call<A, B, R> {
    R callMethod(StateMachine target, A first, B second);
  }

  /** {@code abortListener} gets the log index, the sender and the cause of each aborted call. */
  public BudgetedApplication(StateMachine application, Consumer<String> abortListener) {
    this.application = application;
    this.abortListener = abortListener;
  }

  /**
   * Returns whether a call was aborted. It ran no {@code finally} block, so it can have left a
   * library's cache half updated.
   */
  public boolean isDamaged() {
    return isDamaged;
  }

  @Override
  public byte[] applyUpdate(Message message, Transaction transaction) {
    return runCall(
        StateMachine::applyUpdate, message, transaction, message.logIndex(), message.sender());
  }

  @Override
  public byte[] answerQuery(Message message, StateReader state) {
    return runCall(StateMachine::answerQuery, message, state, message.logIndex(), message.sender());
  }

  @Override
  public void applyView(Membership membership, Transaction transaction) {
    runCall(
        (target, view, state) -> {
          target.applyView(view, state);
          return true;
        },
        membership,
        transaction,
        membership.logIndex(),
        null);
  }

  @Override
  public void applyTimer(DueTimer timer, Transaction transaction) {
    runCall(
        (target, dueTimer, state) -> {
          target.applyTimer(dueTimer, state);
          return true;
        },
        timer,
        transaction,
        timer.logIndex(),
        timer.owner());
  }

  @Override
  public boolean mayFollowGroup(ClientId client) {
    return runCall(
        (target, follower, unused) -> target.mayFollowGroup(follower), client, client, 0, client);
  }

  private <A, B, R> R runCall(
      Call<A, B, R> call, A first, B second, long logIndex, @Nullable ClientId sender) {
    StableValues.restartIdentityHashes(logIndex);
    BUDGET.startCall();
    try {
      return call.callMethod(application, first, second);
    } catch (Throwable e) {
      BUDGET.restoreDepth(0);
      BUDGET.checkException(e);
      if (e instanceof RejectedMessageException) {
        // A subclass's getMessage is application code, so it must run within the budget.
        throw new RejectedMessageException(String.valueOf(e.getMessage()));
      }
      throw e;
    } finally {
      throwIfAborted(logIndex, sender);
    }
  }

  private void throwIfAborted(long logIndex, @Nullable ClientId sender) {
    CallBudget.Abort abort = BUDGET.getAbort();
    if (abort != null) {
      isDamaged = true;
      String cause = abort.cause().name().toLowerCase(Locale.ROOT);
      abortListener.accept(
          "index=" + logIndex + (sender == null ? "" : " sender=" + sender) + " cause=" + cause);
      throw abort.rejection();
    }
  }
}
