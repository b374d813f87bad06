package io.gridcast.bench.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.gridcast.bench.BenchException;
import io.gridcast.bench.RunClock;
import io.gridcast.bench.result.HostJournal;
import io.gridcast.bench.result.HostRecord;
import io.gridcast.bench.result.IncarnationId;
import io.gridcast.bench.result.Json;
import io.gridcast.bench.result.RunResults;
import io.gridcast.bench.result.StreamViews;
import io.gridcast.bench.result.Violation.Kind;
import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.wormhole.admin.AuditEvent;
import io.gridcast.wormhole.admin.RebuildKind;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.api.View;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks the merge's verdict. */
class ReportBuilderTest extends RunFixture {
  @Test
  void passesCorrectRunAndWritesEveryRequiredKey() throws IOException {
    Report report = buildReport("");
    assertThat(report.allocatedBytesPerMessage()).isEqualTo(1500);
    assertThat(report.writtenBytesPerMessage()).isEqualTo(200);
    assertThat(report.cpuMsPerMessage()).isEqualTo(7 * 4 / 14.0);
    assertThat(report.controlBytesPerS()).isEqualTo(70);
    assertThat(report.payloadBytesPerS()).isEqualTo(150);
    assertThat(report.digestComparisons()).isEqualTo(6);
    JsonNode json = Json.MAPPER.readTree(directory.resolve("report.json").toFile());
    String pointers =
        "/passed /sent /completed /late /violations /throughput_per_s /latency_ms/p50 /latency_ms/p99"
            + " /latency_ms/p999 /latency_ms/p9999 /latency_ms/max /command_latency_ms/p99"
            + " /worst_group_latency_ms/p99 /rebuilds/count /rebuilds/max_s /rebuilds/planned"
            + " /rebuilds/reactive /rebuilds/ordered /rebuilds/overdue /rebuilds/bytes_fetched"
            + " /rebuild_latency_ms/p99 /exclusions/hostile /exclusions/correct /cpu_ms_per_message"
            + " /replica_pss_mib /control_bytes_per_s /payload_bytes_per_s"
            + " /late_commands /claim_latency_ms/p99 /floor/hops_4/count /floor/hops_6/p50 /floor/hops_6/late";
    assertThat(pointers.split(" ", -1))
        .filteredOn(pointer -> json.at(pointer).isMissingNode())
        .isEmpty();
    assertThat(Files.readString(directory.resolve("report.html")))
        .contains("&lt;b&gt;.toml")
        .doesNotContain("<b>");
  }

  @Test
  void catchesSplitView() throws IOException {
    hosts.get(3).add(createAudit(-5, AuditEvent.Type.VIEW, 2, 14, RebuildKind.NONE, "MEMBER"));
    buildReport("", Kind.SPLIT_VIEW);
  }

  @Test
  void catchesForkedCellLog() throws IOException {
    hosts.get(0).add(new HostRecord.CellLog(0, 50, 1, false));
    hosts.get(1).add(new HostRecord.CellLog(1, 50, 2, false));
    buildReport("", Kind.SPLIT_VIEW);
  }

  @Test
  void catchesDivergedReplica() throws IOException {
    hosts.get(0).add(new HostRecord.Applied(new IncarnationId(0, 0, 1), 50, 1, false));
    hosts.get(1).add(new HostRecord.Applied(new IncarnationId(0, 1, 1), 50, 2, false));
    buildReport("", Kind.DIVERGED_REPLICA);
  }

  @Test
  void catchesMemberThatLacksAnsweredMessages() throws IOException {
    hosts
        .get(0)
        .set(2, new HostRecord.Applied(new IncarnationId(0, 0, 1), LAST_LOG_INDEX - 1, 7, true));
    buildReport("", Kind.LOST_MESSAGE);
  }

  @Test
  void failsExclusionOfCorrectMember() throws IOException {
    addRebuild(RebuildKind.REACTIVE);
    assertThat(buildReport("", Kind.CORRECT_MEMBER_EXCLUDED).exclusions())
        .isEqualTo(new Report.Exclusions(0, 1));
  }

  @Test
  void allowsExclusionOfCorrectMemberWhenLatenessIsUnlimited() throws IOException {
    addRebuild(RebuildKind.REACTIVE);
    lateCount = 5;
    buildReport("expect = {max_late = -1}");
  }

  @Test
  void measuresAttackUpToItsExclusion() throws IOException {
    addSilentStrike(12);
    addRebuild(RebuildKind.REACTIVE);
    Report report = buildReport(SILENT_FAULT);
    assertThat(report.exclusions()).isEqualTo(new Report.Exclusions(1, 0));
    assertThat(report.faults().get(0).memberSeconds()).isEqualTo(2);
    assertThat(report.faults().get(0).exclusionDelayMs().max()).isBetween(2000.0, 2002.0);
  }

  @Test
  void blamesAttackOnlyForTheExclusionThatNamesItsIncarnation() throws IOException {
    addSilentStrike(12);
    addAudit(2, AuditEvent.Type.VIEW, 1, 15, RebuildKind.NONE, "DOWN:CRASHED");
    for (long incarnation = 2; incarnation <= 3; incarnation++) {
      long view = 10 * incarnation;
      long second = 2 * incarnation;
      addAudit(second, AuditEvent.Type.VIEW, incarnation, view, RebuildKind.NONE, "MEMBER");
      addAudit(
          second + 1,
          AuditEvent.Type.VIEW,
          incarnation,
          view + 1,
          RebuildKind.REACTIVE,
          "DOWN:REBUILD");
      addAudit(
          second + 1,
          AuditEvent.Type.EXCLUDED,
          incarnation == 2 ? 1 : incarnation,
          view + 1,
          RebuildKind.REACTIVE,
          "SILENT");
      addAudit(
          second + 1,
          AuditEvent.Type.REBUILD_STARTED,
          incarnation,
          view + 1,
          RebuildKind.REACTIVE,
          "SILENT");
    }
    assertThat(buildReport(SILENT_FAULT, Kind.CORRECT_MEMBER_EXCLUDED).exclusions())
        .isEqualTo(new Report.Exclusions(1, 1));
  }

  @Test
  void failsAttackThatDidNothing() throws IOException {
    addSilentStrike(0);
    buildReport(SILENT_FAULT, Kind.INEFFECTIVE_FAULT);
  }

  @Test
  void failsOrderThatNoRebuildFollowed() throws IOException {
    addSilentStrike(1);
    buildReport(SILENT_FAULT.replace("silent", "rebuild"), Kind.INEFFECTIVE_FAULT);
  }

  @Test
  void measuresRebuildAndTheMessagesSentDuringIt() throws IOException {
    addRebuild(RebuildKind.PLANNED);
    hosts
        .get(2)
        .add(
            new HostRecord.Counters(
                new IncarnationId(0, 2, 2),
                Map.of(ReplicaCounter.TRANSFER_FETCHED_BYTES, 900L),
                0));
    List.of(13L, 15L, 16L, 17L).forEach(view -> latencyByView.put(view, latency));
    Report report = buildReport("expect = {rebuild_s = 2, min_rebuilds = 1}");
    assertThat(report.rebuilds()).isEqualTo(new Report.Rebuilds(1, 2, 1, 0, 0, 0, 0, 900));
    assertThat(report.rebuildList().get(0).noVoterMs()).isEqualTo(2000);
    assertThat(report.rebuildLatencyMs().count()).isEqualTo(2);
  }

  @Test
  void measuresSwapFromTheStartOfItsSuccessor() throws IOException {
    addSwap("JOINING:SWAPPED");
    List.of(0L, 15L, 16L).forEach(view -> latencyByView.put(view, latency));
    Report report = buildReport("");
    assertThat(report.rebuilds()).isEqualTo(new Report.Rebuilds(1, 4, 1, 0, 0, 0, 1000, 0));
    assertThat(report.rebuildList().get(0).latencyMs().count()).isEqualTo(2);
    assertThat(report.outsideRebuildLatencyMs().count()).isEqualTo(1);
  }

  @Test
  void failsCrashOfAPredecessorDuringItsTurn() throws IOException {
    addSwap("JOINING:CRASHED");
    buildReport("", Kind.CORRECT_MEMBER_RESTARTED);
  }

  @Test
  void failsCrashOfACorrectSuccessorBesideAHostilePredecessor() throws IOException {
    addSilentStrike(12);
    addAudit(3, AuditEvent.Type.SUCCESSOR, 2, 15, RebuildKind.PLANNED, "JOINING");
    addAudit(4, AuditEvent.Type.SUCCESSOR, 2, 16, RebuildKind.PLANNED, "DOWN:CRASHED");
    buildReport(SILENT_FAULT, Kind.CORRECT_MEMBER_RESTARTED);
  }

  @Test
  void checksEveryExpectation() throws IOException {
    addRebuild(RebuildKind.PLANNED);
    lateCount = 1;
    Report report =
        buildReport(
            "expect = {p99_ms = 1.9, max_ms = 1.9, rebuild_s = 1.9, min_rebuilds = 2}",
            Kind.EXPECTATION);
    assertThat(report.violations().get(0).evidence())
        .map(line -> line.substring(0, line.indexOf(':')))
        .containsExactly("max_late", "p99_ms", "max_ms", "rebuild_s", "min_rebuilds");
  }

  @Test
  void boundsLateCommandsAloneAndThenKeepsTheChecksOnMembers() throws IOException {
    lateCount = 5;
    lateCommandCount = 1;
    addRebuild(RebuildKind.REACTIVE);
    Report report =
        buildReport(
            "expect = {max_late = -1, max_late_commands = 0}",
            Kind.CORRECT_MEMBER_EXCLUDED,
            Kind.EXPECTATION);
    assertThat(report.violations().get(1).evidence())
        .containsExactly("max_late_commands: 1 exceeds 0");
  }

  @Test
  void failsCrashOfCorrectMemberAlthoughARebuildFollows() throws IOException {
    addAudit(2, AuditEvent.Type.VIEW, 1, 15, RebuildKind.NONE, "DOWN:CRASHED");
    addAudit(3, AuditEvent.Type.REBUILD_STARTED, 1, 15, RebuildKind.PLANNED, "NONE");
    buildReport("", Kind.CORRECT_MEMBER_RESTARTED);
  }

  @Test
  void failsCrashLongAfterAPause() throws IOException {
    addStrike(2, 1, 1, 2, 1, 0);
    addAudit(9, AuditEvent.Type.VIEW, 1, 15, RebuildKind.NONE, "DOWN:CRASHED");
    buildReport(createFault("pause", "for_s = 1"), Kind.CORRECT_MEMBER_RESTARTED);
  }

  @Test
  void failsOverdueRebuildOfAHostilePredecessor() throws IOException {
    addSilentStrike(12);
    addAudit(3, AuditEvent.Type.REBUILD_STARTED, 1, 14, RebuildKind.PLANNED, "NONE");
    addAudit(3, AuditEvent.Type.SUCCESSOR, 2, 15, RebuildKind.PLANNED, "JOINING");
    addAudit(9, AuditEvent.Type.OVERDUE, 2, 15, RebuildKind.PLANNED, "DEADLINE");
    buildReport("rebuild_interval_s = 18\n" + SILENT_FAULT, Kind.OVERDUE_REBUILD);
  }

  @Test
  void exemptsRebuildWhoseSuccessorIsPaused() throws IOException {
    addRebuild(RebuildKind.PLANNED);
    addStrike(2, 2, 4, 5, 1, 0);
    addAudit(5, AuditEvent.Type.OVERDUE, 2, 16, RebuildKind.PLANNED, "DEADLINE");
    buildReport(createFault("pause", "for_s = 4") + "expect = {rebuild_s = 1}");
  }

  @Test
  void exemptsRebuildThatThreePausedMembersDelayed() throws IOException {
    List.of(3, 4, 5).forEach(slot -> addStrike(slot, 1, 1, 10, 1, 0));
    addAudit(8, AuditEvent.Type.OVERDUE, 1, 14, RebuildKind.PLANNED, "DEADLINE");
    buildReport(createFault("pause", "for_s = 9").replace("[2]", "[3, 4, 5]"));
  }

  @Test
  void failsSlotThatOutlivesTheExposureBoundAcrossARestart() throws IOException {
    addSilentStrike(1);
    addAudit(1, AuditEvent.Type.VIEW, 1, 15, RebuildKind.NONE, "DOWN:CRASHED");
    addAudit(2, AuditEvent.Type.VIEW, 2, 16, RebuildKind.NONE, "MEMBER");
    hosts.get(0).add(new HostRecord.End(106_000_000));
    buildReport(
        "rebuild_interval_s = 15\n" + createFault("kill", "for_s = 1"), Kind.EXPOSURE_EXCEEDED);
  }

  @ParameterizedTest
  @CsvSource({"VIEW, 2, MEMBER", "SUCCESSOR, 3, JOINING"})
  void keepsTheAgeOfAPredecessorThatRestartsDuringItsTurn(
      AuditEvent.Type type, long incarnation, String reason) throws IOException {
    RebuildKind kind = RebuildKind.PLANNED;
    addSilentStrike(1);
    addAudit(1, AuditEvent.Type.REBUILD_STARTED, 1, 14, kind, "NONE");
    addAudit(2, AuditEvent.Type.VIEW, 1, 15, kind, "DOWN:CRASHED");
    addAudit(3, AuditEvent.Type.VIEW, 2, 16, kind, "JOINING");
    addAudit(4, type, incarnation, 17, kind, reason);
    addAudit(106, AuditEvent.Type.VIEW, 3, 18, kind, "JOINING:SWAPPED");
    addAudit(107, AuditEvent.Type.VIEW, 3, 19, kind, "MEMBER");
    addAudit(107, AuditEvent.Type.REBUILD_FINISHED, 3, 19, kind, "NONE");
    hosts.get(0).add(new HostRecord.End(108_000_000));

    buildReport(
        "rebuild_interval_s = 15\n" + createFault("kill", "for_s = 1"), Kind.EXPOSURE_EXCEEDED);
  }

  @Test
  void checksTheExposureBoundWhenLatenessIsUnlimited() throws IOException {
    hosts.get(0).add(new HostRecord.End(113_000_000));
    buildReport("rebuild_interval_s = 15\nexpect = {max_late = -1}", Kind.EXPOSURE_EXCEEDED);
  }

  @Test
  void countsExposureFromTheLastRebuild() throws IOException {
    addRebuild(RebuildKind.PLANNED);
    hosts.get(0).add(new HostRecord.End(113_000_000));
    buildReport("rebuild_interval_s = 15\n");
  }

  @Test
  void failsAttackThatStoppedAfterItsFirstActions() throws IOException {
    addStrike(2, 1, 1, 10, 12, 6);
    buildReport(SILENT_FAULT, Kind.INEFFECTIVE_FAULT);
  }

  @ParameterizedTest
  @CsvSource({
    "equivocate, 8, flood, 2, 1, 0, true",
    "lie, 8, flood, 2, 1, 0, true",
    "lie, 40, flood, 2, 1, 0, false",
    "lie, 8, flood, 3, 1, 0, false",
    "lie, 8, flood, 2, 5, 0, false",
    "lie, 0, flood, 2, 5, 0, true",
    "lie, 0, flood, 2, 1, 8, false",
    "lie, 8, slow, 2, 1, 0, false",
    "silent, 8, flood, 2, 1, 0, false"
  })
  void excusesOnlyThePausesThatTheThrottleOfAFlooderCauses(
      String firstKind,
      int firstIdleS,
      String secondKind,
      int secondSlot,
      int secondStartS,
      int secondIdleS,
      boolean passes)
      throws IOException {
    addStrike(0, 2, 1, 1, 5, 5, firstIdleS);
    addStrike(1, secondSlot, 1, secondStartS, 10, 5, secondIdleS);

    buildReport(
        ("fault = [{kind = '%s', at_s = 1, for_s = 4, replicas = [2]},"
                + " {kind = '%s', at_s = %d, replicas = [%d]}]\n")
            .formatted(firstKind, secondKind, secondStartS, secondSlot),
        passes ? new Kind[0] : new Kind[] {Kind.INEFFECTIVE_FAULT});
  }

  @Test
  void failsAttackThatDidNotReinfect() throws IOException {
    durationSeconds = 20;
    addSilentStrike(12);
    addRebuild(RebuildKind.PLANNED);
    buildReport(createFault("silent", "reinfect = true"), Kind.INEFFECTIVE_FAULT);
  }

  @Test
  void failsStolenKeyThatWasNeverUsed() throws IOException {
    durationSeconds = 40;
    addStrike(2, 1, 1, 9, 0, 0);
    addStrike(3, 1, 1, 9, 5, 0);
    addRebuild(RebuildKind.PLANNED, 1, 9);
    buildReport(
        createFault("stolen_keys", "reinfect = false").replace("[2]", "[2, 3]"),
        Kind.INEFFECTIVE_FAULT);
  }

  @Test
  void failsAttackOnTransfersThatAffectedNoneOfThree() throws IOException {
    durationSeconds = 20;
    addStrike(3, 1, 1, 2, 5, 0);
    addStrike(3, 2, 2, 20, 0, 0);
    List.of(1, 2, 3)
        .forEach(incarnation -> addRebuild(RebuildKind.PLANNED, incarnation, 3L * incarnation));
    buildReport(
        createFault("slow_state", "reinfect = true").replace("[2]", "[3]"), Kind.INEFFECTIVE_FAULT);
  }

  @ParameterizedTest
  @CsvSource({"14, 1, -6, true", "14, 2, -6, false", "14, 1, -4, false", "15, 1, -6, false"})
  void comparesReceivedViewWithTheAuditLog(
      long number, long incarnation, long previousSecond, boolean isCorrect) throws IOException {
    View view =
        View.INITIAL.replaceSlot(
            2, new Member(Member.State.MEMBER, incarnation, VerificationKey.NONE));
    long previousMicros = ORIGIN_MICROS + RunClock.MICROS_PER_SECOND * previousSecond;
    streamViews =
        new StreamViews(
            1,
            ORIGIN_MICROS,
            Map.of(
                number,
                new StreamViews.ReceivedView(
                    StreamViews.computeChecksum(view), previousMicros, ORIGIN_MICROS)));
    buildReport("", isCorrect ? new Kind[0] : new Kind[] {Kind.SPLIT_VIEW});
  }

  @Test
  void catchesViewThatTheGroupStreamLacks() throws IOException {
    streamViews = new StreamViews(1, ORIGIN_MICROS, Map.of());
    buildReport("", Kind.SPLIT_VIEW);
  }

  @Test
  void refusesToJudgeWithoutEveryHost() {
    hosts.get(4).removeIf(HostRecord.End.class::isInstance);
    assertThatThrownBy(() -> buildReport(""))
        .isInstanceOf(BenchException.class)
        .hasMessageContaining("host 4");
  }

  @Test
  void readsJournalTornByPowerLossAndCountsThatHostAsFailed() throws IOException {
    Path tornDirectory = Files.createDirectory(directory.resolve("torn"));
    byte[] syncedBytes;
    try (HostJournal journal =
        new HostJournal(tornDirectory, 2, new RunClock(ORIGIN_MICROS), true)) {
      journal.append(new HostRecord.Usage(2, 0, 0, 0, 300, 0, 0, 0, 0));
      journal.sync();
      syncedBytes = Files.readAllBytes(RunResults.listFiles(tornDirectory).get(0));
    }
    Files.write(
        RunResults.listFiles(tornDirectory).get(0),
        Arrays.copyOf(syncedBytes, syncedBytes.length + 4096));
    addRebuild(RebuildKind.REACTIVE);
    Report report = buildReport("");
    assertThat(report.controlBytesPerS()).isEqualTo(100);
    assertThat(report.exclusions()).isEqualTo(new Report.Exclusions(1, 0));
  }
}
