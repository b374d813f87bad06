package io.gridcast.replica.process;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RoundScheduleTest {
  private static final long SECOND = 1_000_000_000;

  private final RoundSchedule schedule = new RoundSchedule();

  @Test
  void spacesRoundsOnlyWhileTheShardIsBusy() {
    for (long nowNanos = 0; nowNanos < SECOND; nowNanos += SECOND / 200) {
      schedule.countEntry(nowNanos);
      assertThat(schedule.getNextRoundNanos(nowNanos)).isEqualTo(nowNanos);
    }
    for (long nowNanos = SECOND; nowNanos < 2 * SECOND; nowNanos += SECOND / 1000) {
      schedule.countEntry(nowNanos);
    }

    assertThat(schedule.getNextRoundNanos(2 * SECOND))
        .isEqualTo(2 * SECOND + RoundSchedule.BUSY_INTERVAL_NANOS);
    assertThat(schedule.getNextRoundNanos(9 * SECOND / 4)).isEqualTo(9 * SECOND / 4);
  }
}
