package io.gridcast.storage.transfer;

import static io.gridcast.storage.transfer.TestCluster.MILLISECOND;
import static io.gridcast.storage.transfer.TestCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.base.Digest;
import io.gridcast.protocol.link.Link;
import io.gridcast.protocol.link.LinkListener;
import io.gridcast.storage.DamagedStateException;
import io.gridcast.storage.Disk;
import io.gridcast.storage.LsmOptions;
import io.gridcast.storage.MemoryDisk;
import io.gridcast.storage.StateStore;
import io.gridcast.storage.transfer.TestCluster.Replica;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.VerificationKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores of an LSM store from peers and directories, correct and hostile. */
class FileTransferTest {
  private static final int JOINER_SLOT = 6;

  private final TestCluster cluster = TestCluster.createLsmCluster(1, 1);
  private final StateModel model = new StateModel(cluster.random, 20_000);
  private final List<Replica> sources = new ArrayList<>();
  private Checkpoint checkpoint;
  private long stateBytes;

  @BeforeEach
  void startSources() {
    for (int slot = 0; slot < 4; slot++) {
      sources.add(cluster.restoreReplica(slot, new MemoryDisk(), Checkpoint.INITIAL));
    }
    writeCheckpoint(1, 10_000);
    stateBytes = sources.get(0).disk.getTotalBytes();
  }

  @Test
  void fetchesAndWritesEachByteOnceFromAllPeers() {
    Replica joiner = restoreJoiner(new MemoryDisk(), null);
    assertThat(joiner.shard.getStatistics().fetchedBytes()).isEqualTo(stateBytes);
    assertThat(joiner.disk.getWrittenBytes()).isEqualTo(stateBytes);
    assertThat(sources).allMatch(source -> source.servedBytes > stateBytes / 10);
    assertThat(sources.stream().mapToLong(source -> source.servedBytes).sum())
        .isLessThan(stateBytes * 102 / 100);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"flipped", "flipped piece", "truncated", "extended", "version", "identifier"})
  void reportsSourcesThatSendWrongBytes(String corruption) {
    sources
        .subList(0, 2)
        .forEach(source -> source.responseFilter = frame -> corruptFrame(frame, corruption));
    Replica joiner = restoreJoiner(new MemoryDisk(), null);
    assertThat(IntStream.generate(joiner.shard::pollFaultySlot).limit(3)).containsExactly(0, 1, -1);
    assertThat(joiner.disk.getWrittenBytes()).isEqualTo(stateBytes);
  }

  @Test
  void silentSlowAndDenyingSourcesCostLittleTime() {
    sources.get(0).responseFilter = frame -> null;
    sources.get(1).responseDelayNanos = 9 * SECOND;
    sources.get(2).responseFilter = frame -> Arrays.copyOf(frame, PieceResponse.HEADER_BYTES);
    long startNanos = cluster.getNowNanos();
    Replica joiner = restoreJoiner(new MemoryDisk(), null);
    assertThat(cluster.getNowNanos() - startNanos).isLessThan(400 * MILLISECOND);
    assertThat(joiner.shard.pollFaultySlot()).isEqualTo(-1);
  }

  @Test
  void usesLinkedFilesWithoutWritingOrFetching() {
    MemoryDisk disk = new MemoryDisk();
    disk.linkFilesOf(sources.get(0).disk);
    Replica joiner = cluster.restoreReplica(JOINER_SLOT, disk, checkpoint);
    assertThat(sources.get(0).disk.getReadBytes())
        .as("of the linked files")
        .isGreaterThanOrEqualTo(stateBytes);
    assertThat(disk.getWrittenBytes()).isZero();
    assertThat(joiner.shard.getStatistics().fetchedBytes()).isZero();

    sources.forEach(Replica::kill);
    disk.losePower(cluster.random);
    restoreJoiner(disk, null);
  }

  @Test
  void fetchesOnlyTheDamagedPieceOfALinkedFile() {
    Replica predecessor = sources.remove(0);
    predecessor.kill();
    predecessor.disk.corruptByte(listTables(predecessor.disk).get(0), 0);
    MemoryDisk disk = new MemoryDisk();
    disk.linkFilesOf(predecessor.disk);
    assertThat(restoreJoiner(disk, null).shard.getStatistics().fetchedBytes())
        .isEqualTo(LsmOptions.TINY.pieceBytes());
  }

  @Test
  void copiesFromPredecessorThatLaterDestroysItsFiles() {
    sources.forEach(Replica::kill);
    MemoryDisk predecessorDisk = sources.get(0).disk;
    Replica joiner = restoreJoiner(new MemoryDisk(), predecessorDisk);
    predecessorDisk.listFiles().forEach(name -> predecessorDisk.corruptByte(name, 0));
    model.assertStateMatches(joiner.store);
  }

  @Test
  void toleratesPredecessorThatChangesTruncatesSwapsAndDeletesFiles() {
    Replica predecessor = sources.remove(0);
    predecessor.kill();
    MemoryDisk hostileDisk = predecessor.disk;
    Iterator<String> names = listTables(hostileDisk).iterator();
    Replica joiner = cluster.startReplica(JOINER_SLOT, new MemoryDisk(), hostileDisk, checkpoint);
    for (int round = 0; round < 15; round++) {
      hostileDisk.corruptByte(names.next(), cluster.random.nextInt(1000));
      hostileDisk.openFile(names.next()).truncate(cluster.random.nextInt(4000));
      hostileDisk.renameFile(names.next(), names.next());
      hostileDisk.deleteFile(names.next());
      cluster.runFor(MILLISECOND);
    }
    cluster.runUntil(joiner.shard::isRestored);
    model.assertStateMatches(joiner.store);
  }

  @Test
  void repairsFileThatIsDamagedInAnotherPieceOnEveryDisk() {
    sources.forEach(Replica::kill);
    String name = listTables(sources.get(0).disk).get(0);
    List<Replica> restarted = new ArrayList<>();
    for (Replica source : sources) {
      source.disk.corruptByte(name, (long) source.slot * LsmOptions.TINY.pieceBytes());
      restarted.add(cluster.startReplica(source.slot, source.disk, null, checkpoint));
    }
    for (Replica replica : restarted) {
      cluster.runUntil(replica.shard::isRestored);
      model.assertStateMatches(replica.store);
    }
  }

  @Test
  void sourceWithDamageEndsInsteadOfSendingIt() {
    Replica damaged = sources.get(0);
    listTables(damaged.disk).forEach(name -> damaged.disk.corruptByte(name, 0));
    assertThat(restoreJoiner(new MemoryDisk(), null).shard.pollFaultySlot()).isEqualTo(-1);
    assertThatThrownBy(damaged.shard::pollSyncedCheckpoint)
        .isInstanceOf(DamagedStateException.class);
  }

  @Test
  void keepsVerifiedFilesWhenTheTargetMoves() {
    sources.forEach(source -> source.responseDelayNanos = 5 * MILLISECOND);
    Replica joiner = cluster.startReplica(JOINER_SLOT, new MemoryDisk(), null, checkpoint);
    for (int index = 2; index < 6; index++) {
      cluster.runFor(100 * MILLISECOND);
      assertThat(joiner.shard.isRestored()).isFalse();
      assertThat(joiner.shard.getStatistics().remainingBytes()).isPositive();
      writeCheckpoint(index, 50);
      joiner.shard.startRestore(checkpoint);
    }
    cluster.runUntil(joiner.shard::isRestored);
    model.assertStateMatches(joiner.store);
    assertThat(joiner.shard.getStatistics().fetchedBytes()).isLessThan(stateBytes * 115 / 100);
  }

  @Test
  void deletesWhatItFetchedForAnEarlierTargetButNoOlderFile() {
    MemoryDisk disk = new MemoryDisk();
    String olderName = listTables(sources.get(0).disk).get(0);
    disk.linkFilesOf(sources.get(0).disk);
    disk.listFiles().stream().filter(name -> !name.equals(olderName)).forEach(disk::deleteFile);
    Replica joiner = cluster.startReplica(JOINER_SLOT, disk, null, checkpoint);
    cluster.runFor(SECOND);
    assertThat(disk.getTotalBytes()).isEqualTo(stateBytes);

    Replica source = cluster.restoreReplica(4, new MemoryDisk(), Checkpoint.INITIAL);
    source.store.put(new byte[1], new byte[1]);
    joiner.shard.startRestore(cluster.writeCheckpoint(source, 2));
    cluster.runFor(SECOND);

    assertThat(disk.getTotalBytes()).isLessThan(stateBytes / 10);
    assertThat(disk.listFiles()).contains(olderName);
  }

  @Test
  void ignoresCompletionOfAnEarlierTarget() {
    Replica joiner = cluster.startReplica(JOINER_SLOT, new MemoryDisk(), null, checkpoint);
    cluster.runFor(SECOND);
    writeCheckpoint(2, 500);
    joiner.shard.startRestore(checkpoint);
    cluster.runUntil(joiner.shard::isRestored);
    model.assertStateMatches(joiner.store);
  }

  @Test
  void reportsBlockedRestoreAndDeletesNothing() {
    Replica stale = sources.remove(0);
    List<String> names = stale.disk.listFiles();
    Replica joiner =
        cluster.startReplica(
            0, stale.disk, new MemoryDisk(), new Checkpoint(9, new Digest(1, 2, 3, 4)));
    cluster.runUntil(joiner.shard::isRestoreBlocked);
    cluster.runFor(30 * SECOND);
    assertThat(joiner.shard.isRestored()).isFalse();
    assertThat(stale.disk.listFiles()).isEqualTo(names);
  }

  @Test
  void keepsReportingBlockedRestoreWhileItsWorkersAreSlow() {
    Replica joiner =
        cluster.startReplica(
            JOINER_SLOT, new MemoryDisk(), null, new Checkpoint(9, new Digest(1, 2, 3, 4)));
    joiner.maxTaskDelayNanos = (int) SECOND;
    cluster.runFor(5 * SECOND);

    for (int sample = 0; sample < 10; sample++) {
      cluster.runFor(SECOND);
      assertThat(joiner.shard.isRestoreBlocked()).isTrue();
    }
  }

  @Test
  void answersRequestsOutsideItsFilesWithNothing() {
    VerificationKey key = cluster.createKey();
    cluster.changeView(JOINER_SLOT, Member.State.JOINING, key);
    List<PieceRequest> requests =
        List.of(
            new PieceRequest(0, new Digest(1, 2, 3, 4), 0),
            new PieceRequest(1, Digest.ZERO, -1),
            new PieceRequest(2, checkpoint.root(), Integer.MIN_VALUE),
            new PieceRequest(3, checkpoint.root(), Integer.MAX_VALUE));
    List<byte[]> responses = new ArrayList<>();
    cluster.connectAs(
        key,
        0,
        new LinkListener() {
          @Override
          public void onOpen(Link link, long nowNanos) {
            requests.forEach(request -> link.send(request.encode()));
          }

          @Override
          public void onFrame(Link link, byte[] frame, long nowNanos) {
            responses.add(frame);
          }

          @Override
          public void onClose(Link link, long nowNanos) {}
        });
    cluster.runFor(SECOND);
    assertThat(responses).hasSize(4).allMatch(frame -> frame.length == PieceResponse.HEADER_BYTES);
  }

  private void writeCheckpoint(long index, int rowCount) {
    model.putEntries(
        rowCount, sources.stream().map(source -> source.store).toArray(StateStore[]::new));
    for (Replica source : sources) {
      checkpoint = cluster.writeCheckpoint(source, index);
      source.shard.releaseCheckpoint(index - 1);
    }
  }

  private Replica restoreJoiner(MemoryDisk disk, Disk predecessorDisk) {
    Replica joiner = cluster.startReplica(JOINER_SLOT, disk, predecessorDisk, checkpoint);
    cluster.runUntil(joiner.shard::isRestored);
    model.assertStateMatches(joiner.store);
    return joiner;
  }

  private List<String> listTables(MemoryDisk disk) {
    Digest groupRoot = sources.get(0).getGroupRoot(checkpoint.root());
    return disk.listFiles().stream()
        .filter(name -> name.startsWith("state-0-") && !name.endsWith(groupRoot.toString()))
        .toList();
  }

  private static byte[] corruptFrame(byte[] frame, String corruption) {
    switch (corruption) {
      case "flipped" -> frame[frame.length - 1] ^= 1;
      case "flipped piece" ->
          frame[frame.length - 1] ^= (byte) (frame.length > LsmOptions.TINY.pieceBytes() ? 1 : 0);
      case "version" -> frame[0]++;
      case "identifier" -> frame[1]++;
      default -> {
        return Arrays.copyOf(frame, frame.length + (corruption.equals("truncated") ? -1 : 1));
      }
    }
    return frame;
  }
}
