package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.simulator.fault.Fault;
import io.gridcast.simulator.fault.Faults;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.wormhole.admin.CellStatus;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.tools.Alarms;
import java.util.List;
import org.junit.jupiter.api.Test;

class DiskScenarioTest {
  @Test
  void cellRecoversWithoutSuspectsSoonAfterFullDisksHaveSpace() {
    Scenario scenario = new Scenario();
    scenario.sendMessages(50);
    long incarnation = scenario.getReplica(3).getIncarnation();
    List<Fault> fullDisks = Faults.ALL_HOSTS.stream().map(scenario.faults::fillDisk).toList();
    scenario.runTraffic(20, 30 * Nanos.SECOND);
    fullDisks.forEach(Fault::end);

    scenario.cell.runFor(15 * Nanos.SECOND);

    assertThat(scenario.getReplica(3).getIncarnation()).isGreaterThan(incarnation + 3);
    assertRecoveredWithoutSuspects(scenario);
  }

  @Test
  void cellRecoversSoonAfterFullDisksHaveEndedItsWormholes() {
    Scenario scenario = new Scenario();
    scenario.sendMessages(50);
    List<Fault> fullDisks =
        Faults.ALL_HOSTS.stream().map(scenario.faults::fillDiskAndReserve).toList();
    scenario.runTraffic(20, 30 * Nanos.SECOND);
    assertThat(scenario.cell.findCoordinator()).isEmpty();
    fullDisks.forEach(Fault::end);

    scenario.cell.runFor(15 * Nanos.SECOND);

    assertRecoveredWithoutSuspects(scenario);
  }

  private static void assertRecoveredWithoutSuspects(Scenario scenario) {
    CellStatus status = scenario.cell.getHost(0).getWormhole().orElseThrow().sampleStatus();
    assertThat(Alarms.listAlarms(status)).isEmpty();
    assertThat(status.shards().get(0).slots())
        .allMatch(
            slot ->
                slot.state() == Member.State.MEMBER
                    && slot.suspicion().isEmpty()
                    && slot.rebuildCount() == 0);
    scenario.waitForConvergence();
  }

  @Test
  void acknowledgedMessagesSurviveFailedSyncsAndThenAPowerFailure() {
    Scenario scenario = new Scenario();
    scenario.workload.setRate(200);
    scenario.cell.runFor(Nanos.SECOND);
    List<Fault> failures = Faults.ALL_HOSTS.stream().map(scenario.faults::failSyncs).toList();
    scenario.cell.runFor(15 * Nanos.MILLISECOND);
    failures.forEach(Fault::end);
    scenario.waitForConvergence();

    Faults.ALL_HOSTS.stream()
        .map(host -> scenario.faults.cutPower(host, 0))
        .toList()
        .forEach(Fault::end);

    scenario.sendMessages(50);
    scenario.waitForConvergence();
    assertThat(scenario.getReplica(3).getIncarnation()).isGreaterThan(2);
  }
}
