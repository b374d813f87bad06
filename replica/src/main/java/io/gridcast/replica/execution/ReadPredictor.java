package io.gridcast.replica.execution;

import io.gridcast.api.ClientId;
import io.gridcast.api.Enrollment;
import io.gridcast.api.Role;
import io.gridcast.api.StateMachine;
import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.wormhole.api.LogEntry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Predicts the keys that operations will read, by calling the application on an empty state. A call
 * is aborted at its first effect, since later reads would have to see that effect.
 */
public final class ReadPredictor {
  private static final int MAX_KEYS_PER_OPERATION = 8;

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
      StateMachine application, LogEntry entry, List<SignedRequest> requests) {
    List<byte[]> keys = new ArrayList<>();
    for (SignedRequest signed : requests) {
      Origin origin =
          new Origin(entry.index(), entry.timestampMicros(), 0, signed.request().getClient());
      for (Operation operation : signed.request().operations()) {
        Call.Kind kind = Call.Kind.findFor(operation);
        if (kind != null) {
          keys.addAll(
              predictKeys(application, Call.createUnqueued(kind, origin, operation.payload())));
        }
      }
    }
    return keys;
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
    return state.readKeys;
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
      recordKey(key); // A write reads the size of the value that it replaces.
      throw new AbortedCallException();
    }

    @Override
    public void delete(byte[] key) {
      recordKey(key);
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
      byte[] storeKey = StateKeys.getApplicationKey(key);
      for (byte[] recordedKey : readKeys) {
        if (Arrays.equals(recordedKey, storeKey)) {
          return; // A call usually writes a key that it has read, which would be loaded twice.
        }
      }
      readKeys.add(storeKey);
    }
  }
}
