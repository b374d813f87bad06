package io.gridcast.replica.delivery;

import io.gridcast.base.Digest;
import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.replica.ReplicaContext;
import io.gridcast.replica.ordering.EncodedBatch;
import io.gridcast.replica.ordering.Ordering;
import io.gridcast.storage.ShardStore;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.WormholeCall;
import io.gridcast.wormhole.api.WormholeNotice;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Takes committed entries from the wormhole. It restores the shard's state, has the groups apply
 * the entries, and reports how far they are and what is missing.
 */
public final class DeliveryQueue {
  // The most that one poll applies, however long its round's other work has taken.
  private static final long MAX_APPLY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int MAX_SLICES_PER_POLL = 10;

  private static final int MAX_STALLED_FETCH_TICKS = 2;

  /** An adoption that gets no file for this long is treated like a batch that nobody supplies. */
  private static final long ADOPTION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(20);

  /** A checkpoint is reported as missing after this many ticks without progress. */
  private static final int MISSING_CHECKPOINT_TICKS = 3;

  private final ReplicaContext context;
  private final BatchFetcher fetcher;
  private final ApplyScheduler scheduler;
  private final WormholeNotice.Welcome welcome;
  private final Checkpoints checkpoints;
  private final CatchUpMonitor catchUpMonitor = new CatchUpMonitor();
  private final RestoreMovePolicy movePolicy;
  private final SyncReporter syncReporter;
  private final EntryDispatcher dispatcher;

  /** The checkpoint that the store restores, or has restored. */
  private long restoreIndex;

  private long lastIndex;
  private ShardStore.@Nullable Statistics restoreStatistics;
  private int stalledRestoreTickCount;
  private long fetchIndex;
  private int stalledFetchTickCount;
  private boolean isRestored;
  private boolean isSuccessor;
  private boolean hasReceivedEntry;
  private long reportedMissingIndex = -1;
  private long fetchedStateBytes;

  /** When the first entry arrived, if the log has a gap before it, or {@code Long.MAX_VALUE}. */
  private long gapNanos = Long.MAX_VALUE;

  /** When the last poll left runnable entries, or {@code Long.MAX_VALUE}. */
  private long interruptedAtNanos = Long.MAX_VALUE;

  /** The view through which a sync has yet to be reported, or {@code Long.MAX_VALUE}. */
  private long unreportedViewIndex;

  /** A successor does not prove this again after its swap, while its slot has no voter. */
  private boolean hasCaughtUp;

  /** Starts to restore the checkpoint of {@code welcome}. */
  public DeliveryQueue(
      ReplicaContext context,
      ApplyScheduler scheduler,
      BatchFetcher fetcher,
      Ordering ordering,
      WormholeNotice.Welcome welcome,
      ShardListener listener) {
    this.context = context;
    this.scheduler = scheduler;
    this.fetcher = fetcher;
    this.welcome = welcome;
    unreportedViewIndex = welcome.viewIndex();
    restoreIndex = welcome.checkpoint().index();
    movePolicy = new RestoreMovePolicy(context.getPorts().shardStore());
    checkpoints = new Checkpoints(context, welcome.checkpoint(), listener::onCheckpointVerified);
    syncReporter = new SyncReporter(context, checkpoints);
    dispatcher =
        new EntryDispatcher(
            context, fetcher, ordering, scheduler, checkpoints, syncReporter, listener);
    ordering.startFrom(welcome.checkpoint());
    dispatcher.activateVersion(welcome.application());
    context.getPorts().shardStore().startRestore(welcome.checkpoint());
  }

  /** Returns whether {@code entry} comes after the view that named this incarnation. */
  public boolean isLive(LogEntry entry) {
    return entry.index() > welcome.viewIndex();
  }

  /** Returns whether {@code digest} has committed. It may forget commits before the last void. */
  public boolean hasCommitted(Digest digest) {
    return dispatcher.hasCommitted(digest);
  }

  /** Returns the index of the last commit that {@link #hasCommitted} knows, or 0. */
  public long getCommitIndex(Digest digest) {
    return dispatcher.getCommitIndex(digest);
  }

  /** Queues the next entry, with its batch if that is at hand. */
  public void addEntry(LogEntry entry, @Nullable EncodedBatch batch, long nowNanos) {
    if (!hasReceivedEntry && entry.index() != welcome.checkpoint().index() + 1) {
      gapNanos = nowNanos;
    }
    hasReceivedEntry = true;
    if (gapNanos != Long.MAX_VALUE) {
      return; // This incarnation only shows whether its checkpoint can be restored.
    }
    if (countUnapplied() >= context.getSettings().maxUnappliedEntries()) {
      throw new LogUnavailableException(countUnapplied());
    }
    lastIndex = entry.index();
    if (entry instanceof LogEntry.CheckpointCommitted commit) {
      checkpoints.onCommitted(commit.checkpoint());
      // An operator may have passed over the commits before the welcome.
      if (!isRestored
          && isLive(entry)
          && commit.checkpoint().index() > restoreIndex
          && movePolicy.countCommit()) {
        moveRestore(commit.checkpoint());
      }
    } else if (entry instanceof LogEntry.ViewCommitted && entry.index() >= welcome.viewIndex()) {
      if (isSuccessor && !context.isSuccessor()) {
        unreportedViewIndex = entry.index(); // The predecessor's votes counted up to here.
      }
      isSuccessor = context.isSuccessor();
    }
    dispatcher.addEntry(entry, batch, nowNanos);
  }

  /**
   * Restores {@code checkpoint} in place of an older one, and drops the entries that it includes.
   * So a long transfer leaves no long replay.
   */
  private void moveRestore(Checkpoint checkpoint) {
    restoreIndex = checkpoint.index();
    dispatcher.skipThrough(restoreIndex);
    checkpoints.startFrom(checkpoint);
    context.getPorts().shardStore().startRestore(checkpoint);
  }

  public boolean isRestored() {
    return isRestored;
  }

  /**
   * Applies what it can.
   *
   * @param isReadyToJoin whether the rest of the replica is ready for admission
   */
  public void applyEntries(boolean isReadyToJoin, long nowNanos) {
    if (!isRestored) {
      if (!context.getPorts().shardStore().isRestored()) {
        return;
      }
      isRestored = true;
      dispatcher.resumeFrom(restoreIndex, context.getPorts().shardStore().getRestoredMetadata());
    }
    checkpoints.advance();
    applySlices(nowNanos);
    if (isReadyToJoin
        && getAppliedIndex() >= unreportedViewIndex
        && (hasCaughtUp
            || catchUpMonitor.isCaughtUp(
                countUnapplied(), getBacklogStartNanos(), context.isSuccessor(), nowNanos))) {
      hasCaughtUp = true;
      unreportedViewIndex = Long.MAX_VALUE;
      syncReporter.requestReport(getAppliedIndex());
    }
    syncReporter.sendReport();
    dispatcher.followApplied(nowNanos);
  }

  /**
   * A backlog gets twice the time of the round's other work. With one slice for each round, a
   * thread that lacks CPU would read and commit requests faster than it applies them.
   */
  private void applySlices(long nowNanos) {
    long otherNanos = nowNanos - Math.min(nowNanos, interruptedAtNanos);
    long endNanos = nowNanos + Math.min(MAX_APPLY_NANOS, 2 * otherNanos);
    long timeNanos = nowNanos;
    boolean hasBacklog;
    int sliceCount = 0;
    do {
      hasBacklog = dispatcher.dispatchEntries(timeNanos);
      boolean wasJoinerAhead = dispatcher.isJoinerAhead();
      hasBacklog |= scheduler.applyEntries(timeNanos);
      hasBacklog |= wasJoinerAhead && !dispatcher.isJoinerAhead();
      timeNanos = context.getPorts().clock().getAsLong();
    } while (hasBacklog && timeNanos < endNanos && ++sliceCount < MAX_SLICES_PER_POLL);
    interruptedAtNanos = hasBacklog ? timeNanos : Long.MAX_VALUE;
    context.pollBy(hasBacklog ? nowNanos : Long.MAX_VALUE);
  }

  /** Returns the index through which all groups have applied the log. */
  public long getAppliedIndex() {
    return dispatcher.getAppliedIndex();
  }

  public long getRestoreIndex() {
    return restoreIndex;
  }

  /** Returns the digest of all entries that the groups have been given. */
  public Digest getHistoryDigest() {
    return dispatcher.getHistoryDigest();
  }

  /** Returns whether a group may ask for a checkpoint without making the others wait for it. */
  public boolean hasSpareCheckpoint() {
    return checkpoints.hasSpareCheckpoint();
  }

  /** Returns when the oldest unapplied entry arrived, or {@code Long.MAX_VALUE}. */
  public long getBacklogStartNanos() {
    GroupQueue oldest = scheduler.findOldestQueue();
    return oldest == null ? getUndispatchedStartNanos() : oldest.getBacklogStartNanos();
  }

  /** Returns the same for the entries whose groups are not yet known. */
  public long getUndispatchedStartNanos() {
    return Math.min(gapNanos, dispatcher.getBacklogStartNanos());
  }

  /**
   * Raises the alarm for a batch that nobody supplies, or restarts if a checkpoint has passed it.
   */
  public void checkProgress(boolean hearsQuorum, long nowNanos) {
    Digest awaited = dispatcher.findAwaitedDigest();
    boolean isStalled =
        (awaited != null && fetcher.isUnobtainable(awaited, nowNanos))
            || isAdoptionStalled(nowNanos);
    context.getCounters().set(ReplicaCounter.MISSING_BATCH, isStalled ? 1 : 0);
    if (isRestored) {
      boolean isLost =
          awaited == null || fetcher.isReleased(awaited) || isAdoptionStalled(nowNanos);
      checkFetchProgress(isStalled && isLost && hearsQuorum);
    } else {
      countStalledRestoreTicks(hearsQuorum);
    }
    reportMissingData(hearsQuorum ? findMissingIndex(nowNanos) : 0);
  }

  /** Returns the first entry, or the checkpoint, that no source supplies, and otherwise 0. */
  private long findMissingIndex(long nowNanos) {
    if (!isRestored) {
      boolean isMissing =
          stalledRestoreTickCount >= MISSING_CHECKPOINT_TICKS
              && context.getPorts().shardStore().isRestoreBlocked();
      return isMissing ? restoreIndex : 0;
    }
    Digest awaited = dispatcher.findAwaitedDigest();
    boolean isBatchMissing = awaited != null && fetcher.isExhausted(awaited, nowNanos);
    return isBatchMissing || isAdoptionStalled(nowNanos) || gapNanos != Long.MAX_VALUE
        ? getAppliedIndex() + 1
        : 0;
  }

  /** The last incarnation's report holds until this one has one, or makes progress in a restore. */
  private void reportMissingData(long missingIndex) {
    long fetchedBytes = context.getPorts().shardStore().getStatistics().fetchedBytes();
    boolean isTransferring = !isRestored && fetchedBytes != fetchedStateBytes;
    fetchedStateBytes = fetchedBytes;
    if (missingIndex != reportedMissingIndex
        && (missingIndex > 0 || reportedMissingIndex > 0 || isTransferring)) {
      reportedMissingIndex = missingIndex;
      context.getPorts().wormhole().send(new WormholeCall.MissingData(missingIndex));
    }
  }

  /** On congested links the batch may only be queued, and a restart would add a state transfer. */
  private void checkFetchProgress(boolean isStalled) {
    long index = getAppliedIndex() + 1;
    stalledFetchTickCount = isStalled && index == fetchIndex ? stalledFetchTickCount + 1 : 0;
    fetchIndex = index;
    if (stalledFetchTickCount > MAX_STALLED_FETCH_TICKS
        && index <= checkpoints.getOlderCommittedIndex()) {
      throw new LogUnavailableException("batch", index);
    }
  }

  private void countStalledRestoreTicks(boolean hearsQuorum) {
    ShardStore.Statistics statistics = context.getPorts().shardStore().getStatistics();
    stalledRestoreTickCount =
        hearsQuorum && statistics.equals(restoreStatistics) ? stalledRestoreTickCount + 1 : 0;
    restoreStatistics = statistics;
  }

  private boolean isAdoptionStalled(long nowNanos) {
    GroupQueue oldest = scheduler.findOldestQueue();
    return oldest != null && oldest.getAdoptionStallNanos(nowNanos) > ADOPTION_TIMEOUT_NANOS;
  }

  private long countUnapplied() {
    return lastIndex - Math.max(restoreIndex, getAppliedIndex());
  }
}
