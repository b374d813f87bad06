package io.gridcast.replica;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CongestionMeterTest {
  private static final long MILLISECOND = 1_000_000;

  private final CongestionMeter meter = new CongestionMeter(0);
  private long nowNanos;

  @Test
  void factorRisesOnlyWhileRoundsTakeMostOfTheTime() {
    assertThat(runRounds(4)).isOne();
    assertThat(runRounds(7)).isEqualTo(32);
    assertThat(runRounds(4)).isOne();
  }

  /** Starts a round every 10 ms for a second, and returns the factor. */
  private int runRounds(long roundMillis) {
    for (int count = 0; count < 100; count++, nowNanos += 10 * MILLISECOND) {
      meter.recordEvent(nowNanos);
      meter.recordEvent(nowNanos + 3 * MILLISECOND);
      meter.finishRound(nowNanos + roundMillis * MILLISECOND);
    }
    return meter.getFactor();
  }
}
