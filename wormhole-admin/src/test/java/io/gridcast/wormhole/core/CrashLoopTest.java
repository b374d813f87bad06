package io.gridcast.wormhole.core;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CrashLoopTest {
  private static final int SLOT = 3;

  private final SimulatedCell cell = SimulatedCell.startCell(1, 1, 0);

  @Test
  void everyHostReportsCrashLoopForFiveMinutes() {
    for (int incarnation = 1; incarnation <= 3; incarnation++) {
      assertThat(cell.hosts).noneMatch(CrashLoopTest::hasRecentCrashLoop);
      cell.hosts.get(SLOT).core.onReplicaExited(0, incarnation);
      cell.runFor(1000);
    }
    cell.runFor(298_000);
    assertThat(cell.hosts).allMatch(CrashLoopTest::hasRecentCrashLoop);
    cell.runFor(2000);
    assertThat(cell.hosts).noneMatch(CrashLoopTest::hasRecentCrashLoop);
  }

  /** The host erases the first replica's partial copy before it sees the second exit. */
  @Test
  void exitJustAfterTheDiskWasFullIsNoCrash() {
    SimulatedCell fullCell = SimulatedCell.startCell(1, 3, 0);
    SimulatedHost host = fullCell.hosts.get(SLOT);
    host.freeBytes = 0;
    host.core.onReplicaExited(0, 1);
    host.freeBytes = Long.MAX_VALUE;
    fullCell.runFor(500);
    host.core.onReplicaExited(1, 1);
    fullCell.runFor(5000);
    host.core.onReplicaExited(2, 1);
    fullCell.runFor(100);

    assertThat(host.getStatus().diagnostics().shards())
        .extracting(shard -> shard.slots().get(SLOT).lastStop())
        .containsExactly("DISK_FULL", "DISK_FULL", "CRASHED");
  }

  private static boolean hasRecentCrashLoop(SimulatedHost host) {
    return host.getStatus().diagnostics().shards().get(0).slots().get(SLOT).hasRecentCrashLoop();
  }
}
