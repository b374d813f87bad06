package io.gridcast.replica.execution;

import io.gridcast.api.DueTimer;
import io.gridcast.api.RejectedMessageException;
import io.gridcast.api.StateMachine;
import io.gridcast.api.Transaction;
import io.gridcast.base.DeferredCallException;
import io.gridcast.protocol.Outcome;
import io.gridcast.replica.execution.session.Roster;
import io.gridcast.replica.execution.timer.PendingTimer;
import io.gridcast.replica.execution.timer.TimerAccount;
import io.gridcast.replica.execution.timer.TimerChanges;
import io.gridcast.replica.execution.timer.TimerRows;
import io.gridcast.storage.RowStore;
import java.util.Objects;
import java.util.function.Function;

/** Calls the application on a state, confines its failures, and returns its effects unapplied. */
public final class CallRunner {
  private static final byte[] NO_VALUE = new byte[0];

  /** The outcome of a queued timer that an earlier call has cancelled or replaced. */
  private static final Outcome TIMER_WITHDRAWN = new Outcome(true, new byte[1]);

  private final RowStore store;
  private final BufferedTransaction.OutboxSpace outboxSpace;
  private final Roster roster;
  private final WorkMeter meter;
  private final StateQuota quota;

  public CallRunner(
      RowStore store,
      BufferedTransaction.OutboxSpace outboxSpace,
      Roster roster,
      WorkMeter meter,
      StateQuota quota) {
    this.store = store;
    this.outboxSpace = outboxSpace;
    this.roster = roster;
    this.meter = meter;
    this.quota = quota;
  }

  /** Throws what the store has thrown, even if the application has caught it. */
  public Effects runCall(StateMachine application, Call call) {
    if (call.kind() == Call.Kind.TIMER && !isTimerPending(call)) {
      return Effects.createReadOnly(TIMER_WITHDRAWN);
    }
    return runMethod(call, transaction -> invokeMethod(application, call, transaction));
  }

  /** Like {@link #runCall}, with {@code method} in place of the application's. */
  Effects runMethod(Call call, Function<Transaction, byte[]> method) {
    Effects effects = new Effects();
    BufferedTransaction transaction =
        new BufferedTransaction(store, outboxSpace, roster, meter, quota, call.origin(), effects);
    try {
      byte[] result = method.apply(transaction);
      transaction.checkLength(
          "resultLength",
          result.length,
          call.kind() == Call.Kind.QUERY
              ? StateMachine.MAX_QUERY_RESULT_BYTES
              : StateMachine.MAX_UPDATE_RESULT_BYTES);
      effects.outcome = new Outcome(true, result.clone());
    } catch (RejectedMessageException e) {
      if (call.kind() == Call.Kind.UPDATE && transaction.keepsEffectsOnRejection()) {
        effects.setRejectionReason(e.getMessage());
      } else {
        effects = Effects.createRejection(e.getMessage());
      }
    } catch (DeferredCallException e) {
      transaction.throwStoreFailure();
      return Effects.DEFERRED;
    } catch (VirtualMachineError e) {
      throw e; // It may have left the process in any state.
    } catch (Throwable e) {
      effects = Effects.createRejection("the application threw " + e.getClass().getName());
    }
    transaction.throwStoreFailure();
    RejectedMessageException rejection = transaction.getRejection();
    if (rejection != null) {
      return Effects.createRejection(rejection.getMessage());
    }
    return call.kind().canWrite() ? effects : Effects.createReadOnly(effects.outcome);
  }

  /** Returns the effects that follow a rejected call of a timer, so that it does not fire again. */
  public Effects createTimerRemoval(Call call) {
    Effects effects = new Effects();
    if (isTimerPending(call)) {
      new TimerAccount(store, call.origin().sender(), effects)
          .changeTimer(call.toTimer().key(), TimerChanges.CANCELLED);
    }
    return effects;
  }

  private boolean isTimerPending(Call call) {
    PendingTimer queued = PendingTimer.decode(call.payload());
    PendingTimer stored = new TimerRows(store).findTimer(queued.key());
    return stored != null
        && stored.dueMicros() == queued.dueMicros()
        && stored.hasOwner(queued.owner());
  }

  static byte[] invokeMethod(StateMachine application, Call call, Transaction transaction) {
    return switch (call.kind()) {
      case UPDATE -> application.applyUpdate(call.toMessage(), transaction);
      case QUERY -> application.answerQuery(call.toMessage(), transaction);
      case VIEW -> {
        application.applyView(call.toMembership(), transaction);
        yield NO_VALUE;
      }
      case TIMER -> {
        DueTimer timer = call.toTimer();
        transaction.cancelTimer(timer.key());
        application.applyTimer(timer, transaction);
        yield NO_VALUE;
      }
      case FOLLOW -> {
        if (!application.mayFollowGroup(Objects.requireNonNull(call.origin().sender()))) {
          throw new RejectedMessageException("denied");
        }
        yield NO_VALUE;
      }
    };
  }
}
