package io.gridcast.deployment.status;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiskAlarmsTest {
  @ParameterizedTest
  @CsvSource({
    "1500, 0, 150",
    "256000, 8, 2048",
    "1000000, 4096, 16384",
    "1000000, 8000000000000, 100000"
  })
  void thresholdCoversRebuildsWithinATenthOfTheFileSystem(
      long totalMib, long stateMib, long expectedMib) {
    assertThat(DiskAlarms.computeMinFreeBytes(totalMib << 20, stateMib << 20))
        .isEqualTo(expectedMib << 20);
  }
}
