package io.gridcast.storage.transfer;

import static io.gridcast.storage.transfer.TestCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.storage.DamagedStateException;
import io.gridcast.storage.Disk;
import io.gridcast.storage.MemoryDisk;
import io.gridcast.storage.transfer.TestCluster.Replica;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.api.Member;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A restart uses its own files before it has hashed them. Damage then costs time, and no answer.
 */
class DeferredVerifierTest {
  private static final int ROW_COUNT = 40_000;
  private static final int VALUE_BYTES = 200;
  private static final long STATE_BYTES = (long) ROW_COUNT * VALUE_BYTES;

  private final TestCluster cluster = TestCluster.createFullSizeCluster();
  private final MemoryDisk disk = new MemoryDisk();
  private Checkpoint checkpoint;
  private Set<String> hashedNames = Set.of();

  @BeforeEach
  void writeState() {
    Replica first = restoreReplica(null, Checkpoint.INITIAL);
    for (int row = 0; row < ROW_COUNT; row++) {
      first.store.put(createKey(row), createValue(row));
    }
    checkpoint = cluster.writeCheckpoint(first, 1);
    cluster.changeView(0, Member.State.MEMBER, first.key);
    Replica peer = cluster.restoreReplica(1, new MemoryDisk(), checkpoint);
    cluster.changeView(1, Member.State.MEMBER, peer.key);
  }

  @Test
  void restartReadsOnlyDigestsAndIndexesAndVerifiesTheRestAfterwards() {
    long readBytes = disk.getReadBytes();
    Replica restarted = restoreReplica(null, checkpoint);
    assertThat(disk.getReadBytes() - readBytes).isLessThan(STATE_BYTES / 20);
    assertThat(restarted.store.get(createKey(7))).isEqualTo(createValue(7));
    cluster.runUntil(() -> restarted.shard.getStatistics().remainingBytes() > STATE_BYTES);
    cluster.runUntil(() -> restarted.shard.getStatistics().remainingBytes() == 0);
    assertThat(disk.getReadBytes() - readBytes).isGreaterThan(STATE_BYTES);
  }

  @Test
  void successorVerifiesBeforeItJoins() {
    damageFirstBlock();
    assertRepairedBy(restoreReplica(new MemoryDisk(), checkpoint));
  }

  @Test
  void damageInAnUnreadBlockEndsOneIncarnationAndTheNextRepairsIt() {
    disk.corruptByte(findTable(), (int) STATE_BYTES / 2);
    Replica restarted = restoreReplica(null, checkpoint);
    cluster.runFor(SECOND);
    assertThatThrownBy(restarted.shard::pollSyncedCheckpoint)
        .isInstanceOf(DamagedStateException.class);
    assertRepairedBy(restoreReplica(null, checkpoint));
  }

  @Test
  void readOfATamperedBlockThrowsAndTheNextIncarnationRepairsIt() {
    damageFirstBlock();
    Replica restarted = restoreReplica(null, checkpoint);
    assertThatThrownBy(() -> restarted.store.get(createKey(0)))
        .isInstanceOf(DamagedStateException.class);
    assertRepairedBy(restoreReplica(null, checkpoint));
  }

  @Test
  void damagedIndexIsRepairedBeforeTheRestoreEnds() {
    long fileBytes = disk.openFile(findTable()).getSize();
    disk.corruptByte(findTable(), (int) (fileBytes / (4096 + 32) * 4096) - 100);
    assertRepairedBy(restoreReplica(null, checkpoint));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void neverHashesAFileThatTheHostHasHashed(boolean isSuccessor) {
    hashedNames = Set.copyOf(disk.listFiles());
    long readBytes = disk.getReadBytes();
    Replica replica = restoreReplica(isSuccessor ? new MemoryDisk() : null, checkpoint);
    cluster.runFor(SECOND);
    assertThat(disk.getReadBytes() - readBytes).isLessThan(STATE_BYTES / 20);
    assertThat(replica.shard.getStatistics().remainingBytes()).isZero();
    assertThat(replica.store.get(createKey(7))).isEqualTo(createValue(7));
  }

  @Test
  void scrubFindsLaterDamageInAHashedFileAndTheRestartRepairsIt() {
    hashedNames = Set.copyOf(disk.listFiles());
    disk.corruptByte(findTable(), (int) STATE_BYTES / 2);
    Replica successor = restoreReplica(new MemoryDisk(), checkpoint);
    cluster.runFor(90 * SECOND);
    assertThatThrownBy(successor.shard::pollSyncedCheckpoint)
        .isInstanceOf(DamagedStateException.class);
    assertRepairedBy(restoreReplica(null, checkpoint));
  }

  /** The host compares a file only with its own digest list, so any consistent file passes. */
  @Test
  void successorFetchesAHashedFileThatHasAnotherFilesName() {
    String name = findTable();
    String otherName =
        disk.listFiles().stream()
            .filter(other -> other.startsWith("state-") && !other.equals(name))
            .findFirst()
            .orElseThrow();
    disk.renameFile(otherName, name);
    hashedNames = Set.of(name);
    Replica successor = restoreReplica(new MemoryDisk(), checkpoint);
    assertThat(successor.shard.getStatistics().fetchedBytes()).isGreaterThan(STATE_BYTES);
    assertThat(successor.store.get(createKey(7))).isEqualTo(createValue(7));
  }

  private void assertRepairedBy(Replica replica) {
    assertThat(replica.shard.getStatistics().fetchedBytes()).isBetween(1L, STATE_BYTES / 4);
    for (int row = 0; row < ROW_COUNT; row++) {
      assertThat(replica.store.get(createKey(row))).isEqualTo(createValue(row));
    }
    cluster.runFor(SECOND);
    assertThat(replica.shard.pollSyncedCheckpoint()).isNull();
    assertThat(disk.listFiles()).contains(DeferredVerifier.MARKER_NAME);
  }

  private Replica restoreReplica(Disk predecessorDisk, Checkpoint target) {
    Replica replica = cluster.startReplica(0, disk, predecessorDisk, target);
    replica.service.enableDeferredVerification(hashedNames);
    cluster.runUntil(replica.shard::isRestored);
    return replica;
  }

  private void damageFirstBlock() {
    disk.corruptByte(findTable(), 10);
  }

  private String findTable() {
    return disk.listFiles().stream()
        .max(Comparator.comparingLong(name -> disk.openFile(name).getSize()))
        .orElseThrow();
  }

  private static byte[] createKey(int row) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(row).array();
  }

  private static byte[] createValue(int row) {
    return ByteBuffer.allocate(VALUE_BYTES).putInt(row).array();
  }
}
