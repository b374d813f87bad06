package io.gridcast.replica.ordering;

import io.gridcast.base.Digest;
import io.gridcast.protocol.MemberRecord;
import io.gridcast.protocol.RecordHeader;
import org.jspecify.annotations.Nullable;

/** Votes for the newest compaction step whose output this member has computed and synced. */
final class CompactionVoter {
  private final GroupStatus status;
  private final RecordVoter recordVoter;
  private @Nullable Digest recordDigest;

  CompactionVoter(GroupStatus status, RecordVoter recordVoter) {
    this.status = status;
    this.recordVoter = recordVoter;
  }

  void addVote(long nowNanos) {
    byte[] body = status.pollCompactionRecord();
    if (body != null) {
      if (recordDigest != null) {
        recordVoter.closeRecord(recordDigest);
      }
      int group = status.getGroup();
      MemberRecord record = MemberRecord.create(group, RecordHeader.Kind.COMPACTION, 0, body);
      recordDigest = recordVoter.addRecord(record, nowNanos);
    }
  }
}
