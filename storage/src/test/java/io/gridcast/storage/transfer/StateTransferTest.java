package io.gridcast.storage.transfer;

import static io.gridcast.storage.transfer.TestCluster.MILLISECOND;
import static io.gridcast.storage.transfer.TestCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.base.Digest;
import io.gridcast.storage.DamagedStateException;
import io.gridcast.storage.LsmOptions;
import io.gridcast.storage.MemoryDisk;
import io.gridcast.storage.ShardStore;
import io.gridcast.storage.StateStore;
import io.gridcast.storage.transfer.TestCluster.Replica;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.api.Thresholds;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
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
    assertThat(joiner.shard.getStatistics())
        .isEqualTo(
            new ShardStore.Statistics(
                sources.get(0).shard.getStatistics().stateBytes(), stateBytes, 0, 0));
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
    ShardStore shard = restoreJoiner(new MemoryDisk()).shard;
    assertThat(IntStream.range(0, 3).map(unused -> shard.pollFaultySlot()))
        .containsExactly(0, 2, -1);
    assertThat(shard.getStatistics().rejectedCount()).isEqualTo(2);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void hedgesAroundSilentTricklingAndWithholdingSources(long seed) {
    startSources(seed, 5);
    sources.get(0).responseFilter = frame -> null;
    sources.get(1).responseDelayNanos = 2 * SECOND;
    for (Replica withholder : sources.subList(2, 4)) {
      withholder.responseDelayNanos = 20 * MILLISECOND;
      withholder.responseFilter = frame -> Arrays.copyOf(frame, PieceResponse.HEADER_BYTES);
    }
    long startNanos = cluster.getNowNanos();
    Replica joiner = restoreJoiner(new MemoryDisk());
    assertThat(cluster.getNowNanos() - startNanos).as("simulated time").isLessThan(2 * SECOND);
    assertThat(joiner.shard.pollFaultySlot()).isEqualTo(-1);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void resumesInterruptedRestoreAndSyncsIt(long seed) {
    startSources(seed, 2);
    Replica first = cluster.startReplica(JOINER_SLOT, new MemoryDisk(), null, checkpoint);
    cluster.runUntil(() -> first.shard.getStatistics().fetchedBytes() > stateBytes / 2);
    Replica second = restoreJoiner(first.disk);
    assertThat(second.shard.getStatistics().fetchedBytes()).isBetween(1L, stateBytes / 2);

    second.disk.losePower(cluster.random);
    assertThat(restoreJoiner(second.disk).shard.getStatistics().fetchedBytes()).isZero();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void fetchesOnlyChangedFilesAfterRestartOnNewerCheckpoint(long seed) {
    startSources(seed, 1);
    Replica source = sources.get(0);
    MemoryDisk disk = new MemoryDisk();
    for (long index = 2; index < 6; index++) {
      Replica joiner = cluster.startReplica(JOINER_SLOT, disk, null, checkpoint);
      cluster.runUntil(() -> joiner.shard.getStatistics().fetchedBytes() > stateBytes / 5);
      joiner.kill();
      model.putEntries(1, source.store);
      checkpoint = cluster.writeCheckpoint(source, index);
      source.shard.releaseCheckpoint(index - 1);
    }

    restoreJoiner(disk);

    assertThat(source.servedBytes - source.disk.getWrittenBytes())
        .as("repeated bytes")
        .isLessThan(stateBytes / 8);
  }

  /** Each reconnects, and is asked again, within the hedge delay of the slow correct sources. */
  @Test
  void hedgesAroundSilentSourcesThatReconnectAlternately() {
    startSources(1, 6, 1);
    List<Replica> attackers = sources.subList(0, 2);
    attackers.forEach(source -> source.responseDelayNanos = 250 * MILLISECOND);
    sources.subList(2, 6).forEach(source -> source.responseDelayNanos = 500 * MILLISECOND);
    Replica joiner = cluster.startReplica(JOINER_SLOT, new MemoryDisk(), null, checkpoint);

    long withheldFromBytes = stateBytes - LsmOptions.TINY.pieceBytes();
    cluster.runUntil(() -> joiner.shard.getStatistics().fetchedBytes() >= withheldFromBytes);
    attackers.forEach(source -> source.responseFilter = frame -> null);
    for (int round = 0; round < 20; round++) {
      cluster.runFor(600 * MILLISECOND);
      sources.get(round % 2).closeLinks();
    }

    assertThat(joiner.shard.isRestored()).isTrue();
    model.assertStateMatches(joiner.store);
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

    for (Replica source : sources) {
      source.kill();
      // Every disk is damaged, and a piece is intact on only three of them.
      corruptPieces(source.disk, number -> (number + source.slot) % Thresholds.SLOT_COUNT >= 3);
    }

    List<Replica> joiners =
        sources.stream()
            .map(old -> cluster.startReplica(old.slot, old.disk, null, checkpoint))
            .toList();
    cluster.runUntil(() -> joiners.stream().allMatch(joiner -> joiner.shard.isRestored()));
    for (Replica joiner : joiners) {
      model.assertStateMatches(joiner.store);
      assertThat(joiner.shard.pollFaultySlot()).isEqualTo(-1);
    }
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void detectsDamageByScrubAndRepairsOnlyThatPiece(long seed) {
    startSources(seed, 2);
    Replica damaged = sources.get(0);
    int damagedNumber = cluster.random.nextInt((int) stateBytes / 2 / LsmOptions.TINY.pieceBytes());
    corruptPieces(damaged.disk, number -> number == damagedNumber);

    cluster.runFor(11 * SECOND);
    assertThatThrownBy(damaged.shard::pollSyncedCheckpoint)
        .isInstanceOf(DamagedStateException.class);
    assertThat(restoreJoiner(damaged.disk).shard.getStatistics().fetchedBytes())
        .isBetween(1L, 1100L);
  }

  @Test
  void detectsDamageOnReadAndNeverServesIt() {
    startSources(1, 2);
    Replica damaged = sources.get(0);
    corruptPieces(damaged.disk, number -> true);

    assertThatThrownBy(() -> model.assertStateMatches(damaged.store))
        .isInstanceOf(DamagedStateException.class);
    assertThat(restoreJoiner(new MemoryDisk()).shard.pollFaultySlot()).isEqualTo(-1);
    assertThatThrownBy(damaged.shard::pollSyncedCheckpoint)
        .isInstanceOf(DamagedStateException.class);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void fetchesMostPiecesFromFasterLivePredecessor(long seed) {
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
    cluster.runUntil(successor.shard::isRestored);

    model.assertStateMatches(successor.store);
    return (double) sources.get(0).servedBytes / stateBytes;
  }

  @Test
  void dropsLyingLivePredecessorWithoutAccusingOwnSlot() {
    startSources(1, 3);
    sources.get(0).responseFilter = frame -> Arrays.copyOf(frame, frame.length + 1);

    Replica successor = cluster.startSuccessor(0, checkpoint);
    cluster.runUntil(successor.shard::isRestored);

    model.assertStateMatches(successor.store);
    assertThat(successor.shard.getStatistics().rejectedCount()).isEqualTo(1);
    assertThat(successor.shard.pollFaultySlot()).isEqualTo(-1);
  }

  @Test
  void usesPredecessorForPiecesThatPeersLack() {
    startSources(1, 2);
    Replica peer = sources.get(1);
    corruptPieces(peer.disk, number -> number % 10 == 0);
    sources.get(0).kill();
    cluster.startReplica(1, peer.disk, null, checkpoint);
    cluster.runFor(SECOND);
    Replica joiner = cluster.startReplica(0, new MemoryDisk(), sources.get(0).disk, checkpoint);
    cluster.runUntil(joiner.shard::isRestored);
    model.assertStateMatches(joiner.store);
    assertThat(joiner.shard.getStatistics().fetchedBytes()).isBetween(1L, stateBytes - 1);
  }

  @Test
  void usesPredecessorWhenNoPeerAnswers() {
    startSources(1, 2);
    sources.get(1).responseFilter = frame -> null;
    Replica joiner = cluster.startReplica(0, new MemoryDisk(), sources.get(0).disk, checkpoint);
    cluster.runFor(SECOND);

    assertThat(joiner.shard.isRestored()).isTrue();
    model.assertStateMatches(joiner.store);
  }

  @Test
  void fetchesFromSourceThatAppearsLater() {
    startSources(1, 1);
    sources.get(0).kill();
    Replica joiner = cluster.startReplica(JOINER_SLOT, new MemoryDisk(), null, checkpoint);
    cluster.runFor(30 * SECOND);
    assertThat(joiner.shard.isRestored()).isFalse();
    cluster.startReplica(0, sources.get(0).disk, null, checkpoint);
    cluster.runUntil(joiner.shard::isRestored);
    model.assertStateMatches(joiner.store);
  }

  private void startSources(long seed, int sourceCount) {
    startSources(seed, sourceCount, 4000);
  }

  private void startSources(long seed, int sourceCount, int rowCount) {
    cluster = TestCluster.createLsmCluster(seed, 1);
    model = new StateModel(cluster.random, 5000);
    for (int slot = 0; slot < sourceCount; slot++) {
      sources.add(cluster.restoreReplica(slot, new MemoryDisk(), Checkpoint.INITIAL));
    }
    model.putEntries(
        rowCount, sources.stream().map(source -> source.store).toArray(StateStore[]::new));
    sources.forEach(source -> checkpoint = cluster.writeCheckpoint(source, 1));
    stateBytes = sources.get(0).shard.getRetainedBytes();
  }

  private Replica restoreJoiner(MemoryDisk disk) {
    Replica joiner = cluster.restoreReplica(JOINER_SLOT, disk, checkpoint);
    model.assertStateMatches(joiner.store);
    return joiner;
  }

  /** The pieces are numbered through all files. */
  private static void corruptPieces(MemoryDisk disk, IntPredicate isSelected) {
    int blockBytes = LsmOptions.TINY.blockBytes();
    int number = 0;
    for (String name : disk.listFiles()) {
      long contentBytes = disk.openFile(name).getSize() / (blockBytes + Digest.BYTES) * blockBytes;
      for (long position = 0; position < contentBytes; position += LsmOptions.TINY.pieceBytes()) {
        if (isSelected.test(number++)) {
          disk.corruptByte(name, position);
        }
      }
    }
  }
}
