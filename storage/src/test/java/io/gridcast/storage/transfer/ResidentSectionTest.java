package io.gridcast.storage.transfer;

import static io.gridcast.storage.transfer.TestCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.storage.MemoryDisk;
import io.gridcast.storage.StateStore;
import io.gridcast.storage.transfer.TestCluster.Replica;
import io.gridcast.wormhole.api.Checkpoint;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The sections that {@link StateStore#keepInMemory} names. The cache holds 6 blocks. */
class ResidentSectionTest {
  private static final int ROW_COUNT = 200;

  private final TestCluster cluster = TestCluster.createLsmCluster(1, 1);
  private final MemoryDisk disk = new MemoryDisk();
  private Replica replica = cluster.restoreReplica(0, disk, Checkpoint.INITIAL);
  private long checkpointIndex;

  @Test
  void readsAndDeletesWithoutTheDisk() {
    for (int row = 0; row < ROW_COUNT; row += 2) {
      replica.store.put(createKey(row), new byte[row]);
    }
    restartWithSections(List.of(1));
    cluster.runFor(SECOND);
    replica.store.put(createKey(0), new byte[7]);
    writeCheckpoint();
    long readBytes = disk.getReadBytes();

    assertThat(replica.store.get(createKey(0))).hasSize(7);
    for (int row = 1; row < ROW_COUNT; row++) {
      assertThat(replica.store.get(createKey(row))).isEqualTo(row % 2 == 0 ? new byte[row] : null);
      replica.store.delete(createKey(row));
      assertThat(replica.store.get(createKey(row))).isNull();
    }
    assertThat(disk.getReadBytes()).isEqualTo(readBytes);
  }

  /** Equal roots show that a deletion writes a tombstone in the same cases. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void matchesAStoreWithoutThemAlsoDuringTheLoad(int seed) {
    Replica other = cluster.restoreReplica(1, new MemoryDisk(), Checkpoint.INITIAL);
    StateModel model = new StateModel(new Random(seed), 1000);
    model.putEntries(1000, replica.store, other.store);
    for (int round = 0; round < 20; round++) {
      Checkpoint checkpoint =
          round % 4 == 0
              ? restartWithSections(IntStream.range(0, 100).boxed().toList())
              : writeCheckpoint();
      assertThat(cluster.writeCheckpoint(other, checkpointIndex)).isEqualTo(checkpoint);
      model.writeEntries(200, replica.store, other.store);
      model.assertRandomReadsMatch(replica.store);
      cluster.runFor(SECOND / 50);
      model.assertRandomReadsMatch(replica.store);
    }
  }

  @Test
  void leavesLargeValuesAndOversizedSectionsToTheStore() {
    replica.store.put(createKey(0), new byte[5000]);
    restartWithSections(List.of(1));
    cluster.runFor(SECOND);
    assertThat(replica.store.get(createKey(0))).hasSize(5000);
    for (int row = 1; row < 600; row++) {
      replica.store.put(createKey(row), new byte[4000]);
    }
    for (int row = 1; row < 600; row++) {
      assertThat(replica.store.get(createKey(row))).hasSize(4000);
    }
    assertThat(replica.store.get(createKey(0))).hasSize(5000);
  }

  private Checkpoint restartWithSections(List<Integer> firstBytes) {
    Checkpoint checkpoint = writeCheckpoint();
    replica = cluster.restoreReplica(0, disk, checkpoint);
    replica.store.keepInMemory(firstBytes);
    return checkpoint;
  }

  private Checkpoint writeCheckpoint() {
    return cluster.writeCheckpoint(replica, ++checkpointIndex);
  }

  private static byte[] createKey(int row) {
    return new byte[] {1, (byte) (row >> 8), (byte) row};
  }
}
