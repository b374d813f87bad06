package io.gridcast.storage.transfer;

import static io.gridcast.storage.transfer.TestCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.base.Digest;
import io.gridcast.storage.DamagedStateException;
import io.gridcast.storage.LsmOptions;
import io.gridcast.storage.MemoryDisk;
import io.gridcast.storage.StateStore;
import io.gridcast.storage.TransferStore;
import io.gridcast.storage.transfer.TestCluster.Replica;
import io.gridcast.wormhole.api.Checkpoint;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A checkpoint of 12 groups with 830 rows of 200 bytes each, which is one file. */
class PackTest {
  private static final int GROUP_COUNT = 12;

  private final TestCluster cluster = TestCluster.createFullSizeCluster(GROUP_COUNT);
  private final MemoryDisk disk = new MemoryDisk();
  private final Replica replica = cluster.restoreReplica(0, disk, Checkpoint.INITIAL);
  private final Checkpoint checkpoint = writeRows(replica, 1, replica.shard.listGroups());
  private final String packName = disk.listFiles().get(0);

  @Test
  void takesOneFileSyncAndSurvivesAPowerFailure() {
    assertThat(disk.listFiles()).containsExactly(packName);
    assertThat(disk.getSyncCount()).isOne();
    assertThat(disk.getDirectorySyncCount()).isOne();
    long writtenBytes = disk.getWrittenBytes();

    for (int restart = 0; restart < 2; restart++) {
      disk.losePower(cluster.random);
      assertHasRows(cluster.restoreReplica(0, disk, checkpoint));
      cluster.runFor(SECOND);
      assertThat(disk.listFiles()).containsExactly(packName);
    }
    assertThat(disk.getWrittenBytes()).isEqualTo(writtenBytes);
  }

  @Test
  void successorCopiesTheMembersFromItsPredecessorsDirectory() {
    Replica successor = cluster.startReplica(0, new MemoryDisk(), disk, checkpoint);
    cluster.runUntil(successor.shard::isRestored);

    assertHasRows(successor);
  }

  @Test
  void fetchesOnlyADamagedMemberAndKeepsThatCopy() {
    Replica peer = cluster.restoreReplica(1, new MemoryDisk(), checkpoint);
    disk.corruptByte(packName, 10_000);

    assertThat(cluster.restoreReplica(0, disk, checkpoint).shard.getStatistics().fetchedBytes())
        .isEqualTo(replica.store.getStateBytes());
    cluster.runFor(SECOND);
    peer.kill();
    assertHasRows(cluster.restoreReplica(0, disk, checkpoint));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10_000}) // In the index, and in a member.
  void restoreContinuesAfterATransientReadError(int position) {
    disk.failReads(packName, position);
    cluster.startReplica(1, new MemoryDisk(), null, checkpoint); // It lacks every file.
    Replica restarted = cluster.startReplica(0, disk, null, checkpoint);
    cluster.runFor(10 * SECOND);
    assertThat(restarted.shard.isRestored()).isFalse();

    disk.failReads(packName, -1);
    cluster.runFor(5 * SECOND);

    assertThat(restarted.shard.isRestored()).isTrue();
    assertHasRows(restarted);
  }

  @Test
  void scrubDetectsADamagedIndex() {
    disk.corruptByte(packName, 20);
    cluster.runFor(11 * SECOND);

    assertThatThrownBy(replica.shard::pollSyncedCheckpoint)
        .isInstanceOf(DamagedStateException.class)
        .hasMessageContaining("the index of file=" + packName + " is damaged");
  }

  @Test
  void staysForAnAdoptionUntilTheUnknownFilesAreReleased() {
    Digest stagedRoot = replica.getGroupRoot(checkpoint.root());
    cluster.releasesUnknownFiles = false;
    Replica restarted = cluster.restoreReplica(0, disk, Checkpoint.INITIAL);
    restarted.shard.listGroups().stream()
        .skip(1)
        .forEach(group -> restarted.shard.getTransferStore(group).releaseUnknownFiles());
    cluster.runFor(SECOND);

    TransferStore transfers = restarted.shard.getTransferStore(0);
    transfers.stageManifest(stagedRoot);
    cluster.runFor(SECOND);
    assertThat(transfers.getUnstagedBytes()).isZero();

    transfers.stageManifest(null);
    transfers.releaseUnknownFiles();
    cluster.runFor(SECOND);
    assertThat(disk.listFiles()).isEmpty();
  }

  @Test
  void isDeletedWithItsLastMember() {
    int index = 1;
    while (index < LsmOptions.DEFAULT.mergeFanIn()) {
      writeRows(replica, ++index, replica.shard.listGroups());
    }
    for (int group : replica.shard.listGroups()) {
      cluster.runFor(SECOND);
      assertThat(disk.listFiles()).contains(packName);
      StateStore store = replica.shard.getGroupStore(group);
      store.applyCompactionRecord(store.pollCompactionRecord());
      writeRows(replica, ++index, List.of());
    }
    cluster.runFor(SECOND);

    assertThat(disk.listFiles()).doesNotContain(packName);
    assertHasRows(replica);
  }

  private Checkpoint writeRows(Replica target, int index, List<Integer> groups) {
    for (int group : groups) {
      for (int row = 0; row < 830; row++) {
        byte[] value = new byte[200];
        value[0] = (byte) group;
        value[1] = (byte) index;
        target.shard.getGroupStore(group).put(new byte[] {(byte) (row >> 8), (byte) row}, value);
      }
    }
    Checkpoint written = cluster.writeCheckpoint(target, index);
    target.shard.releaseCheckpoint(index - 1);
    return written;
  }

  private static void assertHasRows(Replica restored) {
    for (int group : restored.shard.listGroups()) {
      assertThat(restored.shard.getGroupStore(group).scan(new byte[0], new byte[] {-1}, 1000))
          .hasSize(830)
          .allMatch(row -> row.getValue()[0] == group);
    }
  }
}
