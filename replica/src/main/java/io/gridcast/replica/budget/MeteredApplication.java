package io.gridcast.replica.budget;

import io.gridcast.api.ClientId;
import io.gridcast.api.Membership;
import io.gridcast.api.Message;
import io.gridcast.api.RejectedMessageException;
import io.gridcast.api.StateMachine;
import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs each call of an instrumented application under a new budget. A call that the budget aborts
 * runs no {@code finally} block and can leave a library's cache damaged, so its instance is
 * replaced.
 */
public final class MeteredApplication implements StateMachine, Metered {
  /** The price of loading and initializing one class. It decides results. */
  private static final long CLASS_LOAD_NANOS = 100_000;

  /**
   * One copy of an application, with its own classes and static fields.
   *
   * @param hasSecurityProvider whether loading it has registered a provider with the JVM
   * @param releaseAction removes the references to it that the JVM and the calling thread hold
   */
  public record Instance(
      StateMachine application,
      CallBudget budget,
      int classCount,
      boolean hasSecurityProvider,
      Runnable releaseAction) {
    Instance(StateMachine application, CallBudget budget) {
      this(application, budget, 1, false, () -> {});
    }
  }

  /** Loads further instances. */
  public interface Loader {
    /** Starts to load one in the background. The result waits for it. */
    Supplier<Instance> startLoading();
  }

  private final Loader loader;
  private Instance instance;
  private @Nullable Supplier<Instance> spare;
  private boolean isReleased;
  private int stepLimit = CallBudget.MAX_CALL_STEPS;

  /** Takes its arguments explicitly, so that no call allocates a capturing lambda. */
  private interface Call<A, B, R> {
    R callMethod(StateMachine target, A first, B second);
  }

  public MeteredApplication(Instance instance, Loader loader) {
    this.instance = instance;
    this.loader = loader;
  }

  /** For an application without fields, which needs no replacement. */
  public MeteredApplication(StateMachine application, CallBudget budget) {
    this(new Instance(application, budget), () -> () -> new Instance(application, budget));
  }

  @Override
  public void setStepLimit(int newStepLimit) {
    stepLimit = newStepLimit;
  }

  @Override
  public int getUsedSteps() {
    return instance.budget.getUsedSteps();
  }

  @Override
  public long getReloadNanos() {
    return instance.budget.isRejected() ? CLASS_LOAD_NANOS * instance.classCount : 0;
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
    if (instance.budget.isRejected()) {
      instance = releaseInstance().get();
      isReleased = false;
      spare = null;
    }
    // The JVM has one provider for each name, so a spare could not register its own.
    if (spare == null && !instance.hasSecurityProvider) {
      spare = loader.startLoading();
    }
    CallBudget budget = instance.budget;
    budget.startCall(stepLimit);
    try {
      return call.callMethod(instance.application, first, second);
    } catch (Throwable e) {
      budget.restoreDepth(0);
      budget.checkException(e);
      if (e instanceof RejectedMessageException) {
        // A subclass's getMessage is application code, so it must run within the budget.
        throw new RejectedMessageException(String.valueOf(e.getMessage()));
      }
      throw e;
    } finally {
      if (budget.isRejected()) {
        releaseInstance(); // Its provider would fail each TLS handshake until the next call.
      }
      budget.throwFailure();
    }
  }

  /** Returns the replacement of the rejected instance. */
  private Supplier<Instance> releaseInstance() {
    if (!isReleased) {
      isReleased = true;
      instance.releaseAction.run();
    }
    if (spare == null) {
      spare = loader.startLoading();
    }
    return spare;
  }
}
