package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.client.SendOptions;
import io.gridcast.hostile.Attack;
import io.gridcast.hostile.AttackKind;
import io.gridcast.protocol.Operation;
import io.gridcast.replica.batchlog.SegmentedBatchLog;
import io.gridcast.simulator.check.TestMessage;
import io.gridcast.simulator.cluster.CellSettings;
import io.gridcast.simulator.cluster.SimulatedClient;
import io.gridcast.simulator.cluster.SimulatedGroup;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/**
 * Most groups of a shard in several sites get more alarms than they can apply, in simulated time.
 */
class WideAreaAvalancheTest {
  private static final long SEED = 1;
  private static final int STRICT_SEED_COUNT = 8;
  private static final int GROUP_COUNT = 12;
  private static final int SUBSTATIONS_PER_GROUP = 13;
  private static final int ALARM_COUNT = 200;
  private static final long STEP_NANOS = 5 * Nanos.MILLISECOND;
  private static final int STEPS_PER_COMMAND = 4;

  // The traffic of a further group, which has no avalanche.
  private static final int STEPS_PER_REPORT = 20;
  private static final int MESSAGES_PER_REPORT = 10;

  private final List<Long> commandNanos = new ArrayList<>();

  @Test
  void commandsOvertakeTheAlarmsBesideTwoSilentMembers() {
    assertThat(runAvalanche(SEED)).isLessThan(Scenario.DEADLINE_NANOS * 3 / 2);
    commandNanos.sort(null);
    assertThat(commandNanos.get(commandNanos.size() * 95 / 100))
        .isLessThan(Scenario.DEADLINE_NANOS);
    assertThat(commandNanos)
        .allMatch(latencyNanos -> latencyNanos < Scenario.DEADLINE_NANOS * 3 / 2);
  }

  /** About half of the seeds pass. */
  @Test
  @ExpectedFailure("deadline-missed-under-load")
  void noCommandAndNoOtherGroupIsLate() {
    for (long seed = SEED; seed < SEED + STRICT_SEED_COUNT; seed++) {
      assertThat(runAvalanche(seed)).isLessThan(Scenario.DEADLINE_NANOS);
      assertThat(commandNanos).allMatch(latencyNanos -> latencyNanos < Scenario.DEADLINE_NANOS);
    }
  }

  /** Returns the longest latency in the further group. */
  private long runAvalanche(long seed) {
    Scenario scenario =
        new Scenario(
            CellSettings.DEFAULT
                .withRoundTripMillis(20)
                .withCheckpointIntervalMicros(30_000_000)
                .withLayout(new CellSettings.Layout(1, GROUP_COUNT + 1, false)),
            seed,
            environment -> {
              environment.useIoThreads();
              environment.setBatchSegmentBytes(SegmentedBatchLog.DEFAULT_SEGMENT_BYTES);
            });
    AttackedGroup shard =
        new AttackedGroup(scenario, 2, seed, AttackedGroup.FirstProposers.ALL_SLOTS);
    List<SimulatedClient> substations = new ArrayList<>();
    List<SimulatedClient> consoles = new ArrayList<>();
    for (SimulatedGroup group : scenario.cell.getGroups().subList(0, GROUP_COUNT)) {
      consoles.add(new SimulatedClient(scenario.environment, group, ClientId.ofConsole(8)));
      for (int count = 0; count < SUBSTATIONS_PER_GROUP; count++) {
        ClientId id = ClientId.ofSubstation(20 + substations.size());
        substations.add(new SimulatedClient(scenario.environment, group, id));
      }
    }
    SimulatedClient bystander =
        new SimulatedClient(
            scenario.environment,
            scenario.cell.getGroups().get(GROUP_COUNT),
            ClientId.ofSubstation(19));
    for (int count = 0; count < 5; count++) {
      submitUpdate(bystander, false);
      substations.forEach(client -> submitUpdate(client, false));
      consoles.forEach(client -> submitUpdate(client, false));
      scenario.cell.runFor(Nanos.SECOND / 2);
    }
    shard.startAttack(AttackedGroup.HOSTILE_SLOTS, Attack.createDefault(AttackKind.SILENT));
    scenario.cell.limitCpu(4, 0.3);
    LongSummaryStatistics alarmNanos = new LongSummaryStatistics();
    substations.forEach(client -> client.setLatencyListener(alarmNanos));
    consoles.forEach(client -> client.setLatencyListener(commandNanos::add));

    SplittableRandom random = new SplittableRandom(seed);
    for (int step = 0; step < 2 * ALARM_COUNT; step++) {
      if (step < ALARM_COUNT) {
        substations.forEach(client -> submitUpdate(client, false));
      }
      for (int count = 0; step % STEPS_PER_REPORT == 0 && count < MESSAGES_PER_REPORT; count++) {
        submitUpdate(bystander, false);
      }
      if (step % STEPS_PER_COMMAND == 0) {
        submitUpdate(consoles.get(random.nextInt(consoles.size())), true);
        submitUpdate(substations.get(random.nextInt(substations.size())), true); // A result.
      }
      scenario.cell.runFor(STEP_NANOS);
    }
    scenario.waitUntil(
        "outcomes",
        () ->
            substations.stream().noneMatch(SimulatedClient::hasPendingMessages)
                && consoles.stream().noneMatch(SimulatedClient::hasPendingMessages));

    assertThat(substations).allMatch(client -> client.getFailureCount() == 0);
    assertThat(alarmNanos.getMax()).isGreaterThan(2 * Scenario.DEADLINE_NANOS);
    return bystander.getMaxLatencyNanos();
  }

  private static void submitUpdate(SimulatedClient client, boolean isUrgent) {
    client.submitMessage(
        Operation.Kind.UPDATE,
        TestMessage.Action.PUT,
        1,
        new byte[200],
        SendOptions.DEFAULT.withUrgent(isUrgent));
  }
}
