package io.gridcast.replica.clients;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class OverloadControllerTest {
  private final OverloadController controller = new OverloadController();

  @Test
  void lastingOverloadRaisesTheIntervalAndItsEndRemovesIt() {
    assertThat(runSamples(9, 10, 0.8)).containsExactly(0, 0, 0, 100, 150, 225, 337, 500, 500);
    assertThat(runSamples(9, 0, 0.8)).startsWith(400, 320).endsWith(0);
  }

  @Test
  void repeatedShortStallsStartNoBackoff() {
    for (int count = 0; count < 5; count++) {
      assertThat(runSamples(3, 100, 0.8)).containsOnly(0);
      assertThat(runSamples(3, 0, 0.8)).containsOnly(0);
    }
  }

  @Test
  void slowCommandsWithSpareCpuStartNoBackoffAndKeepNone() {
    assertThat(runSamples(20, 100, 0.3)).containsOnly(0);
    runSamples(9, 100, 0.8);
    assertThat(runSamples(9, 100, 0.1)).endsWith(0);
  }

  private int[] runSamples(int sampleCount, int slowPercent, double cpuDemand) {
    int[] intervalMillis = new int[sampleCount];
    for (int index = 0; index < sampleCount; index++) {
      for (int command = 0; command < 100; command++) {
        controller.recordCommand(TimeUnit.MILLISECONDS.toNanos(command < slowPercent ? 150 : 20));
      }
      intervalMillis[index] = controller.finishSample(cpuDemand);
    }
    return intervalMillis;
  }
}
