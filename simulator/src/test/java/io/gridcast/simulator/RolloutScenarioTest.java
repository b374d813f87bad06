package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.simulator.cluster.SimulatedImages;
import io.gridcast.simulator.cluster.SimulatedReplica;
import io.gridcast.simulator.fault.Fault;
import io.gridcast.simulator.fault.Faults;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.wormhole.Image;
import io.gridcast.wormhole.admin.ShardRecovery;
import io.gridcast.wormhole.admin.ShardRecovery.Step;
import io.gridcast.wormhole.api.LogEntry;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Each version computes other results, so the history checker sees any entry that two versions
 * apply.
 */
class RolloutScenarioTest {
  private final Scenario scenario = new Scenario();

  @Test
  void appliesEachEntryWithOneVersionThroughRolloutAndRollback() {
    pinVersion(1);
    scenario.workload.setRate(50);
    Faults.ALL_HOSTS.forEach(scenario::rebuildSlot);
    waitForActivation(1);
    scenario.sendMessages(20);
    pinVersion(0);
    waitForActivation(0);
    scenario.rebuildSlot(3);
    scenario.waitForConvergence();
    scenario.assertTimely();
  }

  @Test
  void replaysAcrossActivationAfterPowerFailure() {
    pinVersion(1);
    Faults.ALL_HOSTS.forEach(scenario::rebuildSlot);
    long firstActivationIndex = waitForActivation(1);
    scenario.waitUntil(
        "the checkpoint at the activation",
        () ->
            scenario.shard.getLog().getEntries().stream()
                .anyMatch(
                    entry ->
                        entry instanceof LogEntry.CheckpointCommitted commit
                            && commit.checkpoint().index() == firstActivationIndex));
    scenario.waitForConvergence();

    scenario.shard.getReplicas().forEach(replica -> replica.getWorkerThread().pause());
    scenario.sendMessages(5);
    pinVersion(0);
    long activationIndex = waitForActivation(0);
    scenario.runTraffic(100, 100 * Nanos.MILLISECOND);
    assertThat(scenario.shard.getLog().getCheckpoint().index()).isLessThan(activationIndex);
    Fault.combineFaults(
            Faults.ALL_HOSTS.stream().map(host -> scenario.faults.cutPower(host, 0)).toList())
        .end();
    scenario.sendMessages(20);
    scenario.waitForConvergence();
  }

  @Test
  void survivesLossOfEveryHostLinkAtEachStep() {
    scenario.workload.setRate(20);
    Image image = scenario.cell.getImages().buildImage(1, false);
    scenario.faults.pinImage(0, image);
    scenario.waitUntil("the proposal", () -> scenario.getStatus().rollout().pinPending());
    cutAllHostLinks();
    scenario.waitUntil(
        "the pin", () -> scenario.getStatus().rollout().pinnedImage().equals(image.digest()));
    scenario.waitForConvergence();
    cutAllHostLinks();
    waitForActivation(1); // A host that returns starts the pinned image.
    cutAllHostLinks();
    scenario.sendMessages(20);
    scenario.waitForConvergence();
  }

  /** Each return of a host cancels the restore of an older checkpoint, until the host is fenced. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoversFromBackupBesideAHostThatKeepsReconnecting(boolean isFenced) {
    commitCheckpoint();
    Faults.ALL_HOSTS.forEach(scenario.faults::saveBackup);
    commitCheckpoint();
    commitCheckpoint();
    List<Fault> outages =
        Faults.ALL_HOSTS.stream().map(host -> scenario.faults.cutPower(host, 0)).toList();
    Faults.ALL_HOSTS.forEach(slot -> scenario.faults.loseReplicaDisk(0, slot, true));
    outages.forEach(Fault::end);
    scenario.cell.runFor(Nanos.SECOND);
    scenario.cell.getHost(1).getWormhole().orElseThrow().setFenced(isFenced);

    repeatRecoveryUntil(Step.NONE, () -> scenario.faults.cutHostLink(1, false).end());

    assertThat(scenario.shard.getTruncationIndexes()).isNotEmpty();
    scenario.cell.getHost(1).getWormhole().orElseThrow().setFenced(false);
    scenario.waitForConvergence();
  }

  @Test
  void joinerThatSkipsAnActivationUsesItsVersion() {
    pinVersion(1);
    Faults.ALL_HOSTS.forEach(scenario::rebuildSlot);
    waitForActivation(1);
    scenario.sendMessages(400);
    Fault partition = scenario.faults.partitionLinks(List.of(3));
    scenario.faults.loseReplicaDisk(0, 3, false);
    scenario.cell.runFor(2 * Nanos.SECOND);
    SimulatedReplica joiner = scenario.getReplica(3);

    pinVersion(0);
    long activationIndex = waitForActivation(0);
    scenario.runTraffic(50, 4 * Nanos.SECOND);
    assertThat(scenario.shard.getLog().getCheckpoint().index()).isGreaterThan(activationIndex);
    partition.end();

    scenario.waitUntil("the same joiner's admission", () -> scenario.shard.isMember(joiner));
    scenario.sendMessages(20);
    scenario.waitForConvergence();
  }

  @Test
  void backupOfADroppedVersionIsRecoveredOnceThePinnedImageKeepsIt() {
    long backupIndex = commitCheckpoint();
    Faults.ALL_HOSTS.forEach(scenario.faults::saveBackup);
    pinVersion(1);
    Faults.ALL_HOSTS.forEach(scenario::rebuildSlot);
    waitForActivation(1);
    commitCheckpoint();
    commitCheckpoint();
    // An image holds the 3 versions built last.
    List.of(2, 3).forEach(version -> scenario.cell.getImages().buildImage(version, false));
    pinVersion(1);
    List<Fault> outages =
        Faults.ALL_HOSTS.stream().map(host -> scenario.faults.cutPower(host, 0)).toList();
    Faults.ALL_HOSTS.forEach(slot -> scenario.faults.loseReplicaDisk(0, slot, true));
    outages.forEach(Fault::end);

    repeatRecoveryUntil(Step.IMPOSSIBLE);
    assertThat(scenario.shard.getTruncationIndexes()).isEmpty();

    scenario.cell.getImages().buildImage(0, false);
    pinVersion(1);
    assertThat(repeatRecoveryUntil(Step.TRUNCATE_LOG).keptIndex())
        .isGreaterThanOrEqualTo(backupIndex);
    repeatRecoveryUntil(Step.NONE);
    int acknowledgedCount = scenario.group.getHistory().getAcknowledgedCount();
    scenario.workload.setRate(30);
    scenario.waitUntil(
        "results",
        () -> scenario.group.getHistory().getAcknowledgedCount() > acknowledgedCount + 10);
    scenario.waitForConvergence();
  }

  private long commitCheckpoint() {
    long previousIndex = scenario.shard.getLog().getCheckpoint().index();
    scenario.workload.setRate(30);
    scenario.waitUntil(
        "a checkpoint", () -> scenario.shard.getLog().getCheckpoint().index() > previousIndex);
    scenario.waitForConvergence();
    scenario.cell.runFor(100 * Nanos.MILLISECOND);
    return scenario.shard.getLog().getCheckpoint().index();
  }

  private void cutAllHostLinks() {
    Faults.ALL_HOSTS.forEach(host -> scenario.faults.cutHostLink(host, false).end());
  }

  private ShardRecovery repeatRecoveryUntil(Step expected) {
    return repeatRecoveryUntil(expected, () -> {});
  }

  private ShardRecovery repeatRecoveryUntil(Step expected, Runnable disturbance) {
    Map<Step, ShardRecovery> answers = new EnumMap<>(Step.class);
    for (int orderCount = 0; orderCount < 480 && !answers.containsKey(expected); orderCount++) {
      disturbance.run();
      scenario.faults.recoverShard(0, 0, answer -> answers.put(answer.step(), answer));
      scenario.cell.runFor(250 * Nanos.MILLISECOND);
    }
    assertThat(answers).containsKey(expected);
    return answers.get(expected);
  }

  private void pinVersion(int number) {
    Image image = scenario.cell.getImages().buildImage(number, false);
    scenario.faults.pinImage(0, image);
    scenario.waitUntil(
        "the pin", () -> scenario.getStatus().rollout().pinnedImage().equals(image.digest()));
  }

  private long waitForActivation(int number) {
    scenario.waitUntil("the activation", () -> findActivation(number).isPresent());
    return findActivation(number).orElseThrow().index();
  }

  private Optional<LogEntry> findActivation(int number) {
    return scenario.shard.getLog().getEntries().stream()
        .filter(
            entry ->
                entry instanceof LogEntry.ApplicationActivated activation
                    && activation.version().equals(SimulatedImages.getVersion(number)))
        .findFirst();
  }
}
