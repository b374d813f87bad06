package io.gridcast.wormhole.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.wormhole.tools.CoreSettingsRules;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The segment and the log copy are synced at once, and a rollback is still detected. */
class LogCopyTest {
  private static final int SYNC_MILLIS = 10;

  private final SimulatedCell cell =
      new SimulatedCell(1, host -> CoreSettingsRules.createDefault(host, List.of(0), Duration.ZERO))
          .startAllHosts();

  @Test
  void commitWaitsForOneSyncOfTheLog() {
    cell.runTraffic(0, 20);
    long batchCount = cell.countBatches(0);
    cell.hosts.forEach(host -> host.syncNanos = SYNC_MILLIS * 1_000_000);
    cell.voteForNextBatch(0);

    assertThat(cell.waitUntil(100, () -> cell.countBatches(0) > batchCount))
        .isBetween((long) SYNC_MILLIS, SYNC_MILLIS + 2L);
  }

  /** {@code copiedBytes} of each log copy's write survive, and none of the segment's. */
  @ParameterizedTest
  @ValueSource(ints = {0, 20, Integer.MAX_VALUE})
  void powerFailureDuringTheSyncsIsNoRollback(int copiedBytes) {
    cell.runTraffic(0, 20);
    long batchCount = cell.countBatches(0);
    cutPowerDuringSyncs(copiedBytes);
    cell.startAllHosts();

    assertThat(cell.countBatches(0)).isEqualTo(batchCount + (copiedBytes > 20 ? 1 : 0));
  }

  @Test
  void tornSlotDoesNotHideARestore() {
    List<MemoryStorage> backups = takeBackups();
    cell.runTraffic(0, 20);
    cutPowerDuringSyncs(20);

    assertThatRestoreIsDetected(backups);
  }

  @Test
  void failedWritesOfTheLogCopyStopNoCommitAndKeepItsLastSlot() {
    List<MemoryStorage> backups = takeBackups();
    cell.runTraffic(0, 20);
    long batchCount = cell.countBatches(0);
    cell.hosts.forEach(host -> host.storage.isLogCopyFailing = true);
    cell.runTraffic(0, 15);
    assertThat(cell.countBatches(0)).isEqualTo(batchCount + 3);
    cell.hosts.forEach(host -> host.storage.isLogCopyFailing = false);
    cutPowerDuringSyncs(20);

    assertThatRestoreIsDetected(backups);
  }

  /** 6 logs look complete, so only the knowledge of the last record's commit prevents a start. */
  @Test
  void oneWatermarkRevealsARestoreOfAllOtherFiles() {
    cell.runTraffic(0, 5);
    List<MemoryStorage> backups = takeBackups();
    cell.hosts.forEach(host -> backups.get(host.index).logCopy = host.storage.readLogCopy());
    cell.runTraffic(0, 10);
    cell.runFor(250);
    backups.get(0).logCopy = cell.hosts.get(0).storage.logCopy;
    cell.hosts.forEach(host -> host.storage = backups.get(host.index));
    cell.restartOnly(0, 7);
    cell.runFor(35_000);

    assertThat(cell.findCoordinator()).isEmpty();
  }

  private List<MemoryStorage> takeBackups() {
    return cell.hosts.stream().map(host -> host.storage.copySynced()).toList();
  }

  private void cutPowerDuringSyncs(int copiedBytes) {
    cell.hosts.forEach(host -> host.syncNanos = SYNC_MILLIS * 1_000_000);
    cell.voteForNextBatch(0);
    cell.runFor(SYNC_MILLIS / 2);
    for (SimulatedHost host : cell.hosts) {
      host.storage.tearActiveBlock();
      host.storage.finishLogCopyWrite(copiedBytes);
      host.crash();
      host.syncNanos = 100_000;
    }
  }

  private void assertThatRestoreIsDetected(List<MemoryStorage> backups) {
    for (SimulatedHost host : cell.hosts) {
      backups.get(host.index).logCopy = host.storage.logCopy;
      host.storage = backups.get(host.index);
    }
    cell.restartOnly(0, 7);
    cell.runFor(35_000);

    assertThat(cell.findCoordinator()).isEmpty();
    assertThat(cell.hosts.get(0).getStatus().diagnostics().coldStart())
        .contains("newerReplicaHosts=[0, 1, 2, 3, 4, 5, 6]");
  }
}
