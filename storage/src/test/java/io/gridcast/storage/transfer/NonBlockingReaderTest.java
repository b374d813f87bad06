package io.gridcast.storage.transfer;

import static io.gridcast.storage.transfer.TestCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.storage.DamagedStateException;
import io.gridcast.storage.MemoryDisk;
import io.gridcast.storage.NonBlockingReader;
import io.gridcast.storage.StateStore;
import io.gridcast.storage.transfer.TestCluster.Replica;
import io.gridcast.wormhole.api.Checkpoint;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The cache holds 6 blocks, and each piece of work reads more. */
class NonBlockingReaderTest {
  private final TestCluster cluster = TestCluster.createLsmCluster(1, 1);
  private final MemoryDisk disk = new MemoryDisk();
  private final Replica replica = cluster.restoreReplica(0, disk, Checkpoint.INITIAL);
  private final StateStore store = replica.store;
  private final NonBlockingReader reader = store.createNonBlockingReader();
  private long checkpointIndex;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void readsMatchTheModelAndLeaveTheDiskToWorkers(int seed) {
    Random random = new Random(seed);
    StateModel model = new StateModel(random, 1000);
    for (int round = 0; round < 20; round++) {
      model.putEntries(round == 0 ? 1000 : 50, store);
      model.writeEntries(50, store);
      writeCheckpointAndCompact();
      model.writeEntries(20, store);
      long workSeed = random.nextLong();
      repeatUntilComplete(
          () -> {
            random.setSeed(workSeed);
            model.assertRandomReadsMatch(store);
          });
    }
    repeatUntilComplete(() -> model.assertStateMatches(store));
    assertThat(store.getMissCount()).isGreaterThan(100);
  }

  @Test
  void oneMissOfAScanLoadsItsOtherRows() {
    StateModel model = new StateModel(cluster.random, 500);
    model.putEntries(500, store);
    writeCheckpointAndCompact();
    repeatUntilComplete(() -> model.assertStateMatches(store));
    assertThat(store.getDeviceReadCount()).isGreaterThan(20);
    assertThat(store.getMissCount()).isEqualTo(1);
  }

  @Test
  void completesWhileCompactionReplacesTheFilesThatItWaitsFor() {
    StateModel model = new StateModel(cluster.random, 500);
    model.putEntries(500, store);
    writeCheckpointAndCompact();
    assertThat(tryRun(() -> model.assertStateMatches(store))).isFalse();
    for (int round = 0; round < 5; round++) {
      model.putEntries(200, store);
      writeCheckpointAndCompact();
    }
    repeatUntilComplete(() -> model.assertStateMatches(store));
  }

  @Test
  void reportsDamageOnTheOrderingThread() {
    StateModel model = new StateModel(cluster.random, 100);
    model.putEntries(100, store);
    writeCheckpointAndCompact();
    disk.listFiles().forEach(name -> disk.corruptByte(name, 10));
    assertThat(tryRun(() -> model.assertStateMatches(store))).isFalse();
    cluster.runUntil(store::pollFinishedLoad);
    assertThatThrownBy(() -> tryRun(() -> model.assertStateMatches(store)))
        .isInstanceOf(DamagedStateException.class);
  }

  private void repeatUntilComplete(Runnable work) {
    long readBytes = disk.getReadBytes();
    while (!tryRun(work)) {
      assertThat(disk.getReadBytes()).isEqualTo(readBytes);
      cluster.runUntil(() -> !reader.isLoading());
      readBytes = disk.getReadBytes();
    }
    assertThat(disk.getReadBytes()).isEqualTo(readBytes);
  }

  private boolean tryRun(Runnable work) {
    return reader.tryRead(
            () -> {
              work.run();
              return true;
            })
        != null;
  }

  private void writeCheckpointAndCompact() {
    cluster.writeCheckpoint(replica, ++checkpointIndex);
    replica.shard.releaseCheckpoint(checkpointIndex - 1);
    cluster.runFor(SECOND / 50);
    for (byte[] record; (record = store.pollCompactionRecord()) != null; ) {
      store.applyCompactionRecord(record);
      cluster.runFor(SECOND / 50);
    }
  }
}
