package io.gridcast.grid.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.grid.iec104.Asdu;
import io.gridcast.grid.iec104.MalformedAsduException;
import io.gridcast.grid.iec104.MonitorType;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.Quality;
import io.gridcast.testing.ExpectedFailure;
import java.time.Instant;
import java.time.ZoneId;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StaleValueDetectorTest {
  private final StaleValueDetector detector = new StaleValueDetector(ZoneId.of("Europe/Vienna"));

  @BeforeEach
  void recordReportsAndOneOutdatedReport() {
    for (int address = 0; address < 3; address++) {
      assertThat(isOutdated(address, 7200, 0)).isFalse();
    }
    assertThat(isOutdated(0, 3600, 0)).isTrue();
  }

  @Test
  void acceptsReportsOfClockThatWasSetBack() {
    assertThat(isOutdated(1, 3602, 2)).isFalse();
    assertThat(isOutdated(2, 3660, 60)).isFalse();
    assertThat(isOutdated(2, 3659, 60)).as("precedes a report of the new clock").isTrue();
  }

  @Test
  void flagsReplayThatContinuesAfterInterrogation() {
    assertThat(isOutdated(1, 3600, 0)).isTrue();
    assertThat(isOutdated(2, 3601, 5)).isTrue();
    assertThat(isOutdated(0, 3602, 5)).isTrue();
  }

  /** On 30 March, the source time of an ambiguous tag is the later of its two readings. */
  @Test
  void ambiguousTimeDoesNotOutdateLaterReport() {
    long seconds = Instant.parse("2026-03-30T12:00:00Z").getEpochSecond();
    assertThat(isAmbiguousTimeOutdated(seconds + 1200)).isFalse();
    assertThat(isOutdated(7, seconds, 0)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "2026-07-01T12:00:00Z, -180, true",
    "2026-07-01T12:00:00Z, -40, true",
    "2026-07-01T12:00:00Z, 10, false",
    "2026-03-30T12:00:00Z, 20, true",
    "2026-03-30T12:00:00Z, 70, false"
  })
  void ambiguousTimeIsOutdatedIfEitherReadingIs(Instant last, int minutes, boolean expected) {
    assertThat(isOutdated(7, last.getEpochSecond(), 0)).isFalse();
    assertThat(isAmbiguousTimeOutdated(last.getEpochSecond() + 60L * minutes)).isEqualTo(expected);
  }

  /** 02:50 with the summer-time bit is 00:50Z, and 02:10 without it is 01:10Z. */
  @Test
  @ExpectedFailure("repeated-hour-outdates-new-trip")
  void acceptsLaterReportInRepeatedHour() throws MalformedAsduException {
    detector.recordReportTime(decodeRepeatedHourReport(50, true), 0);
    PointUpdate trip = decodeRepeatedHourReport(10, false);
    assertThat(detector.recordReportTime(trip, TimeUnit.MINUTES.toNanos(20))).isFalse();
  }

  /** The date, 26 October 2025, is in the past, so the result is independent of the clock. */
  private static PointUpdate decodeRepeatedHourReport(int minute, boolean isSummerTime)
      throws MalformedAsduException {
    byte[] object = {7, 0, 0, 1, 0, 0, (byte) minute, (byte) (isSummerTime ? 0x82 : 2), 26, 10, 25};
    return MonitorType.SINGLE_POINT
        .decodeObjects(
            new Asdu(30, 1, Asdu.CAUSE_SPONTANEOUS, 1, object), ZoneId.of("Europe/Vienna"))
        .get(0)
        .update();
  }

  private boolean isAmbiguousTimeOutdated(long tagSeconds) {
    return detector.recordReportTime(
        new PointUpdate(PointId.ofNumber(7), 1)
            .withSourceTime(TimeUnit.SECONDS.toMicros(tagSeconds))
            .withQuality(Quality.GOOD.withFlag(Quality.Flag.AMBIGUOUS_TIME)),
        0);
  }

  private boolean isOutdated(int address, long tagSeconds, long arrivalSeconds) {
    PointUpdate update =
        new PointUpdate(PointId.ofNumber(address), 1)
            .withSourceTime(TimeUnit.SECONDS.toMicros(tagSeconds));
    return detector.recordReportTime(update, TimeUnit.SECONDS.toNanos(arrivalSeconds));
  }
}
