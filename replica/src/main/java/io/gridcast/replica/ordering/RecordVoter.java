package io.gridcast.replica.ordering;

import io.gridcast.base.Digest;
import io.gridcast.protocol.MemberRecord;
import io.gridcast.replica.ReplicaContext;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Syncs the records that this member has built for one group, and votes for each until its owner
 * closes it.
 */
public final class RecordVoter {
  /** A record that its owner has not closed. */
  private static final class OpenRecord {
    final MemberRecord record;
    final byte[] encodedHeader;
    boolean hasCommitted;
    boolean hasSeenTick;

    OpenRecord(MemberRecord record) {
      this.record = record;
      encodedHeader = record.header().encode();
    }
  }

  private final ReplicaContext context;
  private final Voter voter;
  private final Ordering.Commits commits;
  private final Map<Digest, OpenRecord> records = new LinkedHashMap<>();

  RecordVoter(ReplicaContext context, Voter voter, Ordering.Commits commits) {
    this.context = context;
    this.voter = voter;
    this.commits = commits;
  }

  /** Votes for {@code record} at the end of this poll, and returns the digest that names it. */
  public Digest addRecord(MemberRecord record, long nowNanos) {
    if (records.size() == OrderingLimits.MAX_OPEN_RECORDS) {
      throw new IllegalStateException("openRecordCount=" + records.size() + " is at its limit");
    }
    for (int index = 0; index < record.chunks().size(); index++) {
      Digest chunkDigest = record.header().chunkDigests().get(index);
      commits.offerBatch(chunkDigest, record.chunks().get(index));
      context.getPorts().batchLog().append(chunkDigest, record.chunks().get(index));
    }
    OpenRecord open = new OpenRecord(record);
    Digest digest = Digest.compute(open.encodedHeader);
    records.put(digest, open);
    open.hasCommitted = commits.offerBatch(digest, open.encodedHeader);
    if (open.hasCommitted) {
      context.pollBy(nowNanos); // A quorum was faster, and delivery waits for this copy.
    } else {
      voter.addVote(digest, open.encodedHeader);
    }
    return digest;
  }

  /** Votes for an open record although it has committed, because that commit no longer holds. */
  public void ignoreLastCommit(Digest digest) {
    OpenRecord open = records.get(digest);
    if (open != null && open.hasCommitted) {
      open.hasCommitted = false;
      repeatVote(digest, open);
    }
  }

  /** Stops voting for a record whose subject is decided. */
  public void closeRecord(Digest digest) {
    OpenRecord open = records.remove(digest);
    if (open != null && !open.hasCommitted) {
      voter.closeVote(digest); // It may still commit, but nobody will need its chunks.
    }
  }

  /** Returns this member's own copy of a record, which spares reading it back. */
  public @Nullable MemberRecord findRecord(Digest digest) {
    OpenRecord open = records.isEmpty() ? null : records.get(digest);
    return open == null ? null : open.record;
  }

  void handleCommit(Digest digest) {
    OpenRecord open = records.isEmpty() ? null : records.get(digest);
    if (open != null) {
      open.hasCommitted = true;
    }
  }

  void handleVoid() {
    records.forEach(this::repeatVote);
  }

  /** The tally drops a voter's oldest votes, and nothing but a vote can commit a record. */
  void repeatOldVotes() {
    records.forEach(
        (digest, open) -> {
          if (open.hasSeenTick) {
            repeatVote(digest, open);
          }
          open.hasSeenTick = true;
        });
  }

  /** Returns whether {@code digest} names an open record, or one of its chunks. */
  boolean isOpen(Digest digest) {
    if (records.isEmpty()) {
      return false;
    }
    for (OpenRecord open : records.values()) {
      if (open.record.header().chunkDigests().contains(digest)) {
        return true;
      }
    }
    return records.containsKey(digest);
  }

  private void repeatVote(Digest digest, OpenRecord open) {
    if (!open.hasCommitted) {
      voter.addVote(digest, open.encodedHeader);
    }
  }
}
