package io.gridcast.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LoadMeterTest {
  private static final long MILLISECOND = 1_000_000;

  private long coreWaitNanos;
  private final LoadMeter meter = new LoadMeter(() -> coreWaitNanos, 0);
  private long nowNanos;

  @Test
  void reportsLongWaitsAndRemembersThemForABoundedTime() {
    assertThat(takeSamples(20, 6)).containsOnly(false);
    assertThat(takeSamples(100, 30)).containsOnly(true);
    assertThat(takeSamples(17, 6)).endsWith(true, false);
  }

  @Test
  void congestionFactorRisesOnlyWhileRoundsTakeMostOfTheTime() {
    assertThat(runRounds(4)).isOne();
    assertThat(runRounds(7)).isEqualTo(32);
    assertThat(runRounds(4)).isOne();
  }

  @Test
  void waitForACoreCountsAsPartOfARound() {
    coreWaitNanos += 15 * MILLISECOND;
    meter.recordEvent(19 * MILLISECOND);
    meter.addApplyTime(MILLISECOND);

    assertThat(meter.finishRound(20 * MILLISECOND))
        .isEqualTo(
            new LoadMeter.Sample(
                20 * MILLISECOND, 5 * MILLISECOND, 15 * MILLISECOND, MILLISECOND, 1));
  }

  /** Starts a round every 10 ms for a second, and returns the congestion factor. */
  private int runRounds(long roundMillis) {
    for (int count = 0; count < 100; count++, nowNanos += 10 * MILLISECOND) {
      meter.recordEvent(nowNanos);
      meter.recordEvent(nowNanos + 3 * MILLISECOND);
      meter.finishRound(nowNanos + roundMillis * MILLISECOND);
    }
    return meter.getCongestionFactor();
  }

  private List<Boolean> takeSamples(int sampleCount, long waitMillis) {
    List<Boolean> samples = new ArrayList<>();
    while (samples.size() < sampleCount) {
      for (int round = 0; round < 10; round++) {
        meter.finishRound(nowNanos);
        coreWaitNanos += waitMillis * 1_000_000;
      }
      samples.add(meter.sampleSaturation());
    }
    return samples;
  }
}
