package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.client.SendOptions;
import io.gridcast.hostile.Attack;
import io.gridcast.hostile.AttackKind;
import io.gridcast.protocol.Operation;
import io.gridcast.simulator.check.CheckingStateMachine;
import io.gridcast.simulator.check.TestMessage;
import io.gridcast.simulator.cluster.CellSettings;
import io.gridcast.simulator.cluster.SimulatedClient;
import io.gridcast.simulator.fault.Fault;
import io.gridcast.simulator.fault.Faults;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.wormhole.api.Thresholds;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After a restart of all hosts beside 2 liars, every client gets its results promptly. */
class RestartLatencyScenarioTest {
  private static final long MAX_DELAY_NANOS = 2500 * Nanos.MILLISECOND;

  @ParameterizedTest(name = "seed={0}")
  @ValueSource(longs = {1, 7, 10})
  void everyClientResumesAfterRestart(long seed) {
    AttackedGroup shard = new AttackedGroup(CellSettings.DEFAULT, 1, seed);
    Scenario scenario = shard.scenario;
    SplittableRandom random = new SplittableRandom(seed);
    List<SimulatedClient> clients = new ArrayList<>();
    for (int index = 0; index < Thresholds.SLOT_COUNT; index++) {
      clients.add(
          new SimulatedClient(
              scenario.environment, scenario.group, ClientId.ofConsole(14 + 7 * index)));
    }
    runLoad(scenario, clients, random, 150, Nanos.SECOND);
    runLoad(scenario, clients, random, 5000, 30 * Nanos.MILLISECOND); // Requests now overlap.

    List<Fault> outages =
        Faults.ALL_HOSTS.stream().map(host -> scenario.faults.cutPower(host, 0)).toList();
    runLoad(scenario, clients, random, 150, random.nextLong(Nanos.SECOND, 6 * Nanos.SECOND));
    outages.forEach(Fault::end);
    waitForMembers(shard, seed);
    long recoveredAtNanos = scenario.environment.getNowNanos();
    LongStream.Builder delays = LongStream.builder();
    for (SimulatedClient client : clients) {
      client.setLatencyListener(
          latencyNanos ->
              delays.add(
                  Math.min(latencyNanos, scenario.environment.getNowNanos() - recoveredAtNanos)));
    }
    runLoad(scenario, clients, random, 150, 3 * Nanos.SECOND);
    scenario.waitUntil(
        "outcomes", () -> clients.stream().noneMatch(SimulatedClient::hasPendingMessages));

    long maxDelayNanos = delays.build().max().orElseThrow();
    assertThat(maxDelayNanos).as("seed=%d", seed).isLessThan(MAX_DELAY_NANOS);
  }

  /** Starts the attack in each hostile slot as soon as it has a member. */
  private static void waitForMembers(AttackedGroup shard, long seed) {
    Scenario scenario = shard.scenario;
    List<Integer> pendingSlots = new ArrayList<>(Faults.ALL_HOSTS);
    for (int step = 0; step < 60_000 && !pendingSlots.isEmpty(); step++) {
      scenario.cell.runFor(Nanos.MILLISECOND / 2);
      for (Integer slot : List.copyOf(pendingSlots)) {
        if (scenario.shard.getReplica(slot).filter(scenario.shard::isMember).isPresent()) {
          pendingSlots.remove(slot);
          if (AttackedGroup.HOSTILE_SLOTS.contains(slot)) {
            shard.startAttack(
                List.of(slot),
                Attack.createDefault(AttackKind.LIE),
                Attack.createDefault(AttackKind.CENSOR));
          }
        }
      }
    }
    assertThat(pendingSlots).as("slots without a member, seed=%d", seed).isEmpty();
  }

  /** Submits messages at Poisson times: a quarter of 5 kB, and one in 50 of 64 KiB. */
  private static void runLoad(
      Scenario scenario,
      List<SimulatedClient> clients,
      SplittableRandom random,
      int messagesPerSecond,
      long durationNanos) {
    long endNanos = scenario.environment.getNowNanos() + durationNanos;
    while (scenario.environment.getNowNanos() < endNanos) {
      int percentile = random.nextInt(100);
      clients
          .get(random.nextInt(clients.size()))
          .submitMessage(
              random.nextInt(5) == 0 ? Operation.Kind.QUERY : Operation.Kind.UPDATE,
              TestMessage.Action.PUT,
              random.nextBoolean() ? CheckingStateMachine.LARGE_RESULT_KEY : random.nextInt(16),
              new byte[percentile < 2 ? 65_536 : percentile < 27 ? 5000 : 100],
              SendOptions.DEFAULT);
      scenario.cell.runFor((long) (random.nextExponential() * Nanos.SECOND / messagesPerSecond));
    }
  }
}
