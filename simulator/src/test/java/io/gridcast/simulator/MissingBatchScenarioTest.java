package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.Digest;
import io.gridcast.simulator.cluster.CellSettings;
import io.gridcast.simulator.cluster.ReplicaDirectory;
import io.gridcast.simulator.cluster.SimulatedHost;
import io.gridcast.simulator.cluster.SimulatedReplica;
import io.gridcast.simulator.fault.Fault;
import io.gridcast.simulator.fault.Faults;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.simulator.runtime.SeededRandom;
import io.gridcast.wormhole.admin.ShardRecovery;
import io.gridcast.wormhole.admin.ShardRecovery.Step;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.WormholeCall;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The operator recovers a cell whose log names data that no replica directory holds. */
class MissingBatchScenarioTest {
  private static final List<Integer> INTACT_HOSTS = List.of(0, 1, 2);
  private static final List<Integer> HOSTILE_SLOTS = List.of(5, 6);
  private static final long POLL_INTERVAL_NANOS = 250 * Nanos.MILLISECOND;
  private static final long START_NANOS = Nanos.SECOND;

  /** With {@code START_NANOS}, a group has 60 s from its cell's start to a quorum. */
  private static final long TIMEOUT_NANOS = 60 * Nanos.SECOND - START_NANOS;

  private final List<ShardRecovery> answers = new ArrayList<>();
  private Scenario scenario = new Scenario();

  @Test
  void forcedStartFromThreeCurrentDisksRestoresTheGroup() {
    scenario.sendMessages(50);
    scenario.waitForConvergence();

    forceStartFromThreeDisks();

    assertQuorumWithoutOrder();
    assertGroupServes();
  }

  @Test
  void forcedStartFromThreeDisksThatLackTheLastBatchesRestoresTheGroup() {
    long keptIndex = loseLastBatches();
    scenario.cell.runFor(60 * Nanos.SECOND);
    assertThat(countMembers()).as("memberCount without an order").isZero();

    recoverShard();

    assertThat(scenario.shard.getTruncationIndexes()).containsExactly(keptIndex);
    assertGroupServes();
  }

  @Test
  void restoreOfAtomicBackupsRestoresTheGroup() {
    scenario.sendMessages(50);
    scenario.waitForConvergence();
    Faults.ALL_HOSTS.forEach(scenario.faults::saveBackup);

    restoreAllBackups();

    assertQuorumWithoutOrder();
    assertGroupServes();
  }

  /** An archiver reads {@code replicas/} before {@code wormhole/}, while the group commits. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void restoreOfBackupsOfRunningHostsRestoresTheGroup(int checkpointCount) {
    long keptIndex = restoreOutdatedReplicas(checkpointCount);

    recoverShard();

    assertThat(scenario.shard.getTruncationIndexes()).containsExactly(keptIndex);
    assertThat(hasAnswer(Step.RESTORE_OLDER_CHECKPOINT)).isEqualTo(checkpointCount > 0);
    assertGroupServes();
    assertThat(scenario.getCoverage("HISTORY_CHANGE")).isPositive();
  }

  @Test
  void returnsToTheBackupsCheckpointIfTheEntriesAfterItAreDiscarded() {
    commitCheckpoints(2);
    long checkpointIndex = scenario.shard.getLog().getCheckpoint().index();
    saveReplicaBackups();
    commitCheckpoints(4);
    restoreWithCurrentLogs();

    recoverShard();

    assertThat(scenario.shard.getTruncationIndexes()).containsExactly(checkpointIndex);
    assertGroupServes();
  }

  /** The log names the other directory of each rebuilt slot, and only slot 6 has the checkpoint. */
  @ParameterizedTest
  @ValueSource(ints = {6, 0})
  void restoresFromTheDirectoryThatARebuildHasReplaced(int firstRebuiltSlot) {
    commitCheckpoints(2);
    saveReplicaBackups();
    commitCheckpoints(3);
    long checkpointIndex = scenario.shard.getLog().getCheckpoint().index();
    scenario.cell.getHost(6).getReplicaDirectories(0).forEach(ReplicaDirectory::saveBackup);
    Faults.ALL_HOSTS
        .subList(firstRebuiltSlot, Thresholds.SLOT_COUNT)
        .forEach(scenario::rebuildSlot);
    restoreWithCurrentLogs();

    recoverShard();

    assertThat(scenario.shard.getTruncationIndexes()).allMatch(index -> index >= checkpointIndex);
    assertGroupServes();
  }

  /** The log orders a wipe of the directory that holds the only copy of the checkpoint. */
  @Test
  void restoreDuringASecondRebuildKeepsTheOnlyCopy() {
    commitCheckpoints(2);
    saveReplicaBackups();
    commitCheckpoints(3);
    long checkpointIndex = scenario.shard.getLog().getCheckpoint().index();
    scenario.cell.getHost(6).getReplicaDirectories(0).forEach(ReplicaDirectory::saveBackup);
    scenario.rebuildSlot(6);
    scenario.faults.orderRebuild(6, 0, 6);
    scenario.waitUntil("the removal", () -> !scenario.shard.getLog().getView().isMember(6));
    restoreWithCurrentLogs();

    recoverShard();

    assertThat(scenario.shard.getTruncationIndexes()).allMatch(index -> index >= checkpointIndex);
    assertGroupServes();
  }

  /** The backup also has the first rebuild's empty directory, and the restore fills the disk. */
  @Test
  void restoreOntoAFullDiskKeepsTheOnlyCopy() {
    commitCheckpoints(2);
    saveReplicaBackups();
    commitCheckpoints(3);
    long checkpointIndex = scenario.shard.getLog().getCheckpoint().index();
    SimulatedReplica member = scenario.getReplica(6);
    scenario.faults.orderRebuild(6, 0, 6);
    scenario.waitUntil(
        "the join", () -> !scenario.shard.getLog().getView().listJoiners().isEmpty());
    scenario.cell.getHost(6).getReplicaDirectories(0).forEach(ReplicaDirectory::saveBackup);
    scenario.waitForSuccessor(member);
    scenario.cell.runFor(100 * Nanos.MILLISECOND);
    scenario.faults.orderRebuild(6, 0, 6);
    scenario.waitUntil("the removal", () -> !scenario.shard.getLog().getView().isMember(6));
    scenario.cell.getHosts().forEach(SimulatedHost::saveWormholeBackup);
    List<Fault> outages = cutPowerOfAllHosts();
    Faults.ALL_HOSTS.forEach(host -> scenario.faults.loseHostDisk(host, true));
    Fault fullDisk = scenario.faults.fillDisk(6);
    Fault partition = scenario.faults.partitionLinks(List.of(6));
    outages.forEach(Fault::end);
    scenario.cell.runFor(5 * Nanos.SECOND);
    scenario.faults.killReplica(0, 6); // It exits before any peer has fetched the checkpoint.
    scenario.cell.runFor(5 * Nanos.SECOND);
    fullDisk.end();
    partition.end();

    recoverShard();

    assertThat(scenario.shard.getTruncationIndexes()).allMatch(index -> index >= checkpointIndex);
    assertGroupServes();
  }

  /**
   * Slot 6 alone has the checkpoint, beside an empty successor's directory. The log is read during
   * the slot's second swap, before or after the successor has joined.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreDuringASecondSwapKeepsTheOnlyCopy(boolean hasJoined) {
    commitCheckpoints(2);
    saveReplicaBackups();
    commitCheckpoints(3);
    // In a view that lacks a member, an order starts a swap.
    Fault absence = scenario.faults.killWormhole(0);
    scenario.waitUntil("the removal", () -> !scenario.shard.getLog().getView().isMember(0));
    scenario.faults.orderRebuild(6, 0, 6);
    scenario.waitUntil("the first swap", () -> scenario.shard.getReplicas(6).size() == 2);
    long checkpointIndex = scenario.shard.getLog().getCheckpoint().index();
    scenario.cell.getHost(6).getReplicaDirectories(0).forEach(ReplicaDirectory::saveBackup);
    scenario.waitForSuccessor(scenario.getReplica(6));
    scenario.cell.runFor(100 * Nanos.MILLISECOND);
    scenario.faults.orderRebuild(6, 0, 6);
    scenario.waitUntil("the second swap", () -> scenario.shard.getReplicas(6).size() == 2);
    scenario.waitUntil(
        "the join", () -> scenario.shard.getLog().getView().hasSuccessor(6) == hasJoined);
    List<Fault> outages = cutPowerOfAllHosts();
    Faults.ALL_HOSTS.forEach(slot -> scenario.faults.loseReplicaDisk(0, slot, true));
    absence.end();
    outages.subList(0, 6).forEach(Fault::end);
    // The first hosts to launch end their swaps, since the view still has a quorum.
    scenario.cell.runFor(10 * Nanos.SECOND);
    outages.get(6).end();
    scenario.cell.runFor(START_NANOS);

    recoverShard();

    assertThat(scenario.shard.getTruncationIndexes()).allMatch(index -> index >= checkpointIndex);
    assertGroupServes();
  }

  /** No machine reboots, so the agreed time runs on. A kept command may have lost its claim. */
  @Test
  void truncationBeginsAnEpoch() {
    commitCheckpoints(2);
    saveReplicaBackups();
    scenario.sendMessages(10);
    long epochMicros = getEpochMicros();
    List<Fault> outages = Faults.ALL_HOSTS.stream().map(scenario.faults::killWormhole).toList();
    Faults.ALL_HOSTS.forEach(slot -> scenario.faults.loseReplicaDisk(0, slot, true));
    outages.forEach(Fault::end);
    scenario.cell.runFor(10 * Nanos.SECOND);
    assertThat(getEpochMicros()).isEqualTo(epochMicros);

    recoverShard();

    int keptIndex = scenario.shard.getTruncationIndexes().get(0).intValue();
    long keptMicros = scenario.shard.getLog().getEntries().get(keptIndex - 1).timestampMicros();
    assertThat(getEpochMicros()).isGreaterThan(keptMicros);
    // The replicas recognize a truncation by a view with its epoch's own time.
    assertThat(scenario.shard.getLog().getEntries())
        .filteredOn(entry -> entry.index() > keptIndex && entry instanceof LogEntry.ViewCommitted)
        .first()
        .extracting(LogEntry::timestampMicros)
        .isEqualTo(getEpochMicros());
    scenario.runTraffic(30, 10 * Nanos.SECOND);
    assertThat(scenario.shard.getLog().getCertificates().iterator().next().epochMicros())
        .isEqualTo(getEpochMicros());
    assertGroupServes();
  }

  @Test
  void missingCheckpointIsComputedAgainWithoutLoss() {
    commitCheckpointWithoutIntactHosts();

    assertForcedStartTruncatesNothing();
  }

  @Test
  void missingCheckpointIsComputedAgainFromSyncedCompactionRecords() {
    commitCheckpointWithoutIntactHosts();
    scenario.sendMessages(1); // Its vote syncs the compaction records that those hosts fetched.
    scenario.cell.runFor(100 * Nanos.MILLISECOND);

    assertForcedStartTruncatesNothing();
  }

  private void commitCheckpointWithoutIntactHosts() {
    commitCheckpoints(2);
    saveReplicaBackups();
    scenario.shard.getReplicas().stream()
        .filter(replica -> INTACT_HOSTS.contains(replica.getSlot()))
        .forEach(replica -> replica.getWorkerThread().pause());
    commitCheckpoints(1);
  }

  private void assertForcedStartTruncatesNothing() {
    forceStartFromThreeDisks();
    recoverShard();

    assertThat(hasAnswer(Step.RESTORE_OLDER_CHECKPOINT)).isTrue();
    assertThat(scenario.shard.getTruncationIndexes()).isEmpty();
    assertGroupServes();
  }

  @Test
  void emptyDirectoriesAreRefusedAndTheRightOnesStillRestoreEverything() {
    commitCheckpoints(3);
    saveReplicaBackups();
    List<Fault> outages = cutPowerOfAllHosts();
    Faults.ALL_HOSTS.forEach(slot -> scenario.faults.loseReplicaDisk(0, slot, false));
    outages.forEach(Fault::end);
    repeatOrderUntil(() -> hasAnswer(Step.IMPOSSIBLE));

    outages = cutPowerOfAllHosts();
    Faults.ALL_HOSTS.forEach(slot -> scenario.faults.loseReplicaDisk(0, slot, true));
    outages.forEach(Fault::end);

    assertGroupServes();
    assertThat(scenario.shard.getTruncationIndexes()).isEmpty();
  }

  @Test
  void hostileReportsDoNotTruncateHealthyGroup() {
    scenario.sendMessages(50);
    long index = scenario.shard.getLog().getEntries().size() - 3L;
    HOSTILE_SLOTS.forEach(
        slot -> scenario.compromiseReplica(slot).injectCall(new WormholeCall.MissingData(index)));

    repeatOrderFor(20 * Nanos.SECOND);

    assertThat(answers).extracting(ShardRecovery::step).containsOnly(Step.NONE);
    assertThat(scenario.shard.getTruncationIndexes()).isEmpty();
  }

  /** The hostile slots report an earlier entry, or a later one, until their hosts are stopped. */
  @ParameterizedTest
  @ValueSource(longs = {-1, 5})
  void hostileReportsDoNotMoveTheTruncation(long indexOffset) {
    long keptIndex = loseLastBatches();
    scenario.waitUntil(
        "joiners", () -> scenario.shard.getLog().getView().listJoiners().size() == 7);
    for (int slot : HOSTILE_SLOTS) {
      scenario
          .compromiseReplica(slot)
          .setCallFilter(
              call ->
                  call instanceof WormholeCall.MissingData report
                      ? new WormholeCall.MissingData(report.index() + indexOffset)
                      : call instanceof WormholeCall.AppliedReport ? null : call);
      scenario.getReplica(slot).injectCall(new WormholeCall.AppliedReport(0, Digest.ZERO));
    }
    repeatOrderFor(20 * Nanos.SECOND);
    assertThat(scenario.shard.getTruncationIndexes()).isEmpty();
    assertThat(answers.get(answers.size() - 1).missingIndexes())
        .containsEntry(0, keptIndex + 1)
        .containsEntry(6, keptIndex + 1 + indexOffset);

    List<Fault> outages = HOSTILE_SLOTS.stream().map(scenario.faults::killWormhole).toList();
    recoverShard();
    outages.forEach(Fault::end);

    assertThat(scenario.shard.getTruncationIndexes()).containsExactly(keptIndex);
    assertGroupServes();
  }

  /** A majority, or the third highest report, would discard what this replica holds. */
  @Test
  void partitionedReplicaWithTheOnlyCopyPreventsTheTruncation() {
    commitCheckpoints(2);
    List.of(1, 2).forEach(slot -> scenario.faults.pauseReplica(0, slot));
    scenario.sendMessages(10);
    scenario.cell.runFor(100 * Nanos.MILLISECOND);
    Fault partition = scenario.faults.partitionLinks(List.of(0));
    forceStartFromThreeDisks();

    repeatOrderFor(30 * Nanos.SECOND);
    assertThat(answers.get(answers.size() - 1).missingIndexes().get(1)).isPositive();
    partition.end();
    recoverShard();

    assertThat(scenario.shard.getTruncationIndexes()).isEmpty();
    assertGroupServes();
  }

  /** The older checkpoint's restore would free the only copy of the last one. */
  @Test
  void returningHostEndsTheSearchForAnOlderCheckpoint() {
    commitCheckpoints(2);
    saveReplicaBackups();
    commitCheckpoints(4);
    List<Fault> outages = cutPowerOfAllHosts();
    for (int slot = 0; slot < 6; slot++) {
      scenario.faults.loseReplicaDisk(0, slot, true);
      outages.get(slot).end();
    }
    repeatOrderUntil(() -> hasAnswer(Step.TRUNCATE_LOG) || countFallbacks() == 3);
    scenario.cell.runFor(Nanos.SECOND);

    outages.get(6).end();

    assertGroupServes();
    assertThat(scenario.shard.getTruncationIndexes()).isEmpty();
  }

  @Test
  void membersThatLackTheBatchAreTruncatedWithoutAnOutageOfTheCell() {
    commitCheckpoints(2);
    long lastIndex = scenario.shard.getLog().getEntries().size();
    Fault partition = scenario.faults.partitionLinks(INTACT_HOSTS);
    scenario.sendMessages(10);
    long keptIndex = findLastIndexBeforeBatch(lastIndex);
    Faults.exclude(Faults.ALL_HOSTS, INTACT_HOSTS)
        .forEach(slot -> scenario.faults.loseReplicaDisk(0, slot, false));
    // The partition has only delayed the proposals.
    INTACT_HOSTS.forEach(
        host ->
            scenario
                .environment
                .getLinks()
                .resetLinks(scenario.environment.getMachine(host), () -> true));
    partition.end();
    scenario.cell.runFor(Nanos.SECOND);

    recoverShard();

    assertThat(scenario.shard.getTruncationIndexes()).containsExactly(keptIndex);
    assertGroupServes();
  }

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("gridcast.recoverySeeds", 6));
  }

  /** Power failures and changes of the coordinator strike at and between the steps. */
  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void faultsDuringTheRecoveryLoseNothingElse(long seed) {
    SeededRandom random = new SeededRandom(seed);
    long rebuildIntervalMillis = random.nextBoolean(0.5) ? 0 : random.nextUniform(1500, 6000);
    scenario =
        new Scenario(CellSettings.DEFAULT.withRebuildIntervalMillis(rebuildIntervalMillis), seed);
    commitCheckpoints(1 + random.nextInt(3));
    long checkpointIndex = scenario.shard.getLog().getCheckpoint().index();
    saveReplicaBackups();
    scenario.runTraffic(30, random.nextLogUniform(200 * Nanos.MILLISECOND, 4 * Nanos.SECOND));
    restoreWithCurrentLogs();

    for (int faultCount = 0; faultCount < 4; faultCount++) {
      answers.clear();
      repeatOrderUntil(() -> answers.stream().anyMatch(answer -> answer.step() != Step.WAIT));
      scenario.cell.runFor(random.nextLogUniform(10 * Nanos.MICROSECOND, 2 * Nanos.SECOND));
      int host = scenario.cell.findCoordinator().map(SimulatedHost::getIndex).orElse(0);
      List<Fault> faults =
          switch (random.nextInt(3)) {
            case 0 -> cutPowerOfAllHosts();
            case 1 -> List.of(scenario.faults.killWormhole(host));
            default -> List.of(scenario.faults.pauseWormhole(host));
          };
      scenario.cell.runFor(random.nextLogUniform(Nanos.MILLISECOND, 2 * Nanos.SECOND));
      faults.forEach(Fault::end);
    }
    scenario.cell.runFor(5 * Nanos.SECOND);
    recoverShard();

    assertThat(scenario.shard.getTruncationIndexes())
        .hasSizeLessThanOrEqualTo(1)
        .allMatch(keptIndex -> keptIndex >= checkpointIndex);
    assertGroupServes();
  }

  /** Returns the last index that the intact hosts can supply. */
  private long loseLastBatches() {
    commitCheckpoints(2);
    long lastIndex = scenario.shard.getLog().getEntries().size();
    INTACT_HOSTS.forEach(slot -> scenario.faults.pauseReplica(0, slot));
    scenario.sendMessages(10);
    scenario.cell.runFor(100 * Nanos.MILLISECOND);
    forceStartFromThreeDisks();
    return findLastIndexBeforeBatch(lastIndex);
  }

  /** Returns the last index that the backups can supply. */
  private long restoreOutdatedReplicas(int checkpointCount) {
    commitCheckpoints(2);
    long lastIndex = scenario.shard.getLog().getEntries().size();
    saveReplicaBackups();
    scenario.sendMessages(10);
    commitCheckpoints(checkpointCount);
    restoreWithCurrentLogs();
    return findLastIndexBeforeBatch(lastIndex);
  }

  private long findLastIndexBeforeBatch(long startIndex) {
    return scenario.shard.getLog().getEntries().stream()
            .skip(startIndex)
            .filter(LogEntry.BatchCommitted.class::isInstance)
            .findFirst()
            .orElseThrow()
            .index()
        - 1;
  }

  private long getEpochMicros() {
    return scenario.shard.getLog().getEntries().stream()
        .mapToLong(entry -> entry instanceof LogEntry.ViewCommitted view ? view.epochMicros() : 0)
        .max()
        .orElseThrow();
  }

  private void commitCheckpoints(int checkpointCount) {
    for (int count = 0; count < checkpointCount; count++) {
      long index = scenario.shard.getLog().getCheckpoint().index();
      scenario.workload.setRate(30);
      scenario.waitUntil(
          "a checkpoint", () -> scenario.shard.getLog().getCheckpoint().index() > index);
    }
    scenario.waitForConvergence();
    scenario.cell.runFor(100 * Nanos.MILLISECOND);
  }

  private void saveReplicaBackups() {
    for (SimulatedHost host : scenario.cell.getHosts()) {
      host.getReplicaDirectories(0).forEach(ReplicaDirectory::saveBackup);
    }
  }

  private void restoreWithCurrentLogs() {
    scenario.cell.getHosts().forEach(SimulatedHost::saveWormholeBackup);
    restoreAllBackups();
  }

  private void forceStartFromThreeDisks() {
    List<Fault> outages = cutPowerOfAllHosts();
    Faults.exclude(Faults.ALL_HOSTS, INTACT_HOSTS)
        .forEach(host -> scenario.faults.loseHostDisk(host, false));
    outages.forEach(Fault::end);
    scenario.cell.runFor(5 * Nanos.SECOND);
    scenario.faults.forceColdStart(0);
    scenario.cell.runFor(START_NANOS);
  }

  private void restoreAllBackups() {
    List<Fault> outages = cutPowerOfAllHosts();
    Faults.ALL_HOSTS.forEach(host -> scenario.faults.loseHostDisk(host, true));
    outages.forEach(Fault::end);
    scenario.cell.runFor(START_NANOS);
  }

  private List<Fault> cutPowerOfAllHosts() {
    return Faults.ALL_HOSTS.stream().map(host -> scenario.faults.cutPower(host, 0)).toList();
  }

  /** Does what {@code gridcast cold-start --accept-data-loss} does once there is a coordinator. */
  private void recoverShard() {
    int answerCount = answers.size();
    repeatOrderUntil(
        () -> answers.size() > answerCount && answers.get(answers.size() - 1).step() == Step.NONE);
  }

  private void repeatOrderFor(long durationNanos) {
    long endNanos = scenario.environment.getNowNanos() + durationNanos;
    repeatOrderUntil(() -> scenario.environment.getNowNanos() >= endNanos);
  }

  /** Two operators give each order, on different hosts. */
  private void repeatOrderUntil(BooleanSupplier condition) {
    long deadlineNanos = scenario.environment.getNowNanos() + TIMEOUT_NANOS;
    do {
      assertThat(scenario.environment.getNowNanos())
          .as(
              () ->
                  "answers=" + answers.stream().distinct().toList() + scenario.cell.describeState())
          .isLessThan(deadlineNanos);
      List.of(0, 1).forEach(host -> scenario.faults.recoverShard(host, 0, answers::add));
      int answerCount = answers.size();
      scenario.cell.runUntil(() -> answers.size() > answerCount, POLL_INTERVAL_NANOS);
    } while (!condition.getAsBoolean()
        && !scenario.cell.runUntil(() -> false, POLL_INTERVAL_NANOS));
  }

  private boolean hasAnswer(Step step) {
    return answers.stream().anyMatch(answer -> answer.step() == step);
  }

  private long countFallbacks() {
    return answers.stream()
        .filter(answer -> answer.step() == Step.RESTORE_OLDER_CHECKPOINT)
        .map(ShardRecovery::keptIndex)
        .distinct()
        .count();
  }

  private long countMembers() {
    List<SimulatedReplica> replicas = scenario.shard.getReplicas();
    return replicas.stream().filter(scenario.shard::isMember).count();
  }

  private void assertQuorumWithoutOrder() {
    scenario.cell.runFor(TIMEOUT_NANOS);
    assertThat(scenario.cell.findCoordinator()).isPresent();
    assertThat(countMembers())
        .as(() -> "memberCount after 60 s" + scenario.cell.describeState())
        .isGreaterThanOrEqualTo(Thresholds.QUORUM);
  }

  /** The group commits and checkpoints, and restarts by itself after a power failure. */
  private void assertGroupServes() {
    for (int round = 0; round < 2; round++) {
      scenario.waitUntil("all members", () -> countMembers() == Thresholds.SLOT_COUNT);
      int acknowledgedCount = scenario.group.getHistory().getAcknowledgedCount();
      scenario.workload.setRate(30);
      scenario.waitUntil(
          "results",
          () -> scenario.group.getHistory().getAcknowledgedCount() > acknowledgedCount + 10);
      commitCheckpoints(2);
      cutPowerOfAllHosts().forEach(Fault::end);
    }
  }
}
