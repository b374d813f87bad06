package io.gridcast.simulator.check;

import io.gridcast.api.ClientId;
import io.gridcast.api.DueTimer;
import io.gridcast.api.Enrollment;
import io.gridcast.api.Membership;
import io.gridcast.api.Message;
import io.gridcast.api.Role;
import io.gridcast.api.StateMachine;
import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;
import io.gridcast.base.DeferredCallException;
import io.gridcast.base.Digest;
import io.gridcast.protocol.GroupOrigin;
import io.gridcast.replica.execution.Executor;
import io.gridcast.replica.execution.ReadPredictor;
import io.gridcast.storage.CacheMissException;
import io.gridcast.storage.DamagedStateException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The state machine of one replica. It reports every direct call, and every decided call of a
 * verified version, to the group's {@link HistoryChecker}.
 */
public final class ObservedStateMachine implements StateMachine {
  private final HistoryChecker checker;
  private final String replicaName;
  private final BooleanSupplier isCorrect;
  private Consumer<Message> callListener = message -> {};
  private int nextPosition = -1;
  private boolean isDirectPart;
  private Supplier<GroupOrigin> originSource = () -> GroupOrigin.INITIAL;
  private GroupOrigin origin = GroupOrigin.INITIAL;
  private LongUnaryOperator appliedIndexOf = commitIndex -> commitIndex;
  private CheckingStateMachine application = new CheckingStateMachine(Digest.ZERO);

  /** Passes everything through, and records which events the outboxes accepted. */
  private record RecordingTransaction(Transaction delegate, List<Boolean> sendResults)
      implements Transaction {
    @Override
    public byte @Nullable [] get(byte[] key) {
      return delegate.get(key);
    }

    @Override
    public List<Map.Entry<byte[], byte[]>> scan(byte[] fromKey, byte[] toKey, int maxCount) {
      return delegate.scan(fromKey, toKey, maxCount);
    }

    @Override
    public Enrollment getEnrollment(ClientId client) {
      return delegate.getEnrollment(client);
    }

    @Override
    public void put(byte[] key, byte[] value) {
      delegate.put(key, value);
    }

    @Override
    public void delete(byte[] key) {
      delegate.delete(key);
    }

    @Override
    public void setTimer(byte[] key, long dueMicros) {
      delegate.setTimer(key, dueMicros);
    }

    @Override
    public void cancelTimer(byte[] key) {
      delegate.cancelTimer(key);
    }

    @Override
    public boolean sendEvent(ClientId recipient, String topic, byte[] payload, long expiryMicros) {
      boolean isAccepted = delegate.sendEvent(recipient, topic, payload, expiryMicros);
      sendResults.add(isAccepted);
      return isAccepted;
    }

    @Override
    public void broadcastEvent(Role role, String topic, byte[] payload, long expiryMicros) {
      delegate.broadcastEvent(role, topic, payload, expiryMicros);
    }
  }

  ObservedStateMachine(HistoryChecker checker, String replicaName, BooleanSupplier isCorrect) {
    this.checker = checker;
    this.replicaName = replicaName;
    this.isCorrect = isCorrect;
  }

  /** Sets the listener for each update and query, without predictions. */
  public void setCallListener(Consumer<Message> callListener) {
    this.callListener = callListener;
  }

  /** A group that returns from another shard has a new origin, and continues further on. */
  public void setOriginSource(Supplier<GroupOrigin> source) {
    originSource = source;
  }

  /** A direct part defers each faulty message, an eighth of the others, and most timers. */
  public void setVersion(Digest version, boolean isDirectPart) {
    this.isDirectPart = isDirectPart;
    application = new CheckingStateMachine(version);
  }

  /** From now on, an execution has the index of the entry that {@code executor} is applying. */
  public void observeDecisions(Executor executor, ObjLongConsumer<String> coverage) {
    appliedIndexOf = commitIndex -> executor.getEntryIndex();
    executor
        .getRounds()
        .addListener(new DecisionObserver(this, checker, executor::getEntryIndex, coverage));
  }

  CheckingStateMachine getApplication() {
    return application;
  }

  boolean isCorrect() {
    return isCorrect.getAsBoolean();
  }

  /** Returns whether this replica has run the newest call that any replica has run. */
  public boolean isCurrent() {
    return nextPosition == checker.getLength();
  }

  @Override
  public byte[] applyUpdate(Message message, Transaction transaction) {
    if (ReadPredictor.isPrediction(transaction)) {
      return application.applyUpdate(message, transaction);
    }
    deferSelectedMessage(message);
    callListener.accept(message);
    Function<Transaction, byte[]> call = state -> application.applyUpdate(message, state);
    List<Boolean> sendResults = new ArrayList<>();
    return observeCall(
        () -> call.apply(new RecordingTransaction(transaction, sendResults)),
        result ->
            reportExecution(
                new Execution(
                    appliedIndexOf.applyAsLong(message.logIndex()), message, false, result),
                call,
                sendResults));
  }

  @Override
  public byte[] answerQuery(Message message, StateReader state) {
    if (ReadPredictor.isPrediction(state)) {
      return application.answerQuery(message, state);
    }
    deferSelectedMessage(message);
    callListener.accept(message);
    return observeCall(
        () -> application.answerQuery(message, state),
        result ->
            reportExecution(
                new Execution(
                    appliedIndexOf.applyAsLong(message.logIndex()), message, true, result),
                reference -> application.answerQuery(message, reference),
                List.of()));
  }

  @Override
  public void applyView(Membership membership, Transaction transaction) {
    Function<Transaction, byte[]> call =
        state -> {
          application.applyView(membership, state);
          return new byte[0];
        };
    reportExecution(
        new Execution(
            appliedIndexOf.applyAsLong(membership.logIndex()),
            null,
            false,
            call.apply(transaction)),
        call,
        List.of());
  }

  @Override
  public void applyTimer(DueTimer timer, Transaction transaction) {
    if (isDirectPart && TestTimer.decodeKey(timer.key()).behavior() != TestTimer.Behavior.PLAIN) {
      throw new DeferredCallException();
    }
    observeCall(() -> callTimer(timer, transaction), result -> reportTimer(timer, result, false));
  }

  void reportTimer(DueTimer timer, byte @Nullable [] result, boolean hasTimedOut) {
    reportExecution(
        new Execution(appliedIndexOf.applyAsLong(timer.logIndex()), null, false, result, timer),
        reference -> {
          reference.cancelTimer(timer.key());
          return hasTimedOut ? DecisionObserver.rejectCall(reference) : callTimer(timer, reference);
        },
        List.of());
  }

  private void deferSelectedMessage(Message message) {
    byte[] payload = message.payload();
    if (isDirectPart && (CallFault.findIn(payload) != null || Arrays.hashCode(payload) % 8 == 0)) {
      throw new DeferredCallException();
    }
  }

  private byte[] callTimer(DueTimer timer, Transaction transaction) {
    application.applyTimer(timer, transaction);
    return new byte[0];
  }

  private static byte[] observeCall(Supplier<byte[]> call, Consumer<byte @Nullable []> reporter) {
    try {
      byte[] result = call.get();
      reporter.accept(result);
      return result;
    } catch (DamagedStateException | CacheMissException unfinished) {
      throw unfinished; // The incarnation ends without a result, or repeats the call.
    } catch (RuntimeException refusal) {
      reporter.accept(null);
      throw refusal;
    }
  }

  void reportExecution(
      Execution execution, Function<Transaction, byte[]> call, List<Boolean> sendResults) {
    if (!isCorrect.getAsBoolean()) {
      nextPosition = -1;
      return;
    }
    if (nextPosition < 0 || !originSource.get().equals(origin)) {
      origin = originSource.get();
      nextPosition = checker.findPosition(execution.logIndex());
    }
    try {
      checker.checkExecution(replicaName, nextPosition++, execution, call, sendResults);
    } catch (InvariantViolation violation) {
      checker.deferViolation(violation);
    }
  }
}
