package io.gridcast.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.gateway.ChangeReport.Verdict;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointType;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.Quality;
import io.gridcast.grid.message.StoredReading;
import io.gridcast.grid.message.SwitchState;
import io.gridcast.testing.ExpectedFailure;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AlarmDetectorTest {
  private static final PointId POINT = PointId.ofNumber(500);
  private static final PointUpdate OFF = new PointUpdate(POINT, SwitchState.OFF);
  private static final PointUpdate ON = new PointUpdate(POINT, SwitchState.ON);

  private final AlarmDetector detector = new AlarmDetector();

  @BeforeEach
  void addStoredPoint() {
    Quality quality = Quality.GOOD.withFlag(Quality.Flag.NOT_TOPICAL);
    detector.addStoredPoint(new StoredReading(OFF.withQuality(quality), null), 0);
  }

  @Test
  void raisesOneAlarmWhenInterrogationOvertakesBufferedReport() {
    assertThat(detector.evaluatePolledValue(OFF, 0)).isFalse();
    assertThat(detector.evaluatePolledValue(ON, 0)).isTrue();
    assertThat(evaluateReport(ON, 1)).isEqualTo(Verdict.REPEAT);
    assertThat(evaluateReport(ON, 2)).isEqualTo(Verdict.NEW);
  }

  @Test
  void raisesAlarmForEqualReportLongAfterInterrogation() {
    detector.evaluatePolledValue(ON, 0);
    assertThat(evaluateReport(ON, AlarmDetector.REPORT_DELAY_NANOS + 1)).isEqualTo(Verdict.NEW);
  }

  @Test
  void raisesOneAlarmWhenBacklogDelaysReport() {
    detector.evaluatePolledValue(ON, 0);
    BacklogClock clock = new BacklogClock();
    clock.advanceTime(0, true);
    clock.advanceTime(AlarmDetector.REPORT_DELAY_NANOS, false);
    clock.advanceTime(AlarmDetector.REPORT_DELAY_NANOS + 1, false);
    assertThat(evaluateReport(ON, clock.getNanos())).isEqualTo(Verdict.REPEAT);
  }

  @Test
  void flagsReturnToInferredReading() {
    detector.evaluatePolledValue(ON, 0);
    assertThat(evaluateReport(OFF, 1)).isEqualTo(Verdict.NEW);
    assertThat(evaluateReport(ON, 2)).isEqualTo(Verdict.POSSIBLE_REPEAT);
  }

  @Test
  void raisesAlarmForPolledMeasurementOnlyIfReportsMayHaveBeenMissed() {
    assertThat(evaluateMeasurement(5)).isTrue();
    assertThat(evaluateMeasurement(5.1)).isFalse();
    detector.recordDataLoss();
    assertThat(evaluateMeasurement(9)).isTrue();
  }

  @Test
  void flagsSecondTransmissionsThatCannotBePaired() {
    for (int index = 0; index < 20; index++) {
      detector.evaluateChangeReport(new ChangeReport(index % 2 == 0 ? ON : OFF, 2, 2), false, 0);
    }
    for (int index = 0; index < 20; index++) {
      assertThat(evaluateReport(index % 2 == 0 ? ON : OFF, 1)).isEqualTo(Verdict.POSSIBLE_REPEAT);
    }
    assertThat(evaluateReport(ON, AlarmDetector.REPORT_DELAY_NANOS + 1)).isEqualTo(Verdict.NEW);
  }

  @Test
  void pairsAtMost16SecondTransmissions() {
    for (int index = 0; index < 20; index++) {
      detector.evaluateChangeReport(new ChangeReport(ON, 2, 2), false, 0);
    }
    for (int index = 0; index < 20; index++) {
      assertThat(evaluateReport(ON, 1))
          .isEqualTo(index < 16 ? Verdict.REPEAT : Verdict.POSSIBLE_REPEAT);
    }
  }

  /** The reports are those of the next test. */
  @Test
  @ExpectedFailure("tagged-report-repeats-alarm")
  void dropsSecondTransmissionThatFollowsNextChange() {
    detector.evaluateChangeReport(new ChangeReport(ON, 2, 2), false, 0);
    detector.evaluateChangeReport(new ChangeReport(OFF, 4, 4), false, 0);

    assertThat(evaluateReport(ON, TimeUnit.SECONDS.toNanos(1))).isEqualTo(Verdict.REPEAT);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 16})
  void raisesTaggedReturnToValueOfEarlierUntaggedReport(int seconds) {
    detector.evaluateChangeReport(new ChangeReport(ON, 2, 2), false, 0);
    detector.evaluateChangeReport(new ChangeReport(OFF, 4, 4), false, 0);

    assertThat(evaluateReport(ON, TimeUnit.SECONDS.toNanos(seconds)))
        .isEqualTo(Verdict.POSSIBLE_REPEAT);
  }

  private Verdict evaluateReport(PointUpdate update, long nowNanos) {
    return detector.evaluateChangeReport(new ChangeReport(update, 1, 2), false, nowNanos);
  }

  private boolean evaluateMeasurement(double value) {
    return detector.evaluatePolledValue(new PointUpdate(POINT, value).withType(PointType.FLOAT), 0);
  }
}
