package io.gridcast.simulator.check;

import io.gridcast.api.Message;
import io.gridcast.api.RejectedMessageException;
import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;
import io.gridcast.base.Decoder;
import io.gridcast.protocol.Outcome;
import io.gridcast.replica.execution.Call;
import io.gridcast.replica.execution.verified.DecisionListener;
import io.gridcast.replica.execution.verified.Round;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reports the calls that one replica takes from records. The reference state makes each call again,
 * with the decided nondeterministic choice, which also checks the workers' overlays.
 */
final class DecisionObserver implements DecisionListener {
  private final ObservedStateMachine replica;
  private final HistoryChecker checker;
  private final LongSupplier decisionIndex;
  private final ObjLongConsumer<String> coverage;

  DecisionObserver(
      ObservedStateMachine replica,
      HistoryChecker checker,
      LongSupplier decisionIndex,
      ObjLongConsumer<String> coverage) {
    this.replica = replica;
    this.checker = checker;
    this.decisionIndex = decisionIndex;
    this.coverage = coverage;
  }

  @Override
  public void onResultApplied(Round round, List<byte[]> encodedEffects) {
    for (int index = 0; index < encodedEffects.size(); index++) {
      Call call = round.calls().get(index);
      Decoder effects = new Decoder(encodedEffects.get(index));
      Outcome outcome = Outcome.readFrom(effects);
      byte[] result = outcome.succeeded() ? outcome.value() : null;
      if (call.kind() == Call.Kind.VIEW) {
        reportView(result, state -> applyView(call, state));
      } else if (call.kind() == Call.Kind.TIMER) {
        if (result == null || result.length == 0) { // Otherwise an earlier call has cancelled it.
          replica.reportTimer(call.toTimer(), result, false);
        }
      } else if (call.kind() != Call.Kind.FOLLOW) {
        reportMessage(call, result, outcome.succeeded() && hasEvent(effects));
      }
    }
  }

  @Override
  public void onCallTimedOut(Call call) {
    coverage.accept("CALL_TIMED_OUT", 1);
    if (call.kind() == Call.Kind.VIEW) {
      reportView(null, DecisionObserver::rejectCall); // The group stream has the view regardless.
    } else if (call.kind() == Call.Kind.TIMER) {
      replica.reportTimer(call.toTimer(), null, true);
    } else if (replica.isCorrect()) {
      coverage.accept("CORRECT_CALL_TIMED_OUT", CallFault.findIn(call.payload()) == null ? 1 : 0);
      checker.checkTimeout(call.toMessage());
    }
  }

  private void reportView(byte @Nullable [] result, Function<Transaction, byte[]> referenceCall) {
    replica.reportExecution(
        new Execution(decisionIndex.getAsLong(), null, false, result), referenceCall, List.of());
  }

  private void reportMessage(Call call, byte @Nullable [] result, boolean hasEvent) {
    Message message = call.toMessage();
    CheckingStateMachine application = replica.getApplication();
    boolean isQuery = call.kind() == Call.Kind.QUERY;
    Execution execution = new Execution(decisionIndex.getAsLong(), message, isQuery, result);
    Function<Transaction, byte[]> referenceCall = DecisionObserver::rejectCall;
    if (isQuery) {
      referenceCall = state -> application.answerQuery(message, state);
    } else if (CallFault.findIn(message.payload()) != CallFault.ABORT) {
      long choice = result == null ? 0 : CheckingStateMachine.getChoice(result);
      coverage.accept("RANDOM_RESULT_DECIDED", choice == 0 ? 0 : 1);
      referenceCall = state -> application.applyUpdate(message, state, choice);
      if (result != null && replica.isCorrect() && !checker.wasComputed(result)) {
        throw Invariant.RIGHT_ANSWERS.createViolation("no worker has computed %s", execution);
      }
    }
    replica.reportExecution(execution, referenceCall, List.of(hasEvent));
  }

  private byte[] applyView(Call call, Transaction state) {
    replica.getApplication().applyView(call.toMembership(), state);
    return new byte[0];
  }

  /** Reads the changes that follow the outcome, up to the count of their events. */
  private static boolean hasEvent(Decoder effects) {
    if (effects.getRemaining() == 0) {
      return false;
    }
    for (int writeCount = effects.getInt(); writeCount > 0; writeCount--) {
      effects.getBytes(StateReader.MAX_KEY_BYTES);
      if (effects.getBoolean()) {
        effects.getBytes(StateReader.MAX_VALUE_BYTES);
      }
    }
    return effects.getInt() > 0;
  }

  @SuppressWarnings("DoNotCallSuggester") // It stands for an application call that throws.
  static byte[] rejectCall(Transaction unusedState) {
    throw new RejectedMessageException("rejected without a result");
  }
}
