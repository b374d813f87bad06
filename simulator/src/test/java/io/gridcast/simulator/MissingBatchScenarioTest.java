package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.simulator.cluster.ReplicaDirectory;
import io.gridcast.simulator.cluster.SimulatedHost;
import io.gridcast.simulator.fault.Fault;
import io.gridcast.simulator.fault.Faults;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.testing.ExpectedFailure;
import io.gridcast.wormhole.api.Thresholds;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The operator recovers a cell whose log names batches that no replica directory holds. */
class MissingBatchScenarioTest {
  private static final List<Integer> INTACT_HOSTS = List.of(0, 1, 2);

  private final Scenario scenario = new Scenario();

  @Test
  void forcedStartFromThreeCurrentDisksRestoresTheGroup() {
    scenario.sendMessages(50);
    scenario.waitForConvergence();

    forceStartFromThreeDisks();

    assertGroupHasQuorum();
  }

  @Test
  @ExpectedFailure("forced-start-missing-batch")
  void forcedStartFromThreeDisksThatLackTheLastBatchesRestoresTheGroup() {
    scenario.sendMessages(50);
    scenario.waitForConvergence();
    INTACT_HOSTS.forEach(slot -> scenario.faults.pauseReplica(0, slot));
    scenario.sendMessages(10);
    scenario.cell.runFor(100 * Nanos.MILLISECOND);

    forceStartFromThreeDisks();

    assertGroupHasQuorum();
  }

  @Test
  void restoreOfAtomicBackupsRestoresTheGroup() {
    scenario.sendMessages(50);
    scenario.waitForConvergence();
    Faults.ALL_HOSTS.forEach(scenario.faults::saveBackup);

    restoreAllBackups();

    assertGroupHasQuorum();
  }

  /** An archiver reads {@code replicas/} before {@code wormhole/}, while the group commits. */
  @Test
  @ExpectedFailure("restore-hot-backup")
  void restoreOfBackupsOfRunningHostsRestoresTheGroup() {
    scenario.sendMessages(50);
    scenario.waitForConvergence();
    for (SimulatedHost host : scenario.cell.getHosts()) {
      host.getReplicaDirectories(0).forEach(ReplicaDirectory::saveBackup);
    }
    scenario.sendMessages(10);
    scenario.waitForConvergence();
    scenario.cell.getHosts().forEach(SimulatedHost::saveWormholeBackup);

    restoreAllBackups();

    assertGroupHasQuorum();
  }

  private void forceStartFromThreeDisks() {
    List<Fault> outages = cutPowerOfAllHosts();
    Faults.exclude(Faults.ALL_HOSTS, INTACT_HOSTS)
        .forEach(host -> scenario.faults.loseHostDisk(host, false));
    outages.forEach(Fault::end);
    scenario.cell.runFor(5 * Nanos.SECOND);
    scenario.faults.forceColdStart(0);
  }

  private void restoreAllBackups() {
    List<Fault> outages = cutPowerOfAllHosts();
    Faults.ALL_HOSTS.forEach(host -> scenario.faults.loseHostDisk(host, true));
    outages.forEach(Fault::end);
  }

  private List<Fault> cutPowerOfAllHosts() {
    return Faults.ALL_HOSTS.stream().map(host -> scenario.faults.cutPower(host, 0)).toList();
  }

  private void assertGroupHasQuorum() {
    scenario.cell.runFor(60 * Nanos.SECOND);
    if (scenario.cell.findCoordinator().isEmpty()) {
      // An AssertionError would count as the expected failure.
      throw new IllegalStateException("no coordinator" + scenario.cell.describeState());
    }
    assertThat(scenario.group.getReplicas().stream().filter(scenario.group::isMember).count())
        .as(() -> "memberCount after 60 s" + scenario.cell.describeState())
        .isGreaterThanOrEqualTo(Thresholds.QUORUM);
  }
}
