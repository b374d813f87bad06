package io.gridcast.grid.application;

import static io.gridcast.grid.message.Evidence.INTERROGATION;
import static io.gridcast.grid.message.Evidence.REPORT;
import static io.gridcast.grid.message.Evidence.SCAN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.grid.message.ConnectionAppend;
import io.gridcast.grid.message.ConnectionRecord;
import io.gridcast.grid.message.ConnectionStatus;
import io.gridcast.grid.message.Derivation;
import io.gridcast.grid.message.DisconnectCause;
import io.gridcast.grid.message.GatewayLeaseState;
import io.gridcast.grid.message.GatewayLeaseUpdate;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.GridUpdate;
import io.gridcast.grid.message.LateUpdate;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.Quality;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ConnectionLogTest extends ConnectionFixture {
  private static final ConnectionRecord ON = createTaggedReports(7, 1);
  private static final ConnectionRecord OFF = createTaggedReports(8, 0);

  @Test
  void appliesEachRecordOnceAndNoneAfterGap() {
    TestConnection connection = openConnection();
    assertThat(connection.submitAppend(connection.createAppend(1, OFF)).nextIndex()).isZero();
    connection.appendRecords(ON);
    connection.submitAppend(connection.createAppend(0, ON, OFF));
    assertThat(connection.submitAppend(connection.createAppend(0, ON)).nextIndex()).isEqualTo(2);
    assertThat(formatAlarms()).isEqualTo("1 0");
  }

  @Test
  void lateRecordsRenewNothing() {
    TestConnection replaced = openSettledConnection();
    openSettledConnection();
    group.advanceTime(4_000_000);
    assertThat(replaced.appendRecords(replaced.createHeartbeat()).isCurrent()).isFalse();
    replaced.appendEnd(true);
    assertPoint(0, NOT_TOPICAL);
    assertThat(readLease().remainingMicros()).isEqualTo(16_000_000);
  }

  @Test
  void settlingIsShortOnlyAfterSettledAndCleanPredecessor() {
    assertThat(
            List.of(
                runConnection(5, true),
                runConnection(0, true),
                runConnection(4, true),
                runConnection(0, true),
                runConnection(40, false),
                runConnection(40, true),
                runConnection(0, false),
                runConnection(0, true)))
        .containsExactly(5, 5, 5, 40, 40, 40, 5, 40);
  }

  @Test
  void recordsOfEvictedConnectionAreRaisedInOrder() {
    TestConnection evicted = openSettledConnection();
    for (int count = 0; count < Quotas.RETAINED_CONNECTIONS_PER_SUBSTATION; count++) {
      replaceConnection();
    }
    int keyCount = group.getKeyCount();
    replaceConnection();
    assertThat(group.getKeyCount()).isEqualTo(keyCount);

    long cursor = evicted.nextIndex;
    assertThat(evicted.submitAppend(evicted.createAppend(cursor + 1, OFF)).nextIndex())
        .isEqualTo(cursor);
    assertThat(evicted.appendRecords(ON, OFF).nextIndex()).isEqualTo(cursor + 2);
    assertThat(formatAlarms()).isEqualTo("1? 0?");
  }

  @Test
  void logFromAnotherHistoryDoesNotAffectConnectionWithSameId() {
    TestConnection connection = openSettledConnection();
    ConnectionAppend.Receipt receipt =
        group.applyUpdate(
            SUBSTATION,
            new ConnectionAppend(
                9,
                connection.lease.connectionId(),
                70,
                70,
                List.of(ON, new ConnectionRecord.End(true, DisconnectCause.GROUP_LOST))));
    assertThat(receipt.nextIndex()).isEqualTo(72);
    assertThat(formatAlarms()).isEqualTo("1?");
    assertPoint(0, Quality.GOOD);
    assertThat(connection.appendRecords().nextIndex()).isEqualTo(6);
  }

  @Test
  void cursorThatRestoreHasSetBackEndsConnectionAndBlocksNothing() {
    TestConnection connection = openSettledConnection();
    connection.nextIndex = 70;
    assertThat(connection.appendRecords(ON))
        .extracting(ConnectionAppend.Receipt::nextIndex, ConnectionAppend.Receipt::isCurrent)
        .containsExactly(71L, false);
    assertThat(formatAlarms()).isEqualTo("1?");
    assertPoint(1, NOT_TOPICAL);
  }

  @Test
  void pointBeyondQuotaStillRaisesAlarmAndBlocksNoOther() {
    TestConnection connection = openSettledConnection();
    for (int index = 1; index < Quotas.MAX_POINTS_PER_SUBSTATION; index++) {
      group.applyUpdate(SUBSTATION, new PointUpdate(PointId.ofNumber(ADDRESS + index), 0));
    }
    assertThat(connection.appendRecords(createFrame(SCAN, createObject(1, 1)), ON).notices())
        .containsExactly(
            new ConnectionAppend.Notice(
                ConnectionAppend.Notice.Kind.NOT_STORED, PointId.ofNumber(1)));
    assertThat(formatAlarms()).isEqualTo("1? 1");
    assertThat(readPoint(1)).isEmpty();
    assertPoint(1, Quality.GOOD);
  }

  @Test
  void appendWithoutGrowthPublishesEverythingInExhaustedReserve() {
    openSettledConnection().appendEnd(true);
    TestConnection connection = openConnection();
    group.refusesGrowth = true;
    ConnectionAppend append =
        connection.createAppend(
            0,
            connection.createHeartbeat(),
            createValues(INTERROGATION, 1),
            createFrame(REPORT, createObject(1, 1)));
    assertThatThrownBy(() -> connection.submitAppend(append)).hasMessageContaining("quota");
    assertThat(connection.submitAppend(append.withoutGrowth()).nextIndex()).isEqualTo(3);
    assertThat(formatAlarms()).isEqualTo("1? 1?");
    assertPoint(1, Quality.GOOD);
  }

  @Test
  void groupStreamGetsEachStalePointOnce() {
    TestConnection connection = openConnection();
    for (int address = 0; address < 1000; address++) {
      connection.appendRecords(createFrame(INTERROGATION, createObject(address, 1)));
    }
    connection.appendEnd(true);
    TestConnection successor = openConnection();
    assertThat(
            successor
                .appendRecords(createFrame(INTERROGATION, createObject(999, 1)))
                .hasStalePoints())
        .isTrue();
    GatewayLeaseUpdate invalidation =
        new GatewayLeaseUpdate(GatewayLeaseUpdate.Action.INVALIDATE, GatewayLeaseState.NO_LEASE_ID);
    assertThat(group.applyUpdate(SUBSTATION, invalidation).hasStalePoints()).isFalse();
    assertThat(listStalePoints()).isEqualTo(IntStream.range(0, 999).boxed().toList());

    successor.appendEnd(true);
    while (readLease().hasStalePoints()) {
      group.applyUpdate(SUBSTATION, invalidation);
    }
    assertThat(listStalePoints()).isEqualTo(IntStream.range(0, 1000).boxed().toList());
  }

  @Test
  void timersPublishEachPointOfKilledGatewayOnceAndThenStop() {
    TestConnection connection = openConnection();
    for (int address = 0; address < 1000; address++) {
      connection.appendRecords(createFrame(INTERROGATION, createObject(address, 1)));
    }
    group.advanceTime(GatewayLeaseState.DURATION_MICROS);

    assertThat(IntStream.range(0, 10).map(unused -> group.fireDueTimers()).sum())
        .as("the alarm and 4 pages")
        .isEqualTo(5);
    assertThat(listStalePoints()).isEqualTo(IntStream.range(0, 1000).boxed().toList());
    assertThat(group.hasTimerDueBy(Long.MAX_VALUE)).isFalse();
  }

  @Test
  void lossThatMayHideChangeMakesPointNotTopicalInReadsAndStream() {
    TestConnection connection = openSettledConnection();
    connection.appendRecords(new ConnectionRecord.DataLoss(false));
    assertPoint(0, Quality.GOOD);
    for (int count = 0; count < 2; count++) {
      connection.appendRecords(new ConnectionRecord.DataLoss(true), connection.createHeartbeat());
      assertPoint(0, NOT_TOPICAL);
      connection.appendRecords(createValues(INTERROGATION, 0));
      assertPoint(0, Quality.GOOD);
    }
    assertThat(listStreamUpdates())
        .map(PointUpdate::quality)
        .containsExactly(Quality.GOOD, NOT_TOPICAL, Quality.GOOD, NOT_TOPICAL, Quality.GOOD);

    openSettledConnection();
    assertPoint(0, Quality.GOOD);
  }

  @Test
  void feedbackNeedsGoodReadingOfOwnConnectionAfterHeartbeat() {
    TestConnection connection = openSettledConnection();
    PointId point = PointId.ofNumber(ADDRESS);
    GridQuery.ReadFeedback query =
        new GridQuery.ReadFeedback(3, point, connection.lease.leaseId(), connection.nextIndex);
    assertThat(group.answerQuery(SUBSTATION, query)).isEmpty();
    connection.appendHeartbeats(1);
    assertThat(group.answerQuery(SUBSTATION, query)).isPresent().isEqualTo(readPoint(ADDRESS));

    Quality blocked = Quality.GOOD.withFlag(Quality.Flag.BLOCKED);
    connection.appendRecords(createFrame(REPORT, createObject(ADDRESS, 0).withQuality(blocked)));
    assertThat(group.answerQuery(SUBSTATION, query)).isEmpty();
    group.applyUpdate(SUBSTATION, new PointUpdate(point, 0));
    assertThat(group.answerQuery(SUBSTATION, query)).isEmpty();
    openSettledConnection();
    assertThat(group.answerQuery(SUBSTATION, query)).isEmpty();
  }

  @Test
  void clientCannotSubmitWhatGroupDerives() {
    PointUpdate update = createObject(ADDRESS, 1);
    for (GridUpdate<?> derived :
        List.<GridUpdate<?>>of(
            update.withDerivation(new Derivation(REPORT, false, 0)),
            new LateUpdate(update),
            new ConnectionStatus(1, ConnectionStatus.LeaseEffect.RENEW, 0))) {
      assertThatThrownBy(() -> group.applyUpdate(SUBSTATION, derived))
          .hasMessageContaining("only the group");
    }
  }

  @Test
  void consecutiveStatusTakesTwoBytes() {
    PointUpdate[] objects =
        IntStream.range(0, 127)
            .mapToObj(index -> createObject(ADDRESS + index, 1))
            .toArray(PointUpdate[]::new);
    assertThat(createFrame(INTERROGATION, objects).encode()).hasSize(9 + 2 * 127);
  }

  /** Returns the heartbeats that the connection needed to settle. */
  private int runConnection(int heartbeatCount, boolean isClean) {
    TestConnection connection = openConnection();
    connection.appendHeartbeats(heartbeatCount);
    connection.appendEnd(isClean);
    return connection.lease.missingHeartbeatCount();
  }

  private List<Integer> listStalePoints() {
    return listStreamUpdates().stream()
        .filter(update -> update.quality().equals(NOT_TOPICAL))
        .map(update -> update.point().number())
        .toList();
  }

  private GatewayLeaseState readLease() {
    return group.answerQuery(SUBSTATION, new GridQuery.ReadGatewayLease(3));
  }
}
