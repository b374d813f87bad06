package io.gridcast.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.client.internal.lease.Lease;
import io.gridcast.simulator.cluster.CellSettings;
import io.gridcast.simulator.cluster.SimulatedClient;
import io.gridcast.simulator.cluster.SimulatedReplica;
import io.gridcast.simulator.fault.Fault;
import io.gridcast.simulator.fault.Faults;
import io.gridcast.simulator.runtime.Nanos;
import io.gridcast.wormhole.api.Fork;
import io.gridcast.wormhole.api.WormholeNotice;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PowerFailureScenarioTest {
  /** Four replicas outlive the cold start, and the clients keep their links to them until then. */
  @Test
  void clientsFollowAQuorumThatOutlivesAColdStartToItsBranch() {
    Scenario running = new Scenario();
    running.sendMessages(20);
    List<SimulatedReplica> survivors = IntStream.range(0, 4).mapToObj(running::getReplica).toList();
    Lease lease = running.workload.getClients().get(0).getCore().getLease();
    long branchId = lease.getShardBranchId();
    Fault partition = running.faults.partitionControlChannel(List.of(0));
    List<Fault> outages = IntStream.range(4, 7).mapToObj(running.faults::killWormhole).toList();
    running.cell.runFor(Nanos.SECOND);
    outages.forEach(Fault::end);

    running.waitUntil("the branch", () -> lease.getShardBranchId() != branchId);
    partition.end();
    running.waitUntil("the origin", () -> lease.findOrigin() != null);
    running.sendMessages(20);
    running.waitForConvergence();

    assertThat(survivors.subList(1, 4)).allMatch(running.shard::isMember);
    assertThat(lease.getHistoryCount()).isEqualTo(1);
    assertThat(lease.getGroupLog().getLastEntry().commitBranchId())
        .isEqualTo(lease.getShardBranchId());
  }

  @Test
  void clientCountsNoMemberThatHasLeftTheBranchOfItsLease() {
    Scenario scenario = new Scenario();
    scenario.sendMessages(20);
    List<SimulatedClient> clients = scenario.workload.getClients();
    IntSupplier resultCount =
        () -> clients.stream().mapToInt(SimulatedClient::getResultCount).sum();
    int initialCount = resultCount.getAsInt();

    announceBranch(scenario, Fork.createRandom(0, 1).id());
    scenario.runTraffic(100, 2 * Nanos.SECOND);
    assertThat(resultCount.getAsInt()).isEqualTo(initialCount);

    announceBranch(scenario, Fork.ROOT_ID);
    scenario.waitUntil("results", () -> resultCount.getAsInt() > initialCount);
  }

  private static void announceBranch(Scenario scenario, long branchId) {
    for (int slot = 0; slot < 5; slot++) {
      scenario.getReplica(slot).injectNotice(new WormholeNotice.BranchBegun(branchId));
    }
    scenario.cell.runFor(100 * Nanos.MILLISECOND);
  }

  @Test
  void acknowledgedMessagesSurvivePowerFailureOfAllHostsWithTwoEmptyDisks() {
    Scenario scenario = new Scenario();
    scenario.runTraffic(200, 1500 * Nanos.MILLISECOND);
    List<Fault> outages = cutPower(scenario, Faults.ALL_HOSTS);
    List.of(0, 1).forEach(host -> scenario.faults.loseHostDisk(host, false));
    outages.forEach(Fault::end);

    scenario.sendMessages(50);
    scenario.waitForConvergence();

    assertThat(scenario.getCoverage("COLD_START_WITH_EMPTY_DISKS")).isOne();
  }

  @Test
  void acknowledgedMessagesSurvivePowerFailuresWhileVotesWaitForSlowSyncs() {
    Scenario scenario = new Scenario(CellSettings.DEFAULT.withShardCount(2));
    scenario
        .cell
        .getHosts()
        .forEach(host -> host.getDevice().changeExtraSyncDelay(20 * Nanos.MILLISECOND));

    for (int round = 0; round < 4; round++) {
      scenario.runTraffic(200, (300 + 5L * round) * Nanos.MILLISECOND);
      cutPower(scenario, Faults.ALL_HOSTS).forEach(Fault::end);
      scenario.sendMessages(10);
      scenario.waitForConvergence();
    }

    assertThat(scenario.getCoverage("HISTORY_CHANGE")).isZero();
  }

  @Test
  void failedSyncReleasesNoVote() {
    Scenario scenario = new Scenario();
    scenario.sendMessages(5);
    scenario.cell.getHosts().forEach(host -> host.getDevice().changeSyncFaultCount(1));

    int entryCount = scenario.shard.getLog().getEntries().size();
    scenario.runTraffic(200, 200 * Nanos.MILLISECOND);
    assertThat(scenario.shard.getLog().getEntries()).hasSize(entryCount);
    scenario.cell.getHosts().forEach(host -> host.getDevice().changeSyncFaultCount(-1));
    cutPower(scenario, Faults.ALL_HOSTS).forEach(Fault::end);
    scenario.sendMessages(10);
    scenario.waitForConvergence();
  }

  @Test
  void sixHostsStartAfterTheTimeoutAlthoughTwoDisksAreStale() {
    Scenario scenario = new Scenario();
    List.of(1, 2).forEach(scenario.faults::saveBackup);
    scenario.runTraffic(200, 1500 * Nanos.MILLISECOND);
    List<Fault> outages = cutPower(scenario, Faults.ALL_HOSTS);
    List.of(1, 2).forEach(host -> scenario.faults.loseHostDisk(host, true));
    outages.subList(1, 7).forEach(Fault::end);

    scenario.sendMessages(50);
    outages.get(0).end();
    scenario.waitForConvergence();

    assertThat(scenario.getCoverage("COLD_START_SIX_HOSTS")).isOne();
  }

  @Test
  void fiveHostsStartOnlyOnAnOperatorsCommand() {
    Scenario scenario = new Scenario();
    scenario.sendMessages(50);
    List<Fault> outages = cutPower(scenario, Faults.ALL_HOSTS);
    int entryCount = scenario.shard.getLog().getEntries().size();
    outages.subList(0, 5).forEach(Fault::end);
    scenario.cell.runFor(10 * Nanos.SECOND);
    assertThat(scenario.shard.getLog().getEntries()).hasSize(entryCount);

    scenario.faults.forceColdStart(0);
    scenario.sendMessages(50);
    outages.subList(5, 7).forEach(Fault::end);
    scenario.waitForConvergence();

    assertThat(scenario.getCoverage("COLD_START_FORCED")).isOne();
  }

  @Test
  void hostWithRolledBackDiskCompletesNoQuorumThatMissedACommit() {
    Scenario scenario = new Scenario();
    scenario.faults.saveBackup(3);
    Fault firstPartition = scenario.faults.partitionControlChannel(List.of(4, 5, 6));
    scenario.sendMessages(50);
    int entryCount = scenario.shard.getLog().getEntries().size();

    Fault outage = scenario.faults.cutPower(3, 0);
    scenario.faults.loseHostDisk(3, true);
    Fault secondPartition = scenario.faults.partitionControlChannel(List.of(0, 1, 2));
    firstPartition.end();
    outage.end();
    scenario.runTraffic(20, 5 * Nanos.SECOND);

    assertThat(scenario.shard.getLog().getEntries()).hasSize(entryCount);
    secondPartition.end();
    scenario.waitForConvergence();
  }

  @Test
  void hostThatGetsASecondSnapshotWhileItWritesTheFirstBecomesAVoter() {
    Scenario scenario = new Scenario();
    int host = (scenario.cell.findCoordinator().orElseThrow().getIndex() + 1) % 7;
    Fault outage = scenario.faults.cutPower(host, 0);
    scenario.runTraffic(200, 8 * Nanos.SECOND);
    outage.end();
    scenario.cell.runFor(Nanos.MICROSECOND);
    Fault slowWrite = scenario.faults.slowDisk(host, 10 * Nanos.SECOND);
    scenario.cell.runFor(500 * Nanos.MILLISECOND);
    slowWrite.end();

    // The coordinator gives the first snapshot up, and then sends a newer one.
    Fault partition = scenario.faults.partitionControlChannel(List.of(host));
    scenario.runTraffic(200, 3500 * Nanos.MILLISECOND);
    partition.end();

    scenario.waitUntil("a voter", scenario.cell.getHost(host)::isVoter);
    assertThat(scenario.getCoverage("SNAPSHOT_INSTALLED")).isGreaterThanOrEqualTo(2);
  }

  private static List<Fault> cutPower(Scenario scenario, List<Integer> hosts) {
    return hosts.stream().map(host -> scenario.faults.cutPower(host, 0)).toList();
  }
}
