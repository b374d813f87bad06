package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.hostile.Attack;
import io.gridcast.hostile.AttackKind;
import io.gridcast.hostile.AttackOrder;
import io.gridcast.hostile.HostileReplica;
import io.gridcast.protocol.GroupAssignment;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.provisioning.move.GroupMove;
import io.gridcast.replica.GroupCounters;
import io.gridcast.replica.ReplicaSettings;
import io.gridcast.simulator.attack.HostileWrapper;
import io.gridcast.simulator.cluster.CellSettings;
import io.gridcast.simulator.cluster.ReplicaWrapper;
import io.gridcast.simulator.cluster.SharedPlacement;
import io.gridcast.simulator.cluster.SimulatedHost;
import io.gridcast.simulator.cluster.SimulatedReplica;
import io.gridcast.simulator.cluster.SimulatedShard;
import io.gridcast.simulator.fault.Fault;
import io.gridcast.simulator.fault.Faults;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.wormhole.api.Thresholds;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;

/** A cell whose shards share one placement, and an administrator who moves its first group. */
abstract class GrowthFixture implements AutoCloseable {
  static final long MAX_PAUSE_NANOS = 2 * Nanos.SECOND;
  static final List<AttackKind> ATTACKS =
      List.of(AttackKind.CORRUPT_STATE, AttackKind.LIE, AttackKind.FALSE_ACK);

  final List<HostileReplica> hostileReplicas = new ArrayList<>();
  Scenario scenario;
  SharedPlacement placements;
  MoveClient administrator;

  @AfterEach
  @Override
  public void close() {
    if (scenario != null) {
      scenario.environment.close();
    }
  }

  void startCell(long seed, int groupsPerShard, boolean isVerified, List<AttackKind> kinds) {
    startCell(seed, new CellSettings.Layout(2, groupsPerShard, false), isVerified, kinds);
  }

  void startCell(
      long seed, CellSettings.Layout layout, boolean isVerified, List<AttackKind> kinds) {
    scenario =
        new Scenario(
            CellSettings.DEFAULT
                .withLayout(layout)
                .withCheckpointIntervalMicros(ReplicaSettings.DEFAULT_CHECKPOINT_INTERVAL_MICROS),
            seed,
            environment -> {
              environment.useSharedPlacement();
              if (isVerified) {
                environment.useVerifiedVersions();
              }
            });
    placements = scenario.environment.findSharedPlacement().orElseThrow();
    if (kinds.isEmpty()) {
      return;
    }
    List<Attack> attacks = kinds.stream().map(Attack::createDefault).toList();
    List<SignedRequest> recordedOrders = new ArrayList<>();
    for (SimulatedShard shard : scenario.cell.getShards()) {
      List<Integer> slots = List.of(2 * shard.getId(), 2 * shard.getId() + 1);
      shard.setWrapperFactory(
          replica -> {
            if (!slots.contains(replica.getSlot())) {
              return ReplicaWrapper.NONE;
            }
            HostileReplica hostile = new HostileReplica(recordedOrders);
            hostileReplicas.add(hostile);
            shard.compromiseReplica(replica);
            hostile.setOrder(
                new AttackOrder(replica.getIncarnation(), attacks, false, slots, 50, seed));
            return new HostileWrapper(hostile);
          });
    }
    cutAllPower();
    scenario.cell.runFor(15 * Nanos.SECOND);
  }

  void signMove(int target) {
    signAssignment(1 - target, target, GroupAssignment.Phase.COPYING);
  }

  void restartAdministrator() {
    if (administrator != null) {
      administrator.process.kill();
    }
    administrator = new MoveClient(scenario);
  }

  void signAssignment(int source, int target, GroupAssignment.Phase phase) {
    placements.signAssignment(
        new GroupAssignment(
            scenario.group.getId(), placements.getNewest().version() + 1, source, target, phase));
  }

  GroupMove pauseMoveAt(GroupMove.Step step) {
    restartAdministrator();
    administrator.pauseStep = step;
    GroupMove move = administrator.startMove();
    scenario.waitUntil("step=" + step, administrator.process::isPaused);
    return move;
  }

  GroupMove runMoveUntil(GroupMove.Step step) {
    restartAdministrator();
    GroupMove move = administrator.startMove();
    waitForStep(move, step);
    return move;
  }

  void waitForStep(GroupMove move, GroupMove.Step step) {
    scenario.cell.runUntil(
        () -> {
          assertThat(countServingShards()).isLessThan(2);
          return move.getStep().compareTo(step) >= 0;
        },
        100 * Nanos.SECOND);
    assertThat(move.getStep()).isGreaterThanOrEqualTo(step);
  }

  /** Counts the shards in which a quorum of members, with the hostile ones, would serve. */
  long countServingShards() {
    return scenario.cell.getShards().stream()
        .filter(
            shard ->
                shard.getReplicas().stream()
                        .filter(
                            replica ->
                                replica.isHostile()
                                    || (shard.isMember(replica)
                                        && replica.servesGroup(scenario.group.getId())))
                        .count()
                    >= Thresholds.QUORUM)
        .count();
  }

  void restoreDirectories(int shard) {
    List<Fault> outages = Faults.ALL_HOSTS.stream().map(scenario.faults::killWormhole).toList();
    Faults.ALL_HOSTS.forEach(slot -> scenario.faults.loseReplicaDisk(shard, slot, true));
    outages.forEach(Fault::end);
  }

  void cutAllPower() {
    scenario.cell.getHosts().forEach(host -> host.cutPower(0));
    scenario.cell.runFor(100 * Nanos.MILLISECOND);
    scenario.cell.getHosts().forEach(SimulatedHost::endOutage);
  }

  /** Every client gets an answer and all its events, and no history has changed. */
  void finishRun() {
    scenario.runTraffic(20, 15 * Nanos.SECOND);
    int acknowledgedCount = scenario.group.getHistory().getAcknowledgedCount();
    scenario.workload.getClients().get(0).restartProcess();
    scenario.sendMessages(100);
    scenario.waitUntil("all events", scenario.workload::isIdle);
    assertThat(scenario.group.getHistory().getAcknowledgedCount()).isGreaterThan(acknowledgedCount);
    assertThat(scenario.getCoverage("HISTORY_CHANGE") + scenario.getCoverage("STREAM_GAP"))
        .isZero();
    for (SimulatedShard shard : scenario.cell.getShards()) {
      for (SimulatedReplica replica : shard.getReplicas()) {
        if (!replica.isHostile() && shard.isMember(replica)) {
          assertThat(replica.getGroupCounters())
              .map(GroupCounters::group)
              .containsExactlyInAnyOrderElementsOf(
                  placements.getNewest().getShard(shard.getId()).groups());
        }
      }
    }
  }
}
