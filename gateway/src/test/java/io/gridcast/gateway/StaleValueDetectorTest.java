package io.gridcast.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.Quality;
import java.time.Instant;
import java.time.ZoneId;
import java.util.HashSet;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StaleValueDetectorTest {
  private final StaleValueDetector detector =
      new StaleValueDetector(ZoneId.of("Europe/Vienna"), new HashSet<>());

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
