package io.gridcast.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.client.internal.lease.GroupLog;
import io.gridcast.client.internal.stream.CursorChecks;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.GroupOrigin;
import io.gridcast.protocol.StreamId;
import io.gridcast.wormhole.api.Fork;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Cursors that a program advances with {@link StreamCursor#withNextSequence}. */
class NumberCursorTest extends LoopbackFixture {
  private final BlockingQueue<String> savedTexts = new LinkedBlockingQueue<>();
  private final CompletableFuture<StreamCursor> start = new CompletableFuture<>();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreInvalidatesCursor(boolean startsAtFirstSequence) throws InterruptedException {
    subscribe(startsAtFirstSequence ? StreamStart.at(1) : StreamStart.OLDEST);
    long backupIndex = callGroup(() -> group.logIndex);
    commitEvents(3);
    StreamCursor saved = waitForCursor(4);

    forkLog(backupIndex);
    commitEvents(4);

    assertThatThrownBy(resumeAt(saved)::join).hasCauseInstanceOf(InvalidCursorException.class);
  }

  @Test
  void acknowledgesNoEventThatFollowsRestore() throws InterruptedException {
    subscribe(StreamStart.OLDEST);
    long backupIndex = callGroup(() -> group.logIndex);
    commitEvents(3);
    StreamCursor saved = waitForCursor(4);
    forkLog(backupIndex);
    commitEvents(3);

    runtime.connect(bundle, 0).acknowledge(saved).join();

    assertThat(callGroup(() -> List.copyOf(group.appliedOperations))).isEmpty();
  }

  @Test
  void powerFailuresBeforeAndAfterItsEventsKeepCursorValid() throws InterruptedException {
    subscribe(StreamStart.at(1));
    forkLog(callGroup(() -> group.logIndex));
    commitEvents(3);
    StreamCursor saved = waitForCursor(4);

    forkLog(callGroup(() -> group.logIndex));
    commitEvents(1);

    assertThat(resumeAt(saved).join()).isEqualTo(4);
  }

  /** The backup is of the branch that a rollback of the disks has left, and lacks that fork. */
  @Test
  void backupOfSiblingBranchInvalidatesCursorOfSubscriptionThatOutlivedTheFork()
      throws InterruptedException {
    GroupClient client = subscribe(StreamStart.OLDEST);
    commitEvents(1);
    StreamCursor shared = waitForCursor(2);
    forkLog(callGroup(() -> group.logIndex));
    restartReplicas(client);
    commitEvents(1);
    StreamCursor byNumber = waitForCursor(3);
    StreamCursor byEvent = start.join().advancePast(callGroup(() -> group.events.get(1)));

    Fork arrival = callGroup(() -> new Fork(group.logIndex + 1000, group.getCellMicros()));
    GroupLog restored = new GroupLog();
    restored.adoptOrigin(
        group.shardId,
        GroupOrigin.INITIAL
            .enterShard(List.of(), arrival, 0, 0, 0)
            .withEarlierHistory(shared.historyId()),
        List.of());

    assertThat(CursorChecks.findMismatch(shared, byEvent, restored.getBranches())).isNull();
    assertThat(CursorChecks.findMismatch(byNumber, byEvent, restored.getBranches()))
        .contains("withdrawn");
    assertThat(CursorChecks.findMismatch(byEvent, byEvent, restored.getBranches()))
        .contains("withdrawn");
  }

  @Test
  void cursorAfterGapIsValidUntilRestoreReusesItsNumbers() throws InterruptedException {
    commitEvents(3);
    runInGroup(() -> group.firstSequence = 4);
    subscribe(StreamStart.at(1));
    StreamCursor saved = waitForCursor(4);
    commitEvents(1);
    assertThat(resumeAt(saved).join()).isEqualTo(4);

    forkLog(0);
    runInGroup(() -> group.firstSequence = 1);
    commitEvents(4);

    assertThatThrownBy(resumeAt(saved)::join).hasCauseInstanceOf(InvalidCursorException.class);
  }

  /** 2 hostile members and a lagging one can supply an event that the others have dropped. */
  @Test
  void cursorAfterGapIsValidIfItsLastDroppedEventArrives() throws InterruptedException {
    commitEvents(3);
    runInGroup(() -> group.firstSequence = 4);
    subscribe(StreamStart.at(1));
    StreamCursor saved = waitForCursor(4);

    runInGroup(() -> group.firstSequence = 1);
    commitEvents(1);

    assertThat(resumeAt(saved)).succeedsWithin(Duration.ofSeconds(30)).isEqualTo(4L);
  }

  @Test
  void restoreInvalidatesCursorAfterGapWhoseLastNumberIsDroppedAgain() throws InterruptedException {
    long backupIndex = callGroup(() -> group.logIndex);
    commitEvents(3);
    runInGroup(() -> group.firstSequence = 4);
    subscribe(StreamStart.at(1));
    StreamCursor saved = waitForCursor(4);

    forkLog(backupIndex);
    commitEvents(4);

    assertThatThrownBy(resumeAt(saved)::join).hasCauseInstanceOf(InvalidCursorException.class);
  }

  @Test
  void restoreInvalidatesCursorAfterGapThatIsNewerThanTheLease() throws InterruptedException {
    subscribe(StreamStart.OLDEST);
    long backupIndex = callGroup(() -> group.logIndex);
    runInGroup(
        () -> {
          group.isSigning = false; // No renewal names the gap's entry.
          group.firstSequence = 4;
          group.logIndex++;
          group.emitEvents(3);
        });
    StreamCursor saved = waitForCursor(4);

    runInGroup(() -> group.isSigning = true);
    forkLog(backupIndex);
    commitEvents(4);

    assertThatThrownBy(resumeAt(saved)::join).hasCauseInstanceOf(InvalidCursorException.class);
  }

  @Test
  void parsedCursorPassesGapAndDetectsRestore() throws InterruptedException {
    subscribe(StreamStart.OLDEST);
    commitEvents(1);
    StreamCursor parsed = waitForCursor(2);
    long backupIndex = callGroup(() -> group.logIndex);
    commitEvents(2);
    runInGroup(() -> group.firstSequence = 4);

    StreamCursor saved = advanceAtGap(StreamStart.at(parsed), parsed).join();
    commitEvents(1);
    assertThat(saved.firstSequence()).isEqualTo(1);
    assertThat(resumeAt(saved).join()).isEqualTo(4);

    forkLog(backupIndex);
    commitEvents(4);
    assertThatThrownBy(resumeAt(saved)::join).hasCauseInstanceOf(InvalidCursorException.class);
  }

  @Test
  void parsedCursorTakesOnlyItsOwnStreamsProgressAndCountsNoSkippedEvent() {
    subscribe(StreamStart.OLDEST);
    String text = start.join().toString();
    commitEvents(3);
    runInGroup(() -> group.firstSequence = 4);

    assertThat(advanceAtGap(StreamStart.at(3), StreamCursor.parse(text)).join().firstSequence())
        .isEqualTo(3);
    for (String foreignText :
        List.of(
            text.replace("OUTBOX", "GROUP"),
            text.replace(start.join().historyId().toString(), "0123456789abcdef"))) {
      assertThatThrownBy(advanceAtGap(StreamStart.at(1), StreamCursor.parse(foreignText))::join)
          .hasCauseInstanceOf(IllegalArgumentException.class);
    }
  }

  @Test
  void refusesNumberThatNoListenerHasReached() throws InterruptedException {
    subscribe(StreamStart.OLDEST);
    commitEvents(2);
    StreamCursor saved = waitForCursor(3);

    assertThat(start.join().withNextSequence(3)).isEqualTo(saved).hasSameHashCodeAs(saved);
    assertThat(saved.withNextSequence(2).lastEntry()).isEqualTo(saved.lastEntry());
    for (StreamCursor cursor : List.of(start.join(), saved)) {
      assertThatThrownBy(() -> cursor.withNextSequence(4))
          .isInstanceOf(IllegalArgumentException.class)
          .hasMessageContaining("StreamStart.at(sequence)");
      assertThatThrownBy(() -> cursor.withPosition(4, StreamCursor.NO_TIMESTAMP))
          .isInstanceOf(IllegalArgumentException.class);
    }
  }

  @Test
  void acknowledgesSavedCursorWithoutTimestamp() {
    subscribe(StreamStart.at(1));
    commitEvents(1);
    StreamCursor saved =
        StreamCursor.parse(start.join().toString().replace("/OUTBOX/1/", "/OUTBOX/2/"));
    assertThat(saved.maxPreviousMicros()).isEqualTo(StreamCursor.NO_TIMESTAMP);

    runtime.connect(bundle, 0).acknowledge(saved).join();

    assertThat(callGroup(() -> List.copyOf(group.appliedOperations))).hasSize(1);
  }

  /** A real fork changes the view, so a client knows of it before it accepts a later event. */
  private void restartReplicas(GroupClient client) {
    runInGroup(
        () -> {
          group.view = group.view.replaceSlot(0, group.view.slots().get(0));
          Arrays.stream(group.replicas).forEach(ScriptedReplica::disconnect);
        });
    ClientStatus status = client.getStatus();
    while (!status.leased() || !status.view().equals(callGroup(() -> group.view))) {
      LockSupport.parkNanos(ScriptedGroup.MILLI);
      status = client.getStatus();
    }
  }

  private GroupClient subscribe(StreamStart position) {
    GroupClient client = runtime.connect(bundle, 0);
    client.subscribe(
        StreamId.OUTBOX,
        position,
        new EventListener() {
          @Override
          public void onStart(StreamCursor cursor) {
            start.complete(cursor);
          }

          @Override
          public void onEvent(Event event) {
            savedTexts.add(start.join().withNextSequence(event.sequence() + 1).toString());
          }

          @Override
          public void onGap(long firstMissing, long nextSequence) {
            savedTexts.add(start.join().withNextSequence(nextSequence).toString());
          }

          @Override
          public void onHistoryChange(StreamCursor cursor) {}
        });
    start.join();
    return client;
  }

  private StreamCursor waitForCursor(long nextSequence) throws InterruptedException {
    StreamCursor cursor;
    do {
      cursor = StreamCursor.parse(savedTexts.take());
    } while (cursor.nextSequence() != nextSequence);
    return cursor;
  }

  /** Returns {@code cursor} as a new client's listener advances it past the first gap. */
  private CompletableFuture<StreamCursor> advanceAtGap(StreamStart position, StreamCursor cursor) {
    CompletableFuture<StreamCursor> advanced = new CompletableFuture<>();
    EventListener listener =
        new EventListener() {
          @Override
          public void onEvent(Event event) {}

          @Override
          public void onGap(long firstMissing, long nextSequence) {
            try {
              advanced.complete(cursor.withNextSequence(nextSequence));
            } catch (IllegalArgumentException e) {
              advanced.completeExceptionally(e);
            }
          }

          @Override
          public void onHistoryChange(StreamCursor start) {}
        };
    runtime.connect(bundle, 0).subscribe(StreamId.OUTBOX, position, listener);
    return advanced;
  }

  /** Returns the sequence number of a new client's first event. */
  @SuppressWarnings("FutureReturnValueIgnored") // The returned future gets the outcome.
  private CompletableFuture<Long> resumeAt(StreamCursor saved) {
    CompletableFuture<Long> first = new CompletableFuture<>();
    runtime
        .connect(bundle, 0)
        .subscribe(
            StreamId.OUTBOX, StreamStart.at(saved), event -> first.complete(event.sequence()))
        .getTermination()
        .exceptionally(
            failure -> {
              first.completeExceptionally(failure);
              return null;
            });
    return first;
  }

  private void commitEvents(int count) {
    runInGroup(
        () -> {
          group.logIndex++;
          group.emitEvents(count);
        });
  }

  /** Unlike {@link ScriptedGroup#forkLog} it keeps the replicas, which close their links. */
  private void forkLog(long lastIndex) {
    runInGroup(
        () -> {
          group.forks.add(group.createFork(lastIndex));
          group.events.removeIf(event -> event.logIndex() > lastIndex);
          Arrays.stream(group.replicas).forEach(ScriptedReplica::disconnect);
        });
  }
}
