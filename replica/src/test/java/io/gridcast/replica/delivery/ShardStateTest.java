package io.gridcast.replica.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.base.Digest;
import io.gridcast.protocol.RecordHeader;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.api.View;
import java.util.Collections;
import org.junit.jupiter.api.Test;

class ShardStateTest {
  private static final long INTERVAL_MICROS = 10_000_000;

  private final ShardLogState shard = new ShardLogState(0, INTERVAL_MICROS);
  private View view = View.INITIAL;

  @Test
  void idleGroupTakesACheckpointOnlyWhileAReplicaIsDown() {
    for (int slot = 0; slot < Thresholds.SLOT_COUNT; slot++) {
      assertThat(commitView(slot, Member.State.MEMBER)).isFalse();
    }
    assertThat(commitView(0, Member.State.JOINING)).isFalse();
    assertThat(commitView(0, Member.State.DOWN)).isTrue();
    assertThat(commitView(1, Member.State.DOWN)).isTrue();
    assertThat(commitView(2, Member.State.DOWN)).isTrue();
    assertThat(commitView(3, Member.State.DOWN)).as("3 members commit none").isFalse();
    assertThat(commitView(3, Member.State.MEMBER)).isTrue();
  }

  @Test
  void keepsItsHistoryDigestAndEpochAcrossARestore() {
    commitView(0, Member.State.JOINING);
    ShardLogState restored = new ShardLogState(0, INTERVAL_MICROS);
    restored.resumeFrom(1, shard.sealCheckpoint());

    assertThat(restored.getHistoryDigest())
        .isEqualTo(shard.getHistoryDigest())
        .isNotEqualTo(Digest.ZERO);
    assertThat(restored.getEpochMicros()).isEqualTo(7);
  }

  @Test
  void takesOneCheckpointForAllRequestsThatFollowTheSameOne() {
    assertThat(commitRecord(RecordHeader.Kind.CHECKPOINT, 0, 0)).isTrue();
    shard.sealCheckpoint();

    assertThat(commitRecord(RecordHeader.Kind.CHECKPOINT, 0, 0)).isFalse();
    assertThat(commitRecord(RecordHeader.Kind.TIMEOUT, 1, 0)).isFalse();
    assertThat(commitRecord(RecordHeader.Kind.CHECKPOINT, 1, 0)).isTrue();
  }

  @Test
  void takesACheckpointAfter32MibOfBatchesAndChunks() {
    for (int count = 1; count <= 4; count++) {
      assertThat(commitRecord(RecordHeader.Kind.RESULT, 1, 32)).isEqualTo(count == 4);
    }
  }

  private boolean commitRecord(RecordHeader.Kind kind, long subject, int chunkCount) {
    RecordHeader header =
        new RecordHeader(
            0, kind, subject, Collections.nCopies(chunkCount, Digest.ZERO), new byte[0]);
    shard.addBatch(
        new LogEntry.BatchCommitted(shard.getLastIndex() + 1, 1000, Digest.ZERO),
        CommittedBatch.decode(header.encode(), Digest.ZERO));
    return shard.isCheckpointDue();
  }

  /** Returns whether the view makes a checkpoint due. */
  private boolean commitView(int slot, Member.State state) {
    long index = shard.getLastIndex() + 1;
    view = view.replaceSlot(slot, new Member(state, index, VerificationKey.NONE));
    shard.addEntry(new LogEntry.ViewCommitted(index, 1000, 7, view, 0));
    return shard.isCheckpointDue();
  }
}
