package io.gridcast.wormhole.core;

import static io.gridcast.wormhole.admin.AuditEvent.Type.REBUILD_STARTED;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.wormhole.ReplicaLaunch;
import io.gridcast.wormhole.admin.Progress;
import io.gridcast.wormhole.api.WormholeCall;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Outages of the cell, of a host or of its disk space start no more rebuilds than can finish. */
class OutageTest {
  private static final long STATE_BYTES = 100 << 20;
  private static final int MESSAGE_TYPE_OFFSET = 1 + 4 * Long.BYTES;
  private static final int REPORTS_TYPE = 7;

  @Test
  void agesLeaveOutAnOutageThatNoReplicaSurvived() {
    SimulatedCell cell = SimulatedCell.startCell(1, 4, 180);
    cell.hosts.forEach(SimulatedHost::crash);
    cell.runFor(23 * 60_000);
    cell.startAllHosts().runFor(5000);

    assertThat(cell.getEvents(REBUILD_STARTED)).hasSizeLessThanOrEqualTo(2);
    assertThat(cell.getShard(0).slots()).allMatch(slot -> slot.ageMillis() < 60_000);
  }

  @Test
  void replicaThatSurvivedAnOutageAges() {
    SimulatedCell cell = SimulatedCell.startCell(1, 4, 6);
    cell.hosts.subList(1, 7).forEach(SimulatedHost::crash);
    cell.runFor(60_000);
    cell.hosts.subList(1, 7).forEach(SimulatedHost::start);
    cell.waitUntil(5000, () -> cell.findCoordinator().isPresent());
    cell.runFor(100);

    assertThat(cell.getShard(0).slots().get(0).ageMillis()).isGreaterThan(60_000);

    cell.runFor(700);
    assertThat(cell.getEvents(REBUILD_STARTED)).filteredOn(event -> event.slot() == 0).hasSize(4);
  }

  @Test
  void startsNoRebuildBeforeAQuorumHasRestarted() {
    SimulatedCell cell = SimulatedCell.startCell(1, 1, 6);
    cell.hosts.forEach(SimulatedHost::crash);
    cell.runFor(6000);
    AtomicBoolean isReport = new AtomicBoolean();
    cell.hosts.forEach(
        host ->
            host.onFrameSent = frame -> isReport.set(frame[MESSAGE_TYPE_OFFSET] == REPORTS_TYPE));
    cell.linkFilter = (sender, receiver) -> !isReport.get();
    cell.hosts.forEach(SimulatedHost::start);
    cell.waitUntil(5000, () -> cell.findCoordinator().isPresent());
    cell.runFor(250);
    assertThat(cell.getEvents(REBUILD_STARTED)).isEmpty();

    cell.linkFilter = (sender, receiver) -> true;
    cell.runFor(1000);
    assertThat(cell.getEvents(REBUILD_STARTED)).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"100, 6", "4, 2", "1, 1"})
  void returningHostStartsAsManyRebuildsAsItsLimitAndDiskAllow(
      int freeStateCount, int expectedCount) {
    SimulatedCell cell = startCellWithStates(10);
    SimulatedHost host = cell.getFollower(1);
    host.crash();
    cell.runFor(4000);
    IntStream.range(0, 10)
        .forEach(
            shard -> cell.getCoordinator().core.getOrders().orderRebuild(shard, host.index, false));
    cell.runFor(4000);
    host.launches.clear();
    host.freeBytes = freeStateCount * STATE_BYTES;
    cell.replicaStartNanos = 1_000_000_000;
    host.start();

    cell.runFor(900);
    assertThat(host.launches).hasSize(expectedCount);
    cell.waitUntil(12_000, cell::isComplete);
  }

  @Test
  void rebuildsThatFillTheDiskAreErasedAndRepeatedOneAtATime() {
    SimulatedCell cell = startCellWithStates(3);
    SimulatedHost host = cell.getFollower(1);
    host.onReplicaStarted = replica -> replica.reportsSyncs = false;
    IntStream.range(0, 3)
        .forEach(shard -> host.core.getOrders().orderRebuild(shard, host.index, false));
    cell.runFor(2000);
    host.erasedCount = 0;
    host.launches.clear();
    exitOnFullDisk(host);
    cell.runFor(1000);

    assertThat(host.erasedCount).isEqualTo(3);
    assertThat(host.launches).singleElement().matches(ReplicaLaunch::wipesDirectory);
    host.onReplicaStarted = replica -> {};
    exitOnFullDisk(host);
    cell.waitUntil(5000, cell::isComplete);
  }

  @Test
  void memberThatExitsOnAFullDiskKeepsItsDirectory() {
    SimulatedCell cell = startCellWithStates(1);
    SimulatedHost host = cell.getFollower(1);
    host.erasedCount = 0;
    exitOnFullDisk(host);
    cell.runFor(100);

    assertThat(host.erasedCount).isZero();
    assertThat(host.launches).hasSize(2).noneMatch(ReplicaLaunch::wipesDirectory);
  }

  @Test
  void throttledShardRejoinsWithinSecondsAfterFullDisks() {
    SimulatedCell cell = SimulatedCell.startCell(1, 1, 0);
    cell.hosts.forEach(host -> host.replicas.get(0).checkpointing = false);
    while (!cell.getShard(0).throttled()) {
      for (int count = 0; count < 100; count++) {
        cell.voteForNextBatch(0);
      }
      cell.runFor(30);
    }
    for (int second = 0; second < 330; second++) {
      cell.hosts.forEach(OutageTest::exitOnFullDisk);
      cell.hosts.forEach(host -> host.onReplicaStarted = replica -> replica.checkpointing = false);
      cell.runFor(1000);
    }
    cell.hosts.forEach(host -> host.freeBytes = Long.MAX_VALUE);

    cell.waitUntil(6000, cell::isComplete);
  }

  @Test
  void blockedJoinerStaysBlockedThroughItsTimeout() {
    SimulatedCell cell = SimulatedCell.startCell(1, 1, 30);
    SimulatedHost host = cell.hosts.get(3);
    host.onReplicaStarted = replica -> replica.reportsSyncs = false;
    host.core.onReplicaExited(0, 1);
    cell.runFor(500);
    cell.getReplica(0, 3).silent = true;
    cell.waitUntil(
        12_000,
        () -> {
          if (host.launches.size() == 2) {
            host.core.onReplicaCall(0, 2, new WormholeCall.Heartbeat(true, 0));
          }
          return host.launches.size() == 3;
        });

    assertThat(cell.getShard(0).slots().get(3).progress()).isEqualTo(Progress.BLOCKED);
  }

  private static SimulatedCell startCellWithStates(int shardCount) {
    SimulatedCell cell = SimulatedCell.startCell(1, shardCount, 0);
    cell.getStateBytes = (shard, slot) -> STATE_BYTES;
    cell.runFor(2000);
    return cell;
  }

  private static void exitOnFullDisk(SimulatedHost host) {
    host.freeBytes = 0;
    List.copyOf(host.replicas.values())
        .forEach(
            replica ->
                host.core.onReplicaExited(replica.launch.shard(), replica.launch.incarnation()));
  }
}
