package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.simulator.cluster.CellSettings;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;

/** A cell without faults under the CPU model, with one core for the 20 replicas of each host. */
class DeadlineScenarioTest {
  private static final int GROUP_COUNT = 20;
  private static final int NORMAL_RATE = 83 * GROUP_COUNT;

  private final Scenario scenario = new Scenario(CellSettings.DEFAULT.withShardCount(GROUP_COUNT));

  @Test
  void normalRateMeetsTheDeadline() {
    assertDeadlineAtRate(NORMAL_RATE);
  }

  @Test
  @ExpectedFailure("deadline-missed-under-load")
  void tenfoldRateInEveryGroupMeetsTheDeadline() {
    assertDeadlineAtRate(10 * NORMAL_RATE);
  }

  private void assertDeadlineAtRate(int messagesPerSecond) {
    scenario.cell.limitCpu(1, 0);

    scenario.runTraffic(messagesPerSecond, 2 * Nanos.SECOND);
    scenario.waitUntil("outcomes", scenario.workload::isIdle);

    long maxLatencyNanos = scenario.workload.getMaxLatencyNanos();
    assertThat(maxLatencyNanos)
        .as("maxLatencyNanos=" + maxLatencyNanos)
        .isLessThanOrEqualTo(Scenario.DEADLINE_NANOS);
    assertThat(scenario.workload.getFailureCount()).isZero();
  }
}
