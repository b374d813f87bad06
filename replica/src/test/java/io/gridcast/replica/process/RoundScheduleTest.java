package io.gridcast.replica.process;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RoundScheduleTest {
  private static final long SECOND = 1_000_000_000;

  private final RoundSchedule schedule = new RoundSchedule();

  @Test
  void pausesOnlyBetweenVotesAndTheNextEntryOfABusyShard() {
    for (long nowNanos = 0; nowNanos < SECOND; nowNanos += SECOND / 200) {
      schedule.countEntry(nowNanos);
      assertThat(schedule.finishRound(true, nowNanos)).isEqualTo(nowNanos);
    }
    for (long nowNanos = SECOND; nowNanos < 2 * SECOND; nowNanos += SECOND / 1000) {
      schedule.countEntry(nowNanos);
    }
    long busyNanos = 2 * SECOND;
    long pauseEndNanos = busyNanos + RoundSchedule.MAX_PAUSE_NANOS;
    assertThat(schedule.finishRound(false, busyNanos)).isEqualTo(busyNanos);
    assertThat(schedule.finishRound(true, busyNanos)).isEqualTo(pauseEndNanos);
    assertThat(schedule.finishRound(false, busyNanos + 1)).isEqualTo(pauseEndNanos);
    schedule.countEntry(busyNanos + 2);
    assertThat(schedule.finishRound(false, busyNanos + 2)).isEqualTo(busyNanos + 2);
    assertThat(schedule.finishRound(true, 9 * SECOND / 4)).isEqualTo(9 * SECOND / 4);
  }
}
