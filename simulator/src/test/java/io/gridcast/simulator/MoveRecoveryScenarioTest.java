package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import io.gridcast.api.ClientId;
import io.gridcast.api.Role;
import io.gridcast.base.Decoder;
import io.gridcast.client.SendOptions;
import io.gridcast.hostile.AttackKind;
import io.gridcast.protocol.GroupAssignment;
import io.gridcast.protocol.Operation;
import io.gridcast.protocol.Placement;
import io.gridcast.protocol.RosterEntry;
import io.gridcast.protocol.transfer.Ownership;
import io.gridcast.protocol.transfer.TransferOrder;
import io.gridcast.protocol.transfer.TransferResult;
import io.gridcast.provisioning.move.GroupMove;
import io.gridcast.replica.GroupCounters;
import io.gridcast.replica.ReplicaSettings;
import io.gridcast.simulator.check.TestMessage;
import io.gridcast.simulator.cluster.Cell;
import io.gridcast.simulator.cluster.CellSettings;
import io.gridcast.simulator.cluster.Environment;
import io.gridcast.simulator.cluster.SharedPlacement;
import io.gridcast.simulator.cluster.SimulatedClient;
import io.gridcast.simulator.cluster.SimulatedGroup;
import io.gridcast.simulator.cluster.SimulatedImages;
import io.gridcast.simulator.cluster.SimulatedReplica;
import io.gridcast.simulator.cluster.SimulatedShard;
import io.gridcast.simulator.fault.Fault;
import io.gridcast.simulator.fault.Faults;
import io.gridcast.simulator.runtime.AccessLink;
import io.gridcast.simulator.runtime.LinkNetwork;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.testing.ExpectedFailure;
import io.gridcast.wormhole.Image;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.Thresholds;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A move ends with one owner and every confirmed write, whatever interrupts or undoes it. */
class MoveRecoveryScenarioTest extends GrowthFixture {
  private static final List<Integer> RESTORED_HOSTS = List.of(0, 1);

  @ParameterizedTest
  @ValueSource(strings = {"command", "source", "target", "hosts", "links", "power", "disks"})
  void survivesFaultAtEachStep(String fault) {
    startCell(1, 1, false, List.of());
    injectFaultAtEachStep(fault);
  }

  @ParameterizedTest
  @ValueSource(strings = {"command", "power"})
  void survivesFaultAtEachStepBesideReplayedOrders(String fault) {
    startCell(1, 1, false, List.of(AttackKind.REPLAY_ORDERS, AttackKind.LIE));
    scenario.environment.usePreemptiveTransfers();
    injectFaultAtEachStep(fault);
    assertThat(hostileReplicas)
        .anyMatch(
            replica ->
                replica.createReport(0).actionCounts().getOrDefault(AttackKind.REPLAY_ORDERS, 0L)
                    > 0);
  }

  /** One move for each step, which the fault interrupts there. */
  private void injectFaultAtEachStep(String fault) {
    scenario.workload.setRate(20);
    int target = 0;
    for (GroupMove.Step step :
        EnumSet.range(GroupMove.Step.ANNOUNCING, GroupMove.Step.COMPLETING)) {
      int source = target;
      target = 1 - source;
      if (fault.equals("disks")) {
        RESTORED_HOSTS.forEach(scenario.faults::saveBackup);
      }
      signMove(target);
      GroupMove move = pauseMoveAt(step);
      switch (fault) {
        case "command" -> {
          restartAdministrator();
          move = administrator.startMove();
        }
        case "hosts" -> killAllWormholes();
        case "links" ->
            Faults.ALL_HOSTS.forEach(
                host -> scenario.faults.cutHostLink(host, host % 2 == 0).end());
        case "power" -> cutAllPower();
        case "disks" -> {
          List<Fault> outages =
              Faults.ALL_HOSTS.stream().map(host -> scenario.faults.cutPower(host, 0)).toList();
          RESTORED_HOSTS.forEach(host -> scenario.faults.loseHostDisk(host, true));
          outages.forEach(Fault::end);
        }
        default -> {
          int shard = fault.equals("source") ? source : target;
          Faults.ALL_HOSTS.forEach(slot -> scenario.faults.killReplica(shard, slot));
        }
      }
      if (administrator.process.isPaused()) {
        administrator.process.resume();
      }
      waitForStep(move, GroupMove.Step.COMPLETE);
      assertThat(move.findReplacement()).isNull();
    }
    finishRun();
  }

  @Test
  void keepsHistoryThroughRestartOfAllHostsInThePause() {
    startCell(1, 1, false, List.of());
    scenario.workload.setRate(50);
    signMove(1);
    GroupMove move = pauseMoveAt(GroupMove.Step.ADOPTING);
    killAllWormholes();
    scenario.cell.runFor(15 * Nanos.SECOND);
    administrator.process.resume();
    waitForStep(move, GroupMove.Step.COMPLETE);
    finishRun();
  }

  @Test
  void keepsHistoryOfClientThatMissesAMoveAndTheMoveBack() {
    startCell(1, 1, false, List.of());
    scenario.runTraffic(50, Nanos.SECOND);
    scenario.waitForConvergence();
    scenario.workload.getClients().forEach(client -> client.getProcess().pause());
    for (int target : List.of(1, 0)) {
      signMove(target);
      runMoveUntil(GroupMove.Step.COMPLETE);
    }
    scenario.workload.getClients().forEach(client -> client.getProcess().resume());
    finishRun();
  }

  /** The source commits the step after its export, and the target never does. */
  @Test
  void compactsGroupThatReturnsWithTheSameOpenStep() {
    startCell(1, 1, false, List.of());
    SimulatedShard source = scenario.shard;
    scenario.cell.getShards().forEach(shard -> dropCompactionVotes(shard, true));
    scenario.runTraffic(100, 45 * Nanos.SECOND);
    signMove(1);
    GroupMove move = pauseMoveAt(GroupMove.Step.ADOPTING);
    dropCompactionVotes(source, false);
    scenario.waitUntil("a step in the source", () -> source.getCompactions().getCommitCount() > 0);
    administrator.process.resume();
    waitForStep(move, GroupMove.Step.COMPLETE);
    signMove(0);
    long commitCount = source.getCompactions().getCommitCount();

    runMoveUntil(GroupMove.Step.COMPLETE);
    scenario.runTraffic(20, 15 * Nanos.SECOND);

    assertThat(source.getCompactions().getCommitCount()).isGreaterThan(commitCount);
  }

  @Test
  void outlastsLastCopyThatIsSlowerThanTheProgressTimeout() {
    startCell(1, 1, false, List.of());
    signMove(1);
    GroupMove move = pauseMoveAt(GroupMove.Step.FREEZING);
    SimulatedClient writer = scenario.workload.getClients().get(0);
    for (int key = 0; key < TestMessage.KEY_COUNT; key++) {
      byte[] padding = scenario.environment.getRandom().nextBytes(12_000);
      writer.submitMessage(
          Operation.Kind.UPDATE, TestMessage.Action.PUT, key, padding, SendOptions.DEFAULT);
      scenario.cell.runFor(50 * Nanos.MILLISECOND);
    }
    scenario.waitForConvergence();
    LinkNetwork links = scenario.environment.getLinks();
    links.setAccessLink(administrator.process.getMachine(), new AccessLink(256_000, 0));

    administrator.process.resume();
    scenario.cell.runFor(125 * Nanos.SECOND);

    assertThat(move.getStep()).isEqualTo(GroupMove.Step.FREEZING);
    links.setAccessLink(administrator.process.getMachine(), new AccessLink(1_000_000_000, 0));
    waitForStep(move, GroupMove.Step.COMPLETE);
  }

  @Test
  void resumesOnceBothShardsHaveActivatedAVersion() {
    GroupMove move = activateVersionAt(GroupMove.Step.FREEZING, 0);
    assertThat(scenario.cell.getShard(1).getReplicas())
        .as("the target must not run rows of a later version")
        .noneMatch(replica -> replica.servesGroup(scenario.group.getId()));

    activatePinnedVersion(1);

    waitForStep(move, GroupMove.Step.COMPLETE);
    finishRun();
  }

  @Test
  void resumesWhileOnlyTheTargetHasActivatedAVersion() {
    GroupMove move = activateVersionAt(GroupMove.Step.ADOPTING, 1);
    assertThat(countServingShards()).isOne();
    waitForStep(move, GroupMove.Step.COMPLETE);
    finishRun();
  }

  @Test
  @ExpectedFailure("activation-prolongs-move-pause")
  void resumesIfOnlyTheSourceHasActivatedAVersionAtTheFreeze() {
    activateVersionAt(GroupMove.Step.FREEZING, 0);
    assertThat(countServingShards()).isOne();
  }

  /** Without the roster, `backup` cannot tell whether its bundle has the groups of all cells. */
  @Test
  void pausedGroupListsItsRoster() {
    startCell(1, 1, false, List.of());
    RosterEntry marker = new RosterEntry(new ClientId(Role.ADMINISTRATOR, 1_000_001), 1, true);
    new BackupClient(scenario, BackupCell.ADMINISTRATOR).callGroup(marker.toOperation());
    signMove(1);
    pauseMoveAt(GroupMove.Step.ADOPTING);
    BackupClient client = new BackupClient(scenario, BackupCell.ADMINISTRATOR);

    byte[] query = TransferOrder.createRosterQuery(999_999).encode();
    byte[] answer = client.callGroup(new Operation(Operation.Kind.TRANSFER, query)).value();

    TransferResult result = Decoder.decode(answer, TransferResult::readFrom);
    assertThat(result.ownership().state()).isEqualTo(Ownership.State.FROZEN);
    assertThat(Objects.requireNonNull(result.roster()).entries()).startsWith(marker);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3, 4, 6})
  void replicasAgreeAfterFormatIfHostsHaveMissedAMove(int staleHostCount) {
    scenario =
        new Scenario(
            CellSettings.DEFAULT.withLayout(new CellSettings.Layout(2, 1, false)),
            1,
            environment -> {
              environment.useSharedPlacement();
              SharedPlacement shared = environment.findSharedPlacement().orElseThrow();
              Placement moved =
                  shared.signAssignment(
                      new GroupAssignment(0, 2, 0, 1, GroupAssignment.Phase.COMPLETE));
              Faults.ALL_HOSTS.stream()
                  .skip(staleHostCount)
                  .forEach(host -> shared.offerToHost(host, moved));
            });
    scenario.sendMessages(50);
    scenario.assertTimely();
  }

  @ParameterizedTest
  @CsvSource({"1, 3", "1, 4", "2, 3", "2, 4"})
  void replicasAgreeAfterFormatIfHostsHaveMissedAnAddition(int shardCount, int staleHostCount) {
    scenario =
        new Scenario(
            CellSettings.DEFAULT.withLayout(new CellSettings.Layout(shardCount, 1, false)),
            1,
            environment -> {
              environment.useSharedPlacement();
              SharedPlacement shared = environment.findSharedPlacement().orElseThrow();
              Placement added =
                  shared.signAssignment(
                      new GroupAssignment(shardCount, 2, 0, 0, GroupAssignment.Phase.COMPLETE));
              Faults.ALL_HOSTS.stream()
                  .skip(staleHostCount)
                  .forEach(host -> shared.offerToHost(host, added));
            });
    scenario.sendMessages(50);
    scenario.assertTimely();
  }

  /** The heap of a stale host's replica has room for 4 more groups. */
  @Test
  void shardBeginsAfterFormatIfFourHostsHaveMissedFiveAdditions() {
    List<Integer> currentHosts = List.of(4, 5, 6);
    scenario =
        new Scenario(
            CellSettings.DEFAULT.withLayout(new CellSettings.Layout(2, 1, false)),
            1,
            environment -> {
              environment.useSharedPlacement();
              SharedPlacement shared = environment.findSharedPlacement().orElseThrow();
              for (int group = 2; group < 7; group++) {
                shared.signAssignment(
                    new GroupAssignment(group, group, 0, 0, GroupAssignment.Phase.COMPLETE));
              }
              currentHosts.forEach(host -> shared.offerToHost(host, shared.getNewest()));
            },
            cell -> {
              // A stale host must launch its replica before it learns the placement.
              Fault partition = new Faults(cell).partitionLinks(currentHosts);
              cell.runFor(Nanos.SECOND);
              partition.end();
            });
    scenario.sendMessages(50);
    scenario.assertTimely();
  }

  /** The cell has begun with the group in its first shard, which has confirmed writes. */
  @Test
  void repeatKeepsWritesFromBeforeALateHostBringsTheMove() {
    startCell(1, 1, false, List.of());
    Fault outage = scenario.faults.cutPower(6, 0);
    scenario.runTraffic(50, 5 * Nanos.SECOND);
    signAssignment(0, 1, GroupAssignment.Phase.COMPLETE);
    placements.offerToHost(6, placements.getNewest());
    outage.end();
    scenario.waitUntil("the alarm", () -> listPausedCounters().size() >= Thresholds.QUORUM);
    assertThat(countServingShards()).isZero();

    finishMove();

    finishRun();
  }

  @Test
  void reportsPauseUntilTheMoveIsRepeated() {
    startCell(1, 1, false, List.of());
    signMove(1);
    pauseMoveAt(GroupMove.Step.ADOPTING);
    scenario.cell.runFor(2 * Nanos.SECOND);
    assertThat(listPausedCounters()).isEmpty();
    scenario.cell.runFor(3 * Nanos.SECOND);
    assertThat(listPausedCounters())
        .hasSize(Thresholds.SLOT_COUNT)
        .allMatch(counters -> counters.group() == scenario.group.getId());
    finishMove();
    assertThat(listPausedCounters()).isEmpty();
  }

  @Test
  void restoringReplicaReportsNoOwnership() {
    startCell(1, 1, false, List.of());
    signMove(1);
    pauseMoveAt(GroupMove.Step.ADOPTING);
    scenario.faults.partitionLinks(List.of(6));
    scenario.faults.loseReplicaDisk(0, 6, false);
    scenario.cell.runFor(5 * Nanos.SECOND);
    assertThat(scenario.cell.getShard(0).getReplicas(6))
        .singleElement()
        .matches(SimulatedReplica::isStarted)
        .satisfies(replica -> assertThat(replica.getGroupCounters()).isEmpty());
  }

  @Test
  void resumesFromThirdShardAfterTwoMovesAreUndone() {
    startCell(1, new CellSettings.Layout(3, 1, false), false, List.of());
    scenario.runTraffic(50, Nanos.SECOND);
    commitAssignment(1, 2, GroupAssignment.Phase.COMPLETE);
    finishMove();
    finishRun();
  }

  @Test
  void resumesAfterMoveBackToTheShardThatAnUndoneMoveHasFrozen() {
    startCell(1, 1, false, List.of());
    scenario.runTraffic(50, Nanos.SECOND);
    commitAssignment(0, 1, GroupAssignment.Phase.COMPLETE);
    signMove(0);
    finishMove();
    finishRun();
  }

  @Test
  void keepsWritesOfSourceWhoseFreezeIsUndoneAfterTheAdoption() {
    startCell(1, 1, false, List.of());
    scenario.runTraffic(50, Nanos.SECOND);
    scenario.waitForConvergence();
    signMove(1);
    GroupMove move = pauseMoveAt(GroupMove.Step.STAGING);
    Faults.ALL_HOSTS.forEach(scenario.faults::saveBackup);
    administrator.process.resume();
    administrator.pauseStep = GroupMove.Step.CHECKING;
    scenario.waitUntil("the adoption", administrator.process::isPaused);
    assertThat(move.isGroupPaused()).isTrue();

    restoreDirectories(0);
    scenario.waitUntil(
        "the truncation",
        () -> {
          scenario.faults.recoverShard(0, 0, answer -> {});
          scenario.cell.runFor(250 * Nanos.MILLISECOND);
          return countServingShards() == 2;
        });
    int acknowledgedCount = scenario.group.getHistory().getAcknowledgedCount();
    scenario.runTraffic(50, 10 * Nanos.SECOND);
    assertThat(scenario.group.getHistory().getAcknowledgedCount()).isGreaterThan(acknowledgedCount);

    long historyChangeCount = scenario.getCoverage("HISTORY_CHANGE");
    finishMove();
    scenario.runTraffic(20, 10 * Nanos.SECOND);
    scenario.waitForConvergence();
    assertThat(scenario.getCoverage("HISTORY_CHANGE")).isEqualTo(historyChangeCount);
  }

  /** The replicas also restart from a checkpoint between the truncation and the new record. */
  @Test
  void keepsWritesIfTheTargetIsTruncatedToBeforeItsFirstPlacement() {
    scenario =
        new Scenario(
            CellSettings.DEFAULT
                .withLayout(new CellSettings.Layout(2, 1, false))
                .withCheckpointIntervalMicros(ReplicaSettings.DEFAULT_CHECKPOINT_INTERVAL_MICROS),
            1,
            Environment::useSharedPlacement,
            MoveRecoveryScenarioTest::saveBackupsBeforeFirstPlacement);
    placements = scenario.environment.findSharedPlacement().orElseThrow();
    scenario.runTraffic(50, Nanos.SECOND);
    commitAssignment(0, 1, GroupAssignment.Phase.ADOPTED);
    SimulatedShard target = scenario.cell.getShard(1);

    restoreDirectories(1);
    scenario.waitUntil(
        "the truncation",
        () -> {
          scenario.faults.recoverShard(0, 1, answer -> {});
          return scenario.cell.runUntil(
              () -> !target.getTruncationIndexes().isEmpty(), 250 * Nanos.MILLISECOND);
        });
    long keptIndex = target.getTruncationIndexes().get(0);
    Fault stall = scenario.faults.stallJoiners(1, 6);
    scenario.waitUntil("a checkpoint", () -> target.getLog().getCheckpoint().index() > keptIndex);
    assertThat(target.getLog().getEntries()).noneMatch(LogEntry.BatchCommitted.class::isInstance);
    stall.end();
    cutAllPower();
    scenario.cell.runFor(15 * Nanos.SECOND);

    assertThat(countServingShards()).isZero();
    finishMove();
    scenario.sendMessages(50);
  }

  @Test
  void startsGroupEmptyOnlyOnRequestIfNoShardHasItsRows() {
    startCell(1, 1, false, List.of());
    // The hosts' disks are from before the group was added, and moved.
    SimulatedGroup lost = placements.addGroup(0);
    placements.signAssignment(
        new GroupAssignment(
            lost.getId(),
            placements.getNewest().version() + 1,
            0,
            1,
            GroupAssignment.Phase.COMPLETE));
    MoveClient refused = new MoveClient(scenario, lost);
    refused.startMove();
    assertThatThrownBy(() -> scenario.cell.runFor(30 * Nanos.SECOND))
        .hasMessageContaining("no shard has the rows of group=" + lost.getId());
    refused.process.kill();

    GroupMove move = new MoveClient(scenario, lost).startMove();
    move.permitEmptyStart();
    scenario.waitUntil("the move", () -> move.getStep() == GroupMove.Step.COMPLETE);

    cutAllPower();
    SimulatedClient client =
        new SimulatedClient(scenario.environment, lost, ClientId.ofSubstation(0));
    scenario.cell.runFor(10 * Nanos.SECOND);
    scenario.workload.submitMessage(client);
    scenario.waitUntil("the result", () -> client.getResultCount() > 0);
    assertThat(listPausedCounters()).isEmpty();
  }

  /** The shard waits 2 s for the placement of the stalled slot. */
  private static void saveBackupsBeforeFirstPlacement(Cell cell) {
    Faults faults = new Faults(cell);
    Fault stall = faults.stallJoiners(1, 6);
    SimulatedShard shard = cell.getShard(1);
    assertThat(cell.runUntil(() -> shard.getLog().getCheckpoint().index() > 0, 20 * Nanos.SECOND))
        .isTrue();
    assertThat(shard.getLog().getEntries()).noneMatch(LogEntry.BatchCommitted.class::isInstance);
    Faults.ALL_HOSTS.forEach(faults::saveBackup);
    stall.end();
  }

  /**
   * Lets the command run for 10 s after {@code shard} alone has activated a version at {@code
   * step}.
   */
  private GroupMove activateVersionAt(GroupMove.Step step, int shard) {
    startCell(1, 1, true, List.of());
    scenario.runTraffic(50, Nanos.SECOND);
    signMove(1);
    GroupMove move = pauseMoveAt(step);
    Image image = scenario.cell.getImages().buildImage(1, false);
    scenario.faults.pinImage(0, image);
    scenario.waitUntil(
        "the pin", () -> scenario.getStatus().rollout().pinnedImage().equals(image.digest()));
    activatePinnedVersion(shard);
    administrator.process.resume();
    scenario.cell.runFor(10 * Nanos.SECOND);
    return move;
  }

  private void activatePinnedVersion(int shard) {
    Faults.ALL_HOSTS.forEach(slot -> scenario.faults.orderRebuild(slot, shard, slot));
    scenario.waitUntil(
        "the activation",
        () ->
            scenario.cell.getShard(shard).getLog().getEntries().stream()
                .anyMatch(
                    entry ->
                        entry instanceof LogEntry.ApplicationActivated activation
                            && activation.version().equals(SimulatedImages.getVersion(1))));
  }

  /** Without the move itself, the shards end as they do when restored disks have undone it. */
  private void commitAssignment(int source, int target, GroupAssignment.Phase phase) {
    signAssignment(source, target, phase);
    MoveClient client = new MoveClient(scenario);
    for (SimulatedShard shard : scenario.cell.getShards()) {
      scenario.waitUntil("the commit", client.offerPlacement(shard.getId()));
    }
  }

  /** Does what one repeat of the command does with the last assignment. */
  private void finishMove() {
    for (int count = 0; count < 4; count++) {
      restartAdministrator();
      GroupMove move = administrator.startMove();
      scenario.waitUntil("the move", () -> move.getStep() == GroupMove.Step.COMPLETE);
      GroupAssignment replacement = move.findReplacement();
      if (replacement == null) {
        scenario.cell.runFor(Nanos.SECOND);
        assertThat(countServingShards()).isOne();
        return;
      }
      placements.signAssignment(replacement.withId(placements.getNewest().version() + 1));
    }
    fail("the replacements do not end");
  }

  private static void dropCompactionVotes(SimulatedShard shard, boolean isDropping) {
    for (SimulatedReplica replica : shard.getReplicas()) {
      replica.setCallFilter(
          call -> isDropping && shard.getCompactions().isCompactionVote(call) ? null : call);
    }
  }

  private List<GroupCounters> listPausedCounters() {
    return scenario.cell.getShards().stream()
        .flatMap(shard -> shard.getReplicas().stream())
        .flatMap(replica -> replica.getGroupCounters().stream())
        .filter(GroupCounters::isPaused)
        .toList();
  }

  private void killAllWormholes() {
    List<Fault> outages = Faults.ALL_HOSTS.stream().map(scenario.faults::killWormhole).toList();
    scenario.cell.runFor(100 * Nanos.MILLISECOND);
    outages.forEach(Fault::end);
  }
}
