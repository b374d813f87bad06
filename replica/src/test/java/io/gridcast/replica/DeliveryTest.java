package io.gridcast.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.api.Message;
import io.gridcast.api.StateMachine;
import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;
import io.gridcast.protocol.Credential;
import io.gridcast.protocol.GroupLimits;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.Request;
import io.gridcast.protocol.link.Network;
import io.gridcast.replica.batchlog.SegmentedBatchLog;
import io.gridcast.replica.storage.BatchLog;
import io.gridcast.replica.storage.MemoryDisk;
import io.gridcast.replica.storage.StateStore;
import io.gridcast.replica.storage.StoreOptions;
import io.gridcast.replica.transfer.StatePorts;
import io.gridcast.replica.transfer.StateService;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.api.Digest;
import io.gridcast.wormhole.api.HistoryId;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.Signer;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.api.View;
import io.gridcast.wormhole.api.WormholeNotice;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** How a replica's core applies a backlog of committed entries from a state that is on disk. */
class DeliveryTest {
  private static final long MILLISECOND = 1_000_000;
  private static final int KEY_COUNT = 200;
  private static final long CHECKPOINT_INTERVAL_MICROS = 1_000_000;

  private final Deque<Runnable> workerTasks = new ArrayDeque<>();
  private final MemoryDisk predecessorDisk = new MemoryDisk();
  private final BatchLog batchLog =
      new SegmentedBatchLog(new MemoryDisk(), predecessorDisk, 1 << 20);
  private final List<Integer> readValues = new ArrayList<>();
  private StateService stateService;
  private ReplicaCore core;
  private long nowNanos;
  private long queryNanos;
  private long lastIndex;

  /** An update stores all keys. A query reads one, and takes {@code queryNanos}. */
  private final class Application implements StateMachine {
    @Override
    public byte[] applyUpdate(Message message, Transaction transaction) {
      for (int key = 0; key < KEY_COUNT; key++) {
        transaction.put(new byte[] {(byte) key}, Arrays.copyOf(new byte[] {(byte) key}, 200));
      }
      return new byte[0];
    }

    @Override
    public byte[] answerQuery(Message message, StateReader state) {
      nowNanos += queryNanos;
      readValues.add(Byte.toUnsignedInt(state.get(message.payload())[0])); // Throws in a dry run.
      return new byte[0];
    }
  }

  @BeforeEach
  void startJoiner() {
    Network network = new UnusedNetwork();
    stateService =
        new StateService(
            0,
            StoreOptions.TINY,
            new StatePorts(
                new MemoryDisk(), null, network, workerTasks::add, () -> {}, () -> {}, 1));
    VerificationKey key = new VerificationKey(new Digest(1, 0, 0, 0));
    core =
        new ReplicaCore(
            new ReplicaSettings(
                0,
                0,
                key,
                3 * MILLISECOND,
                CHECKPOINT_INTERVAL_MICROS,
                ReplicaSettings.DEFAULT_MAX_DIRECT_REQUESTS_PER_SECOND,
                GroupLimits.DEFAULT),
            new ReplicaPorts(
                key,
                network,
                call -> {},
                batchLog,
                stateService.getStore(),
                (signer, message, signature) -> true,
                Runnable::run,
                () -> nowNanos,
                () -> 0,
                () -> 0,
                List::of,
                update -> {}),
            version -> new Application());
    View view = View.INITIAL.replaceSlot(0, new Member(Member.State.JOINING, 1, key));
    core.onNotice(
        new WormholeNotice.Welcome(
            HistoryId.UPGRADED, view, Long.MAX_VALUE, Checkpoint.INITIAL, Digest.ZERO),
        nowNanos);
    runUntilIdle();
  }

  @Test
  void returnsToTheEventLoopAfterTenMillisecondsOfSlowRequests() {
    commitOperation(Operation.Kind.UPDATE, 0, 0);
    runUntilIdle();
    queryNanos = 4 * MILLISECOND;
    IntStream.range(0, 10).forEach(key -> commitOperation(Operation.Kind.QUERY, key, 0));

    long pollNanos = nowNanos;
    assertThat(core.poll(pollNanos)).as("next deadline").isEqualTo(pollNanos);
    assertThat(readValues).containsExactly(0, 1, 2);
    runUntilIdle();
    assertThat(readValues).hasSize(10);
  }

  @Test
  void leavesReadsFromTheDeviceToWorkersAndAppliesInOrder() {
    commitOperation(Operation.Kind.UPDATE, 0, CHECKPOINT_INTERVAL_MICROS);
    runUntilIdle();
    List<Integer> keys = IntStream.range(0, KEY_COUNT).boxed().toList();
    keys.forEach(key -> commitOperation(Operation.Kind.QUERY, key, CHECKPOINT_INTERVAL_MICROS));

    StateStore store = stateService.getStore();
    long orderingReadCount = 0;
    int maxTaskCount = 0;
    for (int round = 0; round < KEY_COUNT && core.getAppliedIndex() < lastIndex; round++) {
      long readCount = store.getDeviceReadCount();
      core.poll(nowNanos);
      orderingReadCount += store.getDeviceReadCount() - readCount;
      maxTaskCount = Math.max(maxTaskCount, workerTasks.size());
      for (int task = 0; task < 2 && !workerTasks.isEmpty(); task++) {
        workerTasks.remove().run();
      }
    }
    assertThat(readValues).isEqualTo(keys);
    assertThat(store.getDeviceReadCount()).isGreaterThanOrEqualTo(KEY_COUNT);
    assertThat(orderingReadCount).isLessThan(KEY_COUNT / 10);
    assertThat(maxTaskCount).isGreaterThan(1);
  }

  @Test
  void recoversAllBatchesOfTheReplacedDirectoryAfterOneTimeout() {
    BatchLog predecessorLog = new SegmentedBatchLog(predecessorDisk, null, 16 * 1024);
    for (int count = 0; count < 1000; count++) {
      commitOperation(predecessorLog, Operation.Kind.MULTICAST, 0, 0);
    }
    predecessorLog.sync();

    while (nowNanos < 3000 * MILLISECOND) {
      runUntilIdle();
      nowNanos += 10 * MILLISECOND;
    }

    assertThat(core.getAppliedIndex()).isEqualTo(lastIndex);
  }

  private void commitOperation(Operation.Kind kind, int key, long timestampMicros) {
    commitOperation(batchLog, kind, key, timestampMicros);
  }

  private void commitOperation(BatchLog log, Operation.Kind kind, int key, long timestampMicros) {
    byte[] signature = new byte[Signer.SIGNATURE_BYTES];
    Request request =
        new Request(
            new Credential(0, ClientId.ofSubstation(0), 1, VerificationKey.NONE, signature),
            1,
            ++lastIndex,
            2 * CHECKPOINT_INTERVAL_MICROS,
            0,
            false,
            List.of(new Operation(kind, new byte[] {(byte) key})));
    byte[] batch = request.encode();
    log.append(Digest.compute(batch), batch);
    core.onNotice(
        new LogEntry.BatchCommitted(lastIndex, timestampMicros, Digest.compute(batch)), nowNanos);
  }

  private void runUntilIdle() {
    for (int round = 0; round < 20; round++) {
      stateService.poll(nowNanos);
      core.poll(nowNanos);
      while (!workerTasks.isEmpty()) {
        workerTasks.remove().run();
      }
    }
  }
}
