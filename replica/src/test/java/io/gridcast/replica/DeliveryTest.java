package io.gridcast.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.api.Message;
import io.gridcast.api.StateMachine;
import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;
import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.protocol.ClientFrame;
import io.gridcast.protocol.Credential;
import io.gridcast.protocol.GroupLimits;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.Placement;
import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.Request;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.protocol.crypto.Identity;
import io.gridcast.protocol.link.Link;
import io.gridcast.protocol.link.Network;
import io.gridcast.replica.batchlog.BatchLog;
import io.gridcast.replica.batchlog.SegmentedBatchLog;
import io.gridcast.storage.LsmOptions;
import io.gridcast.storage.MemoryDisk;
import io.gridcast.storage.ShardStore;
import io.gridcast.storage.StateStore;
import io.gridcast.storage.StoreOptions;
import io.gridcast.storage.UnusedNetwork;
import io.gridcast.storage.transfer.LsmService;
import io.gridcast.storage.transfer.StatePorts;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.api.HistoryId;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.Signer;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.api.View;
import io.gridcast.wormhole.api.WormholeCall;
import io.gridcast.wormhole.api.WormholeNotice;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** How a replica's core applies a backlog of committed entries from a state that is on disk. */
class DeliveryTest {
  private static final long MILLISECOND = 1_000_000;
  private static final byte[] SIGNATURE = new byte[Signer.SIGNATURE_BYTES];
  private static final int KEY_COUNT = 200;
  private static final long CHECKPOINT_INTERVAL_MICROS = 1_000_000;

  private final Deque<Runnable> workerTasks = new ArrayDeque<>();
  private final MemoryDisk predecessorDisk = new MemoryDisk();
  private final BatchLog batchLog =
      new SegmentedBatchLog(new MemoryDisk(), predecessorDisk, 1 << 20);
  private final List<Placement.Shard> shards =
      new ArrayList<>(List.of(new Placement.Shard(0, List.of(0), List.of(0))));
  private final List<Integer> readValues = new ArrayList<>();
  private final List<WormholeCall> calls = new ArrayList<>();
  private final Set<Link> openLinks = new HashSet<>();
  private final List<Long> releasedIndexes = new ArrayList<>();
  private final List<byte[]> sentFrames = new ArrayList<>();
  private long extraRetainedBytes;

  private final MemoryDisk stateDisk = new MemoryDisk();
  private final List<LogEntry> entries = new ArrayList<>();

  /** An update writes every key that is a multiple of this. */
  private int keyStride = 1;

  private View view;
  private LsmService stateService;
  private ReplicaCore core;
  private long nowNanos;
  private long queryNanos;
  private long lastIndex;
  private long lastSequence;

  /** An update stores keys. A query reads one, and takes {@code queryNanos}. */
  private final class Application implements StateMachine {
    @Override
    public byte[] applyUpdate(Message message, Transaction transaction) {
      for (int key = 0; key < KEY_COUNT; key += keyStride) {
        byte[] value = {(byte) key, message.payload()[0]};
        transaction.put(new byte[] {(byte) key}, Arrays.copyOf(value, 200));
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
    startJoiner(Checkpoint.INITIAL, Long.MAX_VALUE);
  }

  private void startJoiner(Checkpoint checkpoint, long viewIndex) {
    startJoiner(checkpoint, viewIndex, joiner -> View.INITIAL.replaceSlot(0, joiner));
  }

  private void startJoiner(
      Checkpoint checkpoint, long viewIndex, Function<Member, View> viewFactory) {
    lastIndex = checkpoint.index();
    Network network = new UnusedNetwork();
    stateService =
        LsmService.createService(
            0,
            List.of(0),
            StoreOptions.TINY,
            LsmOptions.TINY,
            new StatePorts(stateDisk, null, network, workerTasks::add, () -> {}, () -> {}, 1));
    VerificationKey key = new VerificationKey(new Digest(1, 0, 0, 0));
    core =
        new ReplicaCore(
            new ReplicaSettings(
                Placement.issue(
                    Identity.generate(),
                    1,
                    Collections.nCopies(
                        Thresholds.SLOT_COUNT,
                        InetSocketAddress.createUnresolved("test.invalid", 1)),
                    shards),
                0,
                0,
                key,
                3 * MILLISECOND,
                CHECKPOINT_INTERVAL_MICROS,
                ReplicaSettings.DEFAULT_MAX_DIRECT_REQUESTS_PER_SECOND,
                ReplicaSettings.DEFAULT_MAX_UNAPPLIED_ENTRIES,
                GroupLimits.DEFAULT),
            new ReplicaPorts(
                key,
                network,
                calls::add,
                batchLog,
                observeStore(stateService.getStore()),
                (signer, message, signature) -> true,
                Runnable::run,
                () -> nowNanos,
                () -> 0,
                () -> 0,
                HostPort.NONE),
            (group, version) -> new Application());
    view = viewFactory.apply(new Member(Member.State.JOINING, 1, key));
    core.onNotice(
        new WormholeNotice.Welcome(HistoryId.UPGRADED, view, viewIndex, checkpoint, Digest.ZERO),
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

    StateStore store = stateService.getStore().getGroupStore(0);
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
    assertThat(orderingReadCount).isZero();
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

  /** An upgraded group's log begins after a checkpoint that no entry has committed. */
  @Test
  void votesNameTheRestoredCheckpoint() {
    startJoiner(new Checkpoint(100, Digest.ZERO), 100);
    commitView(0, Member.State.MEMBER);
    Request request = createRequest(Operation.Kind.UPDATE, 0, 1);
    SignedRequest signed =
        new SignedRequest(request, request.encode(), Digest.compute(request.encode()), SIGNATURE);

    core.onFrame(openLink(0), new ClientFrame.Submit(signed).encode(), nowNanos);
    runUntilIdle();

    assertThat(calls)
        .filteredOn(WormholeCall.Vote.class::isInstance)
        .containsExactly(new WormholeCall.Vote(view.number(), 100, signed.digest()));
  }

  /** A host kills a replica with more than 8,192 descriptors. */
  @Test
  void displacesTheLinksOfTheLargestClientsBelowTheDescriptorLimit() {
    Link onlyLink = openLink(200);
    for (int client = 0; client < 130; client++) {
      for (int process = 0; process < 64; process++) {
        openLink(client);
      }
    }

    assertThat(openLinks).hasSize(6144).contains(onlyLink);
  }

  @Test
  void keepsOnlyTheLastTwoCommittedCheckpointsForAJoinerAboveItsDiskBudget() {
    extraRetainedBytes = 1 << 30;
    startJoiner(Checkpoint.INITIAL, 0);
    commitView(0, Member.State.MEMBER);
    Checkpoint first = commitCheckpoint(1);
    commitView(1, Member.State.JOINING);
    Checkpoint second = commitCheckpoint(2);

    IntStream.rangeClosed(3, 4).forEach(this::commitCheckpoint);

    assertThat(releasedIndexes).containsExactly(0L, first.index(), second.index());
  }

  @Test
  void keepsOlderCheckpointsUntilTheJoinerIsAdmitted() {
    startJoiner(Checkpoint.INITIAL, 0);
    commitView(0, Member.State.MEMBER);
    commitView(1, Member.State.JOINING);
    IntStream.rangeClosed(2, 5).forEach(this::commitCheckpoint);
    assertThat(releasedIndexes).isEmpty();

    commitView(1, Member.State.MEMBER);

    assertThat(releasedIndexes).hasSizeGreaterThanOrEqualTo(3);
  }

  /** The only source of files is a directory that has released the checkpoint of the welcome. */
  @Test
  void joinerFinishesWithoutARestartAfterItsCheckpointIsReleased() {
    startJoiner(Checkpoint.INITIAL, 0);
    commitView(0, Member.State.MEMBER);
    Checkpoint released = commitCheckpoint(1);
    long viewIndex = lastIndex;
    IntStream.rangeClosed(2, 4).forEach(this::commitCheckpoint);
    assertThat(releasedIndexes).contains(released.index());
    Digest expectedHistory = core.getHistoryDigest();
    calls.clear();

    startJoiner(released, viewIndex);
    assertThat(stateService.getStore().isRestored()).isFalse();
    for (LogEntry entry : entries.subList((int) released.index(), entries.size())) {
      core.onNotice(entry, nowNanos);
      runUntilIdle();
    }

    assertThat(core.getHistoryDigest()).isEqualTo(expectedHistory);
    assertThat(calls).anyMatch(WormholeCall.Synced.class::isInstance);
  }

  /** A host admits 3 times the state's limit, and more. */
  @Test
  void staysBelowTheHostsDiskLimitWhileNoCheckpointCommits() {
    startJoiner(Checkpoint.INITIAL, 0);
    commitView(0, Member.State.MEMBER);
    commitCheckpoint(1);
    long stateBytes = stateService.getStore().getStatistics().stateBytes();
    keyStride = 10; // Each update changes every table.

    int stepCount = 0;
    for (int period = 2; period <= 8; period++) {
      commitOperation(Operation.Kind.UPDATE, period, period * CHECKPOINT_INTERVAL_MICROS);
      stepCount += commitVotedRecords(period * CHECKPOINT_INTERVAL_MICROS);
      long shardManifestBytes = period * (LsmOptions.TINY.blockBytes() + (long) Digest.BYTES);
      assertThat(stateService.getStore().getRetainedBytes() - shardManifestBytes)
          .isLessThan(3 * stateBytes);
    }

    assertThat(stepCount).as("a merge of all runs").isGreaterThanOrEqualTo(10);
  }

  @Test
  void appliesEntriesWhileACheckpointIsInProgress() {
    startJoiner(Checkpoint.INITIAL, 0);
    commitView(0, Member.State.MEMBER);

    for (int period = 1; period <= 3; period++) {
      commitOperation(Operation.Kind.UPDATE, period, period * CHECKPOINT_INTERVAL_MICROS);
      core.poll(nowNanos);
    }

    assertThat(core.getAppliedIndex()).isEqualTo(lastIndex);
  }

  @Test
  void appliesEntriesWhileItsCheckpointsAreFarBelowTheHostsDiskLimit() {
    extraRetainedBytes = 1 << 30;

    appliesEntriesWhileACheckpointIsInProgress();
  }

  /** Rewrites the whole state, and returns its checkpoint. */
  private Checkpoint commitCheckpoint(int period) {
    long timestampMicros = period * CHECKPOINT_INTERVAL_MICROS;
    commitOperation(Operation.Kind.UPDATE, period, timestampMicros);
    runUntilIdle();
    Checkpoint checkpoint =
        calls.stream()
            .filter(WormholeCall.CheckpointVote.class::isInstance)
            .map(call -> ((WormholeCall.CheckpointVote) call).checkpoint())
            .reduce((older, newer) -> newer)
            .orElseThrow();
    commitEntry(new LogEntry.CheckpointCommitted(++lastIndex, timestampMicros, checkpoint));
    runUntilIdle();
    return checkpoint;
  }

  /** Commits compaction records until the member votes for no more, and returns their number. */
  private int commitVotedRecords(long timestampMicros) {
    for (int recordCount = 0; ; recordCount++) {
      calls.clear();
      runUntilIdle();
      Optional<WormholeCall> vote =
          calls.stream().filter(WormholeCall.Vote.class::isInstance).findFirst();
      if (vote.isEmpty()) {
        return recordCount;
      }
      Digest digest = ((WormholeCall.Vote) vote.get()).digest();
      commitEntry(new LogEntry.BatchCommitted(++lastIndex, timestampMicros, digest));
    }
  }

  private void commitEntry(LogEntry entry) {
    entries.add(entry);
    core.onNotice(entry, nowNanos);
  }

  private void commitView(int slot, Member.State state) {
    view =
        view.replaceSlot(
            slot, new Member(state, 1, new VerificationKey(new Digest(slot + 1, 0, 0, 0))));
    commitEntry(
        new LogEntry.ViewCommitted(++lastIndex, slot * CHECKPOINT_INTERVAL_MICROS, 0, view, 0));
    runUntilIdle();
  }

  @Test
  void answersClientOfAnotherShardWithThePlacementAlone() {
    shards.add(new Placement.Shard(1, List.of(1), List.of(2)));
    startJoiner();
    Link redirected =
        openLink(new Credential(1, ClientId.ofSubstation(1), 1, VerificationKey.NONE, SIGNATURE));
    openLink(new Credential(2, ClientId.ofSubstation(1), 1, VerificationKey.NONE, SIGNATURE));

    assertThat(sentFrames)
        .map(frame -> Decoder.decode(frame, ReplicaFrame::readFrom))
        .singleElement()
        .isInstanceOf(ReplicaFrame.PlacementUpdate.class);
    assertThat(openLinks).containsExactly(redirected);
    nowNanos += 5000 * MILLISECOND;
    runUntilIdle();
    assertThat(openLinks).isEmpty();
    assertThat(core.getCounter(ReplicaCounter.REJECTED_UNAUTHORIZED)).isEqualTo(1);
  }

  private Link openLink(int client) {
    return openLink(createCredential(client));
  }

  private Link openLink(Credential credential) {
    Link link =
        createProxy(
            Link.class,
            (proxy, method, arguments) ->
                switch (method.getName()) {
                  case "getRemoteKey" -> VerificationKey.NONE;
                  case "close" -> openLinks.remove(proxy);
                  case "send" -> sentFrames.add((byte[]) arguments[0]);
                  case "hashCode" -> System.identityHashCode(proxy);
                  case "equals" -> proxy == arguments[0];
                  case "getQueuedBytes" -> 0;
                  case "hasPartialFrame" -> false;
                  case "getArrivalNanos" -> arguments[0];
                  default -> null;
                });
    openLinks.add(link);
    core.onOpen(link, nowNanos);
    core.onFrame(link, new ClientFrame.Hello(credential).encode(), nowNanos);
    return link;
  }

  private ShardStore observeStore(ShardStore store) {
    return createProxy(
        ShardStore.class,
        (proxy, method, arguments) -> {
          if (method.getName().equals("releaseCheckpoint")) {
            releasedIndexes.add((Long) arguments[0]);
          }
          return method.getName().equals("getRetainedBytes")
              ? store.getRetainedBytes() + extraRetainedBytes
              : method.invoke(store, arguments);
        });
  }

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  private static Credential createCredential(int client) {
    return new Credential(0, ClientId.ofSubstation(client), 1, VerificationKey.NONE, SIGNATURE);
  }

  private static Request createRequest(Operation.Kind kind, int key, long sequence) {
    return new Request(
        createCredential(0),
        1,
        sequence,
        10 * CHECKPOINT_INTERVAL_MICROS,
        0,
        false,
        List.of(new Operation(kind, new byte[] {(byte) key})));
  }

  private void commitOperation(Operation.Kind kind, int key, long timestampMicros) {
    commitOperation(batchLog, kind, key, timestampMicros);
  }

  private void commitOperation(BatchLog log, Operation.Kind kind, int key, long timestampMicros) {
    lastIndex++;
    byte[] batch = createRequest(kind, key, ++lastSequence).encode();
    log.append(Digest.compute(batch), batch);
    commitEntry(new LogEntry.BatchCommitted(lastIndex, timestampMicros, Digest.compute(batch)));
  }

  private void runUntilIdle() {
    for (int idleCount = 0; idleCount < 20; idleCount++) {
      stateService.poll(nowNanos);
      core.poll(nowNanos);
      idleCount = workerTasks.isEmpty() ? idleCount : 0;
      while (!workerTasks.isEmpty()) {
        workerTasks.remove().run();
      }
    }
  }
}
