package io.gridcast.replica.execution;

import io.gridcast.api.ClientId;
import io.gridcast.api.Enrollment;
import io.gridcast.api.Message;
import io.gridcast.api.Role;
import io.gridcast.api.StateMachine;
import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.worker.budget.CallBudget;
import io.gridcast.worker.budget.Metered;
import io.gridcast.wormhole.api.LogEntry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Predicts the keys that operations will read, by calling the application on an empty state. A call
 * is aborted at its first effect, since later reads would have to see that effect.
 */
public final class ReadPredictor {
  private static final int MAX_KEYS_PER_OPERATION = 8;

  /** Enough to copy the largest payload several times. */
  private static final int MAX_ORDINARY_STEPS = 200_000;

  /**
   * Limits a sender's expensive predictions, for which it is not charged, to about 1% of the time.
   */
  private static final int STEPS_PER_SUSPENDED_MICROSECOND = 5;

  private final StateMachine application;
  private final Metered stepMeter;
  private final Map<ClientId, Long> suspendedUntilMicros = new HashMap<>();

  /** Ends a call. It has no stack trace, which would cost more than the call. */
  private static final class AbortedCallException extends RuntimeException {
    private static final long serialVersionUID = 1;

    AbortedCallException() {
      super(null, null, false, false);
    }
  }

  public ReadPredictor(StateMachine application) {
    this.application = application;
    this.stepMeter = Metered.getMeter(application);
  }

  /** Returns whether a call that was given {@code state} is only a prediction. */
  public static boolean isPrediction(StateReader state) {
    return state instanceof EmptyState;
  }

  /** Returns keys of the store. Those that depend on stored values are missing. */
  public List<byte[]> predictKeys(LogEntry entry, List<SignedRequest> requests) {
    List<byte[]> keys = new ArrayList<>();
    for (SignedRequest signed : requests) {
      for (Operation operation : signed.request().operations()) {
        Message message =
            new Message(
                signed.request().getClient(),
                entry.index(),
                entry.timestampMicros(),
                operation.payload().clone());
        EmptyState state = new EmptyState();
        stepMeter.setLocal(true);
        callApplication(operation.kind(), message, state);
        stepMeter.setLocal(false);
        keys.addAll(state.readKeys);
      }
    }
    return keys;
  }

  private void callApplication(Operation.Kind kind, Message message, EmptyState state) {
    if (message.timestampMicros() < suspendedUntilMicros.getOrDefault(message.sender(), 0L)) {
      return;
    }
    // A lower limit would abort calls that fill a cache, and each abort loads the application
    // again.
    stepMeter.setStepLimit(CallBudget.MAX_CALL_STEPS, 0);
    try {
      if (kind == Operation.Kind.UPDATE) {
        application.applyUpdate(message, state);
      } else if (kind == Operation.Kind.QUERY) {
        application.answerQuery(message, state);
      } else {
        return;
      }
    } catch (VirtualMachineError e) {
      throw e;
    } catch (Throwable e) {
      // The real call decides the outcome. The keys that were read so far are still useful.
    }
    long stepCount = stepMeter.getUsedSteps() + stepMeter.getReloadNanos() / WorkMeter.STEP_NANOS;
    if (stepCount > MAX_ORDINARY_STEPS) {
      suspendedUntilMicros.put(
          message.sender(),
          message.timestampMicros() + stepCount / STEPS_PER_SUSPENDED_MICROSECOND);
    }
  }

  private static final class EmptyState implements Transaction {
    final List<byte[]> readKeys = new ArrayList<>();

    @Override
    public byte @Nullable [] get(byte[] key) {
      recordKey(key);
      return null;
    }

    @Override
    public List<Map.Entry<byte[], byte[]>> scan(byte[] fromKey, byte[] toKey, int maxCount) {
      recordKey(fromKey);
      return new ArrayList<>();
    }

    @Override
    public Enrollment getEnrollment(ClientId client) {
      return Enrollment.PROVISIONED;
    }

    @Override
    public void put(byte[] key, byte[] value) {
      throw new AbortedCallException();
    }

    @Override
    public void delete(byte[] key) {
      throw new AbortedCallException();
    }

    @Override
    public boolean sendEvent(ClientId recipient, String topic, byte[] payload, long expiryMicros) {
      throw new AbortedCallException();
    }

    @Override
    public void broadcastEvent(Role role, String topic, byte[] payload, long expiryMicros) {
      throw new AbortedCallException();
    }

    private void recordKey(byte[] key) {
      if (readKeys.size() == MAX_KEYS_PER_OPERATION || key.length > MAX_KEY_BYTES) {
        throw new AbortedCallException();
      }
      readKeys.add(StateKeys.getApplicationKey(key));
    }
  }
}
