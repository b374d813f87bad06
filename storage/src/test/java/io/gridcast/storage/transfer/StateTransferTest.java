package io.gridcast.storage.transfer;

import static io.gridcast.storage.transfer.TestCluster.MILLISECOND;
import static io.gridcast.storage.transfer.TestCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.storage.DamagedStateException;
import io.gridcast.storage.MemoryDisk;
import io.gridcast.storage.StateStore;
import io.gridcast.storage.StoreOptions;
import io.gridcast.storage.file.NodeFile;
import io.gridcast.storage.transfer.TestCluster.Replica;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.api.Thresholds;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Restores from peers that are correct, hostile, incomplete or absent. */
class StateTransferTest {
  private static final int JOINER_SLOT = 6;

  private final List<Replica> sources = new ArrayList<>();
  private TestCluster cluster;
  private StateModel model;
  private Checkpoint checkpoint;
  private long stateBytes;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("seedCount", 10));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void fetchesFromAllSourcesAndThenComputesEqualRoots(long seed) {
    startSources(seed, 4);
    Replica joiner = restoreJoiner(new MemoryDisk());
    assertThat(joiner.store.getStatistics())
        .isEqualTo(new StateStore.Statistics(stateBytes, stateBytes, 0, 0));
    assertThat(sources).allMatch(source -> source.servedBytes > stateBytes / 8);

    model.writeEntries(500, joiner.store, sources.get(0).store);
    assertThat(cluster.writeCheckpoint(joiner, 2))
        .isEqualTo(cluster.writeCheckpoint(sources.get(0), 2));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void dropsAndReportsLyingSourcesOnce(long seed) {
    startSources(seed, 4);
    sources.get(0).responseFilter =
        frame -> {
          frame[frame.length - 1] ^= 1;
          return frame;
        };
    sources.get(2).responseFilter =
        frame -> Arrays.copyOf(frame, cluster.random.nextInt(frame.length));
    StateStore store = restoreJoiner(new MemoryDisk()).store;
    assertThat(IntStream.range(0, 3).map(unused -> store.pollFaultySlot()))
        .containsExactly(0, 2, -1);
    assertThat(store.getStatistics().rejectedCount()).isEqualTo(2);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void hedgesAroundSilentTricklingAndWithholdingSources(long seed) {
    startSources(seed, 5);
    sources.get(0).responseFilter = frame -> null;
    sources.get(1).responseDelayNanos = 2 * SECOND;
    for (Replica withholder : sources.subList(2, 4)) {
      withholder.responseDelayNanos = 20 * MILLISECOND;
      withholder.responseFilter = frame -> Arrays.copyOf(frame, NodeResponse.HEADER_BYTES);
    }
    long startNanos = cluster.getNowNanos();
    Replica joiner = restoreJoiner(new MemoryDisk());
    assertThat(cluster.getNowNanos() - startNanos).as("simulated time").isLessThan(2 * SECOND);
    assertThat(joiner.store.pollFaultySlot()).isEqualTo(-1);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void resumesInterruptedRestoreAndSyncsIt(long seed) {
    startSources(seed, 2);
    Replica first = cluster.startReplica(JOINER_SLOT, new MemoryDisk(), null, checkpoint);
    cluster.runUntil(() -> first.store.getStatistics().fetchedBytes() > stateBytes / 2);
    Replica second = restoreJoiner(first.disk);
    assertThat(second.store.getStatistics().fetchedBytes()).isBetween(1L, stateBytes / 2);

    second.disk.losePower(cluster.random);
    assertThat(restoreJoiner(second.disk).store.getStatistics().fetchedBytes()).isZero();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void fetchesOnlyChangedNodesAfterRestartOnNewerCheckpoint(long seed) {
    startSources(seed, 1);
    Replica source = sources.get(0);
    MemoryDisk disk = new MemoryDisk();
    for (long index = 2; index < 6; index++) {
      Replica joiner = cluster.startReplica(JOINER_SLOT, disk, null, checkpoint);
      cluster.runUntil(() -> joiner.store.getStatistics().fetchedBytes() > stateBytes / 5);
      joiner.kill();
      model.putEntries(1, source.store);
      checkpoint = cluster.writeCheckpoint(source, index);
      source.store.releaseCheckpoint(index - 1);
    }

    restoreJoiner(disk);

    assertThat(source.servedBytes).isLessThan(stateBytes * 6 / 5);
  }

  @Test
  void duplicatesFewRequestsWhileAllSourcesAreSlow() {
    startSources(1, 6);
    sources.forEach(source -> source.responseDelayNanos = 60 * MILLISECOND);

    restoreJoiner(new MemoryDisk());

    assertThat(sources.stream().mapToLong(source -> source.servedBytes).sum())
        .isLessThan(stateBytes * 21 / 20);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void restoresAllJoinersFromPartialCopiesAfterBlackout(long seed) {
    startSources(seed, Thresholds.SLOT_COUNT);
    long fileBytes = sources.get(0).disk.getTotalBytes();
    for (Replica source : sources) {
      source.kill();
      // Every disk is damaged, and a record is intact on only two or three of them.
      for (long position = 0; position < fileBytes; position += 16) {
        if ((position / 4096 + source.slot) % Thresholds.SLOT_COUNT >= 3) {
          source.disk.corruptByte(NodeFile.FILE_NAME, position);
        }
      }
    }
    List<Replica> joiners =
        sources.stream()
            .map(old -> cluster.startReplica(old.slot, old.disk, null, checkpoint))
            .toList();
    cluster.runUntil(() -> joiners.stream().allMatch(joiner -> joiner.store.isRestored()));
    for (Replica joiner : joiners) {
      model.assertStateMatches(joiner.store);
      assertThat(joiner.store.pollFaultySlot()).isEqualTo(-1);
    }
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void detectsDamageByScrubAndRepairsOnlyThatNode(long seed) {
    startSources(seed, 2);
    Replica damaged = sources.get(0);
    int blockCount = (int) damaged.disk.getTotalBytes() / StoreOptions.TINY.blockBytes();
    damaged.disk.corruptByte(
        NodeFile.FILE_NAME,
        (long) cluster.random.nextInt(blockCount) * StoreOptions.TINY.blockBytes());
    cluster.runFor(11 * SECOND);
    assertThatThrownBy(damaged.store::pollSyncedCheckpoint)
        .isInstanceOf(DamagedStateException.class);
    assertThat(restoreJoiner(damaged.disk).store.getStatistics().fetchedBytes())
        .isBetween(1L, 1100L);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsRestoredRecordsThatShareABlockWithFreedOnes(long seed) {
    startSources(seed, 2);
    Replica joiner = restoreJoiner(new MemoryDisk());
    assertThat(joiner.disk.getTotalBytes()).isLessThan(sources.get(0).disk.getTotalBytes());
    for (long index = 2; index < 30; index++) {
      model.writeEntries(100, joiner.store);
      checkpoint = cluster.writeCheckpoint(joiner, index);
      joiner.store.releaseCheckpoint(index - 1);
    }
    joiner.disk.losePower(cluster.random);
    assertThat(restoreJoiner(joiner.disk).store.getStatistics().fetchedBytes()).isZero();
  }

  @Test
  void detectsDamageOnReadAndNeverServesIt() {
    startSources(1, 2);
    Replica damaged = sources.get(0);
    for (long position = 0; position < damaged.disk.getTotalBytes(); position += 50) {
      damaged.disk.corruptByte(NodeFile.FILE_NAME, position);
    }
    assertThatThrownBy(() -> model.assertStateMatches(damaged.store))
        .isInstanceOf(DamagedStateException.class);
    assertThat(restoreJoiner(new MemoryDisk()).store.pollFaultySlot()).isEqualTo(-1);
    assertThatThrownBy(damaged.store::pollSyncedCheckpoint)
        .isInstanceOf(DamagedStateException.class);
  }

  @Test
  void ignoresPredecessorWhileSlowPeersSupplyNodes() {
    startSources(1, 3);
    sources.get(0).kill();
    sources.forEach(source -> source.responseDelayNanos = 100 * MILLISECOND);
    Replica joiner = cluster.startReplica(0, new MemoryDisk(), sources.get(0).disk, checkpoint);
    cluster.runFor(8 * SECOND);
    assertThat(joiner.store.isRestored()).isFalse();
    cluster.runUntil(joiner.store::isRestored);
    assertThat(joiner.store.getStatistics().fetchedBytes()).isEqualTo(stateBytes);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void fetchesMostNodesFromFasterLivePredecessor(long seed) {
    assertThat(measurePredecessorShare(seed, 4 * MILLISECOND)).isGreaterThan(0.75);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void prefersSlightlyFasterLivePredecessor(long seed) {
    assertThat(measurePredecessorShare(seed, 2 * MILLISECOND)).isGreaterThan(0.7);
  }

  private double measurePredecessorShare(long seed, long peerDelayNanos) {
    startSources(seed, 5);
    sources.subList(1, 5).forEach(source -> source.responseDelayNanos = peerDelayNanos);

    Replica successor = cluster.startSuccessor(0, checkpoint);
    cluster.runUntil(successor.store::isRestored);

    model.assertStateMatches(successor.store);
    return (double) sources.get(0).servedBytes / stateBytes;
  }

  @Test
  void dropsLyingLivePredecessorWithoutAccusingOwnSlot() {
    startSources(1, 3);
    sources.get(0).responseFilter = frame -> Arrays.copyOf(frame, frame.length + 1);

    Replica successor = cluster.startSuccessor(0, checkpoint);
    cluster.runUntil(successor.store::isRestored);

    model.assertStateMatches(successor.store);
    assertThat(successor.store.getStatistics().rejectedCount()).isEqualTo(1);
    assertThat(successor.store.pollFaultySlot()).isEqualTo(-1);
  }

  /** A running predecessor could make a read of its files block or never end. */
  @Test
  void readsNoFileOfALivePredecessorEvenWhileNoSourceAnswers() {
    startSources(1, 2);
    sources.forEach(source -> source.responseFilter = frame -> null);

    Replica successor = cluster.startSuccessor(0, checkpoint);
    cluster.runFor(20 * SECOND);
    assertThat(successor.store.isRestored()).as("its directory has every node").isFalse();
    sources.get(1).responseFilter = frame -> frame;
    cluster.runUntil(successor.store::isRestored);

    model.assertStateMatches(successor.store);
  }

  @Test
  void usesPredecessorForNodesThatPeersLack() {
    startSources(1, 2);
    Replica peer = sources.get(1);
    model.copyModel().putEntries(20, peer.store);
    cluster.writeCheckpoint(peer, 2);
    peer.store.releaseCheckpoint(1);
    cluster.runFor(SECOND);
    Replica joiner = cluster.startReplica(0, new MemoryDisk(), sources.get(0).disk, checkpoint);
    cluster.runUntil(joiner.store::isRestored);
    model.assertStateMatches(joiner.store);
    assertThat(joiner.store.getStatistics().fetchedBytes())
        .isBetween(stateBytes / 2, stateBytes - 1);
  }

  @Test
  void usesPredecessorWhenNoPeerAnswers() {
    startSources(1, 2);
    sources.get(1).responseFilter = frame -> null;
    Replica joiner = cluster.startReplica(0, new MemoryDisk(), sources.get(0).disk, checkpoint);
    cluster.runFor(4 * SECOND);
    assertThat(joiner.store.isRestored()).isFalse();
    cluster.runUntil(joiner.store::isRestored);
    model.assertStateMatches(joiner.store);
  }

  @Test
  void fetchesFromSourceThatAppearsLater() {
    startSources(1, 1);
    sources.get(0).kill();
    Replica joiner = cluster.startReplica(JOINER_SLOT, new MemoryDisk(), null, checkpoint);
    cluster.runFor(30 * SECOND);
    assertThat(joiner.store.isRestored()).isFalse();
    cluster.startReplica(0, sources.get(0).disk, null, checkpoint);
    cluster.runUntil(joiner.store::isRestored);
    model.assertStateMatches(joiner.store);
  }

  private void startSources(long seed, int sourceCount) {
    cluster = new TestCluster(seed, StoreOptions.TINY);
    model = new StateModel(cluster.random, 5000);
    for (int slot = 0; slot < sourceCount; slot++) {
      sources.add(cluster.restoreReplica(slot, new MemoryDisk(), Checkpoint.INITIAL));
    }
    model.putEntries(4000, sources.stream().map(source -> source.store).toArray(StateStore[]::new));
    sources.forEach(source -> checkpoint = cluster.writeCheckpoint(source, 1));
    stateBytes = sources.get(0).store.getStatistics().stateBytes();
  }

  private Replica restoreJoiner(MemoryDisk disk) {
    Replica joiner = cluster.restoreReplica(JOINER_SLOT, disk, checkpoint);
    model.assertStateMatches(joiner.store);
    return joiner;
  }
}
