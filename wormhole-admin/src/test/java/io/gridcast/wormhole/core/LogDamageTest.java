package io.gridcast.wormhole.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.wormhole.Storage;
import io.gridcast.wormhole.admin.LogStatus;
import io.gridcast.wormhole.log.CellLog;
import io.gridcast.wormhole.log.TestLogs;
import io.gridcast.wormhole.tools.CoreSettingsRules;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Torn writes lose nothing that was synced, and other damage makes a disk count as lost. */
class LogDamageTest {
  private static final int BLOCK_BYTES = 4096;

  @Test
  void keepsCommittedEntriesWhenPowerFailureTearsWholeBlocks() {
    SimulatedCell cell = SimulatedCell.startCell(1, 1, 0);
    cell.runTraffic(0, 500);
    long committedIndex = cell.getShard(0).lastIndex();
    cell.hosts.forEach(host -> host.syncNanos = 2_000_000);
    cell.voteForNextBatch(0);
    cell.runFor(1);
    for (SimulatedHost host : cell.hosts) {
      host.storage.tearActiveBlock();
      host.crash();
    }
    cell.hosts.forEach(SimulatedHost::start);
    assertThat(cell.hosts).noneMatch(host -> host.getLogStatus().diskEmpty());
    cell.startAllHosts();
    assertThat(cell.hosts).noneMatch(host -> host.getLogStatus().halted());
    assertThat(cell.getShard(0).lastIndex() - 3 * 7).isGreaterThanOrEqualTo(committedIndex);
  }

  @Test
  void storesRecordsAgainThatFailedSyncLeftInPageCache() {
    SimulatedCell cell = startCellWithLargeSegments();
    cell.hosts.forEach(host -> host.syncNanos = 2_000_000);
    cell.voteForNextBatch(0);
    cell.runFor(1);
    cell.hosts.forEach(host -> host.storage.failActiveSync());
    cell.restartOnly(0, 7);
    cell.startAllHosts().runTraffic(0, 100);
    long committedIndex = cell.getShard(0).lastIndex();

    cell.hosts.forEach(host -> host.storage.dropPageCache());
    cell.restartOnly(0, 7);
    cell.startAllHosts();
    assertThat(cell.getShard(0).lastIndex() - 3 * 7).isGreaterThanOrEqualTo(committedIndex);
  }

  @Test
  void waitsForTheOnlyIntactCopyOfCommittedEntries() {
    SimulatedCell cell = startCellWithLargeSegments();
    cell.hosts.subList(4, 7).forEach(SimulatedHost::crash);
    cell.runTraffic(0, 1000);
    long committedIndex = cell.getShard(0).lastIndex();
    for (SimulatedHost host : cell.hosts.subList(1, 4)) {
      host.crash();
      host.storage.setContent("segment-0", zeroBlock(host.storage.read("segment-0"), BLOCK_BYTES));
    }
    cell.restartOnly(1, 7);
    cell.runFor(35_000);
    assertThat(cell.findCoordinator()).isEmpty();

    cell.hosts.get(0).start();
    cell.runFor(500);
    cell.hosts.get(6).core.getLog().forceColdStart();
    cell.waitUntil(3000, cell::isComplete);
    assertThat(cell.getRunningHosts()).hasSize(7);
    assertThat(cell.getShard(0).lastIndex()).isGreaterThan(committedIndex);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 130, 1000})
  void damagedDiskKeepsEveryRecordOrCountsAsLost(int trafficMillis) {
    SimulatedCell cell = SimulatedCell.startCell(1, 1, 0);
    cell.runTraffic(0, trafficMillis);
    cell.runFor(10);
    SimulatedHost host = cell.getFollower(1);
    long lastIndex = host.getLogStatus().lastIndex();
    MemoryStorage intact = host.storage;
    int undetectedBlockCount = 0;
    for (String name : CellLog.FILE_NAMES) {
      byte[] content = intact.read(name);
      for (int offset = 0; offset < content.length; offset += 37) {
        byte[] flipped = content.clone();
        flipped[offset] ^= 1;
        assertThat(isLossUndetected(host, intact, name, flipped, lastIndex))
            .as("file=%s flipped at offset=%d", name, offset)
            .isFalse();
      }
      for (int offset = 0; offset < content.length; offset += BLOCK_BYTES) {
        assertThat(isLossUndetected(host, intact, name, Arrays.copyOf(content, offset), lastIndex))
            .as("file=%s truncated to length=%d", name, offset)
            .isFalse();
        undetectedBlockCount +=
            isLossUndetected(host, intact, name, zeroBlock(content, offset), lastIndex) ? 1 : 0;
      }
      assertThat(isLossUndetected(host, intact, name, new byte[content.length], lastIndex))
          .as("file=%s zeroed", name)
          .isFalse();
    }
    assertThat(undetectedBlockCount).as("only the last write can look torn").isLessThanOrEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"7, false", "6, true", "4, true", "3, true"})
  void waitsOnlyIfEveryLogLacksACommitAfterARestore(int restoredCount, boolean expectedToStart) {
    SimulatedCell cell = startCellWithLargeSegments();
    List<MemoryStorage> copies =
        cell.hosts.stream().map(host -> host.storage.copySynced()).toList();
    cell.runTraffic(0, 10); // The log copy holds the second record alone.
    long committedIndex = cell.getShard(0).lastIndex();
    for (SimulatedHost host : cell.hosts.subList(0, restoredCount)) {
      copies.get(host.index).logCopy = host.storage.logCopy;
      host.storage = copies.get(host.index);
    }
    cell.restartOnly(0, 7);
    cell.runFor(35_000);

    assertThat(cell.findCoordinator().isPresent()).isEqualTo(expectedToStart);
    if (expectedToStart) {
      assertThat(cell.getShard(0).lastIndex() - 3 * 7).isGreaterThanOrEqualTo(committedIndex);
    } else {
      assertThat(describeColdStart(cell, 0)).contains("newerReplicaHosts=[0, 1, 2, 3, 4, 5, 6]");
      cell.entries.clear();
      cell.hosts.get(0).core.getLog().forceColdStart();
      cell.waitUntil(3000, cell::isComplete);
      cell.restartOnly(0, 7);
      cell.startAllHosts();
    }
  }

  @Test
  void keepsACommitWhoseOnlyWriteIsDestroyedOnEveryHostThatHadIt() {
    SimulatedCell cell = startCellWithLargeSegments();
    cell.linkFilter = (sender, receiver) -> sender < 4 && receiver < 4;
    cell.runTraffic(0, 5);
    long committedIndex = cell.getShard(0).lastIndex();
    cell.hosts.subList(0, 4).forEach(host -> fillLastWrite(host, (byte) 0));
    cell.linkFilter = (sender, receiver) -> true;
    cell.restartOnly(0, 7);
    cell.startAllHosts();

    assertThat(cell.countBatches(0)).isOne();
    assertThat(cell.getShard(0).lastIndex() - 3 * 7).isGreaterThanOrEqualTo(committedIndex);
  }

  @Test
  void waitsIfTheLastTwoWritesAreDestroyedOnEveryHostThatHadThem() {
    SimulatedCell cell = startCellWithLargeSegments();
    cell.linkFilter = (sender, receiver) -> sender < 4 && receiver < 4;
    cell.runTraffic(0, 10);
    assertThat(cell.countBatches(0)).isEqualTo(2);
    for (SimulatedHost host : cell.hosts.subList(0, 4)) {
      fillLastWrite(host, (byte) 0);
      fillLastWrite(host, (byte) 0);
    }
    cell.linkFilter = (sender, receiver) -> true;
    cell.restartOnly(0, 7);
    cell.runFor(35_000);

    assertThat(describeColdStart(cell, 6)).contains("newerReplicaHosts=[0, 1, 2, 3]");
    assertThat(cell.findCoordinator()).isEmpty();
  }

  @Test
  void unreadableLastWriteCountsAsLostDiskUntilTheHostHasCaughtUp() {
    SimulatedCell cell = startCellWithLargeSegments();
    cell.runTraffic(0, 100);
    cell.hosts.subList(5, 7).forEach(host -> fillLastWrite(host, Storage.UNREADABLE_BYTE));
    cell.restartOnly(0, 7);
    assertThat(cell.hosts.subList(5, 7)).allMatch(host -> host.getLogStatus().diskEmpty());
    cell.startAllHosts();
    assertThat(cell.hosts).noneMatch(host -> host.getLogStatus().diskEmpty());
  }

  @Test
  void overwritesNoLastWriteThatIsUnreadableOnAllOfItsHosts() {
    SimulatedCell cell = startCellWithLargeSegments();
    cell.linkFilter = (sender, receiver) -> sender < 4 && receiver < 4;
    cell.runTraffic(0, 5);
    long committedIndex = cell.getShard(0).lastIndex();
    List<SimulatedHost> quorum = cell.hosts.subList(0, 4);
    List<byte[]> segments = quorum.stream().map(host -> host.storage.read("segment-0")).toList();
    quorum.forEach(host -> fillLastWrite(host, Storage.UNREADABLE_BYTE));
    cell.linkFilter = (sender, receiver) -> true;
    cell.restartOnly(0, 7);
    cell.runFor(35_000);
    assertThat(cell.findCoordinator()).isEmpty();

    for (SimulatedHost host : quorum) {
      assertThat(host.getLogStatus().counts().get(LogStatus.Event.LOG_SYNCED)).isZero();
      host.crash();
      host.storage.setContent("segment-0", segments.get(host.index));
    }
    cell.startAllHosts();
    assertThat(cell.getShard(0).lastIndex() - 3 * 7).isGreaterThanOrEqualTo(committedIndex);
  }

  @ParameterizedTest
  @CsvSource({"3, true", "4, false"})
  void startsOnlyWithAQuorumOfReadableLogCopies(int unreadableCount, boolean expectedToStart) {
    SimulatedCell cell = startCellWithLargeSegments();
    for (SimulatedHost host : cell.hosts.subList(0, unreadableCount)) {
      host.crash();
      host.storage.logCopy = null;
    }
    cell.restartOnly(0, 7);
    cell.runFor(35_000);
    assertThat(cell.findCoordinator().isPresent()).isEqualTo(expectedToStart);

    if (!expectedToStart) {
      cell.entries.clear();
      cell.hosts.get(0).core.getLog().forceColdStart();
    }
    cell.waitUntil(3000, cell::isComplete);
    cell.runTraffic(0, 5);
    assertThat(cell.hosts).noneMatch(host -> TestLogs.hasUnreadablePosition(host.storage));
  }

  @Test
  void unreadableOlderSegmentCountsAsLostDiskOnlyOnce() {
    SimulatedCell cell = startCellWithLargeSegments();
    byte[] unreadable = new byte[BLOCK_BYTES];
    Arrays.fill(unreadable, Storage.UNREADABLE_BYTE);
    for (SimulatedHost host : cell.hosts.subList(0, 3)) {
      host.crash();
      host.storage.setContent("segment-1", unreadable);
      host.start();
      assertThat(host.getLogStatus().diskEmpty()).isTrue();
      cell.waitUntil(5000, () -> host.getLogStatus().voter());
    }

    cell.restartOnly(0, 7);

    assertThat(cell.hosts).noneMatch(host -> host.getLogStatus().diskEmpty());
    cell.startAllHosts();
  }

  @Test
  void badBlocksOfTheOlderSegmentAreGoneBeforeItIsUsedAgain() {
    SimulatedCell cell = startCellWithLargeSegments();
    SimulatedHost host = cell.hosts.get(0);
    byte[] content = new byte[8 * BLOCK_BYTES];
    Arrays.fill(content, 3 * BLOCK_BYTES, 4 * BLOCK_BYTES, Storage.UNREADABLE_BYTE);
    host.crash();
    host.storage.setContent("segment-1", content);

    host.start();
    cell.waitUntil(5000, () -> host.getLogStatus().voter());

    assertThat(host.storage.read("segment-1")).doesNotContain(Storage.UNREADABLE_BYTE);
  }

  @Test
  void everyHostListsAllDamagedDisks() {
    SimulatedCell cell = startCellWithLargeSegments();
    cell.runTraffic(0, 200);
    for (SimulatedHost host : cell.hosts.subList(0, 3)) {
      int offset = (5 + 5 * host.index) * BLOCK_BYTES;
      host.storage.setContent("segment-0", zeroBlock(host.storage.read("segment-0"), offset));
    }
    cell.restartOnly(0, 7);
    cell.runFor(1000);

    assertThat(cell.hosts)
        .allSatisfy(
            host ->
                assertThat(describeColdStart(cell, host.index))
                    .contains("lostDiskHosts=[0, 1, 2]"));
  }

  private static String describeColdStart(SimulatedCell cell, int host) {
    return cell.hosts.get(host).getStatus().diagnostics().coldStart();
  }

  private static void fillLastWrite(SimulatedHost host, byte value) {
    byte[] content = host.storage.read("segment-0");
    int lastOffset = content.length - 1;
    while (content[lastOffset] == 0) {
      lastOffset--;
    }
    int blockOffset = lastOffset / BLOCK_BYTES * BLOCK_BYTES;
    Arrays.fill(content, blockOffset, blockOffset + BLOCK_BYTES, value);
    host.storage.setContent("segment-0", content);
  }

  private static SimulatedCell startCellWithLargeSegments() {
    return new SimulatedCell(
            1, host -> CoreSettingsRules.createDefault(host, List.of(0), Duration.ZERO))
        .startAllHosts();
  }

  private static boolean isLossUndetected(
      SimulatedHost host, MemoryStorage intact, String name, byte[] content, long lastIndex) {
    host.storage = intact.copySynced();
    host.storage.setContent(name, content);
    host.start();
    LogStatus status = host.getLogStatus();
    return status.lastIndex() < lastIndex && !status.diskEmpty();
  }

  private static byte[] zeroBlock(byte[] content, int offset) {
    byte[] damaged = content.clone();
    Arrays.fill(damaged, offset, Math.min(content.length, offset + BLOCK_BYTES), (byte) 0);
    return damaged;
  }
}
