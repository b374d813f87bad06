package io.gridcast.base;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BootClockTest {
  private static final long SECOND = 1_000_000_000;

  private long monotonicNanos = 50 * SECOND;
  private long wallNanos = 1_800_000_000 * SECOND;
  private long uptimeNanos = 80 * SECOND;
  private int uptimeReadCount;
  private final BootClock clock =
      new BootClock(
          () -> monotonicNanos,
          () -> wallNanos,
          () -> {
            uptimeReadCount++;
            return uptimeNanos;
          });

  @Test
  void includesSuspensionsBeforeAndAfterItsCreation() {
    assertThat(clock.readNanos()).isEqualTo(80 * SECOND);

    wallNanos += 600 * SECOND;
    uptimeNanos += 600 * SECOND;

    assertThat(clock.readNanos()).isEqualTo(680 * SECOND);
  }

  @ParameterizedTest
  @ValueSource(longs = {-3600, 3600})
  void ignoresStepOfTheWallClock(long stepSeconds) {
    wallNanos += stepSeconds * SECOND;

    assertThat(clock.readNanos()).isEqualTo(80 * SECOND);
  }

  @Test
  void readsTheUptimeOnlyAfterAJump() {
    monotonicNanos += 5 * SECOND;
    wallNanos += 5 * SECOND;

    assertThat(clock.readNanos()).isEqualTo(85 * SECOND);
    assertThat(uptimeReadCount).isOne();
  }
}
