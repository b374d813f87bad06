package io.gridcast.storage.transfer;

import static io.gridcast.storage.transfer.TestCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.base.Digest;
import io.gridcast.base.MalformedDataException;
import io.gridcast.storage.DamagedStateException;
import io.gridcast.storage.LsmOptions;
import io.gridcast.storage.MemoryDisk;
import io.gridcast.storage.ShardStore;
import io.gridcast.storage.StateStore;
import io.gridcast.storage.blockfile.StoredFiles;
import io.gridcast.storage.transfer.TestCluster.Replica;
import io.gridcast.wormhole.api.Checkpoint;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What checkpoints and compaction cost, and how they behave at their limits. */
class LsmStoreTest {
  private static final int SHARD_MANIFEST_BYTES = LsmOptions.TINY.blockBytes() + Digest.BYTES;

  private final TestCluster cluster = TestCluster.createLsmCluster(1, 1);
  private final MemoryDisk disk = new MemoryDisk();
  private final Replica replica = cluster.restoreReplica(0, disk, Checkpoint.INITIAL);
  private final ShardStore shard = replica.shard;
  private final StateStore store = replica.store;
  private final Set<Digest> roots = new HashSet<>();
  private long manifestBytes;
  private long checkpointIndex;

  @Test
  void checkpointReadsNothingAndAnUnchangedOneWritesNothing() {
    putRows(0, 2000, 20);
    checkpointAndCompact();
    long readBytes = disk.getReadBytes();
    long writtenBytes = disk.getWrittenBytes();
    IntStream.range(0, 10).forEach(index -> putRows(200 * index, 1, 20));
    Digest root = writeCheckpoint();
    assertThat(disk.getReadBytes()).isEqualTo(readBytes);
    assertThat(disk.getWrittenBytes() - writtenBytes).isLessThan(3000 + SHARD_MANIFEST_BYTES);

    long changeCount = disk.getChangeCount();
    assertThat(writeCheckpoint()).isEqualTo(root);
    assertThat(disk.getWrittenBytes() - writtenBytes).isLessThan(3000 + SHARD_MANIFEST_BYTES);
    assertThat(disk.getChangeCount() - changeCount)
        .as("deletions of the older manifests of the group and the shard")
        .isLessThanOrEqualTo(2);
  }

  @Test
  void largeValuesStayOutOfCompactionUntilTheirFileIsSparse() {
    int valueBytes = 8000;
    for (int round = 0; round < 10; round++) {
      for (int index = 0; index < 20; index++) {
        putRows(10 * index + round, 1, index % 2 == 0 ? 10 : valueBytes);
      }
      checkpointAndCompact();
    }
    long liveBytes = 100L * valueBytes;
    assertThat(disk.getWrittenBytes() - manifestBytes).isLessThan(liveBytes * 3 / 2);

    for (int round = 0; round < 60; round++) {
      cluster.random.ints(20, 0, 200).forEach(number -> putRows(number, 1, 1000));
      checkpointAndCompact();
    }
    assertThat(disk.getTotalBytes()).isLessThan(200 * 1000 * 5 / 2);
    IntStream.range(0, 200).forEach(number -> store.delete(createKey(number)));
    assertThat(checkpointAndCompact()).isEqualTo(Digest.ZERO);
    assertThat(disk.listFiles()).isEmpty();
  }

  @Test
  void keepsFilesBoundedUnderSteadyOverwrites() {
    StateModel model = new StateModel(cluster.random, 2000);
    model.putEntries(10_000, store);
    checkpointAndCompact();
    long stateBytes = shard.getStatistics().stateBytes();
    for (int round = 0; round < 1500; round++) {
      model.putEntries(20, store);
      checkpointAndCompact();
    }
    assertThat(disk.getWrittenBytes()).isGreaterThan(50 * stateBytes);
    assertThat(disk.getTotalBytes()).isLessThan(2 * stateBytes);
  }

  @Test
  void returnsToEmptyRootAndDeletesAllFilesWhenTheLargestRowIsDeleted() {
    byte[] longestKey = new byte[StateStore.MAX_KEY_BYTES];
    store.put(longestKey, new byte[StateStore.MAX_VALUE_BYTES]);
    checkpointAndCompact();
    store.delete(longestKey);
    assertThat(checkpointAndCompact()).isEqualTo(Digest.ZERO);
    cluster.runFor(SECOND);
    assertThat(disk.getTotalBytes()).isZero();
  }

  @Test
  void mergesDoNotRewriteColdTables() {
    putRows(0, 700, 20);
    writeCheckpoint();
    putRows(700, 700, 20);
    checkpointAndCompact();
    List<String> coldFiles = new ArrayList<>(disk.listFiles());
    for (int round = 0; round < 40; round++) {
      putRows(1400 + 50 * round, 50, 20);
      checkpointAndCompact();
    }
    assertThat(coldFiles).hasSizeGreaterThan(8);
    coldFiles.removeAll(disk.listFiles());
    assertThat(coldFiles).as("the manifest and the short last table").hasSizeLessThanOrEqualTo(2);
  }

  @Test
  void queueBesideLargeStateLeavesNoTombstones() {
    putRows(0, 20_000, 20);
    checkpointAndCompact();
    for (int number = 20_000; number < 21_000; number += 10) {
      putRows(number + 10, 10, 20);
      IntStream.range(number, number + 10).forEach(consumed -> store.delete(createKey(consumed)));
      checkpointAndCompact();
    }
    assertThat(store.scan(createKey(20_000), createKey(30_000), 100)).hasSize(10);
    assertThat(store.getSkippedKeyCount()).isLessThan(50);
  }

  @Test
  void throttlesWritesWhileStepsDoNotCommitAndStillTakesThem() {
    int rowCount = 0;
    for (int round = 0; round < 12; round++) {
      assertThat(round > 3 || !store.isWriteThrottled()).isTrue();
      putRows(rowCount, 30, 20);
      rowCount += 30;
      writeCheckpoint();
    }
    assertThat(store.isWriteThrottled()).isTrue();
    assertThat(store.scan(createKey(0), createKey(rowCount), 1000)).hasSize(rowCount);
    checkpointAndCompact();
    assertThat(store.isWriteThrottled()).isFalse();
  }

  @Test
  void writerAtTheThrottleKeepsSpaceBoundedAndIsNeverStoppedForAWholeMerge() {
    putRows(0, 20_000, 20);
    checkpointAndCompact();
    long loadedBytes = shard.getStatistics().stateBytes();
    for (int round = 0; round < 300; round++) {
      cluster.random.ints(60, 0, 20_000).forEach(number -> putRows(number, 1, 20));
      writeCheckpoint();
      int stepCount = 0;
      for (; store.isWriteThrottled(); stepCount++) {
        assertThat(commitStep()).isTrue();
      }
      assertThat(stepCount).as("of about 150 in a full merge").isLessThan(20);
      assertThat(shard.getStatistics().stateBytes()).isLessThan(loadedBytes * 3 / 2);
    }
  }

  @Test
  void appliesRecordWithoutItsOutputAndWithholdsTheCheckpointUntilItIsFetched() {
    Replica peer = cluster.restoreReplica(1, new MemoryDisk(), Checkpoint.INITIAL);
    StateStore leader = peer.store;
    for (int index = 1; index <= 3; index++) {
      leader.put(createKey(index), new byte[index]);
      cluster.writeCheckpoint(peer, index);
    }
    cluster.runFor(SECOND);
    byte[] record = leader.pollCompactionRecord();
    leader.applyCompactionRecord(record);
    Checkpoint expected = cluster.writeCheckpoint(peer, 4);

    peer.responseDelayNanos = SECOND / 2;
    for (int index = 1; index <= 3; index++) {
      store.put(createKey(index), new byte[index]);
      replica.startCheckpoint(index);
    }
    store.applyCompactionRecord(record);
    replica.startCheckpoint(4);
    cluster.runFor(SECOND / 4);
    assertThat(Stream.generate(shard::pollSyncedCheckpoint).takeWhile(Objects::nonNull)).hasSize(3);
    assertThat(store.canStartCheckpoint()).isTrue();
    assertThat(store.get(createKey(1))).hasSize(1);
    cluster.runFor(SECOND);
    assertThat(shard.pollSyncedCheckpoint()).isEqualTo(expected);
    assertThat(shard.getStatistics().fetchedBytes()).isPositive();
    assertThat(store.pollCompactionRecord()).isNull();
  }

  @Test
  void scanReadsOnlyTheRunsThatHaveARowInItsRange() {
    putRows(0, 20_000, 20);
    for (int run = 0; run < 10; run++) {
      writeCheckpoint();
      for (int number = run; number < 20_000; number += 400) {
        putRows(number, 1, 21);
      }
    }
    writeCheckpoint();
    assertThat(store.scan(createKey(4009), createKey(20_000), 2))
        .extracting(row -> row.getValue().length)
        .containsExactly(21, 20);
    assertThat(store.getDeviceReadCount()).isEqualTo(2);
  }

  /** Replicas on two images must agree on filters, merges and manifests. */
  @Test
  void historyHasTheRootOfFormatVersionOne() {
    StateModel model = new StateModel(new Random(1), 3000);
    for (int round = 0; round < 40; round++) {
      model.writeEntries(round == 0 ? 5000 : 30, store);
      model.putEntries(40, store);
      checkpointAndCompact();
    }
    model.putEntries(20, store);
    assertThat(writeCheckpoint().toString())
        .isEqualTo("b461ae512ca1ca9b9c1836ad2bac9a88d4362a4eab2fb19fb6424c544d3452b8");
  }

  @Test
  void rejectsMalformedRecord() {
    assertThatThrownBy(() -> store.applyCompactionRecord(new byte[] {1, 2}))
        .isInstanceOf(MalformedDataException.class);
  }

  @Test
  void prefetchedKeysNeedNoFurtherRead() {
    putRows(0, 1000, 20);
    putRows(1000, 1, 900);
    checkpointAndCompact();
    List<byte[]> keys = List.of(createKey(5), createKey(500), createKey(1000));
    assertThat(keys).noneMatch(store::isCached);
    cluster.runUntil(store.startPrefetch(keys, false));
    long readCount = store.getDeviceReadCount();
    assertThat(readCount).isEqualTo(4);
    assertThat(keys).allMatch(key -> store.get(key) != null);
    assertThat(store.getDeviceReadCount()).isEqualTo(readCount);
    assertThat(keys).allMatch(store::isCached);
  }

  @Test
  void readAndScrubDetectDamage() {
    putRows(0, 100, 20);
    checkpointAndCompact();
    disk.listFiles().forEach(name -> disk.corruptByte(name, 10));
    assertThatThrownBy(() -> store.get(createKey(0))).isInstanceOf(DamagedStateException.class);
    cluster.runFor(11 * SECOND);
    assertThatThrownBy(shard::pollSyncedCheckpoint).isInstanceOf(DamagedStateException.class);
  }

  private void putRows(int firstNumber, int rowCount, int valueBytes) {
    for (int number = firstNumber; number < firstNumber + rowCount; number++) {
      byte[] value = new byte[valueBytes];
      cluster.random.nextBytes(value);
      store.put(createKey(number), value);
    }
  }

  /** Returns the group's root. */
  private Digest writeCheckpoint() {
    Digest shardRoot = cluster.writeCheckpoint(replica, ++checkpointIndex).root();
    Digest root = replica.getGroupRoot(shardRoot);
    shard.releaseCheckpoint(checkpointIndex - 1);
    if (!root.equals(Digest.ZERO) && roots.add(root)) {
      Map<String, Long> sizes = StoredFiles.listFileSizes(disk);
      manifestBytes += sizes.get("state-0-" + root) + sizes.get("state-shard-" + shardRoot);
    }
    return root;
  }

  private boolean commitStep() {
    cluster.runFor(SECOND / 50);
    byte[] record = store.pollCompactionRecord();
    if (record != null) {
      store.applyCompactionRecord(record);
      cluster.runFor(1);
      assertThat(shard.pollSyncedCheckpoint()).isNull();
    }
    return record != null;
  }

  private Digest checkpointAndCompact() {
    writeCheckpoint();
    for (boolean hasOpenStep = true; hasOpenStep; ) {
      hasOpenStep = commitStep();
    }
    Digest root = writeCheckpoint();
    cluster.runFor(SECOND / 50);
    return root;
  }

  private static byte[] createKey(int number) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(number).array();
  }
}
