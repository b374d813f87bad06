package io.gridcast.grid.application;

import static io.gridcast.grid.message.Evidence.INTERROGATION;
import static io.gridcast.grid.message.Evidence.REPORT;
import static io.gridcast.grid.message.Evidence.SCAN;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.Decoder;
import io.gridcast.base.Encoder;
import io.gridcast.grid.message.ConnectionAppend;
import io.gridcast.grid.message.ConnectionRecord;
import io.gridcast.grid.message.ConnectionStatus;
import io.gridcast.grid.message.GridEvent;
import io.gridcast.grid.message.LateUpdate;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointType;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.Quality;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PointDeriverTest extends ConnectionFixture {
  @Test
  void chatterWithOneTagIsRaisedOnBothConnections() {
    openSettledConnection().appendRecords(createTaggedReports(7, 1, 0));
    replaceConnection().appendRecords(createTaggedReports(7, 1, 0), createTaggedReports(8, 1));
    assertThat(formatAlarms()).isEqualTo("1 0? 1? 0? 1");
  }

  @Test
  void untaggedReportIsLabelledUntilSettling() {
    openSettledConnection().appendRecords(createValues(REPORT, 1, 0));
    TestConnection successor = replaceConnection();
    successor.appendHeartbeats(39);
    successor.appendRecords(createValues(INTERROGATION, 0), createValues(REPORT, 1, 0));
    successor.appendRecords(successor.createHeartbeat(), createValues(REPORT, 1));
    assertThat(formatAlarms()).isEqualTo("1 0 1? 0? 1");
  }

  @Test
  void secondTransmissionIsLabelledAlsoOnNextConnection() {
    openSettledConnection().appendRecords(createValues(REPORT, 1, 0), createTaggedReports(7, 1));
    TestConnection successor = replaceConnection();
    successor.appendRecords(createTaggedReports(8, 0));
    successor.appendHeartbeats(40);
    successor.appendRecords(createTaggedReports(9, 1));
    assertThat(formatAlarms()).isEqualTo("1 0 1? 0? 1");
  }

  @Test
  void tagWithoutSourceTimeIsLabelledOnlyAsSecondTransmissionOrReplay() {
    openSettledConnection()
        .appendRecords(
            createTaggedReports(0, 1, 0), createValues(REPORT, 1), createTaggedReports(0, 1));
    replaceConnection().appendRecords(createTaggedReports(0, 1));
    assertThat(formatAlarms()).isEqualTo("1 0 1? 1 1?");
  }

  @ParameterizedTest
  @CsvSource({"0, 24", "0, 56", "24, 0", "24, 56", "56, 0", "56, 24"})
  void doubleTransmissionHasOneUnlabelledAlarmInAnyOrder(int firstTagBits, int secondTagBits) {
    for (int tagMicros = 10; tagMicros <= 20; tagMicros += 10) {
      openSettledConnection()
          .appendRecords(
              createReport(firstTagBits, tagMicros, 1),
              createReport(firstTagBits, tagMicros + 1, 0),
              createReport(secondTagBits, tagMicros, 1),
              createReport(secondTagBits, tagMicros + 1, 0));
    }
    assertThat(formatAlarms()).isEqualTo("1 0 1? 0? 1 0 1? 0?");
  }

  @Test
  void readsConnectionOfUntaggedReportAsRelease040StoredIt() {
    byte[] stored = new Encoder(8).putLong(5).toBytes();
    assertThat(ReportFormat.readFrom(new Decoder(stored)))
        .isEqualTo(new ReportFormat(5, ReportFormat.TagKind.NONE));
  }

  @Test
  void polledMeasurementThatTurnsInvalidRaisesAlarm() {
    PointUpdate invalid =
        new PointUpdate(PointId.ofNumber(ADDRESS), 60)
            .withType(PointType.FLOAT)
            .withQuality(Quality.GOOD.withFlag(Quality.Flag.INVALID))
            .withAlarm(true);
    openConnection().appendRecords(createMeasurement(60), createFrame(SCAN, invalid));
    assertThat(formatAlarms()).isEqualTo("60?");
  }

  @Test
  void replayOfAmbiguousTagIsLabelledAlthoughItResolvesLater() {
    Quality ambiguous = Quality.GOOD.withFlag(Quality.Flag.AMBIGUOUS_TIME);
    openSettledConnection().appendRecords(createTaggedReports(7, 1));
    PointUpdate replay =
        createObject(ADDRESS, 1).withQuality(ambiguous).withSourceTime(3_600_000_007L);
    replaceConnection().appendRecords(createFrame(REPORT, replay), createValues(INTERROGATION, 1));
    assertThat(formatAlarms()).isEqualTo("1 1?");
  }

  @Test
  void tagOverAnHourAheadIsLabelledAndNotRemembered() {
    TestConnection connection = openSettledConnection();
    long nowMicros = group.advanceTime(0);
    connection.appendRecords(
        createTaggedReports(nowMicros + 3_600_000_001L, 1), createTaggedReports(nowMicros, 0));
    assertThat(formatAlarms()).isEqualTo("1? 0");
    assertThat(connection.appendRecords(createTaggedReports(7, 1)).notices())
        .map(ConnectionAppend.Notice::kind)
        .containsExactly(ConnectionAppend.Notice.Kind.OLD_TIME_TAG);
  }

  @Test
  void latePolledValueIsComparedWithEarlierConnectionAndKeepsNewerValue() {
    openSettledConnection();
    TestConnection replaced = replaceConnection();
    openSettledConnection().appendRecords(createValues(REPORT, 1));
    replaced.appendRecords(createValues(INTERROGATION, 0));
    assertThat(formatAlarms()).isEqualTo("1");
    replaced.appendRecords(createValues(SCAN, 1, 0), createTaggedReports(7, 0));
    assertThat(formatAlarms()).isEqualTo("1 1? 0? 0?");
    assertPoint(1, Quality.GOOD);
    assertThat(listStreamUpdates()).last().extracting(PointUpdate::value).isEqualTo(1.0);
    assertThat(group.getGroupStream()).filteredOn(LateUpdate.class::isInstance).hasSize(4);
  }

  @Test
  void successorsFirstValueIsNoBaselineForLateValue() {
    TestConnection replaced = openConnection();
    replaceConnection().appendRecords(createValues(INTERROGATION, 1));
    replaced.appendRecords(createValues(INTERROGATION, 0));
    assertThat(formatAlarms()).isEmpty();
  }

  @Test
  void latePolledValueIsRaisedOnceItsBaselineIsEvicted() {
    TestConnection replaced = openSettledConnection();
    for (int successorCount = 1; successorCount <= 4; successorCount++) {
      openSettledConnection();
      replaced.appendRecords(createValues(SCAN, 0));
      assertThat(formatAlarms()).isEqualTo(successorCount < 4 ? "" : "0?");
    }
  }

  @Test
  void outstationsNotTopicalBitIsPartOfReadingButInvalidationIsNot() {
    openSettledConnection().appendEnd(true);
    openConnection().appendRecords(createValues(INTERROGATION, 0, 2));
    replaceConnection().appendRecords(createValues(INTERROGATION, 2), createTaggedReports(7, 0));
    assertThat(formatAlarms()).isEqualTo("2? 0");
  }

  @Test
  void replayedScansAreLabelledAndCarryTheirEvidence() {
    ConnectionRecord[] queue = {
      createValues(SCAN, 0), createTaggedReports(7, 1), createValues(SCAN, 1)
    };
    openSettledConnection().appendRecords(queue);
    replaceConnection().appendRecords(queue);
    assertThat(formatAlarms()).isEqualTo("1 0? 1?");
    assertThat(listAlarms())
        .map(GridEvent.Alarm::evidence)
        .containsExactly(REPORT, null, null, SCAN, REPORT);
  }

  @Test
  void changeBeforeSettlingIsNotTopicalUntilNextInterrogation() {
    TestConnection connection = openConnection();
    connection.appendRecords(connection.createHeartbeat(), createValues(SCAN, 0));
    assertPoint(0, NOT_TOPICAL);
    connection.appendRecords(createValues(INTERROGATION, 0), createValues(SCAN, 0));
    assertPoint(0, Quality.GOOD);
    connection.appendRecords(createValues(REPORT, 1));
    connection.appendHeartbeats(4);
    assertPoint(1, NOT_TOPICAL);
    connection.appendRecords(createValues(INTERROGATION, 1), createValues(REPORT, 0));
    assertPoint(0, Quality.GOOD);
    assertThat(listStreamUpdates())
        .map(update -> update.quality().equals(Quality.GOOD))
        .containsExactly(false, true, true, false, true, true);
  }

  @Test
  void delayedHeartbeatCountsFromItsOwnTime() {
    TestConnection connection = openSettledConnection();
    group.advanceTime(1_000_000);
    ConnectionRecord heartbeat = connection.createHeartbeat();
    group.advanceTime(3_500_000);
    connection.appendRecords(heartbeat);
    assertThat(group.getGroupStream())
        .last()
        .isEqualTo(new ConnectionStatus(1, ConnectionStatus.LeaseEffect.RENEW, 500));
    group.advanceTime(500_000);
    connection.appendRecords(heartbeat, createValues(REPORT, 1));
    assertPoint(1, NOT_TOPICAL);
  }

  @Test
  void measurementIsComparedOnlyAfterDataLossOrReconnection() {
    TestConnection connection = openConnection();
    connection.appendRecords(createMeasurement(60), createMeasurement(61));
    connection.appendRecords(
        new ConnectionRecord.DataLoss(false), createMeasurement(62), createMeasurement(63));
    replaceConnection().appendRecords(createMeasurement(64), createMeasurement(65));
    assertThat(formatAlarms()).isEqualTo("62? 64?");
  }

  @Test
  void programsValueIsFirstBaselineAndDoesNotEraseHighestTag() {
    group.applyUpdate(SUBSTATION, new PointUpdate(PointId.ofNumber(ADDRESS), 1));
    TestConnection replaced = openSettledConnection();
    replaced.appendRecords(createTaggedReports(7, 1));
    TestConnection successor = replaceConnection();
    group.applyUpdate(SUBSTATION, new PointUpdate(PointId.ofNumber(ADDRESS), 5));
    replaced.appendRecords(createValues(SCAN, 1));
    assertPoint(5, Quality.GOOD);
    successor.appendRecords(createTaggedReports(7, 1));
    assertThat(formatAlarms()).isEqualTo("0? 1 1?");
  }

  @Test
  void otherAddressesRaiseNoAlarm() {
    openSettledConnection()
        .appendRecords(
            createFrame(REPORT, createObject(ADDRESS, 1).withAlarm(false)),
            createFrame(SCAN, createObject(ADDRESS, 0).withAlarm(false)));
    assertThat(listAlarms()).isEmpty();
    assertThat(listStreamUpdates()).hasSize(3).noneMatch(PointUpdate::alarm);
  }

  private static ConnectionRecord createReport(int tagBits, long tagMicros, int reading) {
    return tagBits == 0
        ? createValues(REPORT, reading)
        : createTaggedReports(tagBits == 56 ? tagMicros : 0, reading);
  }

  private static ConnectionRecord createMeasurement(double value) {
    return createFrame(
        SCAN,
        new PointUpdate(PointId.ofNumber(ADDRESS), value)
            .withType(PointType.FLOAT)
            .withAlarm(true));
  }
}
