package io.gridcast.storage.transfer;

import static io.gridcast.storage.transfer.TestCluster.MILLISECOND;
import static io.gridcast.storage.transfer.TestCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.storage.DamagedStateException;
import io.gridcast.storage.Disk;
import io.gridcast.storage.LsmOptions;
import io.gridcast.storage.MemoryDisk;
import io.gridcast.storage.blockfile.StoredFiles;
import io.gridcast.storage.lsm.OfflineShard;
import io.gridcast.storage.transfer.TestLog.Follower;
import io.gridcast.wormhole.api.Checkpoint;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random histories on replicas that lag, crash, fill and damage their disks, and are rebuilt. */
class LsmModelTest {
  private static final int REPLICA_COUNT = 4;
  private static final int QUORUM = 2;

  private final Follower[] followers = new Follower[REPLICA_COUNT];
  private final boolean[] hasDiskFault = new boolean[REPLICA_COUNT];
  private final int[] resumeRounds = new int[REPLICA_COUNT];
  private TestCluster cluster;
  private Random random;
  private TestLog log;
  private Checkpoint committed = Checkpoint.INITIAL;

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("gridcast.storageSeedCount", 24));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void equalHistoriesGiveEqualRootsAndReads(long seed) {
    cluster = TestCluster.createLsmCluster(seed, 1);
    random = cluster.random;
    log = new TestLog(cluster, 20 << (int) (seed % 8));
    Arrays.setAll(followers, log::startEmptyFollower);
    for (int round = 0; round < 500; round++) {
      appendRandomEntry();
      cluster.runFor(random.nextInt(random.nextInt(30) == 0 ? 3000 : 10) * MILLISECOND);
      for (int slot = 0; slot < REPLICA_COUNT; slot++) {
        if (round >= resumeRounds[slot]) {
          advanceFollower(slot);
        }
      }
      commitCheckpoint();
      injectFault(random.nextInt(REPLICA_COUNT), round);
    }

    IntStream.range(0, REPLICA_COUNT)
        .filter(slot -> hasDiskFault[slot])
        .forEach(this::restartFollower);
    Checkpoint last = log.finishCompaction(followers[0]);
    assertThat(log.getCommittedStepCount()).isPositive();
    for (Follower follower : followers) {
      assertThat(follower.syncLastCheckpoint()).isEqualTo(last);
      log.getModel().assertStateMatches(follower.store);
      assertHoldsOnlyCheckpoint(follower, last);
    }
  }

  private void appendRandomEntry() {
    Follower proposer = followers[random.nextInt(REPLICA_COUNT)];
    if (proposer.record != null) {
      log.appendRecord(proposer.record); // Often a duplicate, or obsolete.
      proposer.record = null;
    }
    if (random.nextInt(4) == 0 && !proposer.store.isWriteThrottled()) {
      log.appendWrites((model, store) -> model.writeEntries(1 << random.nextInt(9), store));
    }
    if (random.nextInt(6) == 0) {
      log.appendCheckpoint();
    }
  }

  private void advanceFollower(int slot) {
    try {
      followers[slot].applyEntries(1 + random.nextInt(20));
      followers[slot].releaseCheckpointsBelow(getOldestNeededIndex());
    } catch (DamagedStateException | UncheckedIOException e) {
      if (!hasDiskFault[slot]) {
        throw e;
      }
      restartFollower(slot);
    }
  }

  private long getOldestNeededIndex() {
    long index = committed.index();
    for (Follower follower : followers) {
      index = follower.isRestored ? index : Math.min(index, follower.getNewestCheckpoint().index());
    }
    return index;
  }

  /** Only slot 0 loses data, so a quorum always includes an intact copy. */
  private void commitCheckpoint() {
    for (Follower follower : followers) {
      Checkpoint candidate = follower.getNewestCheckpoint();
      long voteCount =
          Arrays.stream(followers)
              .filter(each -> each.syncedCheckpoints.containsValue(candidate))
              .count();
      if (candidate.index() > committed.index() && voteCount >= QUORUM) {
        committed = candidate;
      }
    }
  }

  private void injectFault(int slot, int round) {
    MemoryDisk disk = followers[slot].replica.disk;
    switch (random.nextInt(150)) {
      case 0, 1, 2 -> resumeRounds[slot] = round + random.nextInt(100);
      case 3 -> restartFollower(slot);
      case 4 -> IntStream.range(0, REPLICA_COUNT).forEach(this::restartFollower);
      case 5, 6 -> {
        hasDiskFault[slot] = true;
        disk.failAfterChanges(random.nextInt(60));
      }
      case 7 ->
          startFollower(
              0, new MemoryDisk(), random.nextBoolean() ? followers[0].replica.disk : null);
      case 8 -> damageRandomFile(followers[0].replica.disk);
      default -> {}
    }
  }

  private void damageRandomFile(MemoryDisk disk) {
    List<String> names = disk.listFiles().stream().filter(name -> !name.contains(".")).toList();
    if (!names.isEmpty()) {
      String name = names.get(random.nextInt(names.size()));
      disk.corruptByte(name, random.nextLong(disk.openFile(name).getSize()));
      hasDiskFault[0] = true;
    }
  }

  /** A restart frees the older checkpoints, so other restores move on to the committed one. */
  private void restartFollower(int slot) {
    for (int other = 0; other < REPLICA_COUNT; other++) {
      Follower follower = followers[other];
      if (other == slot
          || (!follower.isRestored && !follower.getNewestCheckpoint().equals(committed))) {
        follower.replica.disk.stopFailing();
        follower.replica.disk.losePower(random);
        startFollower(other, follower.replica.disk, null);
      }
    }
  }

  private void startFollower(int slot, MemoryDisk disk, Disk predecessorDisk) {
    hasDiskFault[slot] = false;
    followers[slot] = log.startFollower(slot, disk, predecessorDisk, committed);
  }

  private void assertHoldsOnlyCheckpoint(Follower follower, Checkpoint checkpoint) {
    cluster.runFor(SECOND);
    MemoryDisk copy = new MemoryDisk();
    OfflineShard.importCheckpoint(
            copy, checkpoint.root(), List.of(follower.replica.disk), LsmOptions.TINY)
        .close();
    for (String name : follower.replica.disk.listFiles()) {
      assertThat(copy.listFiles())
          .containsAnyElementsOf(StoredFiles.listMembers(follower.replica.disk, name).keySet());
    }
    assertThat(follower.shard.getRetainedBytes()).isEqualTo(copy.getTotalBytes());
  }
}
