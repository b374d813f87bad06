package io.gridcast.worker.budget;

import io.gridcast.api.ClientId;
import io.gridcast.api.Membership;
import io.gridcast.api.Message;
import io.gridcast.api.RejectedMessageException;
import io.gridcast.api.StateMachine;
import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Runs each call of an instrumented application under a new budget. The steps of a call depend on
 * the application's caches, so these are kept a function of the log: every member resets them at
 * each checkpoint, and calls outside the log go to another instance.
 *
 * <p>A call that the budget aborts runs no {@code finally} block and can leave a library's cache
 * damaged, so its instance is replaced.
 */
public final class MeteredApplication implements StateMachine, Metered {
  /** The price of loading and initializing one class. It decides results. */
  private static final long CLASS_LOAD_NANOS = 100_000;

  /**
   * One copy of an application, with its own classes and static fields.
   *
   * @param resetAction restores the fields that it was loaded with, or else returns false
   */
  public record Instance(
      StateMachine application, CallBudget budget, int classCount, BooleanSupplier resetAction) {
    Instance(StateMachine application, CallBudget budget) {
      this(application, budget, 1, () -> true);
    }
  }

  /** Loads further instances. */
  public interface Loader {
    /** Starts to load one in the background. The result waits for it. */
    Supplier<Instance> startLoading();
  }

  /** Holds the instance for one kind of call. */
  private static final class Holder {
    @Nullable Instance instance;
    boolean isModified;
  }

  private final Loader loader;
  private final Holder replicated = new Holder();
  private final Holder local = new Holder();
  private final CRC32C payloadChecksum = new CRC32C();
  private Holder current = replicated;
  private @Nullable Supplier<Instance> spare;
  private int toleratedSteps;
  private int usedSteps;
  private long reloadNanos;
  private long resetNanos;
  private int stepLimit = CallBudget.MAX_CALL_STEPS;

  /** Takes its arguments explicitly, so that no call allocates a capturing lambda. */
  private interface Call<A, B, R> {
    R callMethod(StateMachine target, A first, B second);
  }

  public MeteredApplication(Instance instance, Loader loader) {
    replicated.instance = instance;
    this.loader = loader;
  }

  /** For an application without fields, which needs no replacement. */
  public MeteredApplication(StateMachine application, CallBudget budget) {
    this(new Instance(application, budget), () -> () -> new Instance(application, budget));
  }

  @Override
  public void setStepLimit(int newStepLimit, int newToleratedSteps) {
    toleratedSteps = newToleratedSteps;
    stepLimit = newStepLimit;
  }

  @Override
  public int getUsedSteps() {
    return usedSteps;
  }

  @Override
  public long getReloadNanos() {
    return reloadNanos;
  }

  @Override
  public void setLocal(boolean isLocal) {
    current = isLocal ? local : replicated;
  }

  @Override
  public void resetFields() {
    for (Holder holder : List.of(replicated, local)) {
      Instance instance = holder.instance;
      if (instance != null && holder.isModified) {
        holder.isModified = false;
        resetNanos = 0;
        if (!instance.resetAction.getAsBoolean()) {
          holder.instance = null;
          resetNanos = CLASS_LOAD_NANOS * instance.classCount;
        }
      }
    }
  }

  @Override
  public long getResetNanos() {
    return resetNanos;
  }

  @Override
  public void prepareInstance() {
    getInstance();
  }

  @Override
  public byte[] applyUpdate(Message message, Transaction transaction) {
    return runCall(StateMachine::applyUpdate, message, transaction, computeSeed(message));
  }

  @Override
  public byte[] answerQuery(Message message, StateReader state) {
    return runCall(StateMachine::answerQuery, message, state, computeSeed(message));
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
        membership.logIndex());
  }

  @Override
  public boolean mayFollowGroup(ClientId client) {
    return runCall(
        (target, follower, unused) -> target.mayFollowGroup(follower), client, client, 0);
  }

  private Instance getInstance() {
    Instance instance = current.instance;
    if (instance == null) {
      instance = (spare != null ? spare : loader.startLoading()).get();
      current.instance = instance;
      spare = null;
    }
    if (spare == null) {
      spare = loader.startLoading();
    }
    return instance;
  }

  /** With one seed for all calls, a skip list that gains one node in each would be unbalanced. */
  private long computeSeed(Message message) {
    payloadChecksum.reset();
    payloadChecksum.update(message.payload());
    return message.logIndex() + payloadChecksum.getValue();
  }

  private <A, B, R> R runCall(Call<A, B, R> call, A first, B second, long seed) {
    Instance instance = getInstance();
    SkipListLevels.setSeed(seed);
    current.isModified = true;
    CallBudget budget = instance.budget;
    budget.startCall(stepLimit, toleratedSteps);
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
      usedSteps = budget.getUsedSteps();
      reloadNanos = budget.isRejected() ? CLASS_LOAD_NANOS * instance.classCount : 0;
      if (budget.isRejected()) {
        current.instance = null;
      }
      budget.throwFailure();
    }
  }
}
