package io.gridcast.replica.budget;

import io.gridcast.api.ClientId;
import io.gridcast.api.Membership;
import io.gridcast.api.Message;
import io.gridcast.api.RejectedMessageException;
import io.gridcast.api.StateMachine;
import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;

/** Runs each call of an instrumented application under a new budget. */
public final class MeteredApplication implements StateMachine, Metered {
  private final StateMachine application;
  private final CallBudget budget;
  private int stepLimit = CallBudget.MAX_CALL_STEPS;

  /** Takes its arguments explicitly, so that no call allocates a capturing lambda. */
  private interface Call<A, B, R> {
    R callMethod(StateMachine target, A first, B second);
  }

  public MeteredApplication(StateMachine application, CallBudget budget) {
    this.application = application;
    this.budget = budget;
  }

  @Override
  public void setStepLimit(int newStepLimit) {
    stepLimit = newStepLimit;
  }

  @Override
  public int getUsedSteps() {
    return budget.getUsedSteps();
  }

  @Override
  public byte[] applyUpdate(Message message, Transaction transaction) {
    return runCall(StateMachine::applyUpdate, message, transaction);
  }

  @Override
  public byte[] answerQuery(Message message, StateReader state) {
    return runCall(StateMachine::answerQuery, message, state);
  }

  @Override
  public void applyView(Membership membership, Transaction transaction) {
    runCall(
        (target, view, state) -> {
          target.applyView(view, state);
          return true;
        },
        membership,
        transaction);
  }

  @Override
  public boolean mayFollowGroup(ClientId client) {
    return runCall((target, follower, unused) -> target.mayFollowGroup(follower), client, client);
  }

  private <A, B, R> R runCall(Call<A, B, R> call, A first, B second) {
    budget.startCall(stepLimit);
    try {
      return call.callMethod(application, first, second);
    } catch (Throwable e) {
      budget.restoreDepth(0);
      budget.checkException(e);
      if (e instanceof RejectedMessageException) {
        // A subclass's getMessage is application code, so it must run within the budget.
        throw new RejectedMessageException(String.valueOf(e.getMessage()));
      }
      throw e;
    } finally {
      budget.throwFailure();
    }
  }
}
