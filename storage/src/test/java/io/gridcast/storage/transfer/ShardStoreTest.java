package io.gridcast.storage.transfer;

import static io.gridcast.storage.transfer.TestCluster.MILLISECOND;
import static io.gridcast.storage.transfer.TestCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.Digest;
import io.gridcast.storage.LsmOptions;
import io.gridcast.storage.MemoryDisk;
import io.gridcast.storage.ShardStore;
import io.gridcast.storage.StateStore;
import io.gridcast.storage.blockfile.StoredFiles;
import io.gridcast.storage.lsm.BulkLoader;
import io.gridcast.storage.lsm.OfflineShard;
import io.gridcast.storage.lsm.ShardManifest;
import io.gridcast.storage.transfer.TestCluster.Replica;
import io.gridcast.wormhole.api.Checkpoint;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Checkpoints, restores and reads of several groups in one store. */
class ShardStoreTest {
  private static final int GROUP_COUNT = 12;
  private static final byte[] KEY = {1};

  private final TestCluster cluster = TestCluster.createLsmCluster(1, GROUP_COUNT);
  private final MemoryDisk disk = new MemoryDisk();
  private final Replica replica = cluster.restoreReplica(0, disk, Checkpoint.INITIAL);
  private final ShardStore shard = replica.shard;

  @Test
  void groupsShareOneDirectorySyncAndKeepTheirRowsApart() {
    cluster.runFor(SECOND);
    shard.startCheckpoint(1, new byte[] {7});
    for (int group = 0; group < GROUP_COUNT; group++) {
      shard.getGroupStore(group).put(KEY, new byte[group / 2]); // Pairs of groups have equal files.
      shard.getGroupStore(group).startCheckpoint(1);
      cluster.runFor(MILLISECOND);
    }
    cluster.runFor(SECOND);
    assertThat(disk.getDirectorySyncCount()).isOne();

    Replica joiner = cluster.restoreReplica(1, new MemoryDisk(), shard.pollSyncedCheckpoint());
    assertThat(joiner.shard.getRestoredMetadata()).containsExactly(7);
    for (int group = 0; group < GROUP_COUNT; group++) {
      assertThat(joiner.shard.getGroupStore(group).get(KEY)).hasSize(group / 2);
    }
    cluster.runFor(SECOND);
    assertThat(StoredFiles.listFileSizes(joiner.disk)).isEqualTo(StoredFiles.listFileSizes(disk));
  }

  @Test
  void unchangedGroupsWriteNothingAndCanAlwaysStartACheckpoint() {
    shard.listGroups().forEach(group -> shard.getGroupStore(group).put(KEY, KEY));
    cluster.writeCheckpoint(replica, 1);
    List<String> names = disk.listFiles();
    for (byte index = 2; index < 10; index++) {
      shard.startCheckpoint(index, new byte[] {index});
      for (int group : shard.listGroups()) {
        assertThat(shard.getGroupStore(group).canStartCheckpoint()).isTrue();
        shard.getGroupStore(group).startCheckpoint(index);
      }
    }
    assertThat(listSyncedCheckpoints()).hasSize(8);
    assertThat(disk.listFiles())
        .filteredOn(name -> !names.contains(name))
        .hasSize(8)
        .allMatch(name -> name.startsWith("state-shard-"));
  }

  @Test
  void laggingGroupDelaysNoOtherGroupAndChangesNoRoot() {
    Replica peer = cluster.restoreReplica(1, new MemoryDisk(), Checkpoint.INITIAL);
    List<Checkpoint> expected = new ArrayList<>();
    for (byte index = 1; index <= 6; index++) {
      byte[] value = {index};
      shard.listGroups().forEach(group -> peer.shard.getGroupStore(group).put(KEY, value));
      expected.add(cluster.writeCheckpoint(peer, index));
      shard.startCheckpoint(index, new byte[0]);
    }
    List<Checkpoint> synced = new ArrayList<>();
    for (int group : shard.listGroups()) {
      assertThat(synced).isEmpty();
      for (byte index = 1; index <= 6; index++) {
        shard.getGroupStore(group).put(KEY, new byte[] {index});
        assertThat(shard.getGroupStore(group).canStartCheckpoint()).isTrue();
        shard.getGroupStore(group).startCheckpoint(index);
        synced.addAll(listSyncedCheckpoints());
      }
      assertThat(shard.pollCompactedGroup()).isEqualTo(group);
      assertThat(shard.getGroupStore(group).pollCompactionRecord()).isNotNull();
    }
    assertThat(synced).isEqualTo(expected);
    assertThat(shard.pollCompactedGroup()).isEqualTo(-1);
  }

  @Test
  void addedGroupChangesTheRootOnlyWithARowAndIsRestoredUnconfigured() {
    Replica peer = cluster.restoreReplica(1, new MemoryDisk(), Checkpoint.INITIAL);
    List.of(shard, peer.shard).forEach(store -> store.getGroupStore(0).put(KEY, KEY));
    shard.addGroup(GROUP_COUNT);
    assertThat(cluster.writeCheckpoint(replica, 1)).isEqualTo(cluster.writeCheckpoint(peer, 1));

    shard.getGroupStore(GROUP_COUNT).put(KEY, KEY);
    Replica joiner =
        cluster.restoreReplica(2, new MemoryDisk(), cluster.writeCheckpoint(replica, 2));
    assertThat(joiner.shard.getGroupStore(GROUP_COUNT).get(KEY)).isEqualTo(KEY);
    assertThat(cluster.writeCheckpoint(joiner, 3)).isEqualTo(cluster.writeCheckpoint(replica, 3));
  }

  @Test
  void restoresAndCopiesAShardThatWasWrittenOffline() {
    MemoryDisk source = new MemoryDisk();
    TreeMap<Integer, Digest> groupRoots = new TreeMap<>();
    for (int group : List.of(3, 5)) {
      try (BulkLoader loader = new BulkLoader(source, group, LsmOptions.TINY)) {
        loader.addRow(KEY, new byte[group]);
        groupRoots.put(group, loader.finishLoad());
      }
    }
    Digest root = new ShardManifest(groupRoots, KEY).publishFile(source, LsmOptions.TINY);
    MemoryDisk copy = new MemoryDisk();
    try (OfflineShard offline =
        OfflineShard.importCheckpoint(copy, root, List.of(source), LsmOptions.TINY)) {
      assertThat(offline.getManifest().groupRoots()).isEqualTo(groupRoots);
      assertThat(offline.openState(3).get(KEY)).hasSize(3);
    }
    copy.losePower(cluster.random);

    ShardStore restored = cluster.restoreReplica(1, copy, new Checkpoint(1, root)).shard;
    assertThat(restored.getRestoredMetadata()).isEqualTo(KEY);
    assertThat(restored.getGroupStore(4).get(KEY)).isNull();
    assertThat(restored.getGroupStore(5).get(KEY)).hasSize(5);
  }

  @Test
  void groupsTakeTurnsToReadAndCommandsGoFirst() {
    List<byte[]> keys = IntStream.range(0, 200).mapToObj(key -> new byte[] {(byte) key}).toList();
    List<StateStore> stores = shard.listGroups().stream().map(shard::getGroupStore).toList();
    for (StateStore store : stores) {
      for (byte[] key : keys) {
        byte[] value = new byte[600];
        cluster.random.nextBytes(value);
        store.put(key, value);
      }
    }
    cluster.writeCheckpoint(replica, 1);

    List<BooleanSupplier> bursts =
        stores.stream().skip(2).map(store -> store.startPrefetch(keys, false)).toList();
    BooleanSupplier isUpdateLoaded = stores.get(0).startPrefetch(keys.subList(0, 20), false);
    cluster.runUntil(stores.get(1).startPrefetch(keys.subList(0, 100), true));
    assertThat(isUpdateLoaded.getAsBoolean()).isFalse();
    assertThat(stores).as("no group starves").allMatch(store -> store.getDeviceReadCount() > 0);
    cluster.runUntil(isUpdateLoaded);
    assertThat(bursts).noneMatch(BooleanSupplier::getAsBoolean);
    bursts.forEach(cluster::runUntil);
  }

  private List<Checkpoint> listSyncedCheckpoints() {
    cluster.runFor(SECOND);
    return Stream.generate(shard::pollSyncedCheckpoint).takeWhile(Objects::nonNull).toList();
  }
}
