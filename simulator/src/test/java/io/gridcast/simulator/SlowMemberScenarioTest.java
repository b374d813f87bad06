package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.replica.ReplicaSettings;
import io.gridcast.replica.batchlog.SegmentedBatchLog;
import io.gridcast.simulator.cluster.CellSettings;
import io.gridcast.simulator.cluster.Environment;
import io.gridcast.simulator.cluster.SimulatedReplica;
import io.gridcast.simulator.fault.Fault;
import io.gridcast.simulator.fault.Faults;
import io.gridcast.simulator.runtime.Cpu;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.wormhole.api.WormholeCall;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Members whose hosts lack the CPU to serve their shard's clients, in simulated time. */
class SlowMemberScenarioTest {
  private static final int MESSAGES_PER_SECOND = 1500;
  private static final List<Integer> SLOW_SLOTS = List.of(3, 4);
  private static final int FAST_SLOT = 5;

  private final Scenario scenario =
      new Scenario(
          CellSettings.DEFAULT,
          1,
          environment -> environment.setBatchSegmentBytes(SegmentedBatchLog.DEFAULT_SEGMENT_BYTES));
  private final AttackedGroup group =
      new AttackedGroup(scenario, 60, 1, AttackedGroup.FirstProposers.ALL_SLOTS);

  /** Their CPU suffices for applying, but not also for reading and answering each request. */
  @Test
  void slowMembersStayWithinASecondOfTheirShard() {
    slowDownMembers(0.94);

    for (int second = 0; second < 5; second++) {
      AttackedGroup.BurstLatencies latencies =
          group.measureBurst(MESSAGES_PER_SECOND, Nanos.SECOND);

      assertThat(latencies.getUpdatePercentile(100)).isLessThan(Scenario.DEADLINE_NANOS);
      for (int slot : SLOW_SLOTS) {
        assertThat(countApplied(FAST_SLOT) - countApplied(slot))
            .as("unapplied messages of slot=%d in second=%d", slot, second)
            .isLessThan(MESSAGES_PER_SECOND);
      }
    }
    assertThat(scenario.sumCounter(ReplicaCounter.ACCUSATIONS)).isZero();
  }

  /** Five of the 7 members report no delay, but each commit needs a slow one. */
  @Test
  void mostCommandsAreOnTimeWhenHostileMembersLeaveTheVotesToSlowOnes() {
    slowDownMembers(0.93);
    group.measureBurst(MESSAGES_PER_SECOND, 2 * Nanos.SECOND);

    for (int slot : AttackedGroup.HOSTILE_SLOTS) {
      scenario
          .compromiseReplica(slot)
          .setCallFilter(call -> call instanceof WormholeCall.Vote ? null : call);
    }
    AttackedGroup.BurstLatencies latencies =
        group.measureBurst(MESSAGES_PER_SECOND, 3 * Nanos.SECOND);

    long[] commandNanos = latencies.commandNanos();
    assertThat(commandNanos[commandNanos.length * 9 / 10]).isLessThan(Scenario.DEADLINE_NANOS);
    assertThat(latencies.getMaxCommandNanos()).isLessThan(3 * Scenario.DEADLINE_NANOS / 2);
  }

  @Test
  void memberThatCannotEvenApplyExitsAndItsSuccessorCatchesUp() {
    int slot = SLOW_SLOTS.get(0);
    scenario.environment.setMaxUnappliedEntries(2000);
    scenario.rebuildSlot(slot);
    scenario.environment.setMaxUnappliedEntries(ReplicaSettings.DEFAULT_MAX_UNAPPLIED_ENTRIES);
    SimulatedReplica slow = scenario.getReplica(slot);
    Cpu cpu = scenario.environment.getMachine(slot).getCpu();
    cpu.setCoreCount(2);
    cpu.setStolenShare(0.96);
    scenario.shard.getMembership().recordDisturbance(slot, 1);

    for (int second = 0; second < 6 && slow.getProcess().isAlive(); second++) {
      assertThat(group.measureBurst(2 * MESSAGES_PER_SECOND, Nanos.SECOND).getUpdatePercentile(100))
          .isLessThan(Scenario.DEADLINE_NANOS);
    }
    assertThat(slow.findExitCause()).hasMessageContaining("too far behind the shard");

    cpu.setStolenShare(0);
    scenario.shard.getMembership().recordDisturbance(slot, -1);
    scenario.waitForConvergence();
    assertThat(scenario.shard.getReplicas()).hasSize(7).allMatch(scenario.shard::isMember);
  }

  enum Disturbance {
    REBUILD_FAST_MEMBER,
    RESTART_SLOW_MEMBER,
    RESET_LINKS_OF_SLOW_HOST
  }

  /** The scenario checks the history, and {@code measureBurst} that no message fails. */
  @ParameterizedTest
  @EnumSource
  void answersEveryMessageWhileClientsOmitTheSlowMembers(Disturbance disturbance) {
    makeMembersLag();
    scenario
        .environment
        .getScheduler()
        .scheduleAfter(200 * Nanos.MILLISECOND, () -> injectFault(disturbance));

    group.measureBurst(MESSAGES_PER_SECOND, Nanos.SECOND);

    scenario.waitForConvergence();
    assertThat(scenario.sumCounter(ReplicaCounter.REJECTED_OVER_BUDGET)).isZero();
  }

  /** The scenario checks that the log keeps every committed entry. */
  @Test
  void answeredMessagesSurviveAPowerFailureWhileSlowMembersLackTheirBatches() {
    makeMembersLag();

    List<Fault> outages =
        Faults.ALL_HOSTS.stream().map(host -> scenario.faults.cutPower(host, 0)).toList();
    scenario.cell.runFor(Nanos.SECOND);
    outages.forEach(Fault::end);

    scenario.waitForConvergence();
    scenario.runTraffic(50, Nanos.SECOND);
    scenario.waitForConvergence();
    assertThat(scenario.shard.getReplicas()).hasSize(7).allMatch(scenario.shard::isMember);
  }

  private void makeMembersLag() {
    slowDownMembers(0.95);
    group.measureBurst(MESSAGES_PER_SECOND, 2 * Nanos.SECOND);
    assertThat(scenario.getReplica(4).getCounter(ReplicaCounter.FETCHED_BATCHES))
        .as("batches that the clients have not sent to a slow member")
        .isGreaterThan(100);
  }

  private void injectFault(Disturbance disturbance) {
    Environment environment = scenario.environment;
    switch (disturbance) {
      case REBUILD_FAST_MEMBER -> scenario.faults.orderRebuild(FAST_SLOT, 0, FAST_SLOT);
      case RESTART_SLOW_MEMBER -> scenario.faults.killReplica(0, 4);
      case RESET_LINKS_OF_SLOW_HOST ->
          environment.getLinks().resetLinks(environment.getMachine(4), () -> true);
    }
  }

  private void slowDownMembers(double stolenShare) {
    for (int slot : SLOW_SLOTS) {
      Cpu cpu = scenario.environment.getMachine(slot).getCpu();
      cpu.setCoreCount(2);
      cpu.setStolenShare(stolenShare);
    }
  }

  private long countApplied(int slot) {
    return scenario.getReplica(slot).getCounter(ReplicaCounter.APPLIED_MESSAGES);
  }
}
