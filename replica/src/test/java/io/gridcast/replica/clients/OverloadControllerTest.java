package io.gridcast.replica.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.testing.ExpectedFailure;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;

class OverloadControllerTest {
  private static final int CONSOLE_COUNT = 5;

  private final OverloadController controller = new OverloadController();
  private int groupCount = 12;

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

  @Test
  void slowCommandsOfOneConsoleStartNoBackoffAndKeepNone() {
    assertNoBackoff(command -> command % CONSOLE_COUNT == 0);
  }

  @Test
  void slowCommandsOfOneGroupStartNoBackoffAndKeepNone() {
    assertNoBackoff(command -> command % groupCount == 0);
  }

  /** Console 0 delays its commands in group 0, and console 1 in group 1. */
  @Test
  @ExpectedFailure("two-consoles-start-backoff")
  void slowCommandsOfTwoConsolesInTwoGroupsStartNoBackoff() {
    groupCount = CONSOLE_COUNT;

    assertNoBackoff(command -> command % CONSOLE_COUNT < 2);
  }

  @Test
  void shardOfOneGroupBacksOff() {
    groupCount = 1;

    assertThat(runSamples(9, 10, 0.8)).endsWith(500);
  }

  private void assertNoBackoff(IntPredicate isSlow) {
    assertThat(runSamples(20, isSlow, 0.8)).containsOnly(0);
    assertThat(runSamples(9, 100, 0.8)).endsWith(500);
    assertThat(runSamples(9, isSlow, 0.8)).endsWith(0);
  }

  private int[] runSamples(int sampleCount, int slowPercent, double cpuDemand) {
    return runSamples(sampleCount, command -> command < slowPercent, cpuDemand);
  }

  private int[] runSamples(int sampleCount, IntPredicate isSlow, double cpuDemand) {
    int[] intervalMillis = new int[sampleCount];
    for (int index = 0; index < sampleCount; index++) {
      for (int command = 0; command < 100; command++) {
        controller.recordCommand(
            command % groupCount,
            ClientId.ofConsole(command % CONSOLE_COUNT),
            TimeUnit.MILLISECONDS.toNanos(isSlow.test(command) ? 150 : 20));
      }
      intervalMillis[index] = controller.finishSample(cpuDemand, groupCount);
    }
    return intervalMillis;
  }
}
