package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.Membership;
import io.gridcast.api.Message;
import io.gridcast.api.StateMachine;
import io.gridcast.api.StateReader;
import io.gridcast.api.Transaction;
import io.gridcast.base.Digest;
import io.gridcast.protocol.GroupAssignment;
import io.gridcast.protocol.Placement;
import io.gridcast.provisioning.move.GroupMove;
import io.gridcast.simulator.cluster.CellSettings;
import io.gridcast.simulator.cluster.ReplicaWrapper;
import io.gridcast.simulator.cluster.SimulatedShard;
import io.gridcast.simulator.fault.Fault;
import io.gridcast.simulator.fault.Faults;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.wormhole.api.Thresholds;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A group that begins empty has a base for its numbers if it has an assignment. */
class FoundingTimeScenarioTest extends GrowthFixture {
  /** What each replica's instance of each group has read in its last view. */
  private final Map<StateMachine, Long> restoreMicrosByInstance = new HashMap<>();

  private final class RecordingApplication implements StateMachine {
    private final StateMachine delegate;

    RecordingApplication(StateMachine delegate) {
      this.delegate = delegate;
    }

    @Override
    public byte[] applyUpdate(Message message, Transaction transaction) {
      return delegate.applyUpdate(message, transaction);
    }

    @Override
    public byte[] answerQuery(Message message, StateReader state) {
      return delegate.answerQuery(message, state);
    }

    @Override
    public void applyView(Membership membership, Transaction transaction) {
      restoreMicrosByInstance.put(delegate, transaction.getRestoreMicros());
      delegate.applyView(membership, transaction);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void additionGivesOnlyTheNewGroupABase(int shardCount) {
    formatCell(shardCount, List.of());
    assertThat(restoreMicrosByInstance.values()).containsOnly(0L);

    placements.addGroup(0);
    scenario.waitUntil("the commit", new MoveClient(scenario).offerPlacement(0));
    scenario.cell.runFor(Nanos.SECOND);

    assertOneGroupHasBase();
  }

  @ParameterizedTest
  @CsvSource({"1, 1, 0", "2, 2, 0", "2, 0, 1"})
  void formatGivesOnlyAnAddedOrMovedGroupABase(int shardCount, int group, int targetShard) {
    formatCell(
        shardCount,
        List.of(new GroupAssignment(group, 2, 0, targetShard, GroupAssignment.Phase.COMPLETE)));

    assertOneGroupHasBase();
  }

  @Test
  void moveGivesNoBase() {
    formatCell(2, List.of());

    signMove(1);
    runMoveUntil(GroupMove.Step.COMPLETE);

    assertThat(restoreMicrosByInstance.values()).containsOnly(0L);
  }

  @Test
  void forcedStartGivesAPausedGroupABase() {
    formatCell(2, List.of());
    signMove(1);
    pauseMoveAt(GroupMove.Step.ADOPTING);
    List<Fault> outages =
        Faults.ALL_HOSTS.stream().map(host -> scenario.faults.cutPower(host, 0)).toList();
    List.of(4, 5, 6).forEach(host -> scenario.faults.loseHostDisk(host, false));
    outages.forEach(Fault::end);
    restoreMicrosByInstance.clear();
    scenario.cell.runFor(5 * Nanos.SECOND);
    scenario.faults.forceColdStart(0);
    scenario.cell.runFor(15 * Nanos.SECOND);

    runMoveUntil(GroupMove.Step.COMPLETE);

    assertThat(restoreMicrosByInstance.values())
        .hasSizeGreaterThanOrEqualTo(2 * Thresholds.SLOT_COUNT)
        .doesNotContain(0L);
  }

  @Test
  void truncationOfTheTargetToBeforeTheAdoptionGivesTheGroupABase() {
    formatCell(2, List.of());
    signMove(1);
    GroupMove move = pauseMoveAt(GroupMove.Step.STAGING);
    Faults.ALL_HOSTS.forEach(scenario.faults::saveBackup);
    administrator.pauseStep = GroupMove.Step.CHECKPOINTING;
    administrator.process.resume();
    waitForStep(move, GroupMove.Step.CHECKPOINTING);
    administrator.process.kill();
    scenario.sendMessages(50);

    restoreDirectories(1);
    SimulatedShard target = scenario.cell.getShard(1);
    scenario.waitUntil(
        "the truncation",
        () -> {
          scenario.faults.recoverShard(0, 1, answer -> {});
          return scenario.cell.runUntil(
              () -> !target.getTruncationIndexes().isEmpty(), 250 * Nanos.MILLISECOND);
        });
    scenario.cell.runFor(15 * Nanos.SECOND);
    restoreMicrosByInstance.clear();
    runMoveUntil(GroupMove.Step.COMPLETE);

    assertThat(restoreMicrosByInstance.values()).isNotEmpty().doesNotContain(0L);
  }

  private void assertOneGroupHasBase() {
    List<Long> bases =
        restoreMicrosByInstance.values().stream().filter(micros -> micros > 0).toList();
    assertThat(bases).hasSize(Thresholds.SLOT_COUNT);
    assertThat(bases).containsOnly(bases.get(0));
  }

  private void formatCell(int shardCount, List<GroupAssignment> assignments) {
    ReplicaWrapper wrapper =
        new ReplicaWrapper() {
          @Override
          public StateMachine createApplication(Digest version, StateMachine checked) {
            return new RecordingApplication(checked);
          }
        };
    scenario =
        new Scenario(
            CellSettings.DEFAULT.withLayout(new CellSettings.Layout(shardCount, 1, false)),
            1,
            environment -> {
              environment.useSharedPlacement();
              placements = environment.findSharedPlacement().orElseThrow();
              for (GroupAssignment assignment : assignments) {
                Placement placement = placements.signAssignment(assignment);
                Faults.ALL_HOSTS.forEach(host -> placements.offerToHost(host, placement));
              }
            },
            cell -> cell.getShards().forEach(shard -> shard.setWrapperFactory(replica -> wrapper)));
  }
}
