package io.gridcast.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AdaptiveWindowTest {
  private static final long SLOW_MICROS = AdaptiveWindow.TARGET_LATENCY_MICROS + 1;

  private final AdaptiveWindow window = new AdaptiveWindow();

  private void answerMessages(int count, long sentMicros, long latencyMicros)
      throws InterruptedException {
    for (int index = 0; index < count; index++) {
      window.acquirePermit();
      window.releasePermit(sentMicros, sentMicros + latencyMicros);
    }
  }

  @Test
  void growsToItsLimitAndHalvesOncePerSlowRoundTrip() throws InterruptedException {
    answerMessages(10_000, 0, 1000);
    assertThat(window.getSize()).isEqualTo(AdaptiveWindow.MAX_SIZE);
    answerMessages(100, 0, SLOW_MICROS);
    assertThat(window.getSize()).isEqualTo(AdaptiveWindow.MAX_SIZE / 2);
    for (int round = 1; round < 20; round++) {
      answerMessages(1, round * SLOW_MICROS, SLOW_MICROS);
    }
    assertThat(window.getSize()).isEqualTo(AdaptiveWindow.MIN_SIZE);
  }
}
