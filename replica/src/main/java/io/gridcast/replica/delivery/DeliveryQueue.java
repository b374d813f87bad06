package io.gridcast.replica.delivery;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.protocol.Batch;
import io.gridcast.protocol.MemberRecord;
import io.gridcast.protocol.RecordHeader;
import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.replica.ReplicaContext;
import io.gridcast.replica.execution.Executor;
import io.gridcast.replica.ordering.EncodedBatch;
import io.gridcast.replica.ordering.GroupOrdering;
import io.gridcast.replica.ordering.Ordering;
import io.gridcast.storage.ShardStore;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.WormholeCall;
import io.gridcast.wormhole.api.WormholeNotice;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes committed entries from the wormhole and applies them, as their batches become available.
 */
public final class DeliveryQueue {
  private static final int MAX_ENTRIES = 1 << 18;

  /** Batches beyond this wait on disk alone. */
  private static final int MAX_CACHED_BYTES = 2 << 20;

  /** Work per poll, in requests and entries, so that a backlog does not hold up votes. */
  private static final int MAX_WORK_PER_POLL = 512;

  /** The same in time, since a request that reads from the disk takes a hundred times as long. */
  private static final long MAX_APPLY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** A joiner asks for admission once it is at most this many entries behind. */
  private static final int MAX_ADMISSION_BACKLOG = 16;

  private static final int MAX_STALLED_FETCH_TICKS = 2;

  /** A checkpoint is reported as missing after this many ticks without progress. */
  private static final int MISSING_CHECKPOINT_TICKS = 3;

  private record Queued(LogEntry entry, @Nullable EncodedBatch batch, long arrivalNanos) {}

  private record Loaded(
      LogEntry entry,
      @Nullable Batch batch,
      @Nullable RecordHeader header,
      int batchBytes,
      long arrivalNanos) {
    List<SignedRequest> getRequests() {
      return batch == null ? List.of() : batch.requests();
    }
  }

  private final ReplicaContext context;
  private final Executor executor;
  private final Consumer<Digest> versionActivator;
  private final RecordLoader recordLoader;
  private final BatchFetcher fetcher;
  private final Ordering ordering;
  private final GroupOrdering groupOrdering;
  private final WormholeNotice.Welcome welcome;
  private final Checkpoints checkpoints;
  private final Prefetcher prefetcher;
  private final SyncReporter syncReporter;
  private final AppliedReporter appliedReporter;
  private final BatchRetention retention = new BatchRetention();

  /** The oldest unapplied entries, decoded. The others follow in {@code queue}. */
  private final ArrayDeque<Loaded> loaded = new ArrayDeque<>();

  private final ArrayDeque<Queued> queue = new ArrayDeque<>();

  /** The checkpoint that the store restores, or has restored. */
  private long restoreIndex;

  private int cachedBytes;
  private ShardStore.@Nullable Statistics restoreStatistics;
  private int stalledRestoreTickCount;
  private long fetchIndex;
  private int stalledFetchTickCount;
  private boolean isRestored;
  private boolean followsActivation;
  private boolean isSuccessor;
  private boolean hasReceivedEntry;
  private long reportedMissingIndex = -1;
  private long fetchedStateBytes;

  /** When the first entry arrived, if the log has a gap before it, or {@code Long.MAX_VALUE}. */
  private long gapNanos = Long.MAX_VALUE;

  /** The view through which a sync has yet to be reported, or {@code Long.MAX_VALUE}. */
  private long unreportedViewIndex;

  /** Starts to restore the checkpoint of {@code welcome}. */
  public DeliveryQueue(
      ReplicaContext context,
      Executor executor,
      Consumer<Digest> versionActivator,
      BatchFetcher fetcher,
      Ordering ordering,
      GroupOrdering groupOrdering,
      WormholeNotice.Welcome welcome) {
    this.context = context;
    this.executor = executor;
    this.versionActivator = versionActivator;
    this.recordLoader =
        new RecordLoader(
            context.getPorts().batchLog(), fetcher, retention, groupOrdering.getRecordVoter());
    this.fetcher = fetcher;
    this.ordering = ordering;
    this.groupOrdering = groupOrdering;
    this.welcome = welcome;
    unreportedViewIndex = welcome.viewIndex();
    restoreIndex = welcome.checkpoint().index();
    this.checkpoints = new Checkpoints(context, welcome.checkpoint());
    this.prefetcher = new Prefetcher(context, executor);
    this.syncReporter = new SyncReporter(context, checkpoints);
    this.appliedReporter = new AppliedReporter(context, executor);
    ordering.startFrom(welcome.checkpoint());
    versionActivator.accept(welcome.application());
    context.getPorts().shardStore().startRestore(welcome.checkpoint());
  }

  /** Returns whether {@code entry} comes after the view that named this incarnation. */
  public boolean isLive(LogEntry entry) {
    return entry.index() > welcome.viewIndex();
  }

  /** Returns whether {@code digest} has committed. It may forget commits before the last void. */
  public boolean hasCommitted(Digest digest) {
    return retention.isKept(digest);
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
    if (countUnapplied() == MAX_ENTRIES) {
      throw new IllegalStateException(
          "unappliedEntryCount=" + MAX_ENTRIES + ": too far behind the group");
    }
    if (entry instanceof LogEntry.BatchCommitted commit) {
      retention.onCommitted(commit);
      if (batch != null) {
        context.getPorts().batchLog().append(commit.digest(), batch.bytes());
        fetcher.endSearch(commit.digest());
      } else if (!context.getPorts().batchLog().contains(commit.digest())) {
        fetcher.startSearch(commit, nowNanos);
      }
    } else if (entry instanceof LogEntry.CheckpointCommitted commit) {
      checkpoints.onCommitted(commit.checkpoint());
      if (!isRestored && isLive(entry) && isRestoreOutdated(commit.checkpoint())) {
        moveRestore(commit.checkpoint());
      }
    } else if (entry instanceof LogEntry.ViewCommitted && entry.index() >= welcome.viewIndex()) {
      if (isSuccessor && !context.isSuccessor()) {
        unreportedViewIndex = entry.index(); // The predecessor's votes counted up to here.
      }
      isSuccessor = context.isSuccessor();
    }
    EncodedBatch cached = cachedBytes < MAX_CACHED_BYTES ? batch : null;
    cachedBytes += cached == null ? 0 : cached.bytes().length;
    queue.add(new Queued(entry, cached, nowNanos));
  }

  /**
   * Takes a commit that follows the welcome: an operator may have passed over earlier ones. The
   * first move shortens the replay. Later ones wait until the members release the restored
   * checkpoint, which doubles the time for fetching what has changed.
   */
  private boolean isRestoreOutdated(Checkpoint committed) {
    boolean hasMoved = restoreIndex != welcome.checkpoint().index();
    return restoreIndex < (hasMoved ? checkpoints.getOlderCommittedIndex() : committed.index());
  }

  /**
   * Restores {@code checkpoint} in place of an older one, and drops the entries that it includes.
   * So members keep no checkpoint for a joiner, and a long transfer leaves no long replay.
   */
  private void moveRestore(Checkpoint checkpoint) {
    restoreIndex = checkpoint.index();
    while (!queue.isEmpty() && queue.getFirst().entry.index() <= restoreIndex) {
      Queued skipped = queue.removeFirst();
      cachedBytes -= skipped.batch == null ? 0 : skipped.batch.bytes().length;
      if (skipped.entry instanceof LogEntry.BatchCommitted commit) {
        retention.onSkipped(commit);
        if (!retention.isKept(commit.digest())) {
          fetcher.endSearch(commit.digest());
        }
      } else if (skipped.entry instanceof LogEntry.ApplicationActivated activation) {
        versionActivator.accept(activation.version());
      }
    }
    checkpoints.startFrom(checkpoint);
    context.getPorts().shardStore().startRestore(checkpoint);
  }

  /**
   * Applies what it can.
   *
   * @param isReadyToJoin whether the rest of the replica is ready for admission
   */
  public void applyEntries(Executor.Listener listener, boolean isReadyToJoin, long nowNanos) {
    if (!isRestored) {
      if (!context.getPorts().shardStore().isRestored()) {
        return;
      }
      isRestored = true;
      executor.resumeFrom(restoreIndex);
    }
    checkpoints.advance();
    int workCount = 0;
    while (takeDueCheckpoint() && countUnapplied() > 0) {
      if (workCount >= MAX_WORK_PER_POLL
          || (workCount > 0
              && context.getPorts().clock().getAsLong() - nowNanos > MAX_APPLY_NANOS)) {
        context.pollBy(nowNanos);
        break;
      }
      loadEntries(nowNanos);
      if (loaded.isEmpty() || !prefetcher.mayApplyOldest(nowNanos)) {
        break;
      }
      workCount += 1 + loaded.getFirst().getRequests().size();
      if (!applyOldestEntry(listener, nowNanos)) {
        break;
      }
    }
    if (isReadyToJoin
        && executor.getAppliedIndex() >= unreportedViewIndex
        && countUnapplied() <= MAX_ADMISSION_BACKLOG) {
      unreportedViewIndex = Long.MAX_VALUE;
      syncReporter.requestReport(executor.getAppliedIndex());
    }
    syncReporter.sendReport();
    appliedReporter.reportIfIdle(nowNanos);
  }

  /** Returns when the oldest unapplied entry arrived, or {@code Long.MAX_VALUE}. */
  public long getBacklogStartNanos() {
    if (!loaded.isEmpty()) {
      return loaded.getFirst().arrivalNanos;
    }
    return queue.isEmpty() ? gapNanos : queue.getFirst().arrivalNanos;
  }

  /**
   * Raises the alarm for a batch that nobody supplies, or restarts if a checkpoint has passed it.
   */
  public void checkProgress(boolean hearsQuorum, long nowNanos) {
    Digest awaited = findAwaitedDigest();
    boolean isStalled = awaited != null && fetcher.isUnobtainable(awaited, nowNanos);
    context.getCounters().set(ReplicaCounter.MISSING_BATCH, isStalled ? 1 : 0);
    if (isRestored) {
      checkFetchProgress(isStalled && hearsQuorum);
    } else {
      countStalledRestoreTicks(hearsQuorum);
    }
    reportMissingData(hearsQuorum ? findMissingIndex(nowNanos) : 0);
  }

  /** Returns the chunk or batch that delivery needs next, if any. */
  private @Nullable Digest findAwaitedDigest() {
    Digest chunk = recordLoader.findMissingChunk();
    Queued oldest = queue.peek();
    return chunk == null && oldest != null && oldest.entry instanceof LogEntry.BatchCommitted commit
        ? commit.digest()
        : chunk;
  }

  /** Returns the first entry, or the checkpoint, that no source supplies, and otherwise 0. */
  private long findMissingIndex(long nowNanos) {
    if (!isRestored) {
      boolean isMissing =
          stalledRestoreTickCount >= MISSING_CHECKPOINT_TICKS
              && context.getPorts().shardStore().isRestoreBlocked();
      return isMissing ? restoreIndex : 0;
    }
    Digest awaited = loaded.isEmpty() ? findAwaitedDigest() : recordLoader.findMissingChunk();
    boolean isBatchMissing = awaited != null && fetcher.isExhausted(awaited, nowNanos);
    return isBatchMissing || gapNanos != Long.MAX_VALUE ? executor.getAppliedIndex() + 1 : 0;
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
    long index = executor.getAppliedIndex() + 1;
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

  private int countUnapplied() {
    return loaded.size() + queue.size();
  }

  /** Starts the checkpoint that is due, if any. Returns false if it has to wait. */
  private boolean takeDueCheckpoint() {
    if (!followsActivation && !executor.isCheckpointDue()) {
      return true;
    }
    if (!checkpoints.canStart()) {
      return false;
    }
    long startNanos = context.getPorts().clock().getAsLong();
    followsActivation = false;
    executor.sealCheckpoint();
    checkpoints.start(executor.getAppliedIndex());
    long pauseMicros = (context.getPorts().clock().getAsLong() - startNanos) / 1000;
    if (context.isMember()
        && pauseMicros > context.getCounters().get(ReplicaCounter.CHECKPOINT_PAUSE_MAX_MICROS)) {
      context.getCounters().set(ReplicaCounter.CHECKPOINT_PAUSE_MAX_MICROS, pauseMicros);
    }
    return true;
  }

  /** Loads entries ahead while the prefetcher asks for them, and otherwise only the oldest. */
  private void loadEntries(long nowNanos) {
    while (!queue.isEmpty()) {
      boolean needsPrefetch = prefetcher.needsEntry();
      Loaded next = needsPrefetch || loaded.isEmpty() ? loadNextEntry(nowNanos) : null;
      if (next == null) {
        return;
      }
      loaded.add(next);
      if (!needsPrefetch) {
        return;
      }
      prefetcher.startPrefetch(next.entry, next.getRequests(), nowNanos);
    }
  }

  /** Removes the head of {@code queue}, or returns null if its batch is missing. */
  private @Nullable Loaded loadNextEntry(long nowNanos) {
    Queued next = queue.getFirst();
    Batch batch = null;
    RecordHeader header = null;
    int batchBytes = 0;
    if (next.batch != null) {
      batch = next.batch.batch();
      batchBytes = next.batch.bytes().length;
      cachedBytes -= batchBytes;
    } else if (next.entry instanceof LogEntry.BatchCommitted commit) {
      byte[] bytes = context.getPorts().batchLog().read(commit.digest());
      if (bytes == null) {
        fetcher.startSearch(commit, nowNanos);
        return null;
      }
      // Correct members decoded it before they voted. Validating it again could split the group.
      if (RecordHeader.isRecord(bytes)) {
        header = Decoder.decode(bytes, RecordHeader::readFrom);
      } else {
        batch = Batch.decode(bytes, commit.digest());
      }
      batchBytes = bytes.length;
    }
    queue.removeFirst();
    return new Loaded(next.entry, batch, header, batchBytes, next.arrivalNanos);
  }

  /** Returns false if the entry waits for a chunk of its record. */
  private boolean applyOldestEntry(Executor.Listener listener, long nowNanos) {
    Loaded oldest = loaded.getFirst();
    LogEntry entry = oldest.entry;
    MemberRecord record = null;
    // Its voters may have released the chunks of a record that comes too late to decide anything.
    if (oldest.header != null && executor.awaitsRecord(oldest.header)) {
      record = recordLoader.loadRecord((LogEntry.BatchCommitted) entry, oldest.header, nowNanos);
      if (record == null) {
        return false;
      }
    }
    loaded.removeFirst();
    if (entry instanceof LogEntry.BatchCommitted commit) {
      retention.onApplied(commit, oldest.batchBytes);
    }
    prefetcher.onOldestApplied();
    appliedReporter.reportBefore(entry, nowNanos);
    if (entry instanceof LogEntry.ApplicationActivated activation) {
      versionActivator.accept(activation.version());
      followsActivation = true;
    }
    if (record != null) {
      executor.applyRecord((LogEntry.BatchCommitted) entry, record, listener);
    } else {
      executor.applyEntry(entry, oldest.getRequests(), listener);
    }
    syncReporter.onApplied(entry);
    if (context.isMember()) {
      followUpEntry(entry);
      if (oldest.batch != null) {
        ordering.handleDispatched(oldest.batch, entry.timestampMicros(), nowNanos);
        groupOrdering.handleApplied(oldest.batch, entry.timestampMicros(), nowNanos);
      }
    }
    return true;
  }

  private void followUpEntry(LogEntry entry) {
    if (entry instanceof LogEntry.CheckpointCommitted) {
      // A member has read past its predecessor's removal, so it knows every vote that committed.
      retention.releaseThrough(checkpoints.getOlderCommittedIndex(), entry.timestampMicros());

      context
          .getPorts()
          .batchLog()
          .truncate(digest -> retention.isKept(digest) || ordering.hasOpenVote(digest));
    }
  }
}
