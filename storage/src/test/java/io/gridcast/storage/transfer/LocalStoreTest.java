package io.gridcast.storage.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.base.Digest;
import io.gridcast.base.Encoder;
import io.gridcast.storage.MemoryDisk;
import io.gridcast.storage.ShardStore;
import io.gridcast.storage.StateStore;
import io.gridcast.wormhole.api.Checkpoint;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The store of one replica that has no peers. */
class LocalStoreTest {
  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("seedCount", 25));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void matchesModelAndTwinWhateverTheTimingOfCheckpoints(long seed) {
    TestCluster cluster = TestCluster.createLsmCluster(seed, 1);
    TestCluster.Replica replica = cluster.restoreReplica(0, new MemoryDisk(), Checkpoint.INITIAL);
    ShardStore shard = replica.shard;
    StateStore store = replica.store;
    TestCluster.Replica twin = cluster.restoreReplica(1, new MemoryDisk(), Checkpoint.INITIAL);
    StateModel model = new StateModel(cluster.random, 5 << cluster.random.nextInt(10));
    Deque<Checkpoint> expectedCheckpoints = new ArrayDeque<>();
    for (long index = 1; index <= 40; index++) {
      model.writeEntries(300, store, twin.store);
      model.assertRandomReadsMatch(store);
      while (!store.canStartCheckpoint()) {
        Checkpoint synced = shard.pollSyncedCheckpoint();
        if (synced == null) {
          cluster.runFor(100_000);
        } else {
          assertThat(synced).isEqualTo(expectedCheckpoints.remove());
          shard.releaseCheckpoint(synced.index() - 1);
        }
      }
      replica.startCheckpoint(index);
      Checkpoint checkpoint = cluster.writeCheckpoint(twin, index);
      expectedCheckpoints.add(checkpoint);
      model.assertStateMatches(store);
      if (cluster.random.nextInt(4) == 0) {
        twin = cluster.restoreReplica(1, twin.disk, checkpoint);
        assertThat(twin.shard.getStatistics().fetchedBytes()).isZero();
      }
    }
    model.assertStateMatches(twin.store);
  }

  @Test
  void stepsOverDeletedKeysOnlyOnceAndFindsOneThatIsWrittenAgain() {
    TestCluster cluster = TestCluster.createFullSizeCluster();
    TestCluster.Replica replica = cluster.restoreReplica(0, new MemoryDisk(), Checkpoint.INITIAL);
    StateStore store = replica.store;
    List<byte[]> keys =
        LongStream.rangeClosed(0, 20_000)
            .mapToObj(number -> new Encoder(8).putLong(number).toBytes())
            .toList();
    keys.forEach(key -> store.put(key, key));
    cluster.writeCheckpoint(replica, 1);
    keys.subList(0, 20_000).forEach(store::delete);
    byte[] toKey = {1};

    for (int scan = 0; scan < 100; scan++) {
      assertThat(store.scan(keys.get(100 - scan), toKey, 1).get(0).getKey())
          .isEqualTo(keys.get(20_000));
    }
    store.put(keys.get(7000), toKey);

    assertThat(store.scan(keys.get(0), toKey, 3))
        .extracting(Map.Entry::getKey)
        .containsExactly(keys.get(7000), keys.get(20_000));
    assertThat(store.getSkippedKeyCount()).isBetween(19_999L, 22_000L);
  }

  @Test
  void scanReadsNoLargeValueThatAMemtableHides() {
    TestCluster cluster = TestCluster.createFullSizeCluster();
    TestCluster.Replica replica = cluster.restoreReplica(0, new MemoryDisk(), Checkpoint.INITIAL);
    StateStore store = replica.store;
    List<byte[]> keys =
        LongStream.range(0, 200)
            .mapToObj(number -> new Encoder(8).putLong(number).toBytes())
            .toList();
    keys.forEach(key -> store.put(key, new byte[60_000]));
    cluster.writeCheckpoint(replica, 1);
    keys.subList(0, 100).forEach(store::delete);
    keys.subList(100, 199).forEach(key -> store.put(key, key));
    long initialReadCount = store.getDeviceReadCount();

    List<Map.Entry<byte[], byte[]>> rows = store.scan(keys.get(0), new byte[] {1}, 1000);

    assertThat(store.getDeviceReadCount() - initialReadCount).isLessThan(5);
    assertThat(rows).hasSize(100);
    assertThat(rows.get(99).getValue()).isEqualTo(new byte[60_000]);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void matchesModelWhenWritesAndScansAlternate(long seed) {
    TestCluster cluster = TestCluster.createLsmCluster(seed, 1);
    TestCluster.Replica replica = cluster.restoreReplica(0, new MemoryDisk(), Checkpoint.INITIAL);
    StateModel model = new StateModel(cluster.random, 300);
    model.putEntries(600, replica.store);
    cluster.writeCheckpoint(replica, 1);
    for (int step = 0; step < 200; step++) {
      model.writeEntries(8, replica.store);
      model.assertRandomReadsMatch(replica.store);
    }
    model.assertStateMatches(replica.store);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void restoresAnyRetainedCheckpointAfterPowerLoss(long seed) {
    TestCluster cluster = TestCluster.createLsmCluster(seed, 1);
    Random random = cluster.random;
    TestCluster.Replica replica = cluster.restoreReplica(0, new MemoryDisk(), Checkpoint.INITIAL);
    StateModel model = new StateModel(random, 1000);
    List<Map.Entry<Checkpoint, StateModel>> retained = new ArrayList<>();
    for (long index = 1; index <= 60; index++) {
      model.writeEntries(300, replica.store);
      if (retained.isEmpty() || random.nextInt(6) > 0) {
        retained.add(Map.entry(cluster.writeCheckpoint(replica, index), model.copyModel()));
        if (retained.size() > 3) {
          replica.shard.releaseCheckpoint(retained.remove(random.nextInt(3)).getKey().index());
        }
        continue;
      }
      replica.startCheckpoint(index);
      cluster.runFor(random.nextInt(400_000));
      replica.disk.losePower(random);
      Map.Entry<Checkpoint, StateModel> chosen = retained.get(random.nextInt(retained.size()));
      replica = cluster.restoreReplica(0, replica.disk, chosen.getKey());
      model = chosen.getValue().copyModel();
      model.assertStateMatches(replica.store);
      retained = new ArrayList<>(List.of(chosen));
    }
  }

  @Test
  void writesOneTableAndOneManifestForOneChangeAndNothingForShortLivedKey() {
    TestCluster cluster = TestCluster.createFullSizeCluster();
    TestCluster.Replica replica = cluster.restoreReplica(0, new MemoryDisk(), Checkpoint.INITIAL);
    new StateModel(cluster.random, 30_000).putEntries(30_000, replica.store);
    Digest root = cluster.writeCheckpoint(replica, 1).root();
    long writtenBytes = replica.disk.getWrittenBytes();
    int syncCount = replica.disk.getSyncCount();

    byte[] key = "short-lived".getBytes(StandardCharsets.UTF_8);
    replica.store.put(key, key);
    replica.store.delete(key);
    assertThat(cluster.writeCheckpoint(replica, 2).root()).isEqualTo(root);
    assertThat(replica.disk.getWrittenBytes()).isEqualTo(writtenBytes);
    assertThat(replica.disk.getSyncCount()).isEqualTo(syncCount);

    replica.store.put(key, key);
    assertThat(cluster.writeCheckpoint(replica, 3).root()).isNotEqualTo(root);
    assertThat(replica.disk.getWrittenBytes() - writtenBytes).isBetween(1L, 17L * 1024);
    assertThat(replica.disk.getSyncCount()).isEqualTo(syncCount + 1);
  }

  @Test
  void keepsUnchangedBlocksCachedAcrossACheckpoint() {
    TestCluster cluster = TestCluster.createFullSizeCluster();
    TestCluster.Replica replica = cluster.restoreReplica(0, new MemoryDisk(), Checkpoint.INITIAL);
    for (byte key = 0; key < 8; key++) {
      replica.store.put(new byte[] {key}, new byte[20_000]);
    }
    cluster.writeCheckpoint(replica, 1);
    for (int read = 0; read < 3; read++) {
      assertThat(replica.store.get(new byte[] {0})).hasSize(20_000);
    }
    replica.store.put(new byte[] {7}, new byte[19_000]);
    cluster.writeCheckpoint(replica, 2);

    long readCount = replica.store.getDeviceReadCount();
    assertThat(replica.store.get(new byte[] {0})).hasSize(20_000);
    assertThat(replica.store.getDeviceReadCount() - readCount).isZero();
  }

  @Test
  void refusesOversizedEntriesAndReleaseOfNewestCheckpoint() {
    TestCluster cluster = TestCluster.createLsmCluster(1, 1);
    TestCluster.Replica replica = cluster.restoreReplica(0, new MemoryDisk(), Checkpoint.INITIAL);
    ShardStore shard = replica.shard;
    StateStore store = replica.store;
    assertThatThrownBy(() -> store.put(new byte[StateStore.MAX_KEY_BYTES + 1], new byte[0]))
        .hasMessageContaining("keyBytes=321");
    assertThatThrownBy(() -> store.put(new byte[0], new byte[StateStore.MAX_VALUE_BYTES + 1]))
        .hasMessageContaining("valueBytes=");
    assertThatThrownBy(() -> shard.releaseCheckpoint(0)).isInstanceOf(IllegalStateException.class);
  }
}
