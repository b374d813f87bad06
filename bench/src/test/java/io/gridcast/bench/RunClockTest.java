package io.gridcast.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.bench.result.LatencyHistogram;
import org.junit.jupiter.api.Test;

class RunClockTest {
  @Test
  void clocksOfOneProcessAgreeExactly() {
    RunClock first = new RunClock(0);
    for (int count = 0; count < 10_000; count++) {
      RunClock second = new RunClock(count);
      long beforeMicros = first.getMicros();
      assertThat(second.getMicros() + count).isBetween(beforeMicros, first.getMicros());
    }
  }

  @Test
  void negativeLatencyFailsTheRun() {
    assertThatThrownBy(() -> new LatencyHistogram().recordMicros(-1))
        .hasMessageContaining("negative");
  }
}
