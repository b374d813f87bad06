package io.gridcast.replica.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.api.Message;
import io.gridcast.api.StateMachine;
import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;
import io.gridcast.base.Digest;
import io.gridcast.protocol.Credential;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.Request;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.replica.execution.MemoryStateStore;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.VerificationKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/** An operation reads the key that is its payload: a format, a type, and whether it is cached. */
class PrefetcherTest {
  private static final Operation CACHED = createOperation(1, true);
  private static final Operation UNCACHED = createOperation(1, false);
  private static final Operation UNCACHED_OF_OTHER_TYPE = createOperation(2, false);

  private final List<byte[]> loadedKeys = new ArrayList<>();
  private final Application application = new Application();
  private final Prefetcher prefetcher = new Prefetcher(new Store(), () -> application);
  private int predictionCount;

  private final class Application implements StateMachine {
    @Override
    public byte[] applyUpdate(Message message, Transaction transaction) {
      return answerQuery(message, transaction);
    }

    @Override
    public byte[] answerQuery(Message message, StateReader state) {
      predictionCount++;
      state.get(message.payload());
      return new byte[0];
    }
  }

  private final class Store extends MemoryStateStore {
    @Override
    public boolean isCached(byte[] key) {
      return key[key.length - 1] == 1;
    }

    @Override
    public BooleanSupplier startPrefetch(List<byte[]> keys, boolean hasCommand) {
      loadedKeys.addAll(keys);
      return () -> true;
    }
  }

  @Test
  void stopsPredictingOnlyTheTypeWhoseRowsAreCached() {
    for (int count = 0; count < 100; count++) {
      startPrefetch(List.of(CACHED, UNCACHED_OF_OTHER_TYPE), false, false);
    }

    assertThat(predictionCount).isEqualTo(100 + OperationTypes.MIN_CACHED_STREAK);
    assertThat(loadedKeys).hasSize(100);
  }

  @Test
  void predictsAWholeEntryAndTheNextOnesAfterAMiss() {
    List<Operation> operations = new ArrayList<>(Collections.nCopies(100, CACHED));
    operations.add(UNCACHED);
    assertThat(startPrefetch(operations, false, false).isPartial()).isTrue();
    assertThat(loadedKeys).isEmpty();

    assertThat(startPrefetch(operations, false, true).isPartial()).isFalse();
    startPrefetch(List.of(UNCACHED), false, false);

    assertThat(loadedKeys).hasSize(2);
  }

  @Test
  void alwaysPredictsACommand() {
    startPrefetch(Collections.nCopies(100, CACHED), false, false);

    startPrefetch(List.of(UNCACHED), true, false);

    assertThat(loadedKeys).hasSize(1);
  }

  private Prefetcher.Prefetch startPrefetch(
      List<Operation> operations, boolean isCommand, boolean hasMissed) {
    Credential credential =
        new Credential(0, ClientId.ofConsole(1), 1, VerificationKey.NONE, new byte[64]);
    Request request = new Request(credential, 1, 1, 1, 0, isCommand, operations);
    return prefetcher.startPrefetch(
        new LogEntry.BatchCommitted(1, 1, Digest.ZERO),
        List.of(new SignedRequest(request, request.encode(), Digest.ZERO, new byte[64])),
        isCommand,
        hasMissed);
  }

  private static Operation createOperation(int type, boolean isCached) {
    return new Operation(
        Operation.Kind.UPDATE, new byte[] {1, (byte) type, (byte) (isCached ? 1 : 0)});
  }
}
