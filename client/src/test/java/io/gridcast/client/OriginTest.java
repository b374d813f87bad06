package io.gridcast.client;

import static io.gridcast.client.ScriptedGroup.MILLI;
import static io.gridcast.client.ScriptedGroup.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.client.internal.lease.BranchTable;
import io.gridcast.protocol.ClientFrame;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.GroupOrigin;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.protocol.StreamId;
import io.gridcast.wormhole.api.Fork;
import io.gridcast.wormhole.api.Thresholds;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A group's positions after it has entered another shard, whose log is shorter or longer. */
class OriginTest extends CursorFixture {
  @ParameterizedTest
  @ValueSource(longs = {0, 50_000})
  void runningClientContinuesAfterMove(long shardIndex) {
    group.logIndex = 1000;
    subscribe(StreamStart.OLDEST);
    commitEvents(1);
    long lastIndex = group.logIndex;
    long viewNumber = fixture.getStatus().view().number();
    group.isCommitting = false;
    group.logIndex += 500; // The other groups of the old shard continue.
    fixture.runFor(7 * SECOND);
    CoreFixture.Call call = fixture.submit(SendOptions.DEFAULT.withHistoryNumber(1));
    fixture.runFor(100 * MILLI);

    group.isCommitting = true;
    enterShard(4, lastIndex, shardIndex);
    commitEvents(1);
    fixture.runFor(20 * SECOND);

    assertThat(call.result.logIndex()).isEqualTo(lastIndex + 1);
    assertThat(recorder.calls).isEqualTo(EventRecorder.listCalls(1, 2));
    assertThat(fixture.getStatus().view().number()).isEqualTo(viewNumber + 1);
    assertThat(resumeAt(cursor)).containsExactly("start 3");
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 50_000})
  void cursorsKeepTheirValidityInEachFurtherShard(long shardIndex) {
    subscribe(StreamStart.OLDEST);
    commitEvents(1);
    StreamCursor oldest = cursor;
    long backupIndex = group.logIndex;
    commitEvents(1);
    StreamCursor withdrawn = cursor;
    forkLog(backupIndex);
    commitEvents(1);
    resumeAt(oldest);
    StreamCursor newest = cursor;

    for (int shardId = 4; shardId < 7; shardId++) {
      enterShard(shardId, group.logIndex, shardIndex);
      forkLog(group.logIndex);

      assertThat(resumeAt(oldest)).containsExactly("start 2", "event 2");
      assertThat(resumeAt(newest)).containsExactly("start 3");
      assertThat(resumeAt(createVersion1Cursor(2))).containsExactly("start 2", "event 2");
      assertThat(resumeAt(withdrawn)).containsExactly("InvalidCursorException");
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 50_000})
  void forkOfTheNewShardWithdrawsOnlyTheEntriesAboveIt(long shardIndex) {
    group.logIndex = 1000;
    enterShard(4, group.logIndex, shardIndex);
    subscribe(StreamStart.OLDEST);
    commitEvents(1);
    StreamCursor kept = cursor;
    long backupIndex = group.logIndex;
    commitEvents(1);
    StreamCursor withdrawn = cursor;
    recorder.calls.clear();

    forkLog(backupIndex);
    commitEvents(1);

    assertThat(recorder.calls).containsExactly("history change 1", "event 1", "event 2");
    assertThat(resumeAt(kept)).containsExactly("start 2", "event 2");
    assertThat(resumeAt(withdrawn)).containsExactly("InvalidCursorException");
  }

  @Test
  void replayOfTheNewShardFromBeforeTheArrivalKeepsWhatTheGroupBrought() {
    group.logIndex = 1000;
    subscribe(StreamStart.OLDEST);
    commitEvents(1);
    StreamCursor saved = cursor;
    enterShard(4, group.logIndex, 500);
    List<Event> events = List.copyOf(group.events);

    forkLog(group.logIndex - 100);
    group.events.addAll(events);

    assertThat(resumeAt(saved)).containsExactly("start 2");
  }

  @ParameterizedTest
  @ValueSource(ints = {ScriptedGroup.FIRST_SHARD_ID, 4})
  void restoreOfOneGroupWithdrawsWhatFollowedItsBackup(int shardId) {
    subscribe(StreamStart.OLDEST);
    commitEvents(1);
    StreamCursor kept = cursor;
    long backupIndex = group.logIndex;
    commitEvents(1);
    StreamCursor withdrawn = cursor;
    recorder.calls.clear();

    enterShard(shardId, backupIndex, group.logIndex + 1);
    commitEvents(1);

    assertThat(recorder.calls).containsExactly("history change 1", "event 1", "event 2");
    assertThat(resumeAt(kept)).containsExactly("start 2", "event 2");
    assertThat(resumeAt(withdrawn)).containsExactly("InvalidCursorException");
  }

  @Test
  void restoreIntoAnotherHistoryKeepsOnlyTheCursorsOfTheBackup() {
    subscribe(StreamStart.OLDEST);
    commitEvents(1);
    StreamCursor kept = cursor;
    List<Event> backup = List.copyOf(group.events);
    commitEvents(1);
    StreamCursor withdrawn = cursor;
    Arrays.stream(group.replicas).forEach(ScriptedReplica::disconnect);
    group.formatCell();
    fixture.core.unsubscribe(StreamId.ROLE);
    fixture.runFor(3 * SECOND);
    subscribe(StreamStart.OLDEST);
    commitEvents(1);
    StreamCursor replaced = cursor;

    group.events.set(0, backup.get(0));
    group.enterShard(4, kept.lastEntry().logIndex(), 0);
    group.origin = group.origin.withEarlierHistory(kept.historyId());
    fixture.runFor(3 * SECOND);
    commitEvents(1);

    assertThat(resumeAt(kept)).containsExactly("start 2", "event 2");
    assertThat(cursor.historyId()).isEqualTo(group.historyId);
    assertThat(resumeAt(cursor)).containsExactly("start 3");
    assertThat(resumeAt(withdrawn)).containsExactly("InvalidCursorException");
    assertThat(resumeAt(replaced)).containsExactly("InvalidCursorException");
  }

  /** Both shards have the same branch, as after a cold start, and the target is truncated. */
  @Test
  void repeatedAdoptionWithdrawsTheEntriesOfTheFirst() {
    Fork coldStart = group.createFork(10);
    GroupOrigin first = GroupOrigin.INITIAL.enterShard(group.createFork(1000), 1, 5, 0, 0);
    BranchPosition position =
        new BranchTable(first.listForks(List.of(coldStart)), List.of()).locateEntry(1020, 2);

    GroupOrigin second =
        GroupOrigin.INITIAL
            .withSnapshotForks(List.of(coldStart))
            .enterShard(group.createFork(2000), 3, 5, 0, 0);
    List<Fork> forks = second.listForks(List.of(coldStart, group.createFork(4)));

    assertThat(new BranchTable(forks, List.of()).containsPosition(position)).isFalse();
  }

  @Test
  void replayOfTheArrivalWithdrawsTheEntriesAfterIt() {
    group.logIndex = 1000;
    enterShard(4, group.logIndex, 500);
    subscribe(StreamStart.OLDEST);
    commitEvents(1);
    StreamCursor saved = cursor;
    List<Event> events = List.copyOf(group.events);
    fixture.core.unsubscribe(StreamId.ROLE);

    forkLog(900);
    group.events.addAll(events);

    assertThat(resumeAt(saved)).containsExactly("InvalidCursorException");
  }

  @Test
  void requestThatAppliesAfterMoveIsNotRepeatedWhenItsSessionIsEvicted() {
    group.isCommitting = false;
    group.logIndex = 500; // The other groups of the old shard continue.
    fixture.runFor(7 * SECOND);
    CoreFixture.Call call = fixture.submit();
    fixture.runFor(100 * MILLI);

    group.isCommitting = true;
    group.enterShard(4, 0, 0);
    assertEvictionLeavesOutcomeUnknown(call);
  }

  @Test
  void evictionComparesGroupIndexes() {
    enterShard(4, 0, 50_000);
    assertEvictionLeavesOutcomeUnknown(fixture.submit());

    enterShard(5, group.logIndex + 1000, 0);
    fixture.submitSpaced(1, SECOND);
    group.evictSessions();

    assertThat(fixture.submitSpaced(1, SECOND).get(0).result).isNotNull();
    assertThat(fixture.getAppliedNumbers()).containsExactly(0, 1, 2);
  }

  @Test
  void epochOfTheOriginExpiresEarlierEvents() {
    group.emitEvent(Event.Kind.APPLICATION, group.getCellMicros() + 60_000_000, new byte[1]);
    fixture.runFor(SECOND);
    long epochMicros = group.getCellMicros();
    group.origin = new GroupOrigin(0, 0, epochMicros, List.of(), List.of());
    enterShard(4, group.logIndex, 0);

    subscribe(StreamStart.OLDEST);

    assertThat(recorder.calls).containsExactly("start 1", "expired 1");
    assertThat(fixture.getReplica(0).receivedFrames)
        .anyMatch(
            frame ->
                frame instanceof ClientFrame.OpenSession open && open.epochMicros() == epochMicros);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void acceptsOriginOnlyOnThreeMatchingCopies(int correctCount) {
    GroupOrigin forged = GroupOrigin.INITIAL.enterShard(List.of(), new Fork(9, 9), 0, 1000, 0);
    Fork fork = group.createFork(group.logIndex);
    for (int slot = 0; slot < Thresholds.SLOT_COUNT - correctCount; slot++) {
      ReplicaFrame copy =
          slot < Thresholds.MAX_HOSTILE ? new ReplicaFrame.OriginNotice(fork.id(), forged) : null;
      fixture.getReplica(slot).originFilter = frame -> copy;
    }
    Arrays.stream(group.replicas).forEach(ScriptedReplica::disconnect);
    group.forks.add(fork);

    fixture.runFor(3 * SECOND);

    assertThat(fixture.getStatus().leased()).isEqualTo(correctCount == 3);
    assertThat(fixture.getStatus().view()).isEqualTo(group.view);
  }

  @Test
  void cursorOfEmptyStreamResumesInClientWhoseLeasePrecedesItsOrigin() {
    forkLog(group.logIndex);
    subscribe(StreamStart.NOW);
    CoreFixture restarted = new CoreFixture(fixture);
    for (int slot = 2; slot < Thresholds.SLOT_COUNT; slot++) {
      fixture.getReplica(slot).sendDelayNanos = 50 * MILLI;
    }
    recorder.calls.clear();

    restarted.core.subscribe(
        StreamId.ROLE, StreamStart.at(cursor), recorder, recorder::recordFailure);
    restarted.runFor(SECOND);

    assertThat(recorder.calls).containsExactly("start 1");
  }

  private void assertEvictionLeavesOutcomeUnknown(CoreFixture.Call call) {
    for (ScriptedReplica replica : group.replicas) {
      replica.outputFilter = frame -> frame instanceof ReplicaFrame.Reply ? null : frame;
    }
    fixture.runFor(SECOND);
    group.evictSessions();
    Arrays.stream(group.replicas).forEach(replica -> replica.outputFilter = frame -> frame);
    fixture.runFor(3 * SECOND);

    assertThat(call.failure).isInstanceOf(OutcomeUnknownException.class);
    assertThat(fixture.getAppliedNumbers()).containsExactly(0);
  }

  private void enterShard(int shardId, long lastIndex, long shardIndex) {
    group.enterShard(shardId, lastIndex, shardIndex);
    fixture.runFor(3 * SECOND);
  }
}
