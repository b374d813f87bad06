package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.hostile.Attack;
import io.gridcast.hostile.AttackKind;
import io.gridcast.hostile.HostileClient;
import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.simulator.cluster.CellSettings;
import io.gridcast.simulator.fault.Faults;
import io.gridcast.simulator.runtime.Nanos;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Loads far above a group's normal rate, in simulated time. */
class StormScenarioTest {
  private static final int NORMAL_RATE = 83;

  @ParameterizedTest
  @CsvSource({"SLOW,CENSOR,1", "EQUIVOCATE,LIE,2", "FLOOD,SILENT,3"})
  void tenfoldRateWithHostileMembersAndClientsMeetsTheDeadline(
      AttackKind first, AttackKind second, long seed) {
    AttackedGroup group = new AttackedGroup(CellSettings.DEFAULT, 14, seed);
    group.scenario.cell.limitCpu(1, 0);
    group.startAttack(
        AttackedGroup.HOSTILE_SLOTS, Attack.createDefault(first), Attack.createDefault(second));
    List<HostileClient.Tactic> tactics = List.of(HostileClient.Tactic.values());
    for (int index = 0; index < 3; index++) {
      group.startHostileClient(index, tactics.get((3 * index + (int) seed) % tactics.size()));
    }

    AttackedGroup.BurstLatencies storm =
        group.measureBurst(10 * NORMAL_RATE, (seed == 1 ? 10 : 2) * Nanos.SECOND);
    System.out.println(
        "FIG storm "
            + seed
            + " "
            + storm.getUpdatePercentile(99)
            + " "
            + storm.getUpdatePercentile(100));

    assertThat(storm.getUpdatePercentile(99)).isLessThan(30 * Nanos.MILLISECOND);
    assertThat(storm.getUpdatePercentile(100)).isLessThan(Scenario.DEADLINE_NANOS);
    assertThat(storm.getMaxCommandNanos()).isLessThan(Scenario.DEADLINE_NANOS);
  }

  @ParameterizedTest
  @CsvSource({"25,1", "25,2", "60,3", "60,4"})
  void shortBurstAndTheSwitchesThatItCausesAddNoTimeout(int multiplier, long seed) {
    AttackedGroup group = new AttackedGroup(CellSettings.DEFAULT, 30, seed);
    group.startAttack(AttackedGroup.HOSTILE_SLOTS, Attack.createDefault(AttackKind.SLOW));

    for (int round = 0; round < 3; round++) {
      for (int rate : new int[] {multiplier * NORMAL_RATE, 12 * NORMAL_RATE}) {
        AttackedGroup.BurstLatencies burst = group.measureBurst(rate, Nanos.SECOND / 4);
        System.out.println(
            "FIG burst "
                + rate
                + " "
                + burst.getUpdatePercentile(99)
                + " "
                + burst.getUpdatePercentile(100));
        assertThat(burst.getUpdatePercentile(99)).isLessThan(20 * Nanos.MILLISECOND);
        assertThat(burst.getUpdatePercentile(100)).isLessThan(25 * Nanos.MILLISECOND);
      }
    }
  }

  @Test
  void busyGroupProposesAllButCommandsUntilTheLoadEnds() {
    AttackedGroup group = new AttackedGroup(CellSettings.DEFAULT, 30);
    group.startAttack(AttackedGroup.HOSTILE_SLOTS, Attack.createDefault(AttackKind.CENSOR));
    group.measureBurst(5000, Nanos.SECOND / 5);
    long initialBatchCount = group.countBatches();
    AttackedGroup.BurstLatencies busy = group.measureBurst(5000, Nanos.SECOND / 2);
    assertThat(group.countBatches() - initialBatchCount).isLessThan(1000);
    assertThat(busy.commandNanos()[busy.commandNanos().length / 2])
        .isLessThan(5 * Nanos.MILLISECOND);

    group.measureBurst(NORMAL_RATE, Nanos.SECOND / 2);
    long proposalCount = group.scenario.sumCounter(ReplicaCounter.PROPOSED_BATCHES);
    group.measureBurst(1500, Nanos.SECOND / 2);
    assertThat(group.scenario.sumCounter(ReplicaCounter.PROPOSED_BATCHES)).isEqualTo(proposalCount);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void slowDisksProvokeNoHedgesOrFetches(boolean hasDirectVotes) {
    AttackedGroup group =
        new AttackedGroup(
            hasDirectVotes ? CellSettings.DEFAULT : CellSettings.DEFAULT.withoutDirectVotes(), 30);
    Scenario scenario = group.scenario;
    Faults.ALL_HOSTS.forEach(host -> scenario.faults.slowDisk(host, 20 * Nanos.MILLISECOND));
    group.measureBurst(500, 2 * Nanos.SECOND);
    List<ReplicaCounter> counters =
        List.of(
            hasDirectVotes ? ReplicaCounter.PROPOSED_BATCHES : ReplicaCounter.HEDGED_BATCHES,
            ReplicaCounter.FETCHED_BATCHES,
            ReplicaCounter.ACCUSATIONS);
    List<Long> initialCounts = counters.stream().map(scenario::sumCounter).toList();

    group.measureBurst(500, 2 * Nanos.SECOND);

    assertThat(counters.stream().map(scenario::sumCounter)).isEqualTo(initialCounts);
  }
}
