package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.api.ClientId;
import io.gridcast.hostile.Attack;
import io.gridcast.hostile.AttackKind;
import io.gridcast.hostile.AttackOrder;
import io.gridcast.hostile.HostileClient;
import io.gridcast.hostile.HostileReplica;
import io.gridcast.protocol.GroupAssignment;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.protocol.transfer.GroupSnapshot;
import io.gridcast.protocol.transfer.TransferOrder;
import io.gridcast.provisioning.move.GroupMove;
import io.gridcast.replica.ReplicaSettings;
import io.gridcast.simulator.attack.HostileWrapper;
import io.gridcast.simulator.cluster.CellSettings;
import io.gridcast.simulator.cluster.RawClient;
import io.gridcast.simulator.cluster.ReplicaWrapper;
import io.gridcast.simulator.cluster.SharedPlacement;
import io.gridcast.simulator.cluster.SimulatedGroup;
import io.gridcast.simulator.cluster.SimulatedHost;
import io.gridcast.simulator.cluster.SimulatedShard;
import io.gridcast.simulator.fault.Faults;
import io.gridcast.simulator.runtime.DiskDevice;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.simulator.runtime.SimulatedDirectory;
import io.gridcast.storage.backup.ShardBackup;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Hostile members exploit that a move or a restore replaces a group's sessions. */
class AdoptionAttackTest {
  private static final int HOSTILE_SLOT = 6;

  private final List<HostileReplica> hostileReplicas = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void forgedRequestDoesNotApplyAfterAMove(long seed) {
    Scenario scenario = startTwoShards(seed, AttackKind.LATE_VOTE);
    sendEarlyRequest(scenario, scenario.cell.getShard(1).getFirstGroup(), List.of(HOSTILE_SLOT));

    moveGroup(scenario, 1);

    assertThat(countActions(AttackKind.LATE_VOTE)).isPositive();
    assertAllClientsAreServed(scenario);
  }

  @Test
  void forgedRequestDoesNotApplyAfterARestore() {
    SimulatedDirectory disk = new SimulatedDirectory(DiskDevice.createFaultless());
    BackupCell source = new BackupCell(1);
    source.writeValues(BackupCell.KEY_COUNT, 1);
    BackupClient exporter = source.startClient(BackupCell.ADMINISTRATOR);
    ShardBackup backup = exporter.startBackup(disk);
    assertThat(exporter.waitForTransfer()).isNull();
    GroupSnapshot snapshot = backup.listSnapshots().get(0);
    BackupCell target = new BackupCell(101, Attack.createDefault(AttackKind.LATE_VOTE));
    target.scenario.cell.runFor(60 * Nanos.SECOND); // Its clock must pass the snapshot's time.
    sendEarlyRequest(
        target.scenario, target.otherClients.get(0).getGroup(), AttackedGroup.HOSTILE_SLOTS);

    BackupClient importer = target.startClient(BackupCell.ADMINISTRATOR);
    importer.startRestore(disk, snapshot);

    assertThat(importer.waitForTransfer()).isNull();
    assertThat(target.countActions(AttackKind.LATE_VOTE)).isPositive();
    assertFirstSubstationIsServed(target.scenario);
    target.assertValues(1);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void ordersThatAreReplayedInTheOtherShardHaveNoEffect(long seed) {
    Scenario scenario = startTwoShards(seed, AttackKind.REPLAY_ORDERS);
    for (int target : List.of(1, 0, 1)) {
      scenario.workload.setRate(100);
      moveGroup(scenario, target);
      scenario.workload.setRate(0);
      scenario.cell.runFor(2 * Nanos.SECOND);

      assertThat(scenario.cell.getShard(target).getReplicas())
          .allMatch(replica -> replica.isHostile() || replica.servesGroup(scenario.group.getId()));
    }
    assertThat(countActions(AttackKind.REPLAY_ORDERS)).isPositive();
    assertAllClientsAreServed(scenario);
  }

  /** The restored sessions lack the administrator's, so its orders are next once more. */
  @Test
  void ordersThatAreReplayedAfterARestoreHaveNoEffect() {
    SimulatedDirectory disk = new SimulatedDirectory(DiskDevice.createFaultless());
    BackupCell source = new BackupCell(1);
    source.writeValues(BackupCell.KEY_COUNT, 1);
    BackupClient exporter = source.startClient(BackupCell.ADMINISTRATOR);
    ShardBackup backup = exporter.startBackup(disk);
    assertThat(exporter.waitForTransfer()).isNull();
    BackupCell target = new BackupCell(101, Attack.createDefault(AttackKind.REPLAY_ORDERS));
    target.scenario.cell.runFor(60 * Nanos.SECOND); // Its clock must pass the snapshot's time.

    BackupClient importer = target.startClient(BackupCell.ADMINISTRATOR);
    importer.startRestore(disk, backup.listSnapshots().get(0));

    assertThat(importer.waitForTransfer()).isNull();
    target.assertValues(1);
    target.writeValues(BackupCell.KEY_COUNT, 2);
    target.scenario.cell.runFor(15 * Nanos.SECOND);
    assertThat(target.countActions(AttackKind.REPLAY_ORDERS)).isPositive();
    target.assertValues(2);
  }

  @Test
  void restartedTargetRefusesToFreeze() {
    Scenario scenario = startTwoShards(1, AttackKind.REPLAY_ORDERS);
    moveGroup(scenario, 1);
    long moveId = moveGroup(scenario, 0);
    restartHosts(scenario);
    BackupClient administrator = new BackupClient(scenario, BackupCell.ADMINISTRATOR);
    TransferOrder order = new TransferOrder(TransferOrder.Step.FREEZE, 1, null, moveId);

    assertThatThrownBy(
            () -> administrator.callGroup(new Operation(Operation.Kind.TRANSFER, order.encode())))
        .hasMessageContaining("cannot freeze");
  }

  private Scenario startTwoShards(long seed, AttackKind kind) {
    Scenario scenario =
        new Scenario(
            CellSettings.DEFAULT
                .withLayout(new CellSettings.Layout(2, 1, false))
                .withCheckpointIntervalMicros(ReplicaSettings.DEFAULT_CHECKPOINT_INTERVAL_MICROS),
            seed,
            environment -> environment.useSharedPlacement());
    List<SignedRequest> recordedOrders = new ArrayList<>();
    List<Attack> attacks = List.of(Attack.createDefault(kind));
    for (SimulatedShard shard : scenario.cell.getShards()) {
      shard.setWrapperFactory(
          replica -> {
            if (replica.getSlot() != HOSTILE_SLOT) {
              return ReplicaWrapper.NONE;
            }
            HostileReplica hostile = new HostileReplica(recordedOrders);
            hostileReplicas.add(hostile);
            shard.compromiseReplica(replica);
            hostile.setOrder(
                new AttackOrder(
                    replica.getIncarnation(), attacks, false, List.of(HOSTILE_SLOT), 50, seed));
            return new HostileWrapper(hostile);
          });
    }
    restartHosts(scenario);
    return scenario;
  }

  private static void restartHosts(Scenario scenario) {
    scenario.cell.getHosts().forEach(host -> host.cutPower(0));
    scenario.cell.runFor(100 * Nanos.MILLISECOND);
    scenario.cell.getHosts().forEach(SimulatedHost::endOutage);
    scenario.cell.runFor(15 * Nanos.SECOND);
  }

  /** Gives the hostile members in {@code slots} a genuine request that never becomes obsolete. */
  private static void sendEarlyRequest(
      Scenario scenario, SimulatedGroup group, List<Integer> slots) {
    ClientId id = ClientId.ofSubstation(100);
    group.getHistory().addHostileClient(id);
    RawClient accomplice = RawClient.createWithNewKey(scenario.environment, group, id);
    SignedRequest request = accomplice.signRequest(HostileClient.FIRST_SESSION, 2);
    for (int count = 0; count < 200; count++) { // A rebuild may replace the recipient.
      scenario
          .environment
          .getScheduler()
          .scheduleAfter(
              10 * Nanos.MILLISECOND * count, () -> accomplice.sendRequest(slots, request));
    }
    scenario.cell.runFor(Scenario.DEADLINE_NANOS);
  }

  /** Returns the id of the move. */
  private static long moveGroup(Scenario scenario, int target) {
    SharedPlacement placements = scenario.environment.findSharedPlacement().orElseThrow();
    long moveId = placements.getNewest().version() + 1;
    placements.signAssignment(
        new GroupAssignment(
            scenario.group.getId(), moveId, 1 - target, target, GroupAssignment.Phase.COPYING));
    MoveClient administrator = new MoveClient(scenario);
    GroupMove move = administrator.startMove();
    scenario.cell.runUntil(() -> move.getStep() == GroupMove.Step.COMPLETE, 10 * Nanos.SECOND);
    assertThat(move.getStep()).isEqualTo(GroupMove.Step.COMPLETE);
    administrator.process.kill();
    return moveId;
  }

  private static void assertAllClientsAreServed(Scenario scenario) {
    long failureCount = scenario.workload.getFailureCount();
    scenario.sendMessages(100);
    assertThat(scenario.workload.getFailureCount()).isEqualTo(failureCount);
  }

  private static void assertFirstSubstationIsServed(Scenario scenario) {
    RawClient client = scenario.createHostileClient(ClientId.ofSubstation(0));
    client.sendRequest(Faults.ALL_HOSTS, client.signRequest(HostileClient.FIRST_SESSION, 1));
    scenario.cell.runFor(Nanos.SECOND);
    assertThat(client.getReplies())
        .extracting(ReplicaFrame.Reply::status)
        .containsOnly(ReplicaFrame.Status.APPLIED);
  }

  private long countActions(AttackKind kind) {
    return hostileReplicas.stream()
        .mapToLong(replica -> replica.createReport(0).actionCounts().getOrDefault(kind, 0L))
        .sum();
  }
}
