package io.gridcast.wormhole.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.Digest;
import io.gridcast.base.Encoder;
import io.gridcast.wormhole.api.CellId;
import io.gridcast.wormhole.api.HistoryId;
import io.gridcast.wormhole.api.WormholeCall;
import io.gridcast.wormhole.log.CellLog;
import io.gridcast.wormhole.log.Genesis;
import io.gridcast.wormhole.log.LogFormatter;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A disk of another history, host or cell neither replaces the cell's data nor loses its own. */
class HistoryTest {
  private final SimulatedCell cell = SimulatedCell.startCell(1, 1, 0);

  @BeforeEach
  void allowHaltedHosts() {
    cell.allowsHaltedHosts = true;
  }

  @ParameterizedTest
  @CsvSource({"1,3,0", "1,0,3", "2,3,0"})
  void haltsHostsWithDisksOfAnotherFormat(int hostCount, int otherRestartCount, int restartCount) {
    SimulatedCell other = SimulatedCell.startCell(2, 1, 0);
    raiseTerm(other, otherRestartCount);
    raiseTerm(cell, restartCount);
    List<MemoryStorage> otherDisks = copyDisks(other);
    restoreDisks(otherDisks, 0, hostCount);
    restartAndAssertHalted(0, hostCount, otherDisks);
  }

  @Test
  void waitsForOperatorWhenThreeDisksAreOfAnotherFormat() {
    restoreDisks(copyDisks(SimulatedCell.startCell(2, 1, 0)), 0, 3);
    cell.restartOnly(0, 7);
    cell.runFor(35_000);
    assertThat(cell.findCoordinator()).isEmpty();
    forceColdStart(0, 7);
    assertThat(cell.getRunningHosts()).isEqualTo(cell.hosts.subList(3, 7));
  }

  @Test
  void refusesDiskOfAnotherHost() {
    List<MemoryStorage> disks = copyDisks(cell).subList(1, 2);
    restoreDisks(disks, 0, 1);
    restartAndAssertHalted(0, 1, disks);
    assertThat(getForkMessage(0)).contains("host=1");
  }

  @ParameterizedTest
  @CsvSource({"4,1,3", "4,1,0", "5,1,3", "6,1,3", "4,2,3"})
  void haltsHostsThatHoldWhatForcedStartsDiscarded(
      int hostCount, int forcedStartCount, int restartCount) {
    List<MemoryStorage> backups = copyDisks(cell);
    raiseTerm(cell, restartCount);
    List<MemoryStorage> oldDisks = copyDisks(cell);
    restoreDisks(backups, 0, hostCount);
    cell.entries.clear();
    for (int count = 0; count < forcedStartCount; count++) {
      forceColdStart(0, hostCount);
    }
    restartAndAssertHalted(hostCount, 7, oldDisks);
    restartAndAssertHalted(hostCount, 7, oldDisks);
  }

  @Test
  void prefersForcedHistoryToMoreDisksOfTheReplacedOne() {
    List<MemoryStorage> backups = copyDisks(cell);
    raiseTerm(cell, 3);
    List<MemoryStorage> oldDisks = copyDisks(cell);
    restoreDisks(backups, 0, 4);
    cell.entries.clear();
    forceColdStart(0, 4);
    restoreDisks(backups, 0, 2);
    restartAndAssertHalted(4, 7, oldDisks);
  }

  @Test
  void admitsAbsentHostsWhenForcedStartsDiscardedNothing() {
    cell.runTraffic(0, 200);
    forceColdStart(0, 4);
    forceColdStart(1, 5);
    restartAndAssertHalted(0, 0, List.of());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void formattedDisksCountAsLost(int hostCount) {
    cell.runTraffic(0, 500);
    long lastIndex = cell.getShard(0).lastIndex();
    formatDisks(hostCount);
    cell.restartOnly(0, 7);
    cell.runFor(35_000);
    assertThat(cell.isComplete()).isEqualTo(hostCount <= 2);
    if (hostCount > 2) {
      forceColdStart(0, 7);
    }
    assertThat(cell.getRunningHosts()).hasSize(7);
    assertThat(cell.getShard(0).lastIndex()).isGreaterThanOrEqualTo(lastIndex + 3 * 7);
  }

  @Test
  void formattedHostCountsAsLostWhileItCatchesUp() {
    SimulatedHost host = cell.getFollower(1);
    host.crash();
    host.formatDisk();
    host.start();
    List.of(2, 3, 4).forEach(offset -> cell.getFollower(offset).syncNanos = Long.MAX_VALUE / 2);
    cell.runFor(200);
    host.crash();
    host.start();
    assertThat(host.getLogStatus().lastIndex()).isPositive();
    assertThat(host.getLogStatus().diskEmpty()).isTrue();
  }

  @Test
  void hostThatNeverSyncedAfterItsFormatDoesNotCountAsLost() {
    formatDisks(7);
    cell.entries.clear();
    cell.hosts.get(6).syncNanos = Long.MAX_VALUE / 2;
    cell.restartOnly(0, 7);
    cell.runFor(32_000);
    cell.hosts.get(6).syncNanos = 100_000;
    formatDisks(2);
    restartAndAssertHalted(0, 0, List.of());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void haltsSeventhHostWhenSixAreFormatted(boolean firstStartInterrupted) {
    cell.runTraffic(0, 500);
    List<MemoryStorage> oldDisks = copyDisks(cell);
    formatDisks(6);
    cell.entries.clear();
    if (firstStartInterrupted) {
      cell.restartOnly(0, 6);
      cell.runFor(1000);
      cell.hosts.get(0).syncNanos = Long.MAX_VALUE / 2;
      cell.runFor(31_000);
      cell.hosts.get(0).syncNanos = 100_000;
    }
    restartAndAssertHalted(6, 7, oldDisks);
  }

  @Test
  void refusesDiskOfAnotherCellAndNamesIt() {
    raiseTerm(cell, 3);
    List<MemoryStorage> otherDisks = copyDisks(cell);
    CellId otherId = cell.cellId;
    cell.cellId = new CellId(2);
    formatDisks(7);
    cell.entries.clear();
    cell.startAllHosts();
    restoreDisks(otherDisks, 0, 1);
    restartAndAssertHalted(0, 1, otherDisks);
    assertThat(getForkMessage(0)).contains("belongs to host=0 of cellId=" + otherId);
  }

  /** Six restored hosts cannot know of the rollback, and start without an operator. */
  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void haltsSeventhHostWhenSixRanFromBackups(int restartCount) {
    List<MemoryStorage> backups = copyDisks(cell);
    raiseTerm(cell, restartCount);
    List<MemoryStorage> oldDisks = copyDisks(cell);
    restoreDisks(backups, 0, 6);
    cell.entries.clear();
    cell.restartOnly(0, 6);
    cell.waitUntil(35_000, cell::isComplete);
    cell.runTraffic(0, 3000);
    cell.hosts.get(6).start();
    cell.waitUntil(1000, () -> cell.hosts.get(6).getLogStatus().halted());
    restartAndAssertHalted(6, 7, oldDisks);
  }

  @Test
  void ignoresVotesOfAHostThatWasPausedThroughAForcedStart() {
    List<MemoryStorage> backups = copyDisks(cell);
    cell.runTraffic(0, 3000);
    SimulatedHost coordinator = cell.getCoordinator();
    SimulatedHost paused = cell.hosts.get(6);
    cell.getReplica(0, 6).sendVote(new Digest(1, 2, 3, 4));
    cell.runFor(5);
    cell.linkFilter = (sender, receiver) -> sender != 6 && receiver != 6;
    paused.pausedUntilNanos = cell.nowNanos + 10_000_000_000L;
    cell.entries.clear();
    for (SimulatedHost host : cell.hosts.subList(0, 6)) {
      host.crash();
      host.storage = backups.get(host.index).copySynced();
      host.start();
    }
    cell.runFor(500);
    coordinator.core.getLog().forceColdStart();
    cell.runFor(8000);
    assertThat(coordinator.getLogStatus().coordinatorHost()).isEqualTo(coordinator.index);

    // Its vote names a void that the new history has not reached.
    cell.linkFilter = (sender, receiver) -> receiver != 6 || sender == coordinator.index;
    paused.isPollDeferred = true;
    cell.runFor(1501);
    paused.isPollDeferred = false;
    cell.runFor(500);
    cell.linkFilter = (sender, receiver) -> true;
    cell.waitUntil(2000, () -> paused.getLogStatus().halted());
    long batchCount = cell.countBatches(0);
    cell.runTraffic(0, 100);

    assertThat(cell.countBatches(0)).isGreaterThan(batchCount);
  }

  @Test
  void onlyFormatAndForcedStartBeginHistory() {
    HistoryId first = getCertifiedHistory();
    raiseTerm(cell, 40);
    assertThat(getCertifiedHistory()).isEqualTo(first);

    cell.hosts.subList(0, 4).forEach(SimulatedHost::crash);
    cell.hosts.get(0).start();
    cell.runFor(1000);
    cell.hosts.get(0).core.getLog().forceColdStart();
    cell.runFor(2000);
    HistoryId forced = getCertifiedHistory();

    formatDisks(7);
    cell.entries.clear();
    cell.startAllHosts();
    assertThat(List.of(first, forced, getCertifiedHistory())).doesNotHaveDuplicates();
  }

  @Test
  void startsAfterPowerFailureAtAnyTimeOfTheFirstStart() {
    for (int crashMillis = 150; crashMillis < 400; crashMillis += 10) {
      formatDisks(7);
      cell.entries.clear();
      cell.hosts.forEach(host -> host.syncNanos = (1 + host.index) * 8_000_000L);
      cell.restartOnly(0, 7);
      cell.runFor(crashMillis);
      cell.restartOnly(0, 7);
      cell.startAllHosts();
      assertThat(cell.getRunningHosts()).hasSize(7);
    }
  }

  @Test
  void discardsHistoryWhoseFirstRecordNeverCommitted() {
    formatDisks(7);
    cell.entries.clear();
    cell.linkFilter = (sender, receiver) -> cell.hosts.get(sender).getLogStatus().lastIndex() == 0;
    cell.restartOnly(0, 7);
    cell.waitUntil(1000, () -> cell.hosts.get(0).getLogStatus().voter());
    cell.linkFilter = (sender, receiver) -> true;
    cell.restartOnly(1, 7);
    cell.waitUntil(35_000, cell::isComplete);
    restartAndAssertHalted(0, 0, List.of());
  }

  @Test
  void hostsWithEqualGenesesFormOneCellAndRefuseAnother() {
    cell.hosts.forEach(SimulatedHost::crash);
    cell.entries.clear();
    for (SimulatedHost host : cell.hosts) {
      CellState state = new CellState(event -> {});
      state.reactiveRefillMicros = host.index == 0 ? 1 : 2;
      Encoder encoder = new Encoder(128);
      encoder.put(state.captureSnapshot());
      host.storage = new MemoryStorage();
      LogFormatter.initializeStorage(
          host.storage,
          cell.cellId,
          host.index,
          new Genesis(HistoryId.UPGRADED, SimulatedCell.EPOCH_MICROS, encoder.toBytes()));
    }
    restartAndAssertHalted(0, 1, copyDisks(cell));
    assertThat(getCertifiedHistory()).isEqualTo(HistoryId.UPGRADED);
  }

  private HistoryId getCertifiedHistory() {
    List<ScriptedReplica> replicas =
        cell.getRunningHosts().stream().map(host -> host.replicas.get(0)).toList();
    for (ScriptedReplica replica : replicas) {
      replica.certificates.clear();
      replica.sendCall(new WormholeCall.CertificateRequest(Digest.ZERO));
    }
    cell.runFor(200);
    List<HistoryId> ids =
        replicas.stream().map(replica -> replica.certificates.get(0).historyId()).toList();
    assertThat(ids).containsOnly(ids.get(0));
    return ids.get(0);
  }

  /** Also checks, through {@link SimulatedCell#checkAgreement}, that no entry is replaced. */
  private void restartAndAssertHalted(int fromIndex, int toIndex, List<MemoryStorage> disks) {
    cell.hosts.forEach(host -> host.launches.clear());
    cell.restartOnly(0, 7);
    cell.waitUntil(35_000, cell::isComplete);
    long batchCount = cell.countBatches(0);
    cell.runTraffic(0, 500);
    assertThat(cell.countBatches(0)).isGreaterThan(batchCount);
    assertThat(cell.getRunningHosts()).hasSize(7 - (toIndex - fromIndex));
    for (SimulatedHost host : cell.hosts.subList(fromIndex, toIndex)) {
      assertThat(getForkMessage(host.index)).isNotEmpty();
      assertThat(host.launches).isEmpty();
      for (String name : CellLog.FILE_NAMES) {
        assertThat(host.storage.read(name)).isEqualTo(disks.get(host.index).read(name));
      }
    }
  }

  private String getForkMessage(int host) {
    return cell.hosts.get(host).getStatus().diagnostics().forkEvidence();
  }

  private void forceColdStart(int fromIndex, int toIndex) {
    cell.restartOnly(fromIndex, toIndex);
    cell.runFor(500);
    cell.hosts.get(fromIndex).core.getLog().forceColdStart();
    cell.waitUntil(5000, cell::isComplete);
    cell.runTraffic(0, 200);
  }

  private void formatDisks(int hostCount) {
    cell.hosts.forEach(SimulatedHost::crash);
    cell.hosts.subList(0, hostCount).forEach(host -> host.formatDisk());
  }

  private void restoreDisks(List<MemoryStorage> disks, int fromIndex, int toIndex) {
    cell.hosts.forEach(SimulatedHost::crash);
    for (SimulatedHost host : cell.hosts.subList(fromIndex, toIndex)) {
      host.storage = disks.get(host.index).copySynced();
    }
  }

  private static List<MemoryStorage> copyDisks(SimulatedCell source) {
    return source.hosts.stream().map(host -> host.storage.copySynced()).toList();
  }

  private static void raiseTerm(SimulatedCell target, int restartCount) {
    for (int count = 0; count < restartCount; count++) {
      target.hosts.forEach(SimulatedHost::crash);
      target.startAllHosts();
    }
    target.runTraffic(0, 500);
  }
}
