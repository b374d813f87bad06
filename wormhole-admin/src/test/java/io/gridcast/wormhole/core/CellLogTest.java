package io.gridcast.wormhole.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.wormhole.admin.LogStatus.Event;
import io.gridcast.wormhole.api.Thresholds;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.IntBinaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class CellLogTest {
  private final SimulatedCell cell = SimulatedCell.startCell(1, 1, 0);

  @Test
  void commitsWithin100MillisOfCoordinatorCrash() {
    for (int round = 0; round < 7; round++) {
      cell.runTraffic(0, 100);
      cell.getCoordinator().crash();
      assertCommitsWithin(100);
      cell.startAllHosts();
    }
  }

  @Test
  void replacesCoordinatorThatCannotReceive() {
    int coordinator = cell.getCoordinator().index;
    cell.linkFilter = (sender, receiver) -> receiver != coordinator;
    assertCommitsWithin(200);
  }

  @Test
  void holdsNoElectionWhenHostsAre20MillisLate() {
    long term = cell.getCoordinator().getLogStatus().term();
    for (int round = 0; round < 200; round++) {
      cell.hosts.get(cell.random.nextInt(7)).pausedUntilNanos = cell.nowNanos + 20_000_000;
      cell.runFor(21 + cell.random.nextInt(20));
    }
    assertThat(cell.getCoordinator().getLogStatus().term()).isEqualTo(term);
  }

  @Test
  void commitsWithoutElectionWhileCoordinatorAndTwoFollowersHaveSlowDisks() {
    long term = cell.getCoordinator().getLogStatus().term();
    List.of(0, 1, 2).forEach(offset -> cell.getFollower(offset).syncNanos = 300_000_000);
    for (int round = 0; round < 100; round++) {
      assertCommitsWithin(2);
      cell.runFor(5);
    }
    assertThat(cell.getCoordinator().getLogStatus().term()).isEqualTo(term);
  }

  @Test
  void waitsForFourthSyncWithoutElectionWhenDisksAreSlow() {
    long term = cell.getCoordinator().getLogStatus().term();
    List.of(0, 1, 2, 3).forEach(offset -> cell.getFollower(offset).syncNanos = 300_000_000);
    cell.voteForNextBatch(0);
    assertThat(cell.waitUntil(310, () -> cell.countBatches(0) == 1)).isGreaterThan(300);
    assertThat(cell.getCoordinator().getLogStatus().term()).isEqualTo(term);
  }

  @Test
  void electsCandidateWhoseVotersSyncMoreSlowlyThanTimeout() {
    List.of(2, 3, 4, 5, 6).forEach(offset -> cell.getFollower(offset).syncNanos = 200_000_000);
    cell.getCoordinator().crash();
    assertCommitsWithin(700); // The promise, the term's first record and the batch.
  }

  @Test
  void replacesCoordinatorWhoseDiskStopsAnswering() {
    SimulatedHost stalled = cell.getCoordinator();
    stalled.syncNanos = TimeUnit.HOURS.toNanos(1);
    cell.runTraffic(0, 25_000);
    assertThat(cell.getCoordinator()).isNotSameAs(stalled);
    assertCommitsWithin(5);
  }

  @Test
  void commitsInTwoRoundTripsOnWideAreaNetwork() {
    SimulatedCell wide =
        new SimulatedCell(1, host -> SimulatedCell.createSettings(host, 1, 0, 50_000_000, 100));
    wide.getDelayNanos = (sender, receiver) -> 10_000_000;
    wide.startAllHosts();
    // A checkpoint is an entry with a round of its own, which this test does not time.
    wide.hosts.forEach(host -> host.replicas.get(0).checkpointing = false);
    long term = wide.getCoordinator().getLogStatus().term();
    for (int round = 1; round <= 100; round++) {
      wide.voteForNextBatch(0);
      wide.runFor(41);
      long lastIndex = wide.getShard(0).lastIndex();
      assertThat(wide.countBatches(0)).isEqualTo(round);
      assertThat(wide.hosts).allMatch(host -> host.replicas.get(0).lastIndex == lastIndex);
    }
    assertThat(wide.getCoordinator().getLogStatus().term()).isEqualTo(term);
  }

  /** Hosts 2s and 2s + 1 are site s, and round trips between sites take 10, 15 or 20 ms. */
  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "2, true", "3, true", "4, true"})
  void commitsWithin150MillisWhenCoordinatorsSiteIsCutOff(long seed, boolean hasCheckpoints) {
    SimulatedCell wide =
        new SimulatedCell(seed, host -> SimulatedCell.createSettings(host, 1, 0, 50_000_000, 60));
    wide.getDelayNanos =
        (sender, receiver) ->
            sender / 2 == receiver / 2
                ? 200_000
                : (2 + (sender / 2 + receiver / 2) % 3) * 2_500_000;
    wide.hosts.forEach(host -> host.syncNanos = 1_000_000);
    wide.startAllHosts();
    wide.hosts.forEach(host -> host.replicas.get(0).checkpointing = hasCheckpoints);

    for (int round = 0; round < 100; round++) {
      wide.linkFilter = (sender, receiver) -> true;
      wide.runTraffic(0, 300 + wide.random.nextInt(100));
      wide.runFor(round % 2 == 0 ? 0 : wide.random.nextInt(100));
      int site = wide.getCoordinator().index / 2;
      wide.linkFilter = (sender, receiver) -> (sender / 2 == site) == (receiver / 2 == site);
      wide.voteForNextBatch(0);
      long outageMillis =
          wide.waitUntil(
              499,
              () ->
                  wide.hosts.stream()
                          .filter(host -> host.replicas.get(0).openDigest == null)
                          .count()
                      >= Thresholds.QUORUM);
      assertThat(outageMillis).as("round=%d", round).isLessThanOrEqualTo(150);
    }
  }

  @Test
  void failoverIsFastAgainSoonAfterASlowdown() {
    cell.runFor(3000);
    IntBinaryOperator usualDelay = cell.getDelayNanos;
    cell.getDelayNanos = (sender, receiver) -> 20_000_000;
    cell.runFor(1000);
    cell.getDelayNanos = usualDelay;
    cell.runFor(1500);
    SimulatedHost crashed = cell.getCoordinator();

    crashed.crash();

    assertThat(
            cell.waitUntil(
                3000,
                () ->
                    cell.hosts.stream()
                        .anyMatch(
                            host ->
                                host != crashed
                                    && host.getLogStatus().coordinatorHost() == host.index)))
        .isLessThan(100);
  }

  /** Delays that exceed the 4 ms between the hosts' turns let several hosts campaign at once. */
  @ParameterizedTest
  @ValueSource(ints = {10, 20, 40})
  void electsWithinOneTermWhileFramesAreDelayed(int maxDelayMillis) {
    cell.getDelayNanos = (sender, receiver) -> cell.random.nextInt(maxDelayMillis * 1_000_000);
    long extraTermCount = 0;

    for (int round = 0; round < 100; round++) {
      cell.linkFilter = (sender, receiver) -> true;
      cell.runFor(1000 + cell.random.nextInt(100));
      SimulatedHost isolated = cell.getCoordinator();
      long term = isolated.getLogStatus().term();
      cell.linkFilter =
          (sender, receiver) -> sender != isolated.index && receiver != isolated.index;
      BooleanSupplier isElected =
          () ->
              cell.hosts.stream()
                  .anyMatch(
                      host ->
                          host != isolated && host.getLogStatus().coordinatorHost() == host.index);
      cell.waitUntil(3000, isElected);
      cell.runFor(200);
      extraTermCount +=
          cell.hosts.stream().mapToLong(host -> host.getLogStatus().term()).max().orElseThrow()
              - term
              - 1;
    }

    assertThat(extraTermCount).isLessThanOrEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void commitsCrashedCoordinatorsRecordBeforeElectionOnlyIfQuorumHasSyncedIt(int syncedCount) {
    SimulatedHost coordinator = cell.getCoordinator();
    SimulatedHost follower = cell.getFollower(1);
    cell.runFor(100);
    for (int offset = 1; offset < 7; offset++) {
      cell.getFollower(offset).syncNanos = offset <= syncedCount ? 5_000_000 : 100_000_000;
    }
    long term = follower.getLogStatus().term();
    cell.voteForNextBatch(0);
    cell.runFor(3);
    coordinator.crash();
    assertThat(cell.countBatches(0)).isZero();

    cell.runFor(40);

    assertThat(follower.getLogStatus().term()).isEqualTo(term);
    assertThat(cell.countBatches(0)).isEqualTo(syncedCount >= Thresholds.QUORUM ? 1 : 0);
  }

  @Test
  void keepsCoordinatorWhoseFollowersHaveHigherCommitIndex() {
    SimulatedHost coordinator = cell.getCoordinator();
    cell.runFor(100);
    cell.hosts.forEach(host -> host.syncNanos = 5_000_000);
    long term = coordinator.getLogStatus().term();
    cell.voteForNextBatch(0);
    cell.runFor(3);
    cell.linkFilter =
        (sender, receiver) -> sender != coordinator.index && receiver != coordinator.index;
    cell.runFor(32);
    assertThat(cell.getFollower(1).getLogStatus().commitIndex())
        .isGreaterThan(coordinator.getLogStatus().commitIndex());

    cell.linkFilter = (sender, receiver) -> true;
    assertCommitsWithin(10);

    assertThat(coordinator.getLogStatus().term()).isEqualTo(term);
    assertThat(cell.countBatches(0)).isEqualTo(2);
  }

  @Test
  void keepsCoordinatorWhenAnyFollowerRestarts() {
    long term = cell.getCoordinator().getLogStatus().term();
    for (int offset = 1; offset < 7; offset++) {
      cell.runTraffic(0, 200);
      cell.getFollower(offset).crash();
      cell.startAllHosts();
    }
    assertThat(cell.getCoordinator().getLogStatus().term()).isEqualTo(term);
  }

  @Test
  void keepsCoordinatorWhenIsolatedHostReturns() {
    long term = cell.getCoordinator().getLogStatus().term();
    int isolated = cell.getFollower(1).index;
    cell.linkFilter = (sender, receiver) -> sender != isolated && receiver != isolated;
    cell.runTraffic(0, 1000);
    long lastIndex = cell.getShard(0).lastIndex();
    cell.linkFilter = (sender, receiver) -> true;
    cell.waitUntil(
        100, () -> cell.hosts.get(isolated).getStatus().shards().get(0).lastIndex() >= lastIndex);
    assertThat(cell.getCoordinator().getLogStatus().term()).isEqualTo(term);
  }

  @Test
  void restartedHostCountsInNoQuorumUntilFourOthersAdmitIt() {
    List<SimulatedHost> followers =
        List.of(cell.getFollower(1), cell.getFollower(2), cell.getFollower(3), cell.getFollower(4));
    followers.forEach(SimulatedHost::crash);
    followers.get(0).start();
    cell.runFor(40_000);
    assertThat(followers.get(0).getLogStatus().voter()).isFalse();
    assertThat(cell.findCoordinator()).isEmpty();
  }

  @Test
  void emptyHostCatchesUpFromSnapshotWhileCommitsContinue() {
    cell.runTraffic(0, 3000);
    SimulatedHost follower = cell.getFollower(2);
    follower.crash();
    follower.storage = new MemoryStorage();
    follower.start();
    assertThat(follower.getLogStatus().diskEmpty()).isTrue();
    long batchCount = cell.countBatches(0);
    cell.runTraffic(0, 100);
    assertThat(cell.countBatches(0)).isGreaterThanOrEqualTo(batchCount + 18);
    assertThat(follower.getLogStatus().counts())
        .containsKeys(Event.SNAPSHOT_INSTALLED, Event.RESTART_ADMITTED);
    assertThat(follower.getLogStatus().diskEmpty()).isFalse();
  }

  /** Encoding another would stop the coordinator's commits. */
  @Test
  void returningHostGetsTheSnapshotThatTheCoordinatorHasStored() {
    SimulatedHost follower = cell.getFollower(2);
    follower.crash();
    cell.runTraffic(0, 5000);
    cell.runFor(100);
    byte[] expected = cell.getCoordinator().storage.read("snapshot");
    follower.start();

    cell.waitUntil(400, () -> cell.countEvents(Event.SNAPSHOT_INSTALLED) > 0);

    assertThat(follower.storage.read("snapshot")).isEqualTo(expected);
  }

  @Test
  void damagedSnapshotCountsAsEmptyDisk() {
    cell.runTraffic(0, 3000);
    SimulatedHost follower = cell.getFollower(1);
    follower.crash();
    follower.storage.flipByte("snapshot", 100);
    follower.start();
    assertThat(follower.getLogStatus().diskEmpty()).isTrue();
    cell.waitUntil(2000, cell::isComplete);
  }

  @Test
  void coldStartKeepsEntriesDespiteTwoEmptyDisksAndOneStale() {
    MemoryStorage stale = cell.hosts.get(2).storage.copySynced();
    cell.runTraffic(0, 2000);
    long lastIndex = cell.getShard(0).lastIndex();
    cell.hosts.forEach(SimulatedHost::crash);
    cell.hosts.get(0).storage = new MemoryStorage();
    cell.hosts.get(1).storage = new MemoryStorage();
    cell.hosts.get(2).storage = stale;
    cell.startAllHosts();
    assertThat(cell.countEvents(Event.COLD_START_WITH_EMPTY_DISKS)).isEqualTo(1);
    assertThat(cell.getShard(0).lastIndex()).isEqualTo(lastIndex + 3 * 7);
  }

  @Test
  void sixHostsStartOnlyAfterColdStartTimeout() {
    cell.hosts.forEach(SimulatedHost::crash);
    cell.hosts.subList(0, 6).forEach(SimulatedHost::start);
    assertThat(cell.waitUntil(32_000, cell::isComplete)).isGreaterThan(29_000);
    assertThat(cell.countEvents(Event.COLD_START_SIX_HOSTS)).isEqualTo(1);
  }

  @Test
  void threeEmptyDisksNeedForcedColdStart() {
    assertThatThrownBy(cell.hosts.get(0).core.getLog()::forceColdStart)
        .hasMessageContaining("the cell is running");
    cell.hosts.forEach(SimulatedHost::crash);
    cell.hosts.subList(0, 3).forEach(host -> host.storage = new MemoryStorage());
    cell.hosts.forEach(SimulatedHost::start);
    cell.runFor(35_000);
    assertThat(cell.findCoordinator()).isEmpty();
    cell.hosts.get(0).core.getLog().forceColdStart();
    cell.waitUntil(2000, cell::isComplete);
    assertThat(cell.countEvents(Event.COLD_START_FORCED)).isEqualTo(1);
  }

  @Test
  void haltsWhenForcedColdStartContradictsCommittedRecords() {
    List<MemoryStorage> staleDisks =
        cell.hosts.stream().map(host -> host.storage.copySynced()).toList();
    cell.runTraffic(0, 500);
    cell.linkFilter = (sender, receiver) -> sender != 6 && receiver != 6;
    cell.entries.clear();
    for (SimulatedHost host : cell.hosts.subList(0, 6)) {
      host.crash();
      host.storage = staleDisks.get(host.index);
      host.start();
    }
    cell.runFor(500);
    cell.hosts.get(0).core.getLog().forceColdStart();
    cell.runFor(2000);
    cell.linkFilter = (sender, receiver) -> true;
    cell.waitUntil(1000, () -> cell.hosts.get(6).getLogStatus().halted());
    cell.runFor(100);
    assertThat(cell.hosts.get(6).replicas).isEmpty();

    cell.hosts.get(6).crash();
    cell.hosts.get(6).start();
    cell.runFor(2000);
    assertThat(cell.hosts.get(6).getLogStatus().halted()).isTrue();
    assertThat(cell.hosts.get(6).replicas).isEmpty();

    cell.hosts.get(6).crash();
    cell.hosts.get(6).storage = new MemoryStorage();
    cell.startAllHosts();
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void agreesAndConvergesUnderRandomFaults(long seed) {
    SimulatedCell faulty = SimulatedCell.startCell(seed, 2, 6);
    faulty.lossFraction = faulty.random.nextDouble() * 0.1;
    int lostDiskCount = 0;
    for (int round = 0; round < 30; round++) {
      SimulatedHost host = faulty.hosts.get(faulty.random.nextInt(7));
      int mask = faulty.random.nextInt(128);
      host.syncNanos = 100_000L << faulty.random.nextInt(10);
      switch (faulty.random.nextInt(8)) {
        case 0 ->
            faulty.linkFilter =
                (sender, receiver) -> (mask >> sender & 1) == (mask >> receiver & 1);
        case 1 -> host.pausedUntilNanos = faulty.nowNanos + faulty.random.nextLong(1_000_000_000);
        case 2, 3 -> host.crash();
        case 4 -> {
          host.crash();
          host.storage = lostDiskCount++ < 2 ? new MemoryStorage() : host.storage;
        }
        default -> {
          faulty.linkFilter = (sender, receiver) -> true;
          faulty.hosts.stream().filter(each -> each.core == null).forEach(SimulatedHost::start);
        }
      }
      faulty.runTraffic(round % 2, faulty.random.nextInt(600));
    }
    faulty.linkFilter = (sender, receiver) -> true;
    faulty.lossFraction = 0;
    faulty.hosts.forEach(host -> host.syncNanos = 100_000);
    faulty.startAllHosts();
    long batchCount = faulty.countBatches(0);
    faulty.runTraffic(0, 2000);
    assertThat(faulty.countBatches(0)).isGreaterThan(batchCount + 100);
    assertThat(faulty.hosts).noneMatch(host -> host.getLogStatus().halted());
  }

  static LongStream getSeeds() {
    return LongStream.range(0, Long.getLong("gridcast.seeds", 30));
  }

  private void assertCommitsWithin(long timeoutMillis) {
    long batchCount = cell.countBatches(0);
    cell.voteForNextBatch(0);
    cell.waitUntil(timeoutMillis, () -> cell.countBatches(0) > batchCount);
  }
}
