package io.gridcast.grid.application;

import static io.gridcast.grid.message.Evidence.INTERROGATION;
import static io.gridcast.grid.message.Evidence.REPORT;
import static io.gridcast.grid.message.Evidence.SCAN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.grid.message.AlarmAcknowledgement;
import io.gridcast.grid.message.AlarmEntry;
import io.gridcast.grid.message.ConnectionRecord;
import io.gridcast.grid.message.Evidence;
import io.gridcast.grid.message.GridQuery;
import io.gridcast.grid.message.LateUpdate;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointType;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.Quality;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** An older report replaces no newer value, and ends no alarm. */
class ValueOrderTest extends ConnectionFixture {
  @Test
  void lateAlarmKeepsValueOfActiveMeasurement() {
    TestConnection replaced = openConnection();
    TestConnection successor = replaceConnection();
    successor.appendHeartbeats(40);
    successor.appendRecords(createMeasurement(120, 7), createMeasurement(150, 8));

    replaced.appendRecords(createMeasurement(120, 7));

    assertThat(readEntry().isActive()).isTrue();
    assertThat(readEntry().lastOccurrence().value()).isEqualTo(150);
    assertThat(readEntry().lastOccurrence().number()).isEqualTo(3);
    successor.appendRecords(createFrame(SCAN, createFloat(80)));
    assertThat(readEntry().isActive()).isFalse();
  }

  @Test
  void replayWithOlderTagKeepsValueAndAlarm() {
    openSettledConnection();
    TestConnection successor = replaceConnection();
    successor.appendRecords(successor.createHeartbeat(), createTaggedReports(8, 1));
    successor.appendRecords(createValues(INTERROGATION, 1));

    successor.appendRecords(createTaggedReports(7, 0));

    assertPoint(1, NOT_TOPICAL);
    assertThat(readEntry().isActive()).isTrue();
    assertThat(formatAlarms()).isEqualTo("1 0?");
    assertThat(group.getGroupStream()).filteredOn(LateUpdate.class::isInstance).hasSize(1);
    assertThat(listStreamUpdates())
        .last()
        .extracting(PointUpdate::value, PointUpdate::quality)
        .containsExactly(1.0, NOT_TOPICAL);
  }

  @Test
  void reportAfterClockWasSetBackIsActiveBeforeAndAfterItsInterrogation() {
    openConnection().appendRecords(createMeasurement(150, 8));
    TestConnection successor = replaceConnection();

    successor.appendRecords(createMeasurement(170, 7));
    assertThat(readEntry().isActive()).isTrue();
    successor.appendRecords(
        successor.createHeartbeat(), createFrame(INTERROGATION, createFloat(170)));

    assertPoint(170, Quality.GOOD);
    assertThat(readEntry().isActive()).isTrue();
    assertThat(readEntry().lastOccurrence().value()).isEqualTo(170);
  }

  @Test
  void settledConnectionStoresOlderTag() {
    openSettledConnection().appendRecords(createTaggedReports(8, 1), createTaggedReports(7, 0));

    assertPoint(0, Quality.GOOD);
    assertThat(readEntry().isActive()).isFalse();
  }

  @Test
  void possibleReplayWithoutTagEndsNoAlarmUntilInterrogation() {
    openSettledConnection().appendRecords(createValues(REPORT, 1));
    TestConnection successor = replaceConnection();

    successor.appendRecords(createValues(REPORT, 0), createValues(SCAN, 0));
    assertThat(readEntry().isActive()).isTrue();

    successor.appendRecords(createValues(INTERROGATION, 0));
    assertThat(readEntry().isActive()).isFalse();
  }

  @Test
  void wholeReplayOfPulseLeavesAlarmInactive() {
    ConnectionRecord[] pulse = {createTaggedReports(7, 1), createTaggedReports(8, 0)};
    openSettledConnection().appendRecords(pulse);

    replaceConnection().appendRecords(pulse);

    assertThat(readEntry().isActive()).isFalse();
  }

  @Test
  void replayWithoutTagKeepsAlarmOfMeasurementAfterInterrogation() {
    TestConnection successor = replayOlderMeasurement();

    successor.appendHeartbeats(40);
    successor.appendRecords(createFrame(INTERROGATION, createFloat(500)));

    assertPoint(500, Quality.GOOD);
    assertThat(readEntry().isActive()).isTrue();
    assertThat(readEntry().lastOccurrence().value()).isEqualTo(500);
    assertThat(formatAlarms()).isEqualTo("500? 400? 500?");
    successor.appendRecords(createFrame(SCAN, createFloat(80)));
    assertThat(readEntry().isActive()).isFalse();
  }

  @Test
  void onlyFirstVerifiedScanAfterReplayRaisesAlarmOfMeasurement() {
    TestConnection successor = replayOlderMeasurement();

    successor.appendRecords(
        createFrame(SCAN, createFloat(499)), createFrame(SCAN, createFloat(500)));
    successor.appendHeartbeats(40);
    successor.appendRecords(
        createFrame(SCAN, createFloat(500)), createFrame(SCAN, createFloat(500)));

    assertThat(readEntry().isActive()).isTrue();
    assertThat(formatAlarms()).isEqualTo("500? 400? 500?");
  }

  @ParameterizedTest
  @CsvSource({"500,true", "80,false", "0,false"})
  void replayedScanEndsNoAlarmOfMeasurementUntilInterrogation(double value, boolean isActive) {
    openConnection().appendRecords(createFrame(INTERROGATION, createFloat(0)));
    TestConnection successor = replaceConnection();
    successor.appendRecords(createFrame(INTERROGATION, createFloat(500)));

    for (double replayed : new double[] {500, 0, 1, 0}) {
      successor.appendRecords(createFrame(SCAN, createFloat(replayed)));
      assertThat(readEntry().isActive()).as("replayed=%s", replayed).isTrue();
      group.applyUpdate(
          CONSOLE,
          new AlarmAcknowledgement(SUBSTATION.index(), PointId.ofNumber(ADDRESS), 1, 0, ""));
    }
    successor.appendHeartbeats(40);
    successor.appendRecords(createFrame(INTERROGATION, createFloat(value)));

    assertThat(readEntry().isActive()).isEqualTo(isActive);
    assertThat(formatAlarms()).isEqualTo("500?");
  }

  @ParameterizedTest
  @CsvSource({"500,INTERROGATION,500?", "500,SCAN,500?", "0,INTERROGATION,''"})
  void replayedScanHidesNoChangeOfMeasurement(
      double current, Evidence evidence, String expectedAlarms) {
    openConnection().appendRecords(createFrame(INTERROGATION, createFloat(0)));
    TestConnection successor = replaceConnection();

    successor.appendRecords(createFrame(SCAN, createFloat(0), createFloat(0)));
    successor.appendRecords(createFrame(evidence, createFloat(current)));
    successor.appendRecords(createFrame(INTERROGATION, createFloat(current)));
    assertThat(formatAlarms()).isEqualTo(expectedAlarms);

    successor.appendRecords(createFrame(INTERROGATION, createFloat(current + 1)));
    assertThat(formatAlarms()).as("after a drift").isEqualTo(expectedAlarms);
  }

  /** The 3 digits of {@code replayIndex} in base 7 each select no frame, or a scan or a report. */
  @ParameterizedTest
  @MethodSource("listReplays")
  void noReplayHidesAnInterrogatedChangeOfMeasurement(int baseline, int replayIndex) {
    openConnection().appendRecords(createFrame(INTERROGATION, createFloat(baseline)));
    TestConnection successor = replaceConnection();
    double[] values = {0, 3, 5};
    for (int digits = replayIndex; digits > 0; digits /= 7) {
      int choice = digits % 7 - 1;
      if (choice >= 0) {
        successor.appendRecords(
            createFrame(choice < 3 ? SCAN : REPORT, createFloat(values[choice % 3])));
      }
    }

    successor.appendRecords(createFrame(INTERROGATION, createFloat(500)));

    assertThat(formatAlarms()).endsWith("500?");
    assertThat(readEntry().lastOccurrence().value()).isEqualTo(500);
    assertThat(readEntry().isActive()).isTrue();
  }

  static Stream<Arguments> listReplays() {
    return Stream.of(0, 5)
        .flatMap(
            baseline -> IntStream.range(0, 343).mapToObj(index -> Arguments.of(baseline, index)));
  }

  @Test
  void bufferedReportHidesNoLaterChangeOfMeasurement() {
    TestConnection first = openConnection();
    first.appendRecords(createFrame(INTERROGATION, createFloat(0)));
    first.appendHeartbeats(40);
    first.appendRecords(createMeasurement(5, 7));
    TestConnection successor = replaceConnection();

    successor.appendRecords(createMeasurement(10, 8));
    successor.appendRecords(createFrame(INTERROGATION, createFloat(500)));

    assertThat(formatAlarms()).isEqualTo("5 10 500?");
    assertThat(readEntry().isActive()).isTrue();
  }

  @Test
  void interrogationThatConfirmsMeasurementRaisesNoAlarm() {
    TestConnection successor = replayOlderMeasurement();

    successor.appendRecords(createFrame(INTERROGATION, createFloat(400)));

    assertThat(readEntry().isActive()).isTrue();
    assertThat(formatAlarms()).isEqualTo("500? 400?");
  }

  @Test
  void taggedReplaysEndNoInterrogatedAlarmUntilNextInterrogation() {
    openSettledConnection();
    TestConnection successor = replaceConnection();
    successor.appendRecords(createValues(INTERROGATION, 1));

    int tagMicros = 0;
    for (int reading : new int[] {1, 0, 1, 0, 0}) {
      successor.appendRecords(createTaggedReports(++tagMicros, reading));
      assertThat(readEntry().isActive()).as("tagMicros=%d", tagMicros).isTrue();
    }
    successor = replaceConnection();
    successor.appendRecords(createTaggedReports(8, 1), createTaggedReports(9, 0));
    assertThat(readEntry().isActive()).isTrue();

    successor.appendHeartbeats(40);
    successor.appendRecords(createValues(INTERROGATION, 0));
    assertThat(readEntry().isActive()).isFalse();
  }

  @Test
  void newerTagEndsAlarmOfPointWithoutInterrogation() {
    openConnection().appendRecords(createTaggedReports(7, 1), createTaggedReports(8, 0));

    assertThat(readEntry().isActive()).isFalse();
  }

  @Test
  void programCannotPublishReservedPoint() {
    PointUpdate alarm = new PointUpdate(AlarmEntry.OVERFLOW_POINT, 5).withAlarm(true);

    assertThatThrownBy(() -> group.applyUpdate(SUBSTATION, alarm))
        .hasMessageContaining("point=alarms/overflow is reserved");
  }

  /** Returns an unsettled connection that has reported 500 and then replayed 400, without tags. */
  private TestConnection replayOlderMeasurement() {
    openConnection().appendRecords(createFrame(INTERROGATION, createFloat(0)));
    TestConnection successor = replaceConnection();
    successor.appendRecords(
        createFrame(INTERROGATION, createFloat(0)),
        createFrame(REPORT, createFloat(500)),
        createFrame(REPORT, createFloat(400)));
    return successor;
  }

  private AlarmEntry readEntry() {
    return group
        .answerQuery(
            CONSOLE, new GridQuery.ReadAlarm(SUBSTATION.index(), PointId.ofNumber(ADDRESS)))
        .orElseThrow();
  }

  private static ConnectionRecord createMeasurement(double value, long tagMicros) {
    return createFrame(REPORT, createFloat(value).withSourceTime(tagMicros));
  }

  private static PointUpdate createFloat(double value) {
    return new PointUpdate(PointId.ofNumber(ADDRESS), value)
        .withType(PointType.FLOAT)
        .withAlarm(true);
  }
}
