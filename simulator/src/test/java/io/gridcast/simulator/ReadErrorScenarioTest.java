package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.simulator.cluster.SimulatedHost;
import io.gridcast.simulator.fault.Fault;
import io.gridcast.simulator.fault.Faults;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.wormhole.api.Thresholds;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All hosts restart while the reads of some of their replicas' files fail. */
class ReadErrorScenarioTest {
  private final Scenario scenario = new Scenario();

  @ParameterizedTest
  @ValueSource(strings = {"batches-", "state-"})
  void groupReturnsWithinSecondsAfterTransientReadErrors(String namePrefix) {
    for (int count = 0; count < 2; count++) {
      long index = scenario.shard.getLog().getCheckpoint().index();
      scenario.workload.setRate(30);
      scenario.waitUntil(
          "a checkpoint", () -> scenario.shard.getLog().getCheckpoint().index() > index);
    }
    scenario.waitForConvergence();
    scenario.sendMessages(10);
    List<Fault> outages =
        Faults.ALL_HOSTS.stream().map(host -> scenario.faults.cutPower(host, 0)).toList();
    setUnreadable(namePrefix, true);
    outages.forEach(Fault::end);
    scenario.cell.runFor(10 * Nanos.SECOND);
    assertThat(countMembers()).as("memberCount during the errors").isZero();

    setUnreadable(namePrefix, false);
    scenario.cell.runFor(5 * Nanos.SECOND);

    assertThat(countMembers()).isEqualTo(Thresholds.SLOT_COUNT);
    scenario.sendMessages(10);
    scenario.waitForConvergence();
  }

  private void setUnreadable(String namePrefix, boolean isUnreadable) {
    for (SimulatedHost host : scenario.cell.getHosts()) {
      host.getReplicaDirectories(0)
          .forEach(directory -> directory.getFiles().setUnreadable(namePrefix, isUnreadable));
    }
  }

  private long countMembers() {
    return scenario.shard.getReplicas().stream().filter(scenario.shard::isMember).count();
  }
}
