package io.gridcast.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LoadMeterTest {
  private long coreWaitNanos;
  private final LoadMeter meter = new LoadMeter(() -> coreWaitNanos);

  @Test
  void reportsLongWaitsAndRemembersThemForABoundedTime() {
    assertThat(takeSamples(20, 6)).containsOnly(false);
    assertThat(takeSamples(100, 30)).containsOnly(true);
    assertThat(takeSamples(17, 6)).endsWith(true, false);
  }

  private List<Boolean> takeSamples(int sampleCount, long waitMillis) {
    List<Boolean> samples = new ArrayList<>();
    while (samples.size() < sampleCount) {
      for (int round = 0; round < 10; round++) {
        meter.countRound();
        coreWaitNanos += waitMillis * 1_000_000;
      }
      samples.add(meter.sampleSaturation());
    }
    return samples;
  }
}
