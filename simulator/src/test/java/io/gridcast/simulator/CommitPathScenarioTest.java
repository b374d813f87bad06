package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.simulator.cluster.CellSettings;
import io.gridcast.simulator.cluster.SimulatedHost;
import io.gridcast.simulator.fault.Fault;
import io.gridcast.simulator.fault.Faults;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.simulator.runtime.NetworkConditions;
import io.gridcast.wormhole.admin.LogStatus;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CommitPathScenarioTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void deposedCoordinatorWithUncommittedRecordsCatchesUpAtOnce(long seed) {
    Scenario scenario = new Scenario(CellSettings.DEFAULT, seed);
    int host = scenario.cell.findCoordinator().orElseThrow().getIndex();
    NetworkConditions network = scenario.environment.getControlChannel().getConditions();
    Faults.ALL_HOSTS.forEach(other -> network.changeBlockCount(host, other, 1));
    scenario.runTraffic(200, 20 * Nanos.MILLISECOND);
    Faults.ALL_HOSTS.forEach(other -> network.changeBlockCount(other, host, 1));
    scenario.runTraffic(200, 600 * Nanos.MILLISECOND);
    long commitIndex = getLogStatus(scenario, (host + 1) % 7).commitIndex();

    Faults.ALL_HOSTS.forEach(other -> network.changeBlockCount(host, other, -1));
    Faults.ALL_HOSTS.forEach(other -> network.changeBlockCount(other, host, -1));
    scenario.runTraffic(200, 100 * Nanos.MILLISECOND);

    assertThat(getLogStatus(scenario, host).commitIndex()).isGreaterThan(commitIndex);
    assertThat(scenario.getCoverage("LOG_TRUNCATED")).isPositive();
    scenario.waitForConvergence();
  }

  /** The log copy's write survives alone, and followers commit by themselves. */
  @Test
  void powerFailuresDuringTheLogsSyncsBetweenSitesNeedNoOperator() {
    Scenario scenario = new Scenario(CellSettings.DEFAULT.withRoundTripMillis(10));
    scenario.cell.getHosts().forEach(host -> host.delayLogSyncs(20 * Nanos.MILLISECOND));
    scenario.cell.getHosts().forEach(SimulatedHost::keepUnsyncedLogCopy);
    for (int round = 0; round < 12; round++) {
      scenario.runTraffic(200, (500 + 3L * round) * Nanos.MILLISECOND);
      Faults.ALL_HOSTS.stream()
          .map(host -> scenario.faults.cutPower(host, 0))
          .toList()
          .forEach(Fault::end);
      scenario.sendMessages(5);
      scenario.waitForConvergence();
    }

    assertThat(scenario.getCoverage("COLD_START_ALL_HOSTS")).isEqualTo(13);
    assertThat(scenario.getCoverage("HISTORY_CHANGE")).isZero();
  }

  private static LogStatus getLogStatus(Scenario scenario, int host) {
    return scenario.cell.getHost(host).getWormhole().orElseThrow().sampleStatus().log();
  }
}
