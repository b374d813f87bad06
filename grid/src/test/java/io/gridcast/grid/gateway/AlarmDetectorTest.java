package io.gridcast.grid.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointState;
import io.gridcast.grid.message.PointType;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.Quality;
import io.gridcast.grid.message.SwitchState;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AlarmDetectorTest {
  private static final PointId POINT = PointId.ofNumber(500);
  private static final PointUpdate OFF = new PointUpdate(POINT, SwitchState.OFF);
  private static final PointUpdate ON = new PointUpdate(POINT, SwitchState.ON);

  private final AlarmDetector detector = new AlarmDetector();

  @BeforeEach
  void addStoredPoint() {
    Quality quality = Quality.GOOD.withFlag(Quality.Flag.NOT_TOPICAL);
    detector.addStoredPoint(new PointState(POINT, OFF.value(), quality, 0, 0, 1));
  }

  @Test
  void raisesOneAlarmWhenInterrogationOvertakesBufferedReport() {
    assertThat(detector.evaluatePolledValue(OFF, 0)).isFalse();
    assertThat(detector.evaluatePolledValue(ON, 0)).isTrue();
    assertThat(detector.evaluateChangeReport(ON, 1)).isFalse();
    assertThat(detector.evaluateChangeReport(ON, 2)).isTrue();
  }

  @Test
  void raisesAlarmForEqualReportLongAfterInterrogation() {
    detector.evaluatePolledValue(ON, 0);
    assertThat(detector.evaluateChangeReport(ON, AlarmDetector.REPORT_DELAY_NANOS + 1)).isTrue();
  }

  @Test
  void raisesOneAlarmWhenBacklogDelaysReport() {
    detector.evaluatePolledValue(ON, 0);
    detector.addBacklog(AlarmDetector.REPORT_DELAY_NANOS);
    assertThat(detector.evaluateChangeReport(ON, AlarmDetector.REPORT_DELAY_NANOS + 1)).isFalse();
  }

  @Test
  void raisesAlarmForPolledMeasurementOnlyIfReportsMayHaveBeenMissed() {
    assertThat(evaluateMeasurement(5)).isTrue();
    assertThat(evaluateMeasurement(5.1)).isFalse();
    detector.recordDataLoss();
    assertThat(evaluateMeasurement(9)).isTrue();
  }

  private boolean evaluateMeasurement(double value) {
    return detector.evaluatePolledValue(new PointUpdate(POINT, value).withType(PointType.FLOAT), 0);
  }
}
