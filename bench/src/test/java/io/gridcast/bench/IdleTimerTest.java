package io.gridcast.bench;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class IdleTimerTest {
  @Test
  void keepsTheLongestObservedTimeWithoutAnAction() {
    IdleTimer timer = new IdleTimer(100);
    timer.recordSample(0, 103);
    assertThat(timer.getMaxIdleMicros()).isEqualTo(3);

    timer.recordSample(1, 200);
    timer.recordSample(1, 207);
    timer.recordSample(2, 300);
    timer.recordSample(2, 301);
    assertThat(timer.getMaxIdleMicros()).isEqualTo(7);
  }
}
