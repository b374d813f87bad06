package io.gridcast.wormhole.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.gridcast.wormhole.ReplicaLaunch;
import io.gridcast.wormhole.config.ReplicaEndpoint;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Host 6 boots with a pending wipe of endpoint 1, whose directory exists. */
class WipeDeferralTest {
  private final SimulatedCell cell = SimulatedCell.startCell(1, 1, 0);
  private final SimulatedHost host = cell.hosts.get(6);
  private final List<SimulatedHost> otherHosts = cell.hosts.subList(0, 6);

  WipeDeferralTest() {
    cell.getCoordinator().core.getOrders().orderRebuild(0, 6, false);
    cell.waitUntil(1000, () -> host.launches.size() == 2);
    host.crash();
    host.launches.clear();
    cell.runFor(500);
  }

  @Test
  void wipesAtOnceIfTheShardHasAQuorum() {
    cell.startAllHosts();

    assertThat(host.launches).singleElement().matches(ReplicaLaunch::wipesDirectory);
  }

  @Test
  void wipesOnceTheOtherSlotsHaveAQuorum() {
    host.onReplicaStarted = replica -> replica.reportsSyncs = replica.launch.wipesDirectory();
    otherHosts.forEach(SimulatedHost::crash);

    cell.startAllHosts();

    assertThat(host.launches)
        .extracting(ReplicaLaunch::endpoint, ReplicaLaunch::wipesDirectory)
        .containsExactly(tuple(1, false), tuple(1, true));
  }

  @Test
  void rebuildsOnTheOtherEndpointIfTheQuorumNeedsTheSlot() {
    restartCellWithStalledHosts(3);

    cell.runFor(3000);

    assertThat(cell.getShard(0).view().isMember(6)).isTrue();
    assertThat(host.launches)
        .extracting(ReplicaLaunch::endpoint, ReplicaLaunch::wipesDirectory)
        .containsExactly(tuple(1, false), tuple(0, true));
  }

  @Test
  void wipeStaysPendingThroughAJoinAndARestart() {
    host.onReplicaStarted = replica -> replica.reportsSyncs = replica.launch.wipesDirectory();
    restartCellWithStalledHosts(6);
    cell.runFor(2000);
    assertThat(cell.getShard(0).view().listJoiners()).hasSize(7);
    cell.hosts.forEach(SimulatedHost::crash);
    otherHosts.forEach(other -> other.onReplicaStarted = replica -> {});

    cell.startAllHosts();

    assertThat(host.launches)
        .extracting(ReplicaLaunch::wipesDirectory)
        .containsExactly(false, false, true);
  }

  @Test
  void fullDiskDoesNotEraseTheSlotsLastDirectory() {
    host.directories.remove(new ReplicaEndpoint(0, 0));
    host.onReplicaStarted = replica -> replica.reportsSyncs = false;
    restartCellWithStalledHosts(6);
    cell.runFor(2000);

    host.freeBytes = 0;
    host.core.onReplicaExited(0, cell.getReplica(0, 6).launch.incarnation());
    cell.runFor(2000);

    assertThat(host.hasDirectory(0, 1)).isTrue();
    assertThat(host.launches).hasSize(2).noneMatch(ReplicaLaunch::wipesDirectory);
  }

  @Test
  void fullDiskErasesNeitherDirectoryUntilTheShardHasAQuorum() {
    host.onReplicaStarted = replica -> replica.reportsSyncs = false;
    restartCellWithStalledHosts(6);
    cell.runFor(2000);

    host.freeBytes = 0;
    host.core.onReplicaExited(0, cell.getReplica(0, 6).launch.incarnation());
    cell.runFor(2000);

    assertThat(host.directories).hasSize(2);
    assertThat(host.launches).hasSize(2).noneMatch(ReplicaLaunch::wipesDirectory);

    for (SimulatedHost other : otherHosts.subList(0, 4)) {
      other.onReplicaStarted = replica -> {};
      other.core.onReplicaExited(0, cell.getReplica(0, other.index).launch.incarnation());
    }
    cell.waitUntil(5000, () -> host.launches.stream().anyMatch(ReplicaLaunch::wipesDirectory));
  }

  private void restartCellWithStalledHosts(int stalledHostCount) {
    otherHosts.forEach(SimulatedHost::crash);
    for (SimulatedHost stalled : otherHosts.subList(0, stalledHostCount)) {
      stalled.onReplicaStarted = replica -> replica.reportsSyncs = false;
    }
    cell.hosts.forEach(SimulatedHost::start);
  }
}
