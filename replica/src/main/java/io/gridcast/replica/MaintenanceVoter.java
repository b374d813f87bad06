package io.gridcast.replica;

import io.gridcast.base.Digest;
import io.gridcast.protocol.GroupOrigin;
import io.gridcast.protocol.MemberRecord;
import io.gridcast.protocol.RecordHeader;
import io.gridcast.replica.delivery.DeliveryQueue;
import io.gridcast.replica.ordering.RecordVoter;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Votes for the records that maintain one group's store: compaction steps and early checkpoints.
 */
final class MaintenanceVoter {
  /** A group with this much unsaved state asks for a checkpoint. */
  static final int CHECKPOINT_BYTES = 12 << 20;

  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final GroupContext context;
  private final RecordVoter recordVoter;
  private @Nullable Digest compactionDigest;
  private @Nullable Digest checkpointDigest;
  private long checkpointSubject;

  MaintenanceVoter(GroupContext context, RecordVoter recordVoter) {
    this.context = context;
    this.recordVoter = recordVoter;
  }

  /** Votes for the newest step whose output this member has computed and synced. */
  void voteForCompaction(GroupOrigin origin, DeliveryQueue delivery, long nowNanos) {
    byte[] body = context.getStore().pollCompactionRecord();
    if (body != null) {
      if (compactionDigest != null) {
        recordVoter.closeRecord(compactionDigest);
      }
      compactionDigest = addRecord(RecordHeader.Kind.COMPACTION, 0, body, nowNanos);
      // A group can return to this shard with a step that committed here after its export.
      long arrivalIndex = origin.getArrival().lastIndex() - origin.indexOffset();
      if (delivery.getCommitIndex(compactionDigest) <= arrivalIndex) {
        recordVoter.ignoreLastCommit(compactionDigest);
      }
    }
  }

  /**
   * The log cannot see a memtable, and a group whose memtable is full gets no entry that would make
   * a checkpoint due. All members find it full after {@code sealedIndex}, so their votes meet.
   */
  void voteForCheckpoint(
      long sealedIndex, boolean isNeeded, DeliveryQueue delivery, long nowNanos) {
    if (checkpointDigest != null && checkpointSubject != sealedIndex) {
      recordVoter.closeRecord(checkpointDigest);
      checkpointDigest = null;
    }
    if (checkpointDigest != null || !isNeeded) {
      return;
    }
    if (delivery.hasSpareCheckpoint()) {
      checkpointSubject = sealedIndex;
      checkpointDigest =
          addRecord(RecordHeader.Kind.CHECKPOINT, sealedIndex, new byte[0], nowNanos);
    } else {
      context.pollBy(nowNanos + RETRY_NANOS);
    }
  }

  private Digest addRecord(RecordHeader.Kind kind, long subject, byte[] body, long nowNanos) {
    return recordVoter.addRecord(
        MemberRecord.create(context.getGroup(), kind, subject, body), nowNanos);
  }
}
