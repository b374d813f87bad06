package io.gridcast.replica;

import io.gridcast.base.Digest;
import io.gridcast.protocol.MemberRecord;
import io.gridcast.protocol.RecordHeader;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.replica.ordering.RecordVoter;
import io.gridcast.wormhole.api.LogEntry;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Has an idle shard commit a {@code HEARTBEAT} record while clients watch its progress. A member
 * can then tell idleness from an outage, at a cost that does not grow with the number of clients.
 */
final class HeartbeatVoter {
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final ReplicaContext context;
  private final RecordVoter voter;
  private @Nullable Digest openDigest;
  private long lastIndex;
  private long commitMicros;
  private long commitNanos = Long.MIN_VALUE;

  /** Since when a commit is overdue, or {@code Long.MAX_VALUE}. */
  private long overdueSinceNanos = Long.MAX_VALUE;

  HeartbeatVoter(ReplicaContext context, RecordVoter voter) {
    this.context = context;
    this.voter = voter;
  }

  /** Idle members have the same last entry, so their votes meet. Only a batch needs a quorum. */
  void handleEntry(LogEntry entry, long nowNanos) {
    lastIndex = entry.index();
    closeVote();
    if (entry instanceof LogEntry.BatchCommitted) {
      commitMicros = entry.timestampMicros();
      commitNanos = nowNanos;
      overdueSinceNanos = Long.MAX_VALUE;
    }
  }

  /** A member calls it in each poll. */
  void updateVote(boolean isWatched, long nowNanos) {
    if (!isWatched) {
      closeVote();
      overdueSinceNanos = Long.MAX_VALUE;
    } else if (openDigest == null && context.isDue(commitNanos + INTERVAL_NANOS, nowNanos)) {
      overdueSinceNanos = Math.min(overdueSinceNanos, nowNanos);
      int shard = context.getSettings().shard();
      openDigest =
          voter.addRecord(
              MemberRecord.create(shard, RecordHeader.Kind.HEARTBEAT, lastIndex, new byte[0]),
              nowNanos);
    }
  }

  /** Returns the frame for a group that has applied nothing since {@code groupStallStartNanos}. */
  ReplicaFrame.Progress createProgress(long groupStallStartNanos, long nowNanos) {
    long groupStallNanos = nowNanos - Math.min(nowNanos, groupStallStartNanos);
    long shardStallNanos = nowNanos - Math.min(nowNanos, overdueSinceNanos - INTERVAL_NANOS);
    long stallMillis = TimeUnit.NANOSECONDS.toMillis(Math.max(groupStallNanos, shardStallNanos));
    return new ReplicaFrame.Progress(
        (int) Math.min(stallMillis, ReplicaFrame.Progress.MAX_STALL_MILLIS),
        Math.max(0, commitMicros - groupStallNanos / 1000));
  }

  private void closeVote() {
    if (openDigest != null) {
      voter.closeRecord(openDigest);
      openDigest = null;
    }
  }
}
