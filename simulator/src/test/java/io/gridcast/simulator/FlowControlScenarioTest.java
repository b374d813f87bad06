package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.replica.batchlog.SegmentedBatchLog;
import io.gridcast.simulator.cluster.CellSettings;
import io.gridcast.simulator.fault.Faults;
import io.gridcast.simulator.runtime.Cpu;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.WormholeCall;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Unequal hosts that have CPU for about half of the load as single requests, in simulated time. */
class FlowControlScenarioTest {
  private static final int CLIENT_COUNT = 60;
  private static final int MESSAGES_PER_SECOND = 2400;

  /** About 200 requests await their commit, which is more than an avalanche's start may release. */
  @Test
  void holdsNoSteadyLoadBackWhileTheThreadIsIdle() {
    Scenario scenario =
        new Scenario(
            CellSettings.DEFAULT.withRoundTripMillis(20),
            1,
            environment ->
                environment.setBatchSegmentBytes(SegmentedBatchLog.DEFAULT_SEGMENT_BYTES));
    AttackedGroup group =
        new AttackedGroup(scenario, CLIENT_COUNT, 1, AttackedGroup.FirstProposers.ALL_SLOTS);
    Faults.ALL_HOSTS.forEach(host -> scenario.faults.slowDisk(host, 30 * Nanos.MILLISECOND));
    long lightNanos =
        group.measureBurst(MESSAGES_PER_SECOND / 10, Nanos.SECOND).getUpdatePercentile(50);
    group.measureBurst(MESSAGES_PER_SECOND, 4 * Nanos.SECOND);

    long loadedNanos =
        group.measureBurst(MESSAGES_PER_SECOND, Nanos.SECOND).getUpdatePercentile(50);
    assertThat(loadedNanos).isLessThan(lightNanos * 5 / 4);
  }

  /** The hostile members have spare CPU, so they ask for no interval. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void coalescesDuringAnOverloadAndRecoversAtOnce(boolean hasHostileMembers) {
    Scenario scenario =
        new Scenario(
            CellSettings.DEFAULT,
            1,
            environment ->
                environment.setBatchSegmentBytes(SegmentedBatchLog.DEFAULT_SEGMENT_BYTES));
    AttackedGroup group =
        new AttackedGroup(scenario, CLIENT_COUNT, 1, AttackedGroup.FirstProposers.ALL_SLOTS);
    group.measureBurst(MESSAGES_PER_SECOND / 10, Nanos.SECOND);
    for (int slot = 0; slot < Thresholds.SLOT_COUNT; slot++) {
      Cpu cpu = scenario.environment.getMachine(slot).getCpu();
      cpu.setCoreCount(4);
      if (hasHostileMembers && AttackedGroup.HOSTILE_SLOTS.contains(slot)) {
        scenario
            .compromiseReplica(slot)
            .setCallFilter(call -> call instanceof WormholeCall.Vote ? null : call);
      } else {
        cpu.setStolenShare(0.88 + 0.008 * slot);
      }
    }
    long initialBatchCount = group.countBatches();

    AttackedGroup.BurstLatencies overload =
        group.measureBurst(MESSAGES_PER_SECOND, 3 * Nanos.SECOND);
    long batchCount = group.countBatches() - initialBatchCount;
    AttackedGroup.BurstLatencies recovery =
        group.measureBurst(MESSAGES_PER_SECOND / 10, Nanos.SECOND);

    System.out.printf(
        "hasHostileMembers=%b batchCount=%d p50Millis=%d p99Millis=%d maxCommandMillis=%d recoveryMaxMillis=%d%n",
        hasHostileMembers,
        batchCount,
        overload.getUpdatePercentile(50) / Nanos.MILLISECOND,
        overload.getUpdatePercentile(99) / Nanos.MILLISECOND,
        overload.getMaxCommandNanos() / Nanos.MILLISECOND,
        recovery.getUpdatePercentile(100) / Nanos.MILLISECOND);
    assertThat(overload.getUpdatePercentile(90)).isLessThan(Scenario.DEADLINE_NANOS);
    assertThat(overload.getMaxCommandNanos()).isLessThan(Scenario.DEADLINE_NANOS);
    assertThat(recovery.getUpdatePercentile(100)).isLessThan(Scenario.DEADLINE_NANOS);
  }
}
