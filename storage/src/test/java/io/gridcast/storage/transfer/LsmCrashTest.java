package io.gridcast.storage.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.storage.MemoryDisk;
import io.gridcast.storage.transfer.TestLog.Follower;
import io.gridcast.wormhole.api.Checkpoint;
import java.io.UncheckedIOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Fails the disk, and then its power, before each disk operation of a history in turn. */
class LsmCrashTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void keepsEachReportedCheckpointAndRecomputesTheRestWithoutPeers(long seed) {
    TestCluster cluster = TestCluster.createLsmCluster(seed, 1);
    TestLog log = new TestLog(cluster, 200);
    Follower leader = log.startEmptyFollower(0);
    Checkpoint expected = writeHistory(log, leader);
    assertThat(log.getCommittedStepCount()).isGreaterThan(3);
    boolean hasFailed = true;
    for (int changeCount = 0; hasFailed; changeCount++) {
      Follower follower = log.startEmptyFollower(0);
      MemoryDisk disk = follower.replica.disk;
      disk.failAfterChanges(changeCount);
      hasFailed = runUntilFailure(cluster, follower, expected);
      assertThat(hasFailed || changeCount > 100).isTrue();
      Follower restarted = log.startFollower(0, disk, null, follower.getNewestCheckpoint());
      assertThat(restarted.syncLastCheckpoint()).isEqualTo(expected);
      log.getModel().assertStateMatches(restarted.store);
    }
  }

  @Test
  void resumesRestoreAndKeepsItOnceReported() {
    TestCluster cluster = TestCluster.createLsmCluster(3, 1);
    TestLog log = new TestLog(cluster, 200);
    Checkpoint expected = writeHistory(log, log.startEmptyFollower(1));
    boolean hasFailed = true;
    for (int changeCount = 0; hasFailed; changeCount++) {
      MemoryDisk disk = new MemoryDisk();
      disk.failAfterChanges(changeCount);
      hasFailed = runUntilFailure(cluster, log.startFollower(0, disk, null, expected), expected);
      Follower restarted = log.startFollower(0, disk, null, expected);
      restarted.syncLastCheckpoint();
      log.getModel().assertStateMatches(restarted.store);
      if (!hasFailed) {
        assertThat(changeCount).isGreaterThan(10);
        assertThat(restarted.shard.getStatistics().fetchedBytes()).isZero();
      }
    }
  }

  private static Checkpoint writeHistory(TestLog log, Follower leader) {
    for (int round = 0; round < 5; round++) {
      log.appendWrites((model, store) -> model.writeEntries(30, store));
      log.appendWrites((model, store) -> model.putEntries(60, store));
      log.finishCompaction(leader);
    }
    return leader.getNewestCheckpoint();
  }

  /** Ends with a power failure. Returns whether the disk failed before {@code last} was synced. */
  private static boolean runUntilFailure(TestCluster cluster, Follower follower, Checkpoint last) {
    try {
      cluster.runUntil(
          () -> {
            boolean isApplied = follower.applyEntries(1);
            follower.releaseCheckpointsBelow(Long.MAX_VALUE);
            return isApplied && follower.getNewestCheckpoint().equals(last);
          });
      return false;
    } catch (UncheckedIOException e) {
      assertThat(e).hasMessageContaining("No space left on device");
      return true;
    } finally {
      follower.replica.kill();
      follower.replica.disk.stopFailing();
      follower.replica.disk.losePower(cluster.random);
    }
  }
}
