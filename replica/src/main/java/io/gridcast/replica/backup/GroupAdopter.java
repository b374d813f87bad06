package io.gridcast.replica.backup;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.protocol.GroupAssignment;
import io.gridcast.protocol.MemberRecord;
import io.gridcast.protocol.Placement;
import io.gridcast.protocol.RecordHeader;
import io.gridcast.protocol.transfer.GroupSnapshot;
import io.gridcast.protocol.transfer.TransferOrder;
import io.gridcast.replica.GroupContext;
import io.gridcast.replica.execution.ApplyListener;
import io.gridcast.replica.execution.Executor;
import io.gridcast.replica.execution.snapshot.OwnershipState;
import io.gridcast.replica.ordering.RecordVoter;
import io.gridcast.storage.TransferStore;
import io.gridcast.wormhole.api.LogEntry;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Stages an offered snapshot, votes for its {@code ADOPT} record, and applies the committed record.
 * A vote promises that this host keeps all of the snapshot's files for as long as it may commit.
 */
public final class GroupAdopter {
  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** For this long, slower members can fetch the adopted files at a joiner's rate. */
  private static final long SERVING_NANOS = TimeUnit.SECONDS.toNanos(120);

  private enum Phase {
    /** The store stages whichever snapshot is offered. */
    STAGING,
    VOTING,
    /** The offer has ended, but the vote counts until a later checkpoint commits. */
    WITHDRAWING,
    /** The vote is void, but the record may be among the unapplied entries. */
    VOIDED,
    /** The record has committed, and the group waits for its files. */
    FETCHING,
    SERVING,
    /** The group has data. */
    CLOSED
  }

  private final GroupContext context;
  private final Executor executor;
  private final TransferStore store;
  private final OpenTransfers transfers;
  private final RecordVoter voter;
  private final Runnable originListener;
  private Phase phase = Phase.STAGING;
  private boolean keepsUnknownFiles = true;
  private @Nullable GroupSnapshot votedSnapshot;
  private Digest voteDigest = Digest.ZERO;
  private long withdrawalIndex;

  /** The entry that a committed checkpoint must cover before a vote, or 0. */
  private long reservationIndex;

  private long unstagedBytes;
  private long progressNanos;

  /** {@code originListener} runs when an adoption has changed the group's origin. */
  public GroupAdopter(
      GroupContext context,
      Executor executor,
      TransferStore store,
      OpenTransfers transfers,
      RecordVoter voter,
      Runnable originListener) {
    this.originListener = originListener;
    this.context = context;
    this.executor = executor;
    this.store = store;
    this.transfers = transfers;
    this.voter = voter;
  }

  /**
   * Does what has become possible.
   *
   * @param isCurrent whether this is a member, and the group has applied all entries that arrived
   */
  public void poll(boolean isCurrent, long sealedIndex, long nowNanos) {
    if (phase == Phase.CLOSED || phase == Phase.FETCHING) {
      return;
    }
    boolean isEmpty = executor.getAdoptionState().isEmpty();
    if (isCurrent || !isEmpty) {
      releaseUnknownFiles();
    }
    if (!isEmpty) {
      if (phase != Phase.SERVING || nowNanos - progressNanos > SERVING_NANOS) {
        phase = Phase.CLOSED;
        voter.closeRecord(voteDigest);
        store.stageManifest(null);
      }
    } else if (isCurrent) {
      followOffer(sealedIndex, nowNanos);
    }
  }

  /** Call it once no earlier incarnation's vote can take effect any more. */
  public void releaseUnknownFiles() {
    if (keepsUnknownFiles) {
      keepsUnknownFiles = false;
      store.releaseUnknownFiles();
    }
  }

  public boolean needsCheckpoint(long sealedIndex) {
    return phase == Phase.WITHDRAWING && sealedIndex == withdrawalIndex;
  }

  /** Takes a committed checkpoint. */
  public void handleCheckpoint(long index) {
    if (reservationIndex != 0 && index >= reservationIndex) {
      reservationIndex = 0;
      context.requestPoll();
    }
    if (phase == Phase.WITHDRAWING && index > withdrawalIndex) {
      phase = Phase.VOIDED;
      context.requestPoll();
    }
  }

  /**
   * Applies an {@code ADOPT} or a {@code PLACEMENT} record. Returns false if it waits for the
   * store.
   *
   * @param isFounding whether the group and its shard begin with this record
   */
  public boolean applyRecord(
      LogEntry entry,
      RecordHeader header,
      boolean isFounding,
      ApplyListener listener,
      long nowNanos) {
    boolean wasServing = executor.getOwnership().isServing();
    boolean isApplied =
        header.kind() == RecordHeader.Kind.ADOPT
            ? applyAdoption(entry, header, nowNanos)
            : applyPlacement(entry, header, isFounding);
    boolean isRestore = header.kind() == RecordHeader.Kind.ADOPT && header.subject() == 0;
    if (!wasServing && !isRestore && executor.getOwnership().isServing()) {
      executor.applyFirstView(entry, listener);
    }
    return isApplied;
  }

  private boolean applyAdoption(LogEntry entry, RecordHeader header, long nowNanos) {

    // At least 2 correct members have encoded it.
    GroupSnapshot snapshot = Decoder.decode(header.tail(), GroupSnapshot::readFrom);
    if (!executor.canAdopt(snapshot, header.subject())) {
      return true;
    }
    store.stageManifest(snapshot.root());
    if (phase != Phase.FETCHING || store.getUnstagedBytes() != unstagedBytes) {
      phase = Phase.FETCHING;
      voter.closeRecord(voteDigest);
      unstagedBytes = store.getUnstagedBytes();
      progressNanos = nowNanos;
    }
    if (!store.prepareAdoption()) {
      return false;
    }
    executor.applyAdoption(
        entry,
        snapshot,
        header.subject() != 0,
        context.getShard().getSettings().authorityKey(),
        store::finishAdoption);
    phase = Phase.SERVING;
    originListener.run();
    return true;
  }

  private boolean applyPlacement(LogEntry entry, RecordHeader header, boolean isFounding) {
    OwnershipState ownership = executor.getOwnership();
    GroupAssignment assignment =
        Decoder.decode(header.tail(), Placement::readFrom).findAssignment(context.getGroup());
    if (assignment != null && ownership.isDeletedBy(assignment)) {
      phase = Phase.FETCHING;
      unstagedBytes = 0;
      store.stageManifest(Digest.ZERO);
      if (!store.prepareAdoption()) {
        return false;
      }
      executor.applyDeletion(entry, store::finishAdoption);
      transfers.closeAllTransfers();
      phase = Phase.STAGING;
    }
    boolean wasAbsent = ownership.isAbsent();
    if (isFounding) {
      ownership.foundGroup();
    }
    if (assignment != null) {
      executor.applyAssignment(entry, assignment, context.getShard().getSettings().shard());
      if (wasAbsent && ownership.isServing()) {
        executor.getAdoptionState().recordFounding(entry.timestampMicros());
      }
    }
    // A restart from an earlier checkpoint would delete the staged files as unknown ones.
    reservationIndex = wasAbsent ? entry.index() : reservationIndex;
    return true;
  }

  /** Returns for how long a committed record has waited without getting a file, or 0. */
  public long getStalledNanos(long nowNanos) {
    return phase == Phase.FETCHING && unstagedBytes > 0 ? nowNanos - progressNanos : 0;
  }

  private void followOffer(long sealedIndex, long nowNanos) {
    TransferOrder offer = transfers.findOffer();
    GroupSnapshot snapshot = offer == null ? null : offer.snapshot();
    if (phase == Phase.VOTING && !Objects.equals(snapshot, votedSnapshot)) {
      phase = Phase.WITHDRAWING;
      withdrawalIndex = sealedIndex;
      voter.closeRecord(voteDigest);
    } else if (phase == Phase.STAGING || phase == Phase.VOIDED) {
      phase = Phase.STAGING;
      store.stageManifest(snapshot == null ? null : snapshot.root());
      if (offer != null
          && snapshot != null
          && offer.step() == TransferOrder.Step.ADOPT
          && reservationIndex == 0
          && (offer.moveId() == 0 || hasLastFork(snapshot))
          && executor.canAdopt(snapshot, offer.moveId())) {
        voteIfStaged(snapshot, offer.moveId(), nowNanos);
      }
    }
  }

  /**
   * The clients of a frozen group learn each cold start's fork from its source, so the snapshot
   * must list it too. A cold start ends a majority of the members, and their successors refuse
   * here.
   */
  private boolean hasLastFork(GroupSnapshot snapshot) {
    return snapshot.timestampMicros() >= context.getShard().getAdmissionMicros();
  }

  private void voteIfStaged(GroupSnapshot snapshot, long moveId, long nowNanos) {
    if (store.getUnstagedBytes() > 0) {
      context.pollBy(nowNanos + POLL_NANOS);
      return;
    }
    phase = Phase.VOTING;
    votedSnapshot = snapshot;
    voteDigest =
        voter.addRecord(
            MemberRecord.create(
                context.getGroup(), RecordHeader.Kind.ADOPT, moveId, snapshot.encode()),
            nowNanos);
  }
}
