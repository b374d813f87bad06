package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.simulator.cluster.CellSettings;
import io.gridcast.simulator.cluster.SimulatedReplica;
import io.gridcast.simulator.fault.Fault;
import io.gridcast.simulator.fault.Faults;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.wormhole.admin.CellStatus;
import io.gridcast.wormhole.admin.Progress;
import io.gridcast.wormhole.api.WormholeCall;
import io.gridcast.wormhole.tools.Alarms;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HealthScenarioTest {
  private static final long DETECTION_NANOS = 4 * Nanos.SECOND;

  private Scenario scenario = new Scenario();

  @ParameterizedTest
  @ValueSource(ints = {0, 50})
  void reportsStallOfFourPausedMembersUntilTheyResume(int messagesPerSecond) {
    scenario.workload.setRate(messagesPerSecond);
    assertThat(runUntilStalled(DETECTION_NANOS)).isFalse();
    Fault pause = pauseReplicas(0, 1, 2, 3);
    assertThat(runUntilStalled(DETECTION_NANOS)).isTrue();
    assertThat(Alarms.listAlarms(scenario.getStatus()))
        .extracting(CellStatus.Alarm::type)
        .contains(CellStatus.AlarmType.STALLED);
    pause.end();
    assertThat(scenario.cell.runUntil(() -> !isStalled(), DETECTION_NANOS)).isTrue();
  }

  @Test
  void reportsStallOfIdleGroupWhoseMembersCannotReachEachOther() {
    scenario.faults.partitionLinks(List.of(0, 1, 2));
    scenario.faults.partitionLinks(List.of(3, 4));
    assertThat(runUntilStalled(2 * DETECTION_NANOS)).isTrue();
  }

  @Test
  void reportsNoBlockedMemberInAQuorumWithOneDistantHost() {
    scenario.workload.setRate(0);
    List.of(0, 1, 2).forEach(scenario.faults::killWormhole);
    Faults.delayTraffic(scenario.environment.getLinks().getConditions(), 3, 10 * Nanos.MILLISECOND);

    scenario.cell.runFor(3 * DETECTION_NANOS);

    assertThat(scenario.getStatus().shards().get(0).slots().subList(3, 7))
        .noneMatch(slot -> slot.progress() == Progress.BLOCKED);
    assertThat(isStalled()).isFalse();
  }

  @Test
  void reportsStallThatTwoHostileMembersDeny() {
    compromiseTwoMembers(
        call ->
            call instanceof WormholeCall.Heartbeat ? new WormholeCall.Heartbeat(false, 0) : null);
    scenario.workload.setRate(5);
    pauseReplicas(2, 3);
    assertThat(runUntilStalled(DETECTION_NANOS)).isTrue();
    assertThat(scenario.cell.runUntil(() -> !isStalled(), 20 * Nanos.SECOND)).isFalse();
  }

  @Test
  void ignoresStallThatTwoHostileMembersClaim() {
    compromiseTwoMembers(
        call ->
            call instanceof WormholeCall.Heartbeat ? new WormholeCall.Heartbeat(true, 0) : call);
    scenario.faults.killWormhole(2);
    assertThat(runUntilStalled(2 * DETECTION_NANOS)).isFalse();
    assertThat(scenario.getStatus().shards().get(0).slots().get(0).progress())
        .isEqualTo(Progress.BLOCKED);

    scenario.workload.setRate(20);
    scenario.faults.killWormhole(3);
    assertThat(runUntilStalled(2 * DETECTION_NANOS)).isFalse();
  }

  @Test
  void endsStallOfFourPausedMembersOnceAPlannedRebuildReplacesOne() {
    scenario = new Scenario(CellSettings.DEFAULT.withRebuildIntervalMillis(20_000));
    pauseReplicas(3, 4, 5, 6);
    assertThat(runUntilStalled(DETECTION_NANOS)).isTrue();
    assertThat(scenario.cell.runUntil(() -> !isStalled(), 100 * Nanos.SECOND)).isTrue();
    long lastIndex = scenario.getStatus().shards().get(0).lastIndex();
    scenario.sendMessages(5);
    assertThat(scenario.getStatus().shards().get(0).lastIndex()).isGreaterThan(lastIndex);
  }

  @Test
  void reportsUndecidedStallOfIdleGroupUntilAMessageDecidesIt() {
    scenario.workload.setRate(0);
    scenario.cell.runFor(30 * Nanos.SECOND); // A slot that joined late has a longer timeout.
    compromiseTwoMembers(call -> call instanceof WormholeCall.Vote ? null : call);
    SimulatedReplica paused = scenario.getReplica(2);
    pauseReplicas(2);
    assertThat(scenario.cell.runUntil(this::isStallUndecided, DETECTION_NANOS)).isFalse();
    assertThat(scenario.shard.isMember(paused)).as("a member for the detection time").isTrue();
    assertThat(scenario.cell.runUntil(this::isStallUndecided, DETECTION_NANOS)).isFalse();
    assertThat(scenario.getReplica(2)).as("a silent member's replacement").isNotSameAs(paused);
    pauseReplicas(2, 3);
    scenario.faults.stallJoiners(0, 3); // Its replacement would end the stall within seconds.
    assertThat(scenario.cell.runUntil(this::isStallUndecided, DETECTION_NANOS)).isTrue();

    scenario.workload.setRate(5);
    assertThat(scenario.cell.runUntil(() -> !isStallUndecided(), 2 * DETECTION_NANOS)).isTrue();
    assertThat(isStalled()).isTrue();
  }

  @Test
  void reportsUndecidedStallThatTwoHostileMembersClaimUntilAMessageCommits() {
    scenario.workload.setRate(0);
    compromiseTwoMembers(
        call ->
            call instanceof WormholeCall.Heartbeat ? new WormholeCall.Heartbeat(true, 0) : call);
    scenario.faults.killWormhole(2);
    scenario.faults.killWormhole(3);
    assertThat(runUntilStalled(2 * DETECTION_NANOS)).isTrue();
    assertThat(isStallUndecided()).isTrue();

    scenario.workload.setRate(20);
    assertThat(scenario.cell.runUntil(() -> !isStallUndecided(), DETECTION_NANOS)).isTrue();
    assertThat(isStalled()).isFalse();
  }

  @Test
  void keepsCrashLoopAlarmAfterTheExclusion() {
    scenario.workload.setRate(0);
    for (int crashCount = 0; crashCount < 3; crashCount++) {
      assertThat(listCrashLoopSlots()).as("after crashCount=" + crashCount).isEmpty();
      SimulatedReplica replica = scenario.getReplica(3);
      replica.kill();
      scenario.waitForSuccessor(replica);
    }
    assertThat(scenario.getStatus().shards().get(0).slots().get(3).suspicion()).isEmpty();
    assertThat(listCrashLoopSlots()).containsExactly(3);
  }

  private List<Integer> listCrashLoopSlots() {
    return Alarms.listAlarms(scenario.getStatus()).stream()
        .filter(alarm -> alarm.type() == CellStatus.AlarmType.CRASH_LOOP)
        .map(CellStatus.Alarm::slot)
        .toList();
  }

  /** Passes the calls of slots 0 and 1 through {@code filter}, which returns null to drop one. */
  private void compromiseTwoMembers(UnaryOperator<WormholeCall> filter) {
    scenario.compromiseReplica(0).setCallFilter(filter);
    scenario.compromiseReplica(1).setCallFilter(filter);
  }

  private Fault pauseReplicas(int... slots) {
    return Fault.combineFaults(
        IntStream.of(slots).mapToObj(slot -> scenario.faults.pauseReplica(0, slot)).toList());
  }

  private boolean runUntilStalled(long timeoutNanos) {
    return scenario.cell.runUntil(this::isStalled, timeoutNanos);
  }

  private boolean isStallUndecided() {
    return Alarms.listAlarms(scenario.getStatus()).stream()
        .anyMatch(alarm -> alarm.type() == CellStatus.AlarmType.STALL_UNDECIDED);
  }

  private boolean isStalled() {
    return scenario.getStatus().shards().get(0).stalled();
  }
}
