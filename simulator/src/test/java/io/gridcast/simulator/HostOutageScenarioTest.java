package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.simulator.cluster.CellSettings;
import io.gridcast.simulator.fault.Fault;
import io.gridcast.simulator.runtime.Nanos;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** One host fails or slows down under load, and no client notices. */
class HostOutageScenarioTest {
  enum Outage {
    SHORT_PAUSE,
    PAUSE,
    PARTITION,
    POWER_LOSS,
    POWER_AND_DISK_LOSS
  }

  private static final CellSettings SETTINGS = CellSettings.DEFAULT.withShardCount(2);
  private static final int START_TIME_COUNT = 16;

  private final Scenario scenario = new Scenario(SETTINGS);

  /** The host is the coordinator at its first outage, and a follower at its second. */
  @ParameterizedTest
  @EnumSource
  void outageAndReturnOfHostTakeLessThanHalfOfDeadline(Outage outage) {
    int host = getCoordinatorHost();
    for (int round = 0; round < 2; round++) {
      scenario.runTraffic(100, Nanos.SECOND / 2);
      List<Fault> faults = beginOutage(outage, host);
      scenario.runTraffic(100, (outage == Outage.SHORT_PAUSE ? 1 : 4) * Nanos.SECOND);
      faults.forEach(Fault::end);
      scenario.runTraffic(100, 3 * Nanos.SECOND);
    }
    scenario.waitForConvergence();

    assertThat(scenario.workload.getMaxLatencyNanos()).isLessThan(Scenario.DEADLINE_NANOS / 2);
  }

  @Test
  void coordinatorWithStolenCpuHandsOver() {
    int host = getCoordinatorHost();
    scenario.cell.limitCpu(1, 0);
    scenario.runTraffic(100, 2 * Nanos.SECOND);
    scenario.environment.getMachine(host).getCpu().setStolenShare(0.99);

    scenario.runTraffic(100, 2 * Nanos.SECOND);

    assertThat(getCoordinatorHost()).isNotEqualTo(host).isNotNegative();
    scenario.assertTimely();
  }

  /** Until round trips have been measured, a sudden slowdown looks like a crash. */
  @ParameterizedTest
  @MethodSource("listStartTimeIndexes")
  void overloadOfAllHostsProvokesNoElection(int startTimeIndex) {
    scenario.cell.runFor(startTimeIndex * 7L * Nanos.MILLISECOND);
    long initialCount = scenario.getCoverage("ELECTION_WON");
    scenario.cell.limitCpu(1, 0.98);

    scenario.runTraffic(1000, 10 * Nanos.SECOND);

    assertThat(scenario.workload.getMaxLatencyNanos()).isGreaterThan(Scenario.DEADLINE_NANOS);
    assertThat(scenario.getCoverage("HANDOVER_WON")).isLessThanOrEqualTo(1);
    assertThat(scenario.getCoverage("ELECTION_WON")).isEqualTo(initialCount);
  }

  private static IntStream listStartTimeIndexes() {
    return IntStream.range(0, START_TIME_COUNT);
  }

  private int getCoordinatorHost() {
    return scenario.getStatus().log().coordinatorHost();
  }

  private List<Fault> beginOutage(Outage outage, int host) {
    return switch (outage) {
      case SHORT_PAUSE, PAUSE -> List.of(scenario.faults.pauseHost(host));
      case PARTITION ->
          List.of(
              scenario.faults.partitionLinks(List.of(host)),
              scenario.faults.partitionControlChannel(List.of(host)));
      case POWER_LOSS -> List.of(scenario.faults.cutPower(host, 0.5));
      case POWER_AND_DISK_LOSS -> {
        Fault powerLoss = scenario.faults.cutPower(host, 0);
        scenario.faults.loseHostDisk(host, false);
        yield List.of(powerLoss);
      }
    };
  }
}
