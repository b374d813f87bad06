package io.gridcast.grid.application;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.grid.message.GatewayLeaseState;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.PointFilter;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointRange;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.Quality;
import io.gridcast.grid.message.SnapshotPoint;
import org.junit.jupiter.api.Test;

/** A follower that applies the deadlines to a snapshot has the quality that a read shows. */
class SnapshotQualityTest extends ConnectionFixture {
  @Test
  void snapshotDuringAStallHasAPassedDeadlineInsteadOfTheFlag() {
    TestConnection connection = openSettledConnection();
    group.advanceTime(GatewayLeaseState.TOPICAL_DURATION_MICROS + 1);
    assertPoint(0, NOT_TOPICAL);

    SnapshotPoint point = readSnapshot();
    assertThat(point).isEqualTo(new SnapshotPoint(point.point(), true, 0));
    connection.appendHeartbeats(1);

    assertPoint(0, point.point().state().quality());
  }

  @Test
  void deadlineOfAnUnchangedPointIsWhenReadsGetTheFlag() {
    TestConnection connection = openSettledConnection();
    group.advanceTime(10_000_000);
    connection.appendHeartbeats(1);
    long nowMicros = group.advanceTime(1_000_000);

    SnapshotPoint point = readSnapshot();

    long deadlineMicros = point.point().state().timestampMicros() + point.topicalMillis() * 1000;
    group.advanceTime(deadlineMicros - 1 - nowMicros);
    assertPoint(0, Quality.GOOD);
    group.advanceTime(1);
    assertPoint(0, NOT_TOPICAL);
  }

  @Test
  void pointOfAnEndedConnectionOrOfAProgramHasNoDeadline() {
    openSettledConnection().appendEnd(true);
    assertThat(readSnapshot().hasDeadline()).isFalse();
    assertThat(readSnapshot().point().state().quality()).isEqualTo(NOT_TOPICAL);

    group.applyUpdate(SUBSTATION, new PointUpdate(PointId.ofNumber(ADDRESS), 1));
    assertThat(readSnapshot().hasDeadline()).isFalse();
    assertThat(readSnapshot().point().state().quality()).isEqualTo(Quality.GOOD);
  }

  private SnapshotPoint readSnapshot() {
    return group
        .answerQuery(CONSOLE, new GridQuery.ScanSnapshot(PointRange.ALL, PointFilter.ALL))
        .entries()
        .get(0);
  }
}
