package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.simulator.cluster.SimulatedHost;
import io.gridcast.simulator.fault.Fault;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.wormhole.api.Thresholds;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BootRecordScenarioTest {
  /**
   * The coordinator reaches 2 voters and the restarted host, which may have forgotten a promise.
   */
  @Test
  void restartedHostCannotCommitItsOwnBootRecord() {
    Scenario scenario = new Scenario();
    scenario.sendMessages(10);
    int coordinator = scenario.cell.findCoordinator().orElseThrow().getIndex();
    List<Integer> followers =
        IntStream.range(1, Thresholds.SLOT_COUNT)
            .mapToObj(offset -> (coordinator + offset) % Thresholds.SLOT_COUNT)
            .toList();
    SimulatedHost restarted = scenario.cell.getHost(followers.get(0));

    Fault partition = scenario.faults.partitionControlChannel(followers.subList(3, 6));
    scenario.faults.killWormhole(restarted.getIndex()).end();

    assertThat(scenario.cell.runUntil(restarted::isVoter, 5 * Nanos.SECOND))
        .as("a voter before its boot record commits")
        .isFalse();
    partition.end();
    scenario.waitUntil("a voter", restarted::isVoter);
    scenario.waitForConvergence();
  }
}
