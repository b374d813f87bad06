package io.gridcast.grid.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.Quality;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StaleValueDetectorTest {
  private final StaleValueDetector detector = new StaleValueDetector();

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

  @Test
  void ambiguousTimeDoesNotOutdateLaterReport() {
    detector.recordReportTime(
        new PointUpdate(PointId.ofNumber(7), 1)
            .withSourceTime(TimeUnit.SECONDS.toMicros(9000))
            .withQuality(Quality.GOOD.withFlag(Quality.Flag.AMBIGUOUS_TIME)),
        0);
    assertThat(isOutdated(7, 7800, 0)).isFalse();
  }

  private boolean isOutdated(int address, long tagSeconds, long arrivalSeconds) {
    PointUpdate update =
        new PointUpdate(PointId.ofNumber(address), 1)
            .withSourceTime(TimeUnit.SECONDS.toMicros(tagSeconds));
    return detector.recordReportTime(update, TimeUnit.SECONDS.toNanos(arrivalSeconds));
  }
}
