package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.client.SendOptions;
import io.gridcast.hostile.Attack;
import io.gridcast.hostile.AttackKind;
import io.gridcast.protocol.Operation;
import io.gridcast.replica.batchlog.SegmentedBatchLog;
import io.gridcast.simulator.AttackedGroup.FirstProposers;
import io.gridcast.simulator.check.TestMessage;
import io.gridcast.simulator.cluster.CellSettings;
import io.gridcast.simulator.cluster.SimulatedClient;
import io.gridcast.simulator.fault.Faults;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.testing.ExpectedFailure;
import io.gridcast.wormhole.api.Thresholds;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.junit.jupiter.api.Test;

/** A burst on disks whose syncs take 12 ms. Times are simulated. */
class BurstScenarioTest {
  private static final int MESSAGES_PER_SECOND = 700;

  private final AttackedGroup shard =
      new AttackedGroup(CellSettings.DEFAULT, 14, 1, FirstProposers.HOSTILE_SLOTS);

  /** The simulator's tiny segments cost 3 more syncs for every 16 requests, commands included. */
  @Test
  void burstUnderSlowCensorsStaysTimely() {
    measureBurstsUnderSlowCensors();
  }

  @Test
  @ExpectedFailure("weakened-fault-tests")
  void commandsGoFirstInABurstUnderSlowCensors() {
    for (AttackedGroup.BurstLatencies burst : measureBurstsUnderSlowCensors()) {
      assertThat(getMedian(burst.commandNanos()))
          .isLessThan(getMedian(burst.updateNanos()) * 2 / 3);
    }
  }

  @Test
  void directVotesHoldNoMessageBackInABurstUnderSlowCensors() {
    shard.scenario.environment.setBatchSegmentBytes(SegmentedBatchLog.DEFAULT_SEGMENT_BYTES);
    Faults.ALL_HOSTS.forEach(shard.scenario::rebuildSlot);

    for (AttackedGroup.BurstLatencies burst : measureBurstsUnderSlowCensors()) {
      assertThat(getMedian(burst.commandNanos())).isLessThan(35 * Nanos.MILLISECOND);
      assertThat(getMedian(burst.updateNanos())).isLessThan(35 * Nanos.MILLISECOND);
    }
  }

  /** Asserts that no message is late. */
  private List<AttackedGroup.BurstLatencies> measureBurstsUnderSlowCensors() {
    List<AttackedGroup.BurstLatencies> bursts = new ArrayList<>();
    for (int host = 0; host < Thresholds.SLOT_COUNT; host++) {
      shard.scenario.faults.slowDisk(host, 12 * Nanos.MILLISECOND);
    }
    shard.startAttack(
        AttackedGroup.HOSTILE_SLOTS,
        Attack.createDefault(AttackKind.SLOW),
        Attack.createDefault(AttackKind.CENSOR));
    for (int count = 0; count < 4; count++) {
      shard.measureBurst(MESSAGES_PER_SECOND / 10, 2 * Nanos.SECOND);
      AttackedGroup.BurstLatencies burst =
          shard.measureBurst(MESSAGES_PER_SECOND, 1500 * Nanos.MILLISECOND);
      assertThat(Arrays.stream(burst.updateNanos()).max().orElseThrow())
          .isLessThan(Scenario.DEADLINE_NANOS);
      assertThat(burst.commandNanos()).hasSizeGreaterThan(30);
      assertThat(burst.getMaxCommandNanos()).isLessThan(Scenario.DEADLINE_NANOS);
      bursts.add(burst);
    }
    return bursts;
  }

  /** Small requests go to all members and large ones to the primary, in one session's pipeline. */
  @Test
  void largeAndSmallRequestsOfOneSessionStayTimelyInBusyGroup() {
    Scenario scenario = shard.scenario;
    for (int host = 0; host < Thresholds.SLOT_COUNT; host++) {
      scenario.faults.slowDisk(host, 6 * Nanos.MILLISECOND);
    }
    SimulatedClient client =
        new SimulatedClient(scenario.environment, scenario.group, ClientId.ofSubstation(40));
    shard.measureBurst(MESSAGES_PER_SECOND / 10, Nanos.SECOND);
    for (int index = 0; index < 150; index++) {
      byte[] padding = new byte[index % 7 == 0 ? 5000 : 100];
      scenario
          .environment
          .getScheduler()
          .scheduleAfter(
              index * 10L * Nanos.MILLISECOND,
              () ->
                  client.submitMessage(
                      Operation.Kind.UPDATE,
                      TestMessage.Action.PUT,
                      0,
                      padding,
                      SendOptions.DEFAULT));
    }
    shard.measureBurst(MESSAGES_PER_SECOND, 2 * Nanos.SECOND);

    assertThat(client.getResultCount()).isEqualTo(150);
    assertThat(client.getMaxLatencyNanos()).isLessThan(Scenario.DEADLINE_NANOS);
  }

  /** The client's primary is in slot 0, and the next in slot 1. */
  @Test
  void hostilePrimaryCannotDelayCoalescedSmallMessages() {
    Scenario scenario = shard.scenario;
    SimulatedClient client =
        new SimulatedClient(scenario.environment, scenario.group, ClientId.ofSubstation(42));
    for (int count = 0; count < 8; count++) {
      submitMessagesAndWait(client, 1);
    }
    shard.startAttack(AttackedGroup.HOSTILE_SLOTS, Attack.createDefault(AttackKind.SILENT));
    LongSummaryStatistics latencyNanos = new LongSummaryStatistics();
    client.setLatencyListener(latencyNanos);

    submitMessagesAndWait(client, 4);

    assertThat(latencyNanos.getCount()).isEqualTo(4);
    assertThat(latencyNanos.getMax()).isLessThan(10 * Nanos.MILLISECOND);
  }

  private void submitMessagesAndWait(SimulatedClient client, int messageCount) {
    for (int key = 0; key < messageCount; key++) {
      client.submitMessage(
          Operation.Kind.UPDATE, TestMessage.Action.PUT, key, new byte[2048], SendOptions.DEFAULT);
    }
    shard.scenario.waitUntil("outcomes", () -> !client.hasPendingMessages());
  }

  private static long getMedian(long[] sortedValues) {
    return sortedValues[sortedValues.length / 2];
  }
}
