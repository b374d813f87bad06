package io.gridcast.replica.delivery;

import io.gridcast.base.Digest;
import io.gridcast.protocol.GroupLimits;
import io.gridcast.protocol.MemberRecord;
import io.gridcast.protocol.Placement;
import io.gridcast.protocol.RecordHeader;
import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.replica.GroupContext;
import io.gridcast.replica.ReplicaContext;
import io.gridcast.replica.backup.GroupAdopter;
import io.gridcast.replica.execution.ApplyListener;
import io.gridcast.replica.execution.Executor;
import io.gridcast.replica.ordering.GroupOrdering;
import io.gridcast.replica.ordering.RequestCosts;
import io.gridcast.wormhole.api.LogEntry;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One group's committed entries and due checkpoints, which it applies in order at its own pace. */
public final class GroupQueue {
  /** Batches beyond this wait on disk alone. */
  private static final int MAX_CACHED_BYTES = 2 << 20;

  // A group that reaches one of these lags.
  private static final int LAG_ENTRIES = 1024;
  private static final int LAG_BYTES = 8 << 20;
  private static final long LAG_MICROS = TimeUnit.SECONDS.toMicros(1);

  /**
   * A prediction that ends the process does so before the log has its request. A new incarnation
   * lets the client's retry commit, so that the cell reports the entry and can replay past it.
   */
  private static final long EARLY_PREFETCH_DELAY_NANOS = TimeUnit.SECONDS.toNanos(20);

  private static final class Queued {
    final LogEntry entry;
    final GroupLimits limits;
    final boolean mayBeInReplay;
    final long arrivalNanos;

    /** Null for an entry without a batch, and while the batch is on disk alone. */
    @Nullable CommittedBatch content;

    List<SignedRequest> requests = List.of();

    /** The size of the group's part of the batch. */
    int ownBytes;

    boolean hasCommand;
    boolean isUrgent;
    Prefetcher.@Nullable Prefetch prefetch;

    Queued(LogEntry entry, ShardLogState shard, long arrivalNanos) {
      this.entry = entry;
      limits = shard.getLimits();
      mayBeInReplay = shard.getReplayDetector().mayBeInReplay();
      this.arrivalNanos = arrivalNanos;
    }
  }

  private final GroupContext context;
  private final Executor executor;
  private final Consumer<Digest> versionActivator;
  private final GroupOrdering ordering;
  private final ApplyListener listener;
  private final BatchLoader batchLoader;
  private final BatchLoader chunkLoader;
  private final Prefetcher prefetcher;
  private final GroupAdopter adopter;
  private final long earlyPrefetchNanos;

  /** The oldest entries, with their batches. The others follow in {@code unloaded}. */
  private final ArrayDeque<Queued> loaded = new ArrayDeque<>();

  private final ArrayDeque<Queued> unloaded = new ArrayDeque<>();
  private final ArrayDeque<Long> dueCheckpointIndexes = new ArrayDeque<>();
  private long sealedIndex;

  /** The index of the placement record with which the group and its shard begin, or 0. */
  private long foundingIndex;

  private long newestIndex;
  private long newestMicros;
  private long cachedBytes;
  private long queuedBytes;
  private int commandEntryCount;
  private int urgentEntryCount;

  public GroupQueue(
      GroupContext context,
      Executor executor,
      Consumer<Digest> versionActivator,
      BatchFetcher fetcher,
      GroupOrdering ordering,
      ApplyListener listener,
      GroupAdopter adopter) {
    this.adopter = adopter;
    this.context = context;
    this.executor = executor;
    this.versionActivator = versionActivator;
    this.ordering = ordering;
    this.listener = listener;
    batchLoader = new BatchLoader(context.getShard().getPorts().batchLog(), fetcher);
    chunkLoader = new BatchLoader(context.getShard().getPorts().batchLog(), fetcher);
    prefetcher = new Prefetcher(context.getStore(), executor::findDirectApplication);
    earlyPrefetchNanos =
        context.getShard().getPorts().clock().getAsLong() + EARLY_PREFETCH_DELAY_NANOS;
  }

  /** Returns when the oldest unapplied entry arrived, or {@code Long.MAX_VALUE}. */
  public long getBacklogStartNanos() {
    Queued oldest = findOldest();
    return oldest == null ? Long.MAX_VALUE : oldest.arrivalNanos;
  }

  /** Returns the unapplied entries as a whole multiple of the bound on a group's lag. */
  public long getLagFactor() {
    Queued oldest = findOldest();
    if (oldest == null) {
      return 0;
    }
    return Math.max(
        (newestMicros - oldest.entry.timestampMicros()) / LAG_MICROS,
        Math.max((loaded.size() + unloaded.size()) / LAG_ENTRIES, queuedBytes / LAG_BYTES));
  }

  /** Returns the index of the last checkpoint that the group has passed or restored. */
  public long getSealedIndex() {
    return sealedIndex;
  }

  /** Starts to load what {@code signed} will read, if the group's reads miss the caches. */
  public void prefetchRequest(SignedRequest signed, long nowNanos) {
    if (nowNanos >= earlyPrefetchNanos) {
      prefetcher.startEarlyPrefetch(signed, newestIndex + 1, newestMicros);
    }
  }

  int getGroup() {
    return context.getGroup();
  }

  void activateVersion(Digest version) {
    versionActivator.accept(version);
    context.requestPoll();
  }

  boolean isAbsent() {
    return executor.getOwnership().isAbsent();
  }

  void setFoundingIndex(long index) {
    foundingIndex = index;
  }

  void resumeFrom(ShardLogState shard, boolean isFounder) {
    sealedIndex = shard.getCheckpointIndex();
    executor.resumeFrom(
        sealedIndex, shard.getEpochMicros(), shard.getView(), shard.getLimits(), isFounder);
    executor.setShardTruncation(shard.getTruncatedAtMicros());
    Placement placement = shard.findPlacement();
    executor
        .getOwnership()
        .restoreAssignment(
            placement == null ? null : placement.findAssignment(getGroup()),
            context.getShard().getSettings().shard());
  }

  /** Queues {@code entry}, unless it is the newest already. {@code limits} are those after it. */
  void addEntry(
      LogEntry entry, @Nullable CommittedBatch content, ShardLogState shard, long arrivalNanos) {
    if (entry.index() == newestIndex) {
      return;
    }
    newestIndex = entry.index();
    newestMicros = entry.timestampMicros();
    Queued queued = new Queued(entry, shard, arrivalNanos);
    if (content != null) {
      List<SignedRequest> requests = content.selectRequests(getGroup());
      queued.ownBytes = content.header() == null ? 0 : content.getTotalBytes();
      for (SignedRequest signed : requests) {
        queued.ownBytes += signed.getEncodedSize();
        queued.hasCommand |= RequestCosts.isCommand(signed);
        queued.isUrgent |= signed.request().urgent();
      }
      if (!isCacheFull()) {
        cacheContent(queued, content, requests);
      }
    }
    queuedBytes += queued.ownBytes;
    commandEntryCount += queued.hasCommand ? 1 : 0;
    urgentEntryCount += queued.isUrgent ? 1 : 0;
    unloaded.add(queued);
  }

  void addCheckpoint(long index) {
    dueCheckpointIndexes.add(index);
  }

  boolean isEmpty() {
    return findOldest() == null && dueCheckpointIndexes.isEmpty();
  }

  long getAdoptionStallNanos(long nowNanos) {
    return adopter.getStalledNanos(nowNanos);
  }

  boolean isCacheFull() {
    return cachedBytes >= MAX_CACHED_BYTES;
  }

  boolean hasUrgentRequest() {
    return urgentEntryCount > 0;
  }

  boolean hasCommand() {
    return commandEntryCount > 0;
  }

  /** Returns the index of the oldest unapplied entry, or {@code Long.MAX_VALUE}. */
  long getOldestIndex() {
    Queued oldest = findOldest();
    return oldest == null ? Long.MAX_VALUE : oldest.entry.index();
  }

  /** Returns the batch or chunk for which the oldest entry waits, if any. */
  @Nullable Digest findMissingDigest() {
    return (loaded.isEmpty() ? batchLoader : chunkLoader).findMissingDigest();
  }

  /** Takes a checkpoint, or applies up to one entry. Returns false if the group has to wait. */
  boolean runStep(long nowNanos) {
    if (!dueCheckpointIndexes.isEmpty() && dueCheckpointIndexes.getFirst() < getOldestIndex()) {
      return takeCheckpoint();
    }
    loadEntries(nowNanos);
    Queued oldest = loaded.peek();
    if (oldest == null
        || executor.isWaitingForRead()
        || (oldest.prefetch != null && !oldest.prefetch.isLoaded().getAsBoolean())) {
      return false;
    }
    long missCount = context.getStore().getMissCount();
    if (executor.isWithinEntry()) {
      executor.continueEntry(listener);
    } else if (!startEntry(oldest, nowNanos)) {
      return false;
    }
    if (!executor.isWithinEntry()) {
      removeOldest(nowNanos);
    } else if (context.getStore().getMissCount() > missCount) {
      prefetchAfterMiss(oldest);
    }
    context.requestPoll();
    return true;
  }

  private @Nullable Queued findOldest() {
    return loaded.isEmpty() ? unloaded.peek() : loaded.peek();
  }

  private void cacheContent(Queued queued, CommittedBatch content, List<SignedRequest> requests) {
    queued.content = content;
    queued.requests = requests;
    cachedBytes += content.byteCount();
  }

  private boolean takeCheckpoint() {
    if (!context.getStore().canStartCheckpoint()) {
      return false;
    }
    ReplicaContext shard = context.getShard();
    long startNanos = shard.getPorts().clock().getAsLong();
    sealedIndex = dueCheckpointIndexes.removeFirst();
    executor.sealCheckpoint();
    context.getStore().startCheckpoint(sealedIndex, executor.getLiveBytes());
    context.requestPoll();
    long pauseMicros = (shard.getPorts().clock().getAsLong() - startNanos) / 1000;
    if (shard.isMember()
        && pauseMicros > shard.getCounters().get(ReplicaCounter.CHECKPOINT_PAUSE_MAX_MICROS)) {
      shard.getCounters().set(ReplicaCounter.CHECKPOINT_PAUSE_MAX_MICROS, pauseMicros);
    }
    return true;
  }

  /** Loads entries ahead while the prefetcher asks for them, and otherwise only the oldest. */
  private void loadEntries(long nowNanos) {
    while (!unloaded.isEmpty()) {
      boolean needsPrefetch = prefetcher.needsEntry();
      Queued next = unloaded.getFirst();
      if (!(needsPrefetch || loaded.isEmpty()) || !loadContent(next, nowNanos)) {
        return;
      }
      loaded.add(unloaded.removeFirst());
      if (!needsPrefetch) {
        return;
      }
      startPrefetch(next, false);
    }
  }

  /** The entry's other reads then overlap with the one that has missed. */
  private void prefetchAfterMiss(Queued queued) {
    if (queued.prefetch != null) {
      if (!queued.prefetch.isPartial()) {
        return;
      }
      prefetcher.releasePrefetch(queued.prefetch);
    }
    startPrefetch(queued, true);
  }

  private void startPrefetch(Queued queued, boolean hasMissed) {
    queued.prefetch =
        prefetcher.startPrefetch(queued.entry, queued.requests, hasCommand(), hasMissed);
  }

  private boolean loadContent(Queued queued, long nowNanos) {
    if (queued.content == null && queued.entry instanceof LogEntry.BatchCommitted commit) {
      CommittedBatch content = batchLoader.loadBatch(commit.digest(), nowNanos);
      if (content == null) {
        return false;
      }
      cacheContent(queued, content, content.selectRequests(getGroup()));
    }
    return true;
  }

  /** Returns false if the entry waits for a chunk of its record. */
  private boolean startEntry(Queued queued, long nowNanos) {
    RecordHeader header = queued.content == null ? null : queued.content.header();
    if (header != null) {
      return applyRecord((LogEntry.BatchCommitted) queued.entry, header, nowNanos);
    }

    if (queued.entry instanceof LogEntry.ApplicationActivated activation) {
      activateVersion(activation.version());
    } else if (queued.entry instanceof LogEntry.ViewCommitted) {
      executor.setLimits(queued.limits);
      executor.setMayEndReplay(queued.mayBeInReplay);
    }
    executor.applyEntry(queued.entry, queued.requests, listener);
    return true;
  }

  private boolean applyRecord(LogEntry.BatchCommitted entry, RecordHeader header, long nowNanos) {
    if (header.kind() == RecordHeader.Kind.ADOPT || header.kind() == RecordHeader.Kind.PLACEMENT) {
      return adopter.applyRecord(entry, header, entry.index() == foundingIndex, listener, nowNanos);
    }

    if (header.kind() == RecordHeader.Kind.TIMER) {
      executor.applyTimerRecord(entry, header.subject(), listener);
      return true;
    }
    boolean isCompaction = header.kind() == RecordHeader.Kind.COMPACTION;
    // Its voters may have released the chunks of a record that comes too late to decide anything.
    // Only the store's own thread knows the open step, so it gets every compaction record.
    if (!isCompaction && !executor.getRounds().awaitsRecord(header)) {
      return true;
    }
    MemberRecord record =
        chunkLoader.loadRecord(
            header, ordering.getRecordVoter().findRecord(entry.digest()), nowNanos);
    if (record == null) {
      return false;
    }
    if (isCompaction) {
      context.getStore().applyCompactionRecord(record.getBody());
    } else {
      executor.applyRecord(entry, record, listener);
    }
    return true;
  }

  private void removeOldest(long nowNanos) {
    Queued applied = loaded.removeFirst();
    if (applied.prefetch != null) {
      prefetcher.releasePrefetch(applied.prefetch);
    }
    queuedBytes -= applied.ownBytes;
    commandEntryCount -= applied.hasCommand ? 1 : 0;
    urgentEntryCount -= applied.isUrgent ? 1 : 0;
    CommittedBatch content = applied.content;
    cachedBytes -= content == null ? 0 : content.byteCount();
    if (content != null && content.batch() != null && context.getShard().isMember()) {
      ordering.handleApplied(content.batch(), applied.entry.timestampMicros(), nowNanos);
    }
  }
}
