package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Shows that the simulator catches the removal of each safety mechanism. */
class BrokenVariantTest {
  private static final int MAX_SEED = 300;

  @TempDir Path outputDirectory;

  @Test
  void randomSeedsCatchQuorumOfThree() throws IOException {
    assertSeedsCatch(
        "QUORUM",
        "io.gridcast.wormhole.core.VoteTally",
        "voteCount >= Thresholds.QUORUM",
        "voteCount >= 3");
  }

  @Test
  void scenarioCatchesAnOverlayThatKeepsTheWritesOfRefusedCalls() throws IOException {
    assertVerifiedScenarioCatches(
        "throttleEndsABacklogOfExpensiveCalls",
        "DURABILITY",
        "io.gridcast.replica.rounds.RoundDriver",
        "speculation.discardFromRefusedCall(sender, exemptNumber);",
        "");
  }

  @Test
  void scenarioCatchesAColdStartThatRejectsDecidedCalls() throws IOException {
    assertVerifiedScenarioCatches(
        "acceptedRandomResultsSurviveRebuildsAndAPowerFailure",
        "FINALITY",
        "io.gridcast.replica.delivery.GroupQueue",
        "entry, record, listener)",
        "entry, context.getShard().getView().slots().get(context.getShard().getSlot())"
            + ".incarnation() == 1"
            + " || executor.getRounds().findOpenRound().calls().size() > 1 ? record"
            + " : MemberRecord.create(0, RecordHeader.Kind.TIMEOUT, record.header().subject(),"
            + " new byte[0]), listener)");
  }

  @Test
  void randomSeedsCatchVoteWithoutSync() throws IOException {
    assertSeedsCatch(
        "DURABILITY", "io.gridcast.replica.ordering.Voter", "ports.batchLog().sync();", "");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "SegmentWriter; oldest.writeNumber <= durableWriteNumber; true",
        "SegmentedBatchLog; isDirectorySynced &= !spareSegments.isEmpty(); isDirectorySynced &= true"
      })
  void powerFailuresCatchUnsafeWritesOfTheBatchLog(
      String className, String original, String replacement) throws IOException {
    BrokenVariant variant =
        new BrokenVariant(
            outputDirectory, "io.gridcast.replica.batchlog." + className, original, replacement);

    assertThatThrownBy(
            () -> variant.runTest(DiskFaultTest.class, "powerFailureDuringASyncLosesNoSyncedBatch"))
        .hasMessageContaining("durable batches");
  }

  @Test
  void scenarioCatchesBootWithoutRepairFromTheLogCopy() throws IOException {
    BrokenVariant variant =
        new BrokenVariant(
            outputDirectory,
            "io.gridcast.wormhole.log.LogWriter",
            "store.repairLog(copy.lastSlot.items());",
            "");

    assertThatThrownBy(
            () ->
                variant.runTest(
                    CommitPathScenarioTest.class,
                    "powerFailuresDuringTheLogsSyncsBetweenSitesNeedNoOperator"))
        .hasMessageStartingWith("CONVERGENCE");
  }

  @Test
  void randomSeedsCatchTalliesThatOutliveTheirView() throws IOException {
    assertSeedsCatch("QUORUM", "io.gridcast.wormhole.core.VoteTally", "voterMasks.clear();", "");
  }

  @Test
  void scenarioCatchesRestartWithoutBootIdRule() throws IOException {
    BrokenVariant variant =
        new BrokenVariant(
            outputDirectory,
            "io.gridcast.wormhole.log.Consensus",
            "private boolean isVoter;",
            "private boolean isVoter = true;");
    assertThatThrownBy(
            () ->
                variant.runTest(
                    PowerFailureScenarioTest.class,
                    "hostWithRolledBackDiskCompletesNoQuorumThatMissedACommit"))
        .hasMessageStartingWith("AGREEMENT");
  }

  @Test
  void scenarioCatchesAdmissionBeforeTheBootRecordCommits() throws IOException {
    BrokenVariant variant =
        new BrokenVariant(
            outputDirectory,
            "io.gridcast.wormhole.log.FollowerProgress",
            "admitted ? bootRecordIndex : 0",
            "bootRecordIndex");
    assertThatThrownBy(
            () ->
                variant.runTest(
                    BootRecordScenarioTest.class, "restartedHostCannotCommitItsOwnBootRecord"))
        .hasMessageContaining("a voter before its boot record commits");
  }

  @Test
  void randomSeedsCatchAdmissionWithoutSyncThroughTheSwap() throws IOException {
    assertSeedsCatch(
        "DURABILITY",
        "io.gridcast.wormhole.core.SlotLifecycle",
        "successor.requiredIndex = shard.getNextIndex();",
        "");
  }

  @Test
  void scenarioCatchesKillAtTheBoundInAViewOfFour() throws IOException {
    BrokenVariant variant =
        new BrokenVariant(
            outputDirectory,
            "io.gridcast.wormhole.core.RebuildScheduler",
            "killAgeMicros && shard.hasQuorumExcept(slot)",
            "killAgeMicros");
    assertThatThrownBy(
            () ->
                variant.runTest(
                    SwapScenarioTest.class, "stalledSuccessorsCostNoMemberBeforeItsBound"))
        .hasMessageStartingWith("NO_SELF_INFLICTED_OUTAGE");
  }

  @Test
  void scenarioCatchesClientWithoutLease() throws IOException {
    BrokenVariant variant =
        new BrokenVariant(
            outputDirectory,
            "io.gridcast.client.internal.lease.Lease",
            "expiryNanos = nonce.createdAtNanos + Budgets.LEASE_NANOS;",
            "expiryNanos = nonce.createdAtNanos + 1000 * Budgets.LEASE_NANOS;");
    assertThatThrownBy(
            () ->
                variant.runTest(
                    RebuildScenarioTest.class,
                    "clientThatHearsOnlyFromOldIncarnationsAcceptsNothing"))
        .hasMessageStartingWith("RIGHT_ANSWERS");
  }

  @Test
  void scenarioCatchesRebuildWithoutPredecessorDirectory() throws IOException {
    assertScenarioDoesNotConverge(
        "wipeDoesNotDestroyTheLastCopyOfABatch",
        "io.gridcast.replica.batchlog.SegmentedBatchLog",
        "predecessorDisk == null ?",
        "true ?");
  }

  @Test
  void scenarioCatchesRestoreWithoutPredecessorState() throws IOException {
    assertScenarioDoesNotConverge(
        "wipeDoesNotDestroyTheLastCopyOfACheckpoint",
        "io.gridcast.storage.transfer.PredecessorCopier",
        "source != null",
        "false");
  }

  @Test
  void scenarioCatchesTruncationOfBatchesWithOpenVotes() throws IOException {
    assertScenarioDoesNotConverge(
        "votersKeepAProposalWhoseVoteFollowsAnUnappliedCheckpoint",
        "io.gridcast.replica.delivery.EntryDispatcher",
        " || ordering.hasOpenVote(digest)",
        "");
  }

  @Test
  void scenarioCatchesTruncationOfBatchesWithOpenDirectVotes() throws IOException {
    assertScenarioDoesNotConverge(
        "votersKeepABatchWhoseDirectVoteFollowsAnUnappliedCheckpoint",
        "io.gridcast.replica.ordering.Voter",
        "return closedVotes.contains(digest);",
        "return false;");
  }

  @Test
  void scenarioCatchesAccusationOfALyingSourcesSuccessor() throws IOException {
    BrokenVariant variant =
        new BrokenVariant(
            outputDirectory, "io.gridcast.replica.ReplicaCore", "markFaultySources(); //", "//");
    assertThatThrownBy(
            () ->
                variant.runTest(
                    RebuildScenarioTest.class, "joinerDoesNotAccuseTheSuccessorOfALyingSource"))
        .hasMessageContaining("accusations");
  }

  @Test
  void scenarioCatchesJoinerThatWaitsForALostCheckpoint() throws IOException {
    BrokenVariant variant =
        new BrokenVariant(
            outputDirectory,
            "io.gridcast.replica.delivery.DeliveryQueue",
            "moveRestore(commit.checkpoint());",
            "");
    assertThatThrownBy(
            () ->
                variant.runTest(
                    RebuildScenarioTest.class, "joinerFinishesWhenNoMemberKeepsItsCheckpoint"))
        .hasMessageContaining("admission before the join timeout");
  }

  @Test
  void scenarioCatchesAMovedRestoreThatKeepsItsApplication() throws IOException {
    BrokenVariant variant =
        new BrokenVariant(
            outputDirectory,
            "io.gridcast.replica.delivery.EntryDispatcher",
            "skipped instanceof LogEntry.ApplicationActivated",
            "false && skipped instanceof LogEntry.ApplicationActivated");

    assertThatThrownBy(
            () ->
                variant.runTest(
                    RolloutScenarioTest.class, "joinerThatSkipsAnActivationUsesItsVersion"))
        .hasMessageStartingWith("AGREEMENT");
  }

  @Test
  void scenarioCatchesCommittedOutputsThatAreOnlyFetched() throws IOException {
    BrokenVariant variant =
        new BrokenVariant(
            outputDirectory,
            "io.gridcast.storage.engine.LiveGroup",
            "nowNanos >= fetchDeadlineNanos",
            "false");

    assertThatThrownBy(
            () ->
                variant.runTest(
                    CompactionScenarioTest.class,
                    "outputsThatNoDiskHoldsAreComputedAfterAPowerFailure"))
        .hasMessageStartingWith("CONVERGENCE");
  }

  @Test
  void scenarioCatchesAThrottleThatIgnoresProposals() throws IOException {
    BrokenVariant variant =
        new BrokenVariant(
            outputDirectory,
            "io.gridcast.replica.ordering.ProposalVoter",
            "validator.isAdmitted(batch)",
            "true");

    assertThatThrownBy(
            () ->
                variant.runTest(
                    CompactionScenarioTest.class, "hostileProposerCannotBypassTheThrottle"))
        .hasMessageContaining("commits while throttled");
  }

  @Test
  void scenarioCatchesReplayWithTheNewestApplication() throws IOException {
    BrokenVariant variant =
        new BrokenVariant(
            outputDirectory,
            "io.gridcast.wormhole.core.ShardState",
            "applications.floorEntry(index)",
            "applications.lastEntry()");
    assertThatThrownBy(
            () ->
                variant.runTest(
                    RolloutScenarioTest.class, "replaysAcrossActivationAfterPowerFailure"))
        .hasMessageStartingWith("AGREEMENT");
  }

  @Test
  void patchThatNoLongerAppliesFailsTheTest() {
    assertThatThrownBy(
            () ->
                new BrokenVariant(
                    outputDirectory, "io.gridcast.client.internal.lease.Lease", "no such text", ""))
        .hasMessageContaining("the patch must apply");
  }

  /**
   * Runs inside a variant. These seeds pass on the unpatched product. A variant may also stall,
   * which is no proof that the checks of safety catch it.
   */
  void runSeedsUntilOneFails() {
    for (long seed = 1; seed <= MAX_SEED; seed++) {
      SimulationResult result = Simulation.runSeed(seed);
      if (result.failure() != null && !result.formatSummary().contains("FAILED CONVERGENCE")) {
        System.out.println(result.formatSummary());
        throw new AssertionError(result.formatSummary());
      }
    }
  }

  private void assertScenarioDoesNotConverge(
      String testName, String className, String original, String replacement) throws IOException {
    BrokenVariant variant = new BrokenVariant(outputDirectory, className, original, replacement);

    assertThatThrownBy(() -> variant.runTest(RebuildScenarioTest.class, testName))
        .hasMessageStartingWith("CONVERGENCE")
        .hasMessageContaining("waiting for convergence");
  }

  private void assertSeedsCatch(
      String invariant, String className, String original, String replacement) throws IOException {
    BrokenVariant variant = new BrokenVariant(outputDirectory, className, original, replacement);
    assertThatThrownBy(() -> variant.runTest(BrokenVariantTest.class, "runSeedsUntilOneFails"))
        .hasMessageContaining("FAILED " + invariant);
  }

  private void assertVerifiedScenarioCatches(
      String testName, String invariant, String className, String original, String replacement)
      throws IOException {
    BrokenVariant variant = new BrokenVariant(outputDirectory, className, original, replacement);
    assertThatThrownBy(() -> variant.runTest(VerifiedScenarioTest.class, testName))
        .hasMessageStartingWith(invariant);
  }
}
