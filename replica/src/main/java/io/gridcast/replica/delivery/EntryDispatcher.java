package io.gridcast.replica.delivery;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.protocol.Batch;
import io.gridcast.protocol.GroupAssignment;
import io.gridcast.protocol.Placement;
import io.gridcast.protocol.RecordHeader;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.replica.ReplicaContext;
import io.gridcast.replica.ReplicaSettings;
import io.gridcast.replica.batchlog.BatchLog;
import io.gridcast.replica.ordering.EncodedBatch;
import io.gridcast.replica.ordering.Ordering;
import io.gridcast.wormhole.api.LogEntry;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Passes each committed entry, in log order and once its batch is at hand, to the queues of the
 * groups that it concerns. It starts the shard's checkpoints on the way.
 */
final class EntryDispatcher {
  /** Batches beyond this wait on disk alone. */
  private static final int MAX_CACHED_BYTES = 2 << 20;

  // The work of one poll, so that a backlog does not hold up votes.
  private static final int MAX_ENTRIES_PER_POLL = 256;
  private static final int MAX_RELEASES_PER_POLL = 256;
  private static final int MAX_READ_BYTES_PER_POLL = 1 << 20;

  private static final long RELEASE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private record Queued(LogEntry entry, @Nullable CommittedBatch content, long arrivalNanos) {}

  private final ReplicaContext context;
  private final BatchLog batchLog;
  private final BatchFetcher fetcher;
  private final Ordering ordering;
  private final ApplyScheduler scheduler;
  private final Checkpoints checkpoints;
  private final SyncReporter syncReporter;
  private final ShardLogState shardState;
  private final BatchLoader loader;
  private final AppliedReporter appliedReporter;
  private final BatchRetention retention;
  private final ArrayDeque<Queued> queue = new ArrayDeque<>();
  private final ShardListener listener;

  private Digest applicationVersion = Digest.ZERO;
  private int cachedBytes;

  /** Whether the shard has no group yet, and begins with those of its first placement record. */
  private boolean awaitsFounders;

  /** The commit of a checkpoint, at which batches are released once all groups have passed it. */
  private @Nullable LogEntry releaseEntry;

  EntryDispatcher(
      ReplicaContext context,
      BatchFetcher fetcher,
      Ordering ordering,
      ApplyScheduler scheduler,
      Checkpoints checkpoints,
      SyncReporter syncReporter,
      ShardListener listener) {
    this.listener = listener;

    this.context = context;
    this.fetcher = fetcher;
    retention = fetcher.getRetention();
    this.ordering = ordering;
    this.scheduler = scheduler;
    this.checkpoints = checkpoints;
    this.syncReporter = syncReporter;
    batchLog = context.getPorts().batchLog();
    shardState =
        new ShardLogState(
            context.getSettings().shard(), context.getSettings().checkpointIntervalMicros());
    loader = new BatchLoader(batchLog, fetcher);
    appliedReporter = new AppliedReporter(context, shardState);
  }

  long getCommitIndex(Digest digest) {
    return retention.getLastIndex(digest);
  }

  boolean hasCommitted(Digest digest) {
    return retention.isKept(digest);
  }

  void addEntry(LogEntry entry, @Nullable EncodedBatch batch, long nowNanos) {
    CommittedBatch content = null;
    if (entry instanceof LogEntry.BatchCommitted commit) {
      retention.onCommitted(commit);
      if (batch != null) {
        batchLog.append(commit.digest(), batch.bytes());
        fetcher.endSearch(commit.digest());
      } else if (!batchLog.contains(commit.digest())) {
        fetcher.startSearch(commit.digest(), nowNanos);
      }
    }
    if (batch != null && cachedBytes < MAX_CACHED_BYTES) {
      content = new CommittedBatch(batch.batch(), null, batch.bytes().length);
      cachedBytes += content.byteCount();
    }
    queue.add(new Queued(entry, content, nowNanos));
  }

  /**
   * Drops the entries that a checkpoint at {@code index} includes. Only before the restore ends.
   */
  void skipThrough(long index) {
    while (!queue.isEmpty() && queue.getFirst().entry.index() <= index) {
      LogEntry skipped = removeOldest().entry;
      if (skipped instanceof LogEntry.BatchCommitted commit) {
        retention.onSkipped(commit);
        if (!retention.isKept(commit.digest())) {
          fetcher.endSearch(commit.digest());
        }
      } else if (skipped instanceof LogEntry.ApplicationActivated activation) {
        activateVersion(activation.version());
      }
    }
  }

  void resumeFrom(long index, byte[] metadata) {
    shardState.resumeFrom(index, metadata);
    List<Integer> founders = shardState.isInitial() ? listFounders(metadata) : List.of();
    scheduler.updateAllQueues(
        group -> group.resumeFrom(shardState, founders.contains(group.getGroup())));
    List<Integer> storedGroups = context.getPorts().shardStore().listGroups();
    storedGroups.forEach(this::addGroupIfAbsent);
    Placement placement = shardState.findPlacement();
    if (placement != null) {
      listener.onPlacementCommitted(placement);
    } else if (storedGroups.stream().allMatch(group -> getQueue(group).isAbsent())) {
      awaitsFounders = true;
      listener.onPlacementRequired();
    }
  }

  /**
   * Returns the groups that exist before the first entry. After a format the hosts' placements may
   * differ, so the result must be equal for all versions. With several shards no list is.
   */
  private List<Integer> listFounders(byte[] metadata) {
    ReplicaSettings settings = context.getSettings();
    // An upgrade has written the metadata, and given each host the first version.
    if (metadata.length > 0) {
      return settings.listGroups();
    }
    Placement placement = settings.placement();
    return placement.shards().size() > 1
        ? List.of()
        : settings.listGroups().stream()
            .filter(group -> placement.findAssignment(group) == null)
            .toList();
  }

  /**
   * Returns the groups that begin with the first placement record. One whose move is after {@code
   * maxMoveId} may have begun in another shard.
   */
  private List<Integer> listRecordFounders(Placement placement, long maxMoveId) {
    return placement.getShard(context.getSettings().shard()).groups().stream()
        .filter(
            group -> {
              GroupAssignment assignment = placement.findAssignment(group);
              return assignment == null || !assignment.isMove() || assignment.id() <= maxMoveId;
            })
        .toList();
  }

  private GroupQueue getQueue(int group) {
    return Objects.requireNonNull(scheduler.activateGroup(group));
  }

  /** Sets the application of the restored checkpoint. */
  void activateVersion(Digest version) {
    applicationVersion = version;
    shardState.getReplayDetector().setVersion(version);
    scheduler.updateAllQueues(group -> group.activateVersion(version));
  }

  private void addGroupIfAbsent(int group) {
    if (scheduler.activateGroup(group) == null) {
      context.getPorts().shardStore().addGroup(group);
      listener.onGroupAdded(group);
      GroupQueue added = getQueue(group);
      added.resumeFrom(shardState, false);
      added.activateVersion(applicationVersion);
    }
  }

  /** Returns whether it has left entries for want of time. */
  boolean dispatchEntries(long nowNanos) {
    int readBytes = 0;
    for (int count = 0; startDueCheckpoint() && !queue.isEmpty() && !isJoinerAhead(); count++) {
      if (count == MAX_ENTRIES_PER_POLL || readBytes >= MAX_READ_BYTES_PER_POLL) {
        context.pollBy(nowNanos);
        return true;
      }
      CommittedBatch content = queue.getFirst().content;
      if (content == null && queue.getFirst().entry instanceof LogEntry.BatchCommitted commit) {
        content = loader.loadBatch(commit.digest(), nowNanos);
        if (content == null) {
          return false;
        }
        readBytes += content.byteCount();
      }
      dispatchEntry(removeOldest(), content, nowNanos);
    }
    return false;
  }

  /** A joiner answers nobody, so it waits for a lagging group rather than read a batch twice. */
  boolean isJoinerAhead() {
    return !context.isMember() && scheduler.hasFullCache();
  }

  /** Does what has waited for the slowest group. */
  void followApplied(long nowNanos) {
    long appliedIndex = getAppliedIndex();
    appliedReporter.sendReports(appliedIndex, nowNanos);
    if (releaseEntry != null && releaseEntry.index() <= appliedIndex) {
      if (releaseBatches(releaseEntry)) {
        releaseEntry = null;
      } else {
        context.pollBy(nowNanos + RELEASE_INTERVAL_NANOS);
      }
    }
  }

  /** Returns the index through which all groups have applied the log. */
  long getAppliedIndex() {
    GroupQueue oldest = scheduler.findOldestQueue();
    return oldest == null ? shardState.getLastIndex() : oldest.getOldestIndex() - 1;
  }

  Digest getHistoryDigest() {
    return shardState.getHistoryDigest();
  }

  /** Returns when the oldest entry that no group has yet arrived, or {@code Long.MAX_VALUE}. */
  long getBacklogStartNanos() {
    return queue.isEmpty() ? Long.MAX_VALUE : queue.getFirst().arrivalNanos;
  }

  /** Returns the chunk or batch that the first unapplied entry needs, if any. */
  @Nullable Digest findAwaitedDigest() {
    GroupQueue oldest = scheduler.findOldestQueue();
    if (oldest != null) {
      return oldest.findMissingDigest();
    }
    return !queue.isEmpty() && queue.getFirst().entry instanceof LogEntry.BatchCommitted commit
        ? commit.digest()
        : null;
  }

  private Queued removeOldest() {
    Queued oldest = queue.removeFirst();
    cachedBytes -= oldest.content == null ? 0 : oldest.content.byteCount();
    return oldest;
  }

  /** Starts the checkpoint that is due, if any. Returns false if it has to wait. */
  private boolean startDueCheckpoint() {
    if (shardState.isCheckpointDue() && checkpoints.canStart()) {
      long index = shardState.getLastIndex();
      checkpoints.start(index, shardState.sealCheckpoint());
      scheduler.updateAllQueues(group -> group.addCheckpoint(index));
    }
    return !shardState.isCheckpointDue();
  }

  private void dispatchEntry(Queued queued, @Nullable CommittedBatch content, long nowNanos) {
    LogEntry entry = queued.entry;
    appliedReporter.captureBefore(entry, nowNanos);
    if (content != null) {
      shardState.addBatch(entry, content);
      dispatchBatch((LogEntry.BatchCommitted) entry, content, queued.arrivalNanos, nowNanos);
      return;
    }
    shardState.addEntry(entry);
    if (entry instanceof LogEntry.ApplicationActivated activation) {
      applicationVersion = activation.version();
    }
    if (entry instanceof LogEntry.CheckpointCommitted commit) {
      syncReporter.onCheckpointCommitted(commit.checkpoint());
      releaseEntry = releaseEntry == null ? entry : releaseEntry;
    } else {
      scheduler.updateAllQueues(
          group -> group.addEntry(entry, null, shardState, queued.arrivalNanos));
    }
  }

  private void dispatchBatch(
      LogEntry.BatchCommitted entry, CommittedBatch content, long arrivalNanos, long nowNanos) {
    retention.onApplied(entry, content.byteCount());
    Batch batch = content.batch();
    RecordHeader header = content.header();
    if (batch != null) {
      for (SignedRequest signed : batch.requests()) {
        queueEntry(CommittedBatch.getGroup(signed), entry, content, arrivalNanos);
      }
      if (context.isMember()) {
        ordering.handleDispatched(batch, entry.timestampMicros(), nowNanos);
      }
    } else if (header != null
        && header.kind() == RecordHeader.Kind.PLACEMENT
        && header.group() == context.getSettings().shard()) {
      // At least 2 correct members have verified it.
      Placement placement = Decoder.decode(header.tail(), Placement::readFrom);
      if (shardState.tryCommitPlacement(placement)) {
        if (awaitsFounders) {
          awaitsFounders = false;
          for (int group : listRecordFounders(placement, header.subject())) {
            addGroupIfAbsent(group);
            getQueue(group).setFoundingIndex(entry.index());
            queueEntry(group, entry, content, arrivalNanos);
          }
        }
        for (GroupAssignment assignment : placement.assignments()) {
          if (assignment.targetShard() == context.getSettings().shard()) {
            addGroupIfAbsent(assignment.group());
          }
          queueEntry(assignment.group(), entry, content, arrivalNanos);
        }
        listener.onPlacementCommitted(placement);
      }
    } else if (header != null
        && header.kind() != RecordHeader.Kind.CHECKPOINT
        && header.kind() != RecordHeader.Kind.HEARTBEAT
        && header.kind() != RecordHeader.Kind.PLACEMENT) {
      for (Digest digest : header.chunkDigests()) {
        LogEntry.BatchCommitted chunk =
            new LogEntry.BatchCommitted(entry.index(), entry.timestampMicros(), digest);
        retention.onCommitted(chunk);
        retention.onApplied(chunk, RecordHeader.CHUNK_BYTES);
      }
      queueEntry(header.group(), entry, content, arrivalNanos);
    }
  }

  /** No correct member votes for a group that the shard lacks. Every replica ignores one. */
  private void queueEntry(int group, LogEntry entry, CommittedBatch content, long arrivalNanos) {
    GroupQueue groupQueue = scheduler.activateGroup(group);
    if (groupQueue != null) {
      groupQueue.addEntry(entry, content, shardState, arrivalNanos);
    }
  }

  /**
   * Takes one step, and returns whether it was the last. All members reach {@code entry} together,
   * so one long step would stop the shard.
   */
  private boolean releaseBatches(LogEntry entry) {
    // Only a member has read past its predecessor's removal, and knows every vote that committed.
    if (!context.isMember()) {
      return true;
    }
    long obsoleteIndex = Math.min(checkpoints.getOlderCommittedIndex(), entry.index());
    return retention.releaseThrough(obsoleteIndex, entry.timestampMicros(), MAX_RELEASES_PER_POLL)
        && batchLog.truncate(
            digest -> retention.isKept(digest) || ordering.hasOpenVote(digest),
            MAX_RELEASES_PER_POLL);
  }
}
