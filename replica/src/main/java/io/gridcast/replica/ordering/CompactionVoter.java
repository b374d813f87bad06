package io.gridcast.replica.ordering;

import io.gridcast.base.Digest;
import io.gridcast.protocol.MemberRecord;
import io.gridcast.protocol.RecordHeader;
import io.gridcast.replica.ReplicaContext;
import org.jspecify.annotations.Nullable;

/** Votes for the newest compaction step whose output this member has computed and synced. */
final class CompactionVoter {
  private final ReplicaContext context;
  private final RecordVoter recordVoter;
  private @Nullable Digest recordDigest;

  CompactionVoter(ReplicaContext context, RecordVoter recordVoter) {
    this.context = context;
    this.recordVoter = recordVoter;
  }

  void addVote(long nowNanos) {
    byte[] body = context.getPorts().stateStore().pollCompactionRecord();
    if (body != null) {
      if (recordDigest != null) {
        recordVoter.closeRecord(recordDigest);
      }
      int group = context.getSettings().listGroups().get(0);
      MemberRecord record = MemberRecord.create(group, RecordHeader.Kind.COMPACTION, 0, body);
      recordDigest = recordVoter.addRecord(record, nowNanos);
    }
  }
}
