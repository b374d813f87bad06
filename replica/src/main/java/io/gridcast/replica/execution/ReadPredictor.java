package io.gridcast.replica.execution;

import io.gridcast.api.ClientId;
import io.gridcast.api.Enrollment;
import io.gridcast.api.Role;
import io.gridcast.api.StateMachine;
import io.gridcast.api.StateReader;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.OverwritingTransaction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Predicts the keys that operations will read, by calling the application on an empty state that
 * discards all effects.
 */
public final class ReadPredictor {
  /** Covers the largest batch of records, and ends a call that loops on an empty state. */
  private static final int MAX_ACCESSES_PER_OPERATION = 1024;

  /** Ends a call. It has no stack trace, which would cost more than the call. */
  private static final class AbortedCallException extends RuntimeException {
    private static final long serialVersionUID = 1;

    AbortedCallException() {
      super(null, null, false, false);
    }
  }

  private ReadPredictor() {}

  /** Returns whether a call that was given {@code state} is only a prediction. */
  public static boolean isPrediction(StateReader state) {
    return state instanceof EmptyState;
  }

  /** Returns keys of the store. Those that depend on stored values are missing. */
  public static List<byte[]> predictKeys(
      StateMachine application, Origin origin, Operation operation) {
    Call.Kind kind = Call.Kind.findFor(operation);
    return kind == null
        ? List.of()
        : predictKeys(application, Call.createUnqueued(kind, origin, operation.payload()));
  }

  public static List<byte[]> predictKeys(StateMachine application, Call call) {
    if (call.kind() != Call.Kind.UPDATE && call.kind() != Call.Kind.QUERY) {
      return List.of();
    }
    EmptyState state = new EmptyState();
    try {
      CallRunner.invokeMethod(application, call, state);
    } catch (VirtualMachineError e) {
      throw e;
    } catch (Throwable e) {
      // The real call decides the outcome. The keys that were read so far are still useful.
    }
    return List.copyOf(state.readKeys);
  }

  private static final class EmptyState implements OverwritingTransaction {
    /** A set, since a call usually writes a key that it has read. */
    final Set<byte[]> readKeys = new TreeSet<>(Arrays::compareUnsigned);

    private int accessCount;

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
      recordKey(key); // A write reads the size of the value that it replaces.
    }

    @Override
    public void overwrite(byte[] key, byte[] value, int previousLength) {
      countAccess();
    }

    @Override
    public void delete(byte[] key) {
      recordKey(key);
    }

    @Override
    public void setTimer(byte[] key, long dueMicros) {
      countAccess();
    }

    @Override
    public void cancelTimer(byte[] key) {
      countAccess();
    }

    @Override
    public boolean sendEvent(ClientId recipient, String topic, byte[] payload, long expiryMicros) {
      countAccess();
      return true;
    }

    @Override
    public void broadcastEvent(Role role, String topic, byte[] payload, long expiryMicros) {
      countAccess();
    }

    private void recordKey(byte[] key) {
      countAccess();
      if (key.length > MAX_KEY_BYTES) {
        throw new AbortedCallException();
      }
      readKeys.add(StateKeys.getApplicationKey(key));
    }

    private void countAccess() {
      if (++accessCount > MAX_ACCESSES_PER_OPERATION) {
        throw new AbortedCallException();
      }
    }
  }
}
