package io.gridcast.client;

import static io.gridcast.client.ScriptedGroup.MILLI;
import static io.gridcast.client.ScriptedGroup.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.client.internal.lease.BranchTable;
import io.gridcast.client.internal.lease.GroupLog;
import io.gridcast.client.internal.stream.CursorChecks;
import io.gridcast.client.internal.stream.RangeAcknowledger;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.GroupOrigin;
import io.gridcast.protocol.StreamId;
import io.gridcast.testing.ExpectedFailure;
import io.gridcast.wormhole.api.Fork;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client of a group whose log forks, at a cold start or a replay, under the same history id. */
class ForkTest extends CursorFixture {
  @Test
  void powerFailuresInvalidateNoClientAndNoCursor() {
    subscribe(StreamStart.OLDEST);
    commitEvents(1);
    StreamCursor idleCursor = cursor;
    int failureCount = 2 * Fork.MAX_COUNT;
    int idleCount = Fork.MAX_COUNT - 1;
    for (int count = 0; count < failureCount; count++) {
      forkLog(group.logIndex);
      commitEvents(1);
      if (count < failureCount - idleCount) {
        idleCursor = cursor;
      }
    }
    CoreFixture.Call bound = fixture.submit(SendOptions.DEFAULT.withHistoryNumber(1));
    fixture.runFor(SECOND);
    assertThat(bound.result).isNotNull();
    assertThat(recorder.calls).isEqualTo(EventRecorder.listCalls(1, failureCount + 1));

    assertThat(resumeAt(cursor)).containsExactly("start " + (failureCount + 2));
    assertThat(resumeAt(idleCursor))
        .isEqualTo(EventRecorder.listCalls(failureCount - idleCount + 2, failureCount + 1));
  }

  /** The pause begins after the client's last input, so no input differs from a run without it. */
  @Test
  @ExpectedFailure("frozen-client-delivers-expired")
  void frozenClientWithholdsEventThatExpiredMeanwhile() {
    subscribe(StreamStart.OLDEST);
    group.emitEvent(Event.Kind.APPLICATION, group.getCellMicros() + 1_000_000, new byte[1]);
    group.cellOffsetMicros += 60_000_000;
    fixture.runFor(100 * MILLI);

    assertThat(recorder.calls).containsExactly("start 1", "expired 1");
  }

  @Test
  @ExpectedFailure("idle-cursor-outlasts-fork-list")
  void powerFailuresInvalidateNoCursorThatIsIdleThroughAllListedForks() {
    subscribe(StreamStart.OLDEST);
    commitEvents(1);
    StreamCursor firstCursor = cursor;
    fixture.core.unsubscribe(StreamId.ROLE);
    for (int count = 0; count < 2 * Fork.MAX_COUNT; count++) {
      group.forkLog(group.logIndex);
    }
    forkLog(group.logIndex);
    commitEvents(1);

    assertThat(resumeAt(firstCursor)).isEqualTo(EventRecorder.listCalls(2, 2));
  }

  /** The subscription begins on a branch that the backup lacks. */
  @Test
  void restoreKeepsCursorOfRetainedEventThatNamesOnlyALaterBranch() {
    commitEvents(3);
    long backupIndex = group.logIndex;
    forkLog(backupIndex); // The cold start after the backup.
    subscribe(StreamStart.OLDEST);

    List<Fork> restoredForks = List.of(group.createFork(backupIndex));

    GroupLog restored = new GroupLog();
    restored.adoptOrigin(group.shardId, GroupOrigin.INITIAL, restoredForks);

    assertThat(CursorChecks.findMismatch(cursor, cursor, restored.getBranches())).isNull();
  }

  @Test
  void runningSubscriberIsToldOfRestoreToShorterStream() {
    subscribe(StreamStart.OLDEST);
    long backupIndex = group.logIndex;
    commitEvents(5);
    recorder.calls.clear();

    forkLog(backupIndex);
    commitEvents(2);

    assertThat(recorder.calls).containsExactly("history change 1", "event 1", "event 2");
  }

  /** The last certificate precedes the backup, and the fork's time precedes the events. */
  @Test
  void runningSubscriberIsToldOfRestoreWithSlowClocks() {
    subscribe(StreamStart.OLDEST);
    long backupIndex = group.logIndex;
    commitEvents(3);
    recorder.calls.clear();

    forkLogWithSlowClocks(backupIndex);
    group.emitEvents(4);
    fixture.runFor(3 * SECOND);

    assertThat(recorder.calls)
        .containsExactly("history change 1", "event 1", "event 2", "event 3", "event 4");
  }

  @Test
  void runningSubscriberIsToldOfRestoreWithSlowClocksThatDropsItsLastNumber() {
    subscribe(StreamStart.OLDEST);
    long backupIndex = group.logIndex;
    commitEvents(3);
    recorder.calls.clear();

    forkLogWithSlowClocks(backupIndex);
    group.emitEvents(4);
    group.firstSequence = 4;
    fixture.runFor(3 * SECOND);

    assertThat(recorder.calls).anyMatch(call -> call.startsWith("history change"));
  }

  @Test
  void runningSubscriberContinuesAfterPowerFailureWithSlowClocks() {
    subscribe(StreamStart.OLDEST);
    commitEvents(3);

    forkLogWithSlowClocks(group.logIndex);
    group.emitEvents(1);
    fixture.runFor(3 * SECOND);

    assertThat(recorder.calls).isEqualTo(EventRecorder.listCalls(1, 4));
  }

  @Test
  void refusesBasisOfAnotherClientAfterRestoreWithSlowClocks() {
    long backupIndex = group.logIndex;
    group.logIndex += 1000;
    MessagePosition basis = fixture.submitSpaced(1, 100 * MILLI).get(0).result.position();
    forkLogWithSlowClocks(backupIndex);
    group.logIndex = backupIndex + 100;
    CoreFixture other = new CoreFixture(fixture);

    CoreFixture.Call call = other.submit(SendOptions.DEFAULT.withBasis(basis));
    other.runFor(3 * SECOND);

    assertThat(call.failure).isInstanceOf(HistoryChangedException.class);
  }

  /** The replicas outlive a cold start, and reply while the previous branch's lease is valid. */
  @Test
  void resultNamesABranchThatBeganDuringTheLease() {
    fixture.submitSpaced(1, 100 * MILLI);
    Fork fork = group.createFork(group.logIndex);
    group.forks.add(fork);
    Arrays.stream(group.replicas).forEach(ScriptedReplica::disconnect);

    MessagePosition basis = fixture.submitSpaced(1, 2 * SECOND).get(0).result.position();
    CoreFixture other = new CoreFixture(fixture);
    CoreFixture.Call call = other.submit(SendOptions.DEFAULT.withBasis(basis));
    other.runFor(SECOND);

    assertThat(basis.branchId()).isEqualTo(fork.id());
    assertThat(basis.historyNumber()).isEqualTo(1);
    assertThat(call.failure).isNull();
    assertThat(call.result).isNotNull();
  }

  /** The sender's links look intact when it is given the basis. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void basisOfAnUnknownBranchAppliesOnlyIfThatIsADescendant(boolean isDescendant) {
    fixture.submitSpaced(1, 100 * MILLI);
    Fork fork = group.createFork(group.logIndex);
    MessagePosition basis =
        new MessagePosition(
            ++group.logIndex, group.getCellMicros(), 1, 1, 0, 1, -1, group.historyId, fork.id());
    group.isCommitting = false;
    CoreFixture.Call call = fixture.submit(SendOptions.DEFAULT.withBasis(basis));
    CoreFixture.Call next = fixture.submit();
    fixture.runFor(100 * MILLI);

    group.forks.add(isDescendant ? fork : group.createFork(fork.lastIndex()));
    Arrays.stream(group.replicas).forEach(ScriptedReplica::disconnect);
    group.isCommitting = true;
    fixture.runFor(3 * SECOND);

    assertThat(call.failure instanceof HistoryChangedException).isEqualTo(!isDescendant);
    assertThat(next.result).isNotNull();
    assertThat(fixture.getAppliedNumbers())
        .isEqualTo(isDescendant ? List.of(0, 1, 2) : List.of(0, 2));
  }

  @Test
  void pausedSubscriberGetsNoCopyOfAWithdrawnEvent() {
    subscribe(StreamStart.at(1));
    long backupIndex = group.logIndex;
    fixture.core.setPaused(StreamId.ROLE, true);
    commitEvents(2);

    forkLog(backupIndex);
    fixture.core.setPaused(StreamId.ROLE, false);
    commitEvents(1);

    assertThat(recorder.calls).isEqualTo(EventRecorder.listCalls(1, 1));
  }

  /** Keeps the sessions, as a backup does that follows their last requests. */
  private void forkLogWithSlowClocks(long lastIndex) {
    Map<Long, Long> nextSequences = Map.copyOf(group.nextSequences);
    group.cellOffsetMicros -= 60_000_000;
    group.forkLog(lastIndex);
    group.nextSequences.putAll(nextSequences);
  }

  @Test
  void subscriberThatSawNothingAfterTheBackupContinues() {
    subscribe(StreamStart.OLDEST);
    commitEvents(1);
    long backupIndex = group.logIndex;
    group.logIndex += 10;

    forkLog(backupIndex);
    commitEvents(1);

    assertThat(recorder.calls).isEqualTo(EventRecorder.listCalls(1, 2));
  }

  @Test
  void runningClientOpensNewSessionAfterRestore() {
    long backupIndex = group.logIndex;
    CoreFixture.Call first = fixture.submit();
    fixture.runFor(100 * MILLI);

    forkLog(backupIndex);
    CoreFixture.Call next = fixture.submit(SendOptions.DEFAULT.withExpiry(Duration.ofHours(1)));
    CoreFixture.Call bound = fixture.submit(SendOptions.DEFAULT.withBasis(first.result.position()));
    fixture.runFor(SECOND);

    assertThat(next.result).isNotNull();
    assertThat(next.result.position().historyNumber()).isEqualTo(2);
    assertThat(bound.failure).isInstanceOf(HistoryChangedException.class);
  }

  @Test
  void refusesCursorOfWithdrawnEventWhoseSuccessorIsNotRetained() {
    subscribe(StreamStart.OLDEST);
    long backupIndex = group.logIndex;
    commitEvents(3);
    StreamCursor saved = cursor;
    fixture.core.unsubscribe(StreamId.ROLE);

    forkLog(backupIndex);
    commitEvents(5);
    group.firstSequence = 4;

    assertThat(resumeAt(saved)).containsExactly("InvalidCursorException");
  }

  /** The new branch overtakes the cursor's index and time, and has an older event at its number. */
  @Test
  void refusesWithdrawnCursorAfterRestoreWithSlowClocks() {
    StreamCursor saved = withdrawCursorWithSlowClocks();
    group.cellOffsetMicros += 120_000_000;

    assertThat(resumeAt(saved)).containsExactly("InvalidCursorException");
  }

  @Test
  void refusesWithdrawnCursorOfDroppedEventThatIsAheadOfTheAgreedTime() {
    StreamCursor saved = withdrawCursorWithSlowClocks();
    group.firstSequence = 4;

    assertThat(resumeAt(saved)).containsExactly("InvalidCursorException");
  }

  @Test
  void refusesWithdrawnCursorOfDroppedEventThatTheAgreedTimeHasPassed() {
    StreamCursor saved = withdrawCursorWithSlowClocks();
    group.firstSequence = 4;
    group.cellOffsetMicros += 120_000_000;

    assertThat(resumeAt(saved)).containsExactly("InvalidCursorException");
  }

  @Test
  void refusesAcknowledgementOfWithdrawnCursorThatIsAheadOfTheAgreedTime() {
    StreamCursor saved = withdrawCursorWithSlowClocks();
    fixture.submitSpaced(1, SECOND);

    assertThat(RangeAcknowledger.Range.createHandled(saved).check().apply(fixture.core.getLease()))
        .isInstanceOf(HistoryChangedException.class);
  }

  /** Returns a cursor after event 3, which is 60 s later than the fork that withdraws it. */
  private StreamCursor withdrawCursorWithSlowClocks() {
    long backupIndex = group.logIndex;
    subscribe(StreamStart.OLDEST);
    group.cellOffsetMicros += 60_000_000;
    commitEvents(3);
    StreamCursor saved = cursor;
    fixture.core.unsubscribe(StreamId.ROLE);
    group.cellOffsetMicros -= 60_000_000;
    forkLog(backupIndex);
    commitEvents(4);
    return saved;
  }

  @Test
  void replayInvalidatesOnlyCursorsThatWereSavedBeforeIt() {
    subscribe(StreamStart.OLDEST);
    commitEvents(1);
    StreamCursor checkpointCursor = cursor;
    long checkpointIndex = group.logIndex;
    commitEvents(2);
    StreamCursor saved = cursor;
    List<Event> replayed = List.copyOf(group.events.subList(1, 3)); // They keep their times.
    fixture.core.unsubscribe(StreamId.ROLE);

    forkLog(checkpointIndex);
    group.events.addAll(replayed);

    assertThat(resumeAt(saved)).containsExactly("InvalidCursorException");
    assertThat(resumeAt(checkpointCursor)).isEqualTo(EventRecorder.listCalls(2, 3));
    assertThat(resumeAt(cursor)).containsExactly("start 4");
  }

  @Test
  void branchThatIsNoAncestorIsWithdrawnWhateverItsTimes() {
    BranchTable branches =
        new BranchTable(List.of(new Fork(10, 1000), new Fork(50, 2000)), List.of());
    assertThat(branches.containsPosition(new BranchPosition(1500, 20, 3000))).isFalse();
    assertThat(branches.containsPosition(new BranchPosition(1000, 20, 1500))).isTrue();
  }

  @Test
  void resumesFromCursorTextOfEarlierRelease() {
    commitEvents(3);
    forkLog(group.logIndex);

    assertThat(resumeAt(createVersion1Cursor(3))).isEqualTo(EventRecorder.listCalls(3, 3));
  }

  @Test
  void replayInvalidatesCursorOfEarlierRelease() {
    commitEvents(3);
    StreamCursor saved = createVersion1Cursor(3);

    replayEvents();

    assertThat(resumeAt(saved)).containsExactly("InvalidCursorException");
  }

  @Test
  void restoreInvalidatesCursorWithoutTimestamp() {
    commitEvents(3);
    StreamCursor saved =
        StreamCursor.parse(
            "v1/%s/%s/0/console-0/ROLE/3/0"
                .formatted(fixture.access.getDeploymentId(), group.historyId));
    forkLog(0);
    commitEvents(3);

    assertThat(resumeAt(saved)).containsExactly("InvalidCursorException");
  }

  @Test
  void powerFailureInvalidatesNoNewCursorWithoutTimestamp() {
    forkLog(group.logIndex);
    commitEvents(3);
    StreamCursor saved = StreamCursor.create(fixture.access, group.historyId, StreamId.ROLE, 3);

    assertThat(resumeAt(saved)).isEqualTo(EventRecorder.listCalls(3, 3));
  }

  @Test
  void resumesFromCursorOfEarlierReleaseWhoseEventIsDropped() {
    commitEvents(3);
    forkLog(group.logIndex);
    group.firstSequence = 3;

    assertThat(resumeAt(createVersion1Cursor(3))).isEqualTo(EventRecorder.listCalls(3, 3));
  }

  @Test
  void runningSubscriberOutlastsTheListOfForks() {
    subscribe(StreamStart.OLDEST);
    for (int count = 0; count <= Fork.MAX_COUNT; count++) {
      forkLog(group.logIndex);
    }
    commitEvents(1);

    assertThat(recorder.calls).isEqualTo(EventRecorder.listCalls(1, 1));
    assertThat(resumeAt(cursor)).containsExactly("start 2");
  }

  @ParameterizedTest
  @ValueSource(ints = {8, Fork.MAX_COUNT})
  void replayInvalidatesCursorThatWasIdleThroughLaterForks(int forkCount) {
    subscribe(StreamStart.OLDEST);
    commitEvents(3);
    StreamCursor saved = cursor;
    fixture.core.unsubscribe(StreamId.ROLE);

    replayEvents();
    for (int count = 0; count < forkCount; count++) {
      forkLog(group.logIndex);
    }

    assertThat(resumeAt(saved)).containsExactly("InvalidCursorException");
  }

  @Test
  void messageExpiresWithTheEpochOfItsBasis() {
    CoreFixture.Call read = fixture.submit();
    fixture.runFor(100 * MILLI);
    group.epochMicros = group.getCellMicros();
    group.forkLog(group.logIndex);
    fixture.runFor(MILLI);

    CoreFixture.Call queued = fixture.submit(SendOptions.DEFAULT.withBasis(read.result.position()));
    fixture.runFor(2 * SECOND);

    assertThat(queued.failure).isInstanceOf(ExpiredException.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void messageOfEvictedSessionExpiresWithTheEpochOfItsRequest(boolean hasBasis) {
    CoreFixture.Call read = fixture.submitSpaced(1, 100 * MILLI).get(0);
    group.evictSessions();
    group.isCommitting = false;
    CoreFixture.Call call =
        fixture.submit(
            hasBasis ? SendOptions.DEFAULT.withBasis(read.result.position()) : SendOptions.DEFAULT);
    fixture.runFor(100 * MILLI);

    group.epochMicros = group.getCellMicros();
    group.isCommitting = true;
    forkLog(group.logIndex);

    assertThat(call.failure).isInstanceOf(ExpiredException.class);
    assertThat(fixture.getAppliedNumbers()).containsExactly(0);
  }

  @Test
  void appliesMessageWhoseBasisIsCurrentResultOfAnotherClient() {
    fixture.submitSpaced(1, 100 * MILLI);
    forkLog(0);
    MessagePosition basis = fixture.submitSpaced(1, SECOND).get(0).result.position();
    CoreFixture other = new CoreFixture(fixture);

    CoreFixture.Call call = other.submit(SendOptions.DEFAULT.withBasis(basis));
    other.runFor(SECOND);

    assertThat(call.failure).isNull();
    assertThat(call.result.position().historyNumber()).isLessThan(basis.historyNumber());
  }

  @ParameterizedTest
  @ValueSource(strings = {"replay", "format", "replay while in flight"})
  void refusesMessageWhoseBasisIsWithdrawnResultOfAnotherClient(String change) {
    CoreFixture other = fixture;
    MessagePosition earlier = other.submitSpaced(1, 100 * MILLI).get(0).result.position();
    // The position of a later result that only another client has seen.
    MessagePosition basis =
        new MessagePosition(
            ++group.logIndex, group.getCellMicros(), 1, 1, 0, 1, -1, group.historyId, 0);
    other.runFor(MILLI);
    boolean isInFlight = change.endsWith("in flight");
    SendOptions options = SendOptions.DEFAULT.withBasis(basis);
    group.isCommitting = false;
    CoreFixture.Call call = isInFlight ? other.submit(options) : null;
    other.runFor(10 * MILLI);

    if (change.equals("format")) {
      group.formatCell();
    } else {
      group.forkLog(earlier.logIndex());
    }
    group.appliedOperations.clear();
    group.isCommitting = true;
    if (!isInFlight) {
      other = new CoreFixture(other);
      call = other.submit(options);
    }
    other.runFor(3 * SECOND);

    assertThat(call.failure)
        .isInstanceOf(isInFlight ? OutcomeUnknownException.class : HistoryChangedException.class);
    assertThat(group.appliedOperations).isEmpty();
  }

  /** A hypervisor hides a pause of 20 s from the client's monotonic clock. */
  @Test
  void frozenClientWithholdsEventThatWasIssuedAndExpiredDuringThePause() {
    subscribe(StreamStart.OLDEST);
    group.cellOffsetMicros += 1_000_000;
    group.emitEvent(Event.Kind.APPLICATION, group.getCellMicros() + 10_000_000, new byte[1]);
    group.cellOffsetMicros += 14_000_000;
    group.emitEvent(Event.Kind.APPLICATION, group.getCellMicros() + 10_000_000, new byte[1]);
    group.cellOffsetMicros += 5_000_000;

    fixture.runFor(100 * MILLI);

    assertThat(recorder.calls).containsExactly("start 1", "expired 1", "event 2");
  }
}
