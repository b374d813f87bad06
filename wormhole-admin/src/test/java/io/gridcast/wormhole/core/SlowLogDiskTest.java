package io.gridcast.wormhole.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.wormhole.admin.LogStatus;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/**
 * One host's log disk takes a second for each sync, while the cell commits 200 records a second.
 */
class SlowLogDiskTest {
  private final SimulatedCell cell = SimulatedCell.startCell(1, 1, 0);

  @Test
  void hostFollowsTheLogAndKeepsItsMember() {
    SimulatedHost host = slowDownFollower();

    cell.runTraffic(0, 20_000);

    assertThat(getLagRecords(host)).isLessThan(100);
    assertThat(cell.countEvents(LogStatus.Event.SNAPSHOT_INSTALLED)).isZero();
    assertThat(cell.getShard(0).view().isMember(host.index)).isTrue();
  }

  @Test
  void returningHostCatchesUpWithOneSnapshot() {
    SimulatedHost host = slowDownFollower();
    host.crash();
    cell.runTraffic(0, 5000);
    host.start();

    cell.runTraffic(0, 20_000);

    assertThat(cell.countEvents(LogStatus.Event.SNAPSHOT_INSTALLED)).isOne();
    assertThat(getLagRecords(host)).isLessThan(100);
    assertThat(host.getLogStatus().voter()).isTrue();
  }

  private SimulatedHost slowDownFollower() {
    SimulatedHost host = cell.getFollower(1);
    host.syncNanos = TimeUnit.SECONDS.toNanos(1);
    return host;
  }

  private long getLagRecords(SimulatedHost host) {
    return cell.getCoordinator().getLogStatus().commitIndex() - host.getLogStatus().commitIndex();
  }
}
