package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.api.Message;
import io.gridcast.api.StateMachine;
import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;
import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encoder;
import io.gridcast.protocol.GroupLimits;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.Outcome;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.replica.execution.ReadPredictor;
import io.gridcast.simulator.check.CallFault;
import io.gridcast.simulator.cluster.CellSettings;
import io.gridcast.simulator.cluster.RawClient;
import io.gridcast.simulator.cluster.ReplicaWrapper;
import io.gridcast.simulator.cluster.SimulatedClient;
import io.gridcast.simulator.cluster.SimulatedReplica;
import io.gridcast.simulator.fault.Faults;
import io.gridcast.simulator.runtime.CpuCost;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.storage.LsmOptions;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.WormholeCall;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Group 0 is overloaded or stuck. The other groups of its shard have no late message. */
class GroupIsolationScenarioTest {
  private static final CellSettings SETTINGS =
      CellSettings.DEFAULT.withLayout(new CellSettings.Layout(1, 3, false));
  private static final int MIB = 1 << 20;
  private static final byte[] LARGE_VALUE = new byte[StateReader.MAX_VALUE_BYTES];

  private final List<RawClient> disruptors = new ArrayList<>();
  private long maxUnsavedBytes;

  @Test
  void stormThatSaturatesTheOrderingThread() {
    Scenario scenario = new Scenario(SETTINGS);
    installUpdate(scenario, replica -> createCpuLoad(replica, 15 * Nanos.MICROSECOND));

    runDisruptors(scenario, 60, 100, 3);

    assertThat(listOutcomes()).hasSizeGreaterThan(30_000);
    assertOthersTimely(scenario);
  }

  /**
   * Together the clients could use the thread twice over. Each call is as long as a call may be.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void expensiveClients(int callsPerRequest) {
    Scenario scenario = new Scenario(SETTINGS);
    installUpdate(scenario, replica -> createCpuLoad(replica, 50 * Nanos.MILLISECOND));

    runDisruptors(scenario, 10, callsPerRequest, 3);

    assertThat(listOutcomes()).hasSizeGreaterThan(25);
    assertOthersTimely(scenario);
  }

  /** Each key depends on the previous value, so no prediction finds it. A call waits for 0.4 s. */
  @Test
  void callsThatReadOneColdRowAfterAnother() {
    Scenario scenario = new Scenario(SETTINGS.withCheckpointIntervalMicros(1_000_000));
    AtomicLong maxRowCount = new AtomicLong();
    installUpdate(
        scenario,
        replica ->
            (message, transaction) -> {
              byte[] value = transaction.get(new byte[] {-2, 0});
              for (byte row = 0; value == null && row < 80; row++) {
                transaction.put(
                    new byte[] {-2, row}, Arrays.copyOf(new byte[] {(byte) (row + 1)}, 200));
              }
              while (value != null) {
                maxRowCount.accumulateAndGet(value[0], Math::max);
                value = transaction.get(new byte[] {-2, value[0]});
              }
            });
    scenario.cell.getHosts().forEach(host -> host.getDevice().setReadNanos(5 * Nanos.MILLISECOND));

    runDisruptors(scenario, 1, 1, 5);

    assertThat(maxRowCount).hasValue(80);
    assertThat(scenario.getReplica(0).getMissCount(0)).isGreaterThan(400);
    assertOthersTimely(scenario);
  }

  /** A prediction before the commit cannot have the commit's timestamp. */
  @Test
  void readsOfAnAdmittedRequestStartBeforeItsCommit() {
    Scenario scenario = new Scenario(SETTINGS.withCheckpointIntervalMicros(500_000));
    Map<Long, Long> predictionMicros = new HashMap<>();
    List<Boolean> wasPredictedEarly = new ArrayList<>();
    installUpdate(
        scenario,
        replica ->
            (CostlyApplication.PredictedUpdate)
                (message, transaction) -> {
                  long sequence = ByteBuffer.wrap(message.payload()).getLong();
                  transaction.put(new byte[] {-2, (byte) (37 * sequence)}, new byte[200]);
                  if (replica.getSlot() == 0 && ReadPredictor.isPrediction(transaction)) {
                    predictionMicros.put(sequence, message.timestampMicros());
                  } else if (replica.getSlot() == 0 && predictionMicros.containsKey(sequence)) {
                    wasPredictedEarly.add(
                        predictionMicros.get(sequence) < message.timestampMicros());
                  }
                });
    scenario.cell.getHosts().forEach(host -> host.getDevice().setReadNanos(5 * Nanos.MILLISECOND));
    scenario.cell.runFor(20 * Nanos.SECOND);

    runDisruptors(scenario, 1, 1, 4);

    assertThat(wasPredictedEarly).filteredOn(isEarly -> isEarly).hasSizeGreaterThan(50);
    assertOthersTimely(scenario);
  }

  /**
   * Each small request writes 256 KiB, so the log's own limits would never make a checkpoint due.
   */
  @Test
  void bulkLoadThatFillsTheMemtableAndThenTheState() {
    Scenario scenario = createScenarioWithoutPeriodicCheckpoints();
    scenario.environment.setGroupLimits(new GroupLimits(112, GroupLimits.MIN_STREAM_MIB, 900));
    installUpdate(scenario, replica -> GroupIsolationScenarioTest::writeLargeRows);

    runDisruptors(scenario, 1, 1, 4);

    List<Outcome> outcomes = listOutcomes();
    assertThat(outcomes.stream().filter(Outcome::succeeded).count() * 2 * LARGE_VALUE.length)
        .isGreaterThan(36L * MIB);
    assertThat(outcomes.get(outcomes.size() - 1).value())
        .asString(StandardCharsets.UTF_8)
        .contains("state quota exceeded");
    assertThat(maxUnsavedBytes).isLessThan(24L * MIB);
    assertOthersTimely(scenario);
  }

  @Test
  void memtableAtItsBoundStopsOnlyItsGroupUntilACheckpointCommits() {
    Scenario scenario = createScenarioWithoutPeriodicCheckpoints();
    installUpdate(scenario, replica -> GroupIsolationScenarioTest::writeLargeRows);
    List<Runnable> heldVotes = holdCheckpointVotes(scenario);

    runDisruptors(scenario, 1, 1, 5);
    int answeredCount = listOutcomes().size();
    assertOthersTimely(scenario);
    assertThat(maxUnsavedBytes).isBetween(18L * MIB, 20L * MIB);
    assertThat(listOutcomes()).hasSize(answeredCount);

    heldVotes.forEach(Runnable::run);
    scenario.cell.runFor(2 * Nanos.SECOND);
    assertThat(listOutcomes()).hasSize(answeredCount + Limits.SESSION_WINDOW);
  }

  @Test
  void repeatingTimerWaitsWhileTheMemtableIsAtItsBound() {
    Scenario scenario = createScenarioWithoutPeriodicCheckpoints();
    AtomicLong callCount = new AtomicLong();
    installUpdate(
        scenario,
        replica ->
            (message, transaction) -> {
              long number = new Decoder(message.payload()).getLong() + 1;
              callCount.accumulateAndGet(number, Math::max);
              writeLargeRows(message, transaction);
              transaction.setTimer(new Encoder(8).putLong(number).toBytes(), 0);
            });
    List<Runnable> heldVotes = holdCheckpointVotes(scenario);
    RawClient client =
        scenario.createHostileClient(ClientId.ofSubstation(CostlyApplication.FIRST_SENDER));
    client.sendRequest(
        Faults.ALL_HOSTS,
        client.signRequest(1, 1, new Operation(Operation.Kind.UPDATE, new byte[Long.BYTES])));

    scenario.cell.runFor(2400 * Nanos.MILLISECOND);
    assertThat(scenario.getReplica(0).getUnsavedBytes(0)).isBetween(18L * MIB, 20L * MIB);

    long heldCount = callCount.get();
    heldVotes.forEach(Runnable::run);
    scenario.waitUntil("the next call of the timer", () -> callCount.get() > heldCount);
  }

  @Test
  void groupThatCannotSealGetsNoVotesAtItsLagBoundAndCatchesUp() {
    Scenario scenario = new Scenario(SETTINGS.withCheckpointIntervalMicros(3_000_000));
    AtomicBoolean canSeal = new AtomicBoolean(true);
    scenario.shard.setWrapperFactory(replica -> new SealGate(0, canSeal::get));
    Faults.ALL_HOSTS.forEach(scenario::rebuildSlot);

    canSeal.set(false);
    scenario.runTraffic(100, 6 * Nanos.SECOND);
    RawClient lateClient = scenario.createRawClient();
    SignedRequest request = scenario.signUpdate(lateClient, 1, 0);
    RawClient refusedClient = scenario.createRawClient(1);
    SignedRequest refused = scenario.signUpdate(refusedClient, 1, 0);
    lateClient.sendRequest(Faults.ALL_HOSTS, request); // Its entry makes the lag exceed 2 s.
    assertOthersTimely(scenario);
    refusedClient.sendRequest(Faults.ALL_HOSTS, refused);
    scenario.cell.runFor(Nanos.SECOND);
    assertThat(lateClient.getReplies()).isEmpty();
    assertThat(scenario.countCommits(refused.digest())).isZero();

    canSeal.set(true);
    scenario.waitUntil(
        "the reply", () -> refusedClient.getReplies().size() == Thresholds.SLOT_COUNT);
    scenario.waitForConvergence();
  }

  @ParameterizedTest
  @EnumSource(names = {"HANG", "CRASH", "RANDOM_VALUE"})
  void faultyApplication(CallFault fault) {
    Scenario scenario = new Scenario(SETTINGS, 1, true);
    try (scenario.environment) {
      SimulatedClient sender = scenario.workload.getClients().get(0);
      sender.submitFault(fault);
      sender.submitFault(fault);

      scenario.runTraffic(100, 6 * Nanos.SECOND);

      assertThat(sender.getRefusalCount()).isGreaterThanOrEqualTo(2);
      assertOthersTimely(scenario);
    }
  }

  private static Scenario createScenarioWithoutPeriodicCheckpoints() {
    return new Scenario(
        SETTINGS.withCheckpointIntervalMicros(TimeUnit.DAYS.toMicros(1)),
        1,
        false,
        options -> LsmOptions.DEFAULT);
  }

  private static void writeLargeRows(Message message, Transaction transaction) {
    for (int row = 0; row < 2; row++) {
      Encoder key = new Encoder(16).putByte(0xff).putFixedBytes(message.payload()).putByte(row);
      transaction.put(key.toBytes(), LARGE_VALUE);
    }
  }

  private static List<Runnable> holdCheckpointVotes(Scenario scenario) {
    List<Runnable> heldVotes = new ArrayList<>();
    for (SimulatedReplica replica : scenario.shard.getReplicas()) {
      replica.setCallFilter(
          call -> {
            if (!(call instanceof WormholeCall.CheckpointVote)) {
              return call;
            }
            heldVotes.add(() -> replica.injectCall(call));
            return null;
          });
    }
    return heldVotes;
  }

  private static BiConsumer<Message, Transaction> createCpuLoad(
      SimulatedReplica replica, long callNanos) {
    // An applied byte costs 1 ns.
    return (message, transaction) ->
        replica.getProcess().chargeCpu(CpuCost.APPLIED_OPERATION, (int) callNanos);
  }

  /**
   * Rebuilds all slots with a {@link CostlyApplication}, and ends the checked clients of group 0.
   */
  private static void installUpdate(
      Scenario scenario,
      Function<SimulatedReplica, BiConsumer<Message, Transaction>> updateFactory) {
    scenario.shard.setWrapperFactory(
        replica ->
            new ReplicaWrapper() {
              @Override
              public StateMachine createApplication(Digest version, StateMachine checked) {
                return new CostlyApplication(checked, updateFactory.apply(replica));
              }
            });
    Faults.ALL_HOSTS.forEach(scenario::rebuildSlot);
    scenario.workload.getClients().stream()
        .filter(client -> client.getGroup().getId() == 0)
        .forEach(client -> client.getProcess().kill());
    scenario.cell.limitCpu(4, 0);
  }

  /** Runs ordinary traffic, while each of the clients keeps its window full in group 0. */
  private void runDisruptors(Scenario scenario, int clientCount, int callsPerRequest, int seconds) {
    int window =
        callsPerRequest > Limits.MAX_SMALL_REQUEST_OPERATIONS
            ? Limits.LARGE_REQUEST_WINDOW
            : Limits.SESSION_WINDOW;
    for (int index = 0; index < clientCount; index++) {
      disruptors.add(
          scenario.createHostileClient(
              ClientId.ofSubstation(CostlyApplication.FIRST_SENDER + index)));
    }
    long[] sentCounts = new long[clientCount];
    scenario.workload.setRate(150);
    for (int tick = 0; tick < 100 * seconds; tick++) {
      for (int index = 0; index < clientCount; index++) {
        RawClient client = disruptors.get(index);
        while (sentCounts[index] < client.getReplies().size() / Thresholds.SLOT_COUNT + window) {
          long sequence = ++sentCounts[index];
          Operation[] operations = new Operation[callsPerRequest];
          Arrays.fill(
              operations,
              new Operation(Operation.Kind.UPDATE, new Encoder(8).putLong(sequence).toBytes()));
          client.sendRequest(Faults.ALL_HOSTS, client.signRequest(1, sequence, operations));
        }
      }
      scenario.cell.runFor(10 * Nanos.MILLISECOND);
      maxUnsavedBytes = Math.max(maxUnsavedBytes, scenario.getReplica(0).getUnsavedBytes(0));
    }
    scenario.workload.setRate(0);
  }

  /** Returns the outcome of each answered call of the disruptors. */
  private List<Outcome> listOutcomes() {
    Map<Long, List<Outcome>> outcomesByRequest = new LinkedHashMap<>();
    disruptors.forEach(
        client ->
            client
                .getReplies()
                .forEach(reply -> outcomesByRequest.put(reply.requestId(), reply.outcomes())));
    return outcomesByRequest.values().stream().flatMap(List::stream).toList();
  }

  private static void assertOthersTimely(Scenario scenario) {
    scenario.cell.runFor(Scenario.DEADLINE_NANOS);
    List<SimulatedClient> others =
        scenario.workload.getClients().stream()
            .filter(client -> client.getGroup().getId() != 0)
            .toList();

    assertThat(others)
        .hasSize(6)
        .allSatisfy(
            client -> {
              assertThat(client.hasPendingMessages()).isFalse();
              assertThat(client.getResultCount()).isGreaterThan(20);
              assertThat(client.getFailureCount()).isZero();
              assertThat(client.getMaxLatencyNanos()).isLessThanOrEqualTo(Scenario.DEADLINE_NANOS);
            });
  }
}
