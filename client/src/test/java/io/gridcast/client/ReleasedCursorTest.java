package io.gridcast.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.client.internal.stream.RangeAcknowledger;
import io.gridcast.protocol.Event;
import io.gridcast.wormhole.api.Fork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The cursors of release 0.4.0, across that release's forks and those after the upgrade. */
class ReleasedCursorTest extends CursorFixture {
  /** A cursor of release 0.4.0 names the branch on which its subscription began. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void resumesFromCursorThatNamesAnAncestorOfItsBranch(int firstSequence) {
    group.hasRandomBranchIds = false;
    forkLog(group.logIndex);
    commitEvents(2);
    StreamCursor saved = createVersion2Cursor(3, Fork.ROOT_ID);
    commitEvents(1);
    upgradeCell();
    group.firstSequence = firstSequence;

    assertThat(resumeAt(saved)).isEqualTo(EventRecorder.listCalls(3, 3));
    assertThat(RangeAcknowledger.Range.createHandled(saved).check().apply(fixture.core.getLease()))
        .isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesCursorOfRelease040ThatAForkOfEitherReleaseWithdraws(boolean isAfterUpgrade) {
    group.hasRandomBranchIds = false;
    forkLog(group.logIndex);
    commitEvents(3);
    StreamCursor saved = createVersion2Cursor(4, Fork.ROOT_ID);
    if (isAfterUpgrade) {
      upgradeCell();
    }
    replayEvents();
    upgradeCell();
    group.firstSequence = 4;

    assertThat(resumeAt(saved)).containsExactly("InvalidCursorException");
  }

  /** Only the time of its previous event, or the log's end, shows that it is withdrawn. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesCursorOfRelease040ThatARollbackWithSlowClocksWithdrew(boolean hasTimePassed) {
    group.hasRandomBranchIds = false;
    long backupIndex = group.logIndex;
    group.cellOffsetMicros += 60_000_000;
    commitEvents(3);
    StreamCursor saved = createVersion2Cursor(4, Fork.ROOT_ID);
    group.cellOffsetMicros -= 60_000_000;
    forkLog(backupIndex);
    commitEvents(4);
    upgradeCell();
    group.cellOffsetMicros += hasTimePassed ? 120_000_000 : 0;
    group.firstSequence = hasTimePassed ? 1 : 4;

    assertThat(resumeAt(saved)).containsExactly("InvalidCursorException");
  }

  @Test
  void resumedCursorOfRelease040BecomesExact() {
    group.hasRandomBranchIds = false;
    forkLog(group.logIndex);
    commitEvents(2);
    long commitBranchId = Fork.getBranchId(group.forks);
    upgradeCell();

    assertThat(resumeAt(createVersion2Cursor(3, Fork.ROOT_ID))).containsExactly("start 3");
    assertThat(cursor.lastEntry().branchId()).isEqualTo(Fork.getBranchId(group.forks));
    assertThat(cursor.lastEntry().commitBranchId()).isEqualTo(commitBranchId);
  }

  private void upgradeCell() {
    group.hasRandomBranchIds = true;
    forkLog(group.logIndex);
  }

  private StreamCursor createVersion2Cursor(int nextSequence, long branchId) {
    Event last = group.events.get(nextSequence - 2);
    return StreamCursor.parse(
        "v2/%s/%s/0/console-0/ROLE/%d/%d/1/%d/%d/%d"
            .formatted(
                fixture.access.getDeploymentId(),
                group.historyId,
                nextSequence,
                last.timestampMicros(),
                branchId,
                last.logIndex(),
                last.timestampMicros()));
  }
}
