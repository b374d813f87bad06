package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.hostile.Attack;
import io.gridcast.hostile.AttackKind;
import io.gridcast.protocol.PeerFrame;
import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.replica.ReplicaSettings;
import io.gridcast.simulator.cluster.CellSettings;
import io.gridcast.simulator.cluster.RawClient;
import io.gridcast.simulator.cluster.SimulatedReplica;
import io.gridcast.simulator.fault.Faults;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.simulator.runtime.NetworkConditions;
import io.gridcast.wormhole.api.WormholeCall;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A successor with a long replay sends more fetches than its peers' budgets hold. */
class JoinerFetchScenarioTest {
  private static final int SLOT = 3;

  @Test
  void distantJoinerCatchesUpAtTheHighestDirectRateBesideSilentMembers() {
    int ratePerSecond = 8000;
    AttackedGroup group =
        new AttackedGroup(
            CellSettings.DEFAULT.withMaxDirectRequestsPerSecond(2 * ratePerSecond), 100, 1);
    Scenario scenario = group.scenario;
    int slot = Faults.exclude(Faults.ALL_HOSTS, AttackedGroup.HOSTILE_SLOTS).get(0);
    group.startAttack(AttackedGroup.HOSTILE_SLOTS, Attack.createDefault(AttackKind.SILENT));
    Faults.delayTraffic(
        scenario.environment.getLinks().getConditions(), slot, 10 * Nanos.MILLISECOND);
    SimulatedReplica predecessor = scenario.getReplica(slot);
    long initialBatchCount = group.countBatches();
    group.measureBurst(ratePerSecond, Nanos.SECOND);
    assertThat(group.countBatches() - initialBatchCount).isGreaterThan(7000);

    scenario.faults.orderRebuild(slot, 0, slot);
    group.measureBurst(ratePerSecond, 2 * Nanos.SECOND);

    assertThat(scenario.getReplica(slot)).isNotSameAs(predecessor);
    assertThat(scenario.shard.isMember(scenario.getReplica(slot))).isTrue();
    assertThat(scenario.getReplica(slot).getCounter(ReplicaCounter.FETCHED_BATCHES))
        .as("fetches, which end with the admission")
        .isLessThan(3L * ratePerSecond / 2);
  }

  @Test
  void memberThatFetchesEveryBatchWithALongDelayKeepsUp() {
    int ratePerSecond = 5000;
    int slot = 4;
    AttackedGroup group =
        new AttackedGroup(
            CellSettings.DEFAULT.withMaxDirectRequestsPerSecond(2 * ratePerSecond), 100, 1);
    NetworkConditions conditions = group.scenario.environment.getLinks().getConditions();
    Faults.blockTraffic(
        conditions, Faults.exclude(Faults.ALL_MACHINES, Faults.ALL_HOSTS), List.of(slot));
    Faults.delayTraffic(conditions, slot, 100 * Nanos.MILLISECOND);

    group.measureBurst(ratePerSecond, 3 * Nanos.SECOND / 2);

    long fetchedCount = group.scenario.getReplica(slot).getCounter(ReplicaCounter.FETCHED_BATCHES);
    assertThat(group.countBatches() - fetchedCount).isLessThan(ratePerSecond / 3);
  }

  @Test
  void distantSuccessorCatchesUpBesideMembersThatDelayItsFetches() {
    AttackedGroup group =
        new AttackedGroup(
            CellSettings.DEFAULT.withCheckpointIntervalMicros(
                ReplicaSettings.DEFAULT_CHECKPOINT_INTERVAL_MICROS),
            AttackedGroup.CLIENT_COUNT);
    Scenario scenario = group.scenario;
    // In a view that lacks a member, an order starts a swap.
    scenario.faults.killWormhole(6);
    scenario.waitUntil("the removal", () -> !scenario.shard.getLog().getView().isMember(6));
    group.startAttack(AttackedGroup.HOSTILE_SLOTS, Attack.createDefault(AttackKind.SLOW_STATE));
    Faults.delayTraffic(scenario.environment.getLinks().getConditions(), 4, 50 * Nanos.MILLISECOND);
    scenario.workload.setRate(1000);
    scenario.cell.runFor(Nanos.SECOND);

    scenario.faults.orderRebuild(4, 0, 4);

    assertThat(
            scenario.cell.runUntil(
                () -> scenario.shard.getMembership().getFinishedRebuildCount(4) > 0,
                10 * Nanos.SECOND))
        .isTrue();
    assertThat(group.countActions(AttackKind.SLOW_STATE)).isPositive();
  }

  @Test
  void successorBeyondItsFetchBudgetIsNotAccusedOfFlooding() {
    Scenario scenario = new Scenario();
    RawClient client = scenario.createRawClient();
    SignedRequest request = scenario.signUpdate(client, 1, 60_000);
    client.sendRequest(Faults.ALL_HOSTS, request);
    scenario.waitUntil("the commit", () -> scenario.countCommits(request.digest()) == 1);
    scenario.faults.orderRebuild(SLOT, 0, SLOT);
    SimulatedReplica predecessor = scenario.getReplica(SLOT);
    scenario.waitUntil(
        "the successor",
        () ->
            scenario.shard.getReplicas(SLOT).stream().anyMatch(replica -> replica != predecessor));
    List<SimulatedReplica> incarnations = scenario.shard.getReplicas(SLOT);
    SimulatedReplica successor = incarnations.get(incarnations.size() - 1);
    List<WormholeCall> heldCalls = new ArrayList<>();
    successor.setCallFilter(
        call -> call instanceof WormholeCall.Synced && heldCalls.add(call) ? null : call);
    scenario.waitUntil("its report", () -> !heldCalls.isEmpty());

    byte[] frame = new PeerFrame.Fetch(request.digest()).encode();
    for (int count = 0; count < 1500; count++) {
      scenario
          .environment
          .getLinks()
          .getLinks(successor.getProcess())
          .forEach(link -> link.send(frame));
    }
    scenario.cell.runFor(4 * Nanos.SECOND);
    successor.setCallFilter(call -> call);
    heldCalls.forEach(successor::injectCall);
    scenario.cell.runFor(3 * Nanos.SECOND);

    assertThat(scenario.getReplica(0).getCounter(ReplicaCounter.ACCUSATIONS)).isZero();
    assertThat(scenario.shard.isMember(successor)).isTrue();
  }
}
