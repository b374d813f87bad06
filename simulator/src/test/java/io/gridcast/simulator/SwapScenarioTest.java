package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.simulator.cluster.CellSettings;
import io.gridcast.simulator.cluster.RawClient;
import io.gridcast.simulator.cluster.SimulatedClient;
import io.gridcast.simulator.cluster.SimulatedReplica;
import io.gridcast.simulator.fault.Fault;
import io.gridcast.simulator.fault.Faults;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.simulator.runtime.SimulatedLink;
import io.gridcast.simulator.runtime.SimulatedProcess;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.WormholeCall;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Make-before-break rebuilds: a successor is built beside the member that it replaces. */
class SwapScenarioTest {
  private static final long INTERVAL_NANOS = 6 * Nanos.SECOND;
  private static final long MAX_AGE_NANOS = 7 * INTERVAL_NANOS + INTERVAL_NANOS / 3;
  private static final CellSettings SCHEDULED =
      CellSettings.DEFAULT.withRebuildIntervalMillis(INTERVAL_NANOS / Nanos.MILLISECOND);

  /** The slot of group 0's first turn. */
  private static final int FIRST_SLOT = 6;

  @Test
  void stalledSuccessorsCostNoMemberBeforeItsBound() {
    Scenario scenario = new Scenario(SCHEDULED);
    List<SimulatedReplica> members = scenario.shard.getReplicas();
    List<Fault> stalls =
        Faults.ALL_HOSTS.stream().map(slot -> scenario.faults.stallJoiners(0, slot)).toList();

    runUntilTime(scenario, MAX_AGE_NANOS - 250 * Nanos.MILLISECOND); // The kill is 200 ms early.

    assertThat(members).allMatch(scenario.shard::isMember);
    assertThat(scenario.getCoverage("REBUILD_STARTED")).isEqualTo(7);
    assertThat(scenario.getCoverage("OVERDUE")).isEqualTo(7);

    scenario.cell.runFor(2 * Nanos.SECOND);
    assertThat(members).filteredOn(scenario.shard::isMember).hasSize(Thresholds.QUORUM);
    assertThat(scenario.getCoverage("REBUILD_STARTED")).as("wipes").isEqualTo(7);
    stalls.forEach(Fault::end);
    scenario.waitForConvergence();
  }

  @Test
  void missingReportsDoNotKeepAHostileMemberPastItsBound() {
    Scenario scenario = new Scenario(SCHEDULED);
    SimulatedReplica hostile = scenario.compromiseReplica(FIRST_SLOT);
    scenario.faults.stallJoiners(0, FIRST_SLOT);

    scenario.cell.runUntil(
        () -> {
          scenario.shard.getReplicas().stream()
              .filter(scenario.shard::isMember)
              .forEach(
                  member ->
                      member.setCallFilter(
                          call -> call instanceof WormholeCall.Synced ? null : call));
          return false;
        },
        MAX_AGE_NANOS);

    assertThat(hostile.getProcess().isAlive()).isFalse();
  }

  @Test
  void successorAnswersEveryClientSoonAfterItsPredecessorEnds() {
    Scenario scenario = new Scenario(SCHEDULED);
    SimulatedReplica successor = waitForSuccessor(scenario);
    SimulatedReplica predecessor = scenario.getReplica(FIRST_SLOT);
    Set<SimulatedProcess> answeredProcesses = new HashSet<>();
    scenario.cell.addFrameObserver(
        (link, frame) -> {
          if (link.getLocalKey().equals(successor.getKey())) {
            answeredProcesses.add(link.getRemoteProcess());
          }
        });
    List<SimulatedClient> clients = scenario.workload.getClients();
    List<SimulatedProcess> clientProcesses =
        clients.stream().map(SimulatedClient::getProcess).toList();
    scenario.runTraffic(100, 300 * Nanos.MILLISECOND);
    assertThat(answeredProcesses).doesNotContainAnyElementsOf(clientProcesses);

    scenario.waitUntil("the swap", () -> !predecessor.getProcess().isAlive());
    assertThat(scenario.environment.getLinks().getLinks(successor.getProcess()))
        .extracting(SimulatedLink::getRemoteProcess)
        .containsAll(clientProcesses);
    scenario.cell.runFor(20 * Nanos.MILLISECOND);
    assertThat(scenario.shard.isMember(successor)).isTrue();
    answeredProcesses.clear();
    clients.forEach(scenario.workload::submitMessage);
    scenario.cell.runFor(20 * Nanos.MILLISECOND);

    assertThat(answeredProcesses).containsAll(clientProcesses);
  }

  @Test
  void groupOfFourMembersStaysTimelyWhileEachIsSwapped() {
    Scenario scenario = new Scenario(SCHEDULED);
    for (int slot : List.of(0, 1, 2)) {
      scenario.faults.stallJoiners(0, slot);
      scenario.faults.killReplica(0, slot);
    }
    scenario.cell.runFor(Nanos.SECOND);

    scenario.runTraffic(50, 4 * INTERVAL_NANOS);

    assertThat(scenario.getCoverage("REBUILD_PLANNED")).isEqualTo(4);
    scenario.assertTimely();
  }

  @Test
  void newClientFindsMembersOnEitherEndpoint() {
    Scenario scenario = new Scenario();
    Faults.ALL_HOSTS.forEach(scenario::rebuildSlot);
    SimulatedClient client = scenario.workload.getClients().get(0);

    client.restartProcess();
    scenario.workload.submitMessage(client);

    scenario.assertTimely();
  }

  @Test
  void swapKeepsABatchThatCommitsAfterTheSuccessorIsReady() {
    Scenario scenario = new Scenario(SCHEDULED);
    RawClient client = scenario.createRawClient();
    List<Integer> voters = List.of(3, 4, 5, FIRST_SLOT);
    client.sendRequest(voters, scenario.signUpdate(client, 1, 0));
    SimulatedReplica successor = waitForSuccessor(scenario);
    SimulatedReplica predecessor = scenario.getReplica(FIRST_SLOT);
    scenario.cell.runFor(300 * Nanos.MILLISECOND);
    successor.pause();
    Fault partition = scenario.faults.partitionLinks(List.of(0, 1, 2));
    client.sendRequest(voters, scenario.signUpdate(client, 2, 0));

    scenario.cell.runFor(300 * Nanos.MILLISECOND);
    assertThat(predecessor.getProcess().isAlive()).isFalse();
    assertThat(client.getReplies()).hasSize(2 * voters.size());
    // Two of the four voters were hostile and stored nothing, and one loses its disk.
    List.of(3, 4, 5).forEach(slot -> scenario.faults.loseReplicaDisk(0, slot, false));
    successor.kill();
    partition.end();

    scenario.waitForConvergence();
  }

  @Test
  void predecessorThatDiesInItsTurnIsRestartedOnlyForAQuorum() {
    Scenario scenario = new Scenario(SCHEDULED);
    scenario.shard.addCommitListener(
        entry ->
            scenario.shard.getReplicas().stream()
                .filter(replica -> replica.getLaunch().endpoint() == 1)
                .forEach(successor -> successor.setCallFilter(call -> null)));
    runUntilTime(scenario, 4 * INTERVAL_NANOS);

    for (int slot : List.of(6, 5, 4, 3)) {
      scenario.faults.killReplica(0, slot);
      scenario.cell.runFor(500 * Nanos.MILLISECOND);
    }

    assertThat(scenario.shard.getReplicas())
        .filteredOn(scenario.shard::isMember)
        .extracting(SimulatedReplica::getSlot)
        .containsExactly(0, 1, 2, 3);
  }

  private static SimulatedReplica waitForSuccessor(Scenario scenario) {
    scenario.waitUntil(
        "the successor", () -> scenario.shard.getLog().getView().hasSuccessor(FIRST_SLOT));
    return scenario.shard.getReplicas(FIRST_SLOT).get(1);
  }

  private static void runUntilTime(Scenario scenario, long timeNanos) {
    scenario.cell.runFor(timeNanos - scenario.environment.getNowNanos());
  }
}
