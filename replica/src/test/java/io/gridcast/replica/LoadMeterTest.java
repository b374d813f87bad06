package io.gridcast.replica;

import static io.gridcast.protocol.ReplicaFrame.LoadReport.OVERLOAD_LEVEL;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LoadMeterTest {
  private long coreWaitNanos;
  private final LoadMeter meter = new LoadMeter(() -> coreWaitNanos);

  @Test
  void busyHostWithRepeatedStormsIsNotOverloaded() {
    for (int count = 0; count < 3; count++) {
      assertThat(sampleLevels(20, 6)).doesNotContain(OVERLOAD_LEVEL);
      assertThat(sampleLevels(13, 60)).doesNotContain(OVERLOAD_LEVEL);
    }
  }

  @Test
  void reportsSustainedSaturationAndRecoversGradually() {
    assertThat(sampleLevels(16, 30)).endsWith(OVERLOAD_LEVEL);
    assertThat(sampleLevels(20, 0)).containsSubsequence(4, 3, 2, 1).endsWith(0);
  }

  @Test
  void hostThatStaysBusyAfterAnOverloadReturnsToLevelZero() {
    sampleLevels(16, 30);
    assertThat(sampleLevels(290, 1)).doesNotContain(0);
    assertThat(sampleLevels(60, 1)).endsWith(0);
  }

  private List<Integer> sampleLevels(int sampleCount, long waitMillis) {
    List<Integer> levels = new ArrayList<>();
    while (levels.size() < sampleCount) {
      for (int round = 0; round < 10; round++) {
        meter.countRound();
        coreWaitNanos += waitMillis * 1_000_000;
      }
      levels.add(meter.sampleLevel());
    }
    return levels;
  }
}
