package io.gridcast.replica.execution;

import io.gridcast.api.RejectedMessageException;
import io.gridcast.api.StateMachine;
import io.gridcast.api.Transaction;
import io.gridcast.protocol.Outcome;
import io.gridcast.storage.RowStore;
import java.util.Objects;

/** Calls the application on a state, confines its failures, and returns its effects unapplied. */
final class CallRunner {
  private static final byte[] NO_VALUE = new byte[0];

  private final RowStore store;
  private final BufferedTransaction.OutboxSpace outboxSpace;
  private final Roster roster;
  private final WorkMeter meter;
  private final StateQuota quota;

  CallRunner(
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
  Effects runCall(StateMachine application, Call call) {
    Effects effects = new Effects();
    BufferedTransaction transaction =
        new BufferedTransaction(store, outboxSpace, roster, meter, quota, call.origin(), effects);
    try {
      byte[] result = invokeMethod(application, call, transaction);
      transaction.checkLength(
          "resultLength",
          result.length,
          call.kind() == Call.Kind.QUERY
              ? StateMachine.MAX_QUERY_RESULT_BYTES
              : StateMachine.MAX_UPDATE_RESULT_BYTES);
      effects.outcome = new Outcome(true, result.clone());
    } catch (RejectedMessageException e) {
      effects = Effects.createRejection(e.getMessage());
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

  static byte[] invokeMethod(StateMachine application, Call call, Transaction transaction) {
    return switch (call.kind()) {
      case UPDATE -> application.applyUpdate(call.toMessage(), transaction);
      case QUERY -> application.answerQuery(call.toMessage(), transaction);
      case VIEW -> {
        application.applyView(call.toMembership(), transaction);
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
