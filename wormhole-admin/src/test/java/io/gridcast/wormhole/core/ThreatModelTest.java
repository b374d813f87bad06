package io.gridcast.wormhole.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.Digest;
import io.gridcast.testing.ExpectedFailure;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.Thresholds;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Faults that the threat model excludes, although the requirements do not. */
class ThreatModelTest {
  /** Root on a host has its replica's socket, but no key of the control channel. */
  @Test
  void rootOnTwoHostsCommitsNoBatchWithRepeatedVotes() {
    SimulatedCell cell = SimulatedCell.startCell(1, 1, 0);

    for (int count = 0; count < Thresholds.QUORUM; count++) {
      for (SimulatedHost host : List.of(cell.getCoordinator(), cell.getFollower(1))) {
        cell.getReplica(0, host.index).sendVote(new Digest(9, 9, 9, 9));
      }
      cell.runFor(100);
    }

    assertThat(cell.countBatches(0)).isZero();
  }

  /** Beside its wormhole, root gives the core one hostile vote as that of 3 more hosts. */
  @Test
  @ExpectedFailure("manual-contradicts-itself")
  void rootOnAWormholesMachineCommitsNoBatchWithOneVote() {
    SimulatedCell cell = SimulatedCell.startCell(1, 1, 0);
    int coordinatorIndex = cell.getCoordinator().index;
    SimulatedHost voterHost = cell.getFollower(1);
    List<SimulatedHost> impersonatedHosts =
        List.of(cell.getFollower(2), cell.getFollower(3), cell.getFollower(4));
    voterHost.onFrameSent =
        frame ->
            impersonatedHosts.forEach(
                host -> cell.transmitFrame(host.index, coordinatorIndex, frame));

    cell.getReplica(0, voterHost.index).sendVote(new Digest(9, 9, 9, 9));
    cell.runFor(100);

    assertThat(cell.countBatches(0)).isZero();
  }

  /** No successor gets the state. The bound is 7 intervals, the deadline and a lease. */
  @Test
  @ExpectedFailure("manual-contradicts-itself")
  void slotKeepsItsExposureBoundBesideThreeOtherMembers() {
    SimulatedCell cell = SimulatedCell.startCell(1, 1, 10);
    SimulatedHost coordinator = cell.getCoordinator();
    List.of(cell.getFollower(1), cell.getFollower(2), cell.getFollower(3))
        .forEach(SimulatedHost::crash);
    coordinator.onReplicaStarted = successor -> successor.reportsSyncs = false;
    long deadlineMillis =
        SimulatedCell.createSettings(0, 1, 10, 50_000_000, 50).rebuildDeadline().toMillis();
    long boundMillis = 7 * 10_000 + deadlineMillis + 10_000;

    cell.runFor(2 * boundMillis);

    assertThat(cell.getShard(0).slots().get(coordinator.index).ageMillis())
        .isLessThanOrEqualTo(boundMillis);
  }

  /**
   * The simulation is deterministic, so a second cell with the same seed is the first's snapshot.
   */
  @Test
  @ExpectedFailure("snapshot-rollback-grants-claim-twice")
  void resumingAllHostsFromMemorySnapshotsKeepsCommitsOrBeginsAnEpoch() {
    SimulatedCell original = SimulatedCell.startCell(1, 1, 0);
    SimulatedCell snapshot = SimulatedCell.startCell(1, 1, 0);
    assertThat(snapshot.entries).isEqualTo(original.entries);
    original.runTraffic(0, 1000);

    snapshot.hosts.forEach(host -> host.clockOffsetMicros += 60_000_000);
    snapshot.runFor(10_000);

    assertThat(snapshot.countBatches(0) == original.countBatches(0) || countEpochs(snapshot) > 1)
        .as("the commits are kept, or an epoch has begun")
        .isTrue();
  }

  private static long countEpochs(SimulatedCell cell) {
    return cell.entries.get(0).values().stream()
        .filter(LogEntry.ViewCommitted.class::isInstance)
        .map(entry -> ((LogEntry.ViewCommitted) entry).epochMicros())
        .distinct()
        .count();
  }
}
