package io.gridcast.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.client.internal.lease.GroupLog;
import io.gridcast.client.internal.stream.CursorChecks;
import io.gridcast.protocol.Event;
import io.gridcast.protocol.GroupOrigin;
import io.gridcast.protocol.StreamId;
import io.gridcast.wormhole.api.Fork;
import io.gridcast.wormhole.api.HistoryId;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An event is committed before a backup, and its cursor is saved after a later cold start. */
class RetainedCursorTest extends LoopbackFixture {
  private long backupIndex;

  @BeforeEach
  void commitAndBackUp() {
    commitEvent();
    backupIndex = callGroup(() -> group.logIndex);
  }

  @Test
  void restoreKeepsCursorOfRetainedEventThatWasReadAfterTheBackup() throws Exception {
    forkLog(backupIndex);

    StreamCursor saved = readCursor(StreamId.ROLE, StreamStart.OLDEST, 2);

    assertThat(findMismatchAfterRestore(saved, backupIndex)).isNull();
    assertThat(findMismatchAfterRestore(saved, backupIndex - 1)).contains("withdrawn");
  }

  @Test
  void restoreKeepsOutboxCursorOfRetainedEventThatWasReadAfterTheBackup() throws Exception {
    forkLog(backupIndex);

    StreamCursor saved = readCursor(StreamId.OUTBOX, StreamStart.OLDEST, 2);

    assertThat(findMismatchAfterRestore(saved, backupIndex)).isNull();
  }

  @Test
  void restoreKeepsCursorThatWasSavedAgainAtItsResumption() throws Exception {
    StreamCursor first = readCursor(StreamId.ROLE, StreamStart.OLDEST, 2);
    forkLog(backupIndex);

    StreamCursor saved = readCursor(StreamId.ROLE, StreamStart.at(first), 2);

    assertThat(findMismatchAfterRestore(saved, backupIndex)).isNull();
  }

  @Test
  void restoreRefusesCursorOfEventThatAnEarlierBranchHasReplayed() throws Exception {
    forkLog(backupIndex - 1); // The event keeps its index and time.
    forkLog(backupIndex);

    StreamCursor saved = readCursor(StreamId.ROLE, StreamStart.OLDEST, 2);

    assertThat(findMismatchAfterRestore(saved, backupIndex)).contains("withdrawn");
  }

  @Test
  void restoreRefusesCursorThatWasAdvancedOnTheLaterBranchWithoutItsEntry() throws Exception {
    StreamCursor first = readCursor(StreamId.ROLE, StreamStart.OLDEST, 2);
    forkLog(backupIndex);
    commitEvent();
    StreamCursor advanced = first.withPosition(3, callGroup(group::getCellMicros));

    StreamCursor saved = readCursor(StreamId.ROLE, StreamStart.at(advanced), 3);

    assertThat(findMismatchAfterRestore(saved, backupIndex)).contains("withdrawn");
  }

  @Test
  void cursorOfEventFromBeforeAllListedForksResumes() throws Exception {
    runInGroup(
        () -> {
          for (int count = 1; count <= Fork.MAX_COUNT; count++) {
            group.forks.add(group.createFork(backupIndex));
          }
        });
    StreamCursor saved = readCursor(StreamId.ROLE, StreamStart.OLDEST, 2);
    runInGroup(() -> group.forks.remove(0));
    forkLog(backupIndex);

    assertThat(readCursor(StreamId.ROLE, StreamStart.at(saved), 2).nextSequence()).isEqualTo(2);
  }

  @Test
  void cursorSurvivesRestoreAndAllForksThatAreListedSinceItsRead() throws Exception {
    addForks(40);
    StreamCursor saved = readCursor(StreamId.ROLE, StreamStart.OLDEST, 2);

    addForks(Fork.MAX_COUNT - 1);

    assertThat(readCursor(StreamId.ROLE, StreamStart.at(saved), 2).nextSequence()).isEqualTo(2);
    assertThat(findMismatchAfterRestore(saved, backupIndex)).isNull();
  }

  @Test
  void restoreRefusesCursorThatWasAdvancedPastItsRetainedEntry() throws Exception {
    forkLog(backupIndex);
    StreamCursor first = readCursor(StreamId.ROLE, StreamStart.OLDEST, 2);
    commitEvent();

    StreamCursor advanced = first.withPosition(3, callGroup(group::getCellMicros));

    assertThat(findMismatchAfterRestore(advanced, backupIndex)).contains("withdrawn");
  }

  @Test
  void cursorOfEventThatARestoreBroughtResumes() throws Exception {
    runInGroup(
        () ->
            group.origin =
                GroupOrigin.INITIAL
                    .enterShard(List.of(), new Fork(backupIndex, group.getCellMicros()), 0, 0, 0)
                    .withEarlierHistory(new HistoryId(7)));

    StreamCursor saved = readCursor(StreamId.ROLE, StreamStart.OLDEST, 2);

    assertThat(readCursor(StreamId.ROLE, StreamStart.at(saved), 2).nextSequence()).isEqualTo(2);
  }

  /** Returns the parsed text of a new client's first cursor at {@code nextSequence}. */
  @SuppressWarnings("FutureReturnValueIgnored") // The queue gets the failure.
  private StreamCursor readCursor(StreamId stream, StreamStart start, long nextSequence)
      throws InterruptedException {
    BlockingQueue<String> texts = new LinkedBlockingQueue<>();
    EventListener listener =
        new EventListener() {
          private StreamCursor first;

          @Override
          public void onStart(StreamCursor cursor) {
            first = cursor;
            texts.add(cursor.toString());
          }

          @Override
          public void onEvent(Event event) {
            texts.add(first.advancePast(event).toString());
          }
        };
    try (GroupClient client = runtime.connect(bundle, 0)) {
      client
          .subscribe(stream, start, listener)
          .getTermination()
          .whenComplete((result, failure) -> texts.add(String.valueOf(failure)));
      StreamCursor cursor;
      do {
        cursor = StreamCursor.parse(texts.take());
      } while (cursor.nextSequence() != nextSequence);
      return cursor;
    }
  }

  private String findMismatchAfterRestore(StreamCursor cursor, long lastIndex) {
    GroupLog restored = new GroupLog();
    restored.adoptOrigin(
        group.shardId, GroupOrigin.INITIAL, List.of(callGroup(() -> group.createFork(lastIndex))));
    return CursorChecks.findMismatch(cursor, cursor, restored.getBranches());
  }

  private void commitEvent() {
    runInGroup(
        () -> {
          group.logIndex++;
          group.emitEvents(1);
        });
  }

  private void addForks(int forkCount) {
    runInGroup(
        () -> {
          for (int index = 0; index < forkCount; index++) {
            group.forks.add(group.createFork(backupIndex));
          }
          group.forks.subList(0, Math.max(0, group.forks.size() - Fork.MAX_COUNT)).clear();
        });
  }

  private void forkLog(long lastIndex) {
    runInGroup(() -> group.forks.add(group.createFork(lastIndex)));
  }
}
