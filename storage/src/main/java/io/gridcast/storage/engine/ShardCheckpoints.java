package io.gridcast.storage.engine;

import io.gridcast.base.Digest;
import io.gridcast.storage.blockfile.BlockFile;
import io.gridcast.storage.lsm.ShardManifest;
import io.gridcast.wormhole.api.Checkpoint;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Joins the checkpoints of a restored shard's groups, on the transfer thread. Groups that pass an
 * index at about the same time are written in one round, together with the shard's manifest.
 */
final class ShardCheckpoints {
  /** A group's memtable waits this long for the other groups, and is then written without them. */
  private static final long MAX_WRITE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final FilePublisher publisher;
  private final ManagedCatalog files;
  private final List<GroupEngine> groups;
  private final Consumer<Checkpoint> onSynced;
  private final NavigableMap<Long, PendingCheckpoint> pendingCheckpoints = new TreeMap<>();

  /** The roots of the checkpoints that are written, and neither released nor skipped. */
  private final Map<Long, Digest> retainedRoots = new HashMap<>();

  // Only the publisher's jobs use these two.
  private ShardManifest lastManifest;
  private Digest lastRoot;

  ShardCheckpoints(
      FilePublisher publisher,
      ManagedCatalog files,
      List<GroupEngine> groups,
      ShardEngine.RestoredShard restored,
      Consumer<Checkpoint> onSynced) {
    this.publisher = publisher;
    this.files = files;
    this.groups = groups;
    this.onSynced = onSynced;
    lastManifest = restored.manifest();
    lastRoot = restored.checkpoint().root();
    retainedRoots.put(restored.checkpoint().index(), lastRoot);
  }

  void setMetadata(long index, byte[] metadata) {
    pendingCheckpoints.computeIfAbsent(index, PendingCheckpoint::new).metadata = metadata;
  }

  void addWrite(int group, CheckpointWrite write) {
    pendingCheckpoints
        .computeIfAbsent(write.getIndex(), PendingCheckpoint::new)
        .waitingWrites
        .put(group, write);
  }

  void releaseCheckpoint(long index) {
    if (retainedRoots.remove(index) == null) {
      throw new IllegalStateException("checkpoint index=" + index + " is not retained");
    }
    for (GroupEngine group : groups) {
      group.postToLiveGroup(live -> live.getHistory().releaseCheckpoint(index));
    }
  }

  /** Does all that has become possible, and returns when a write is due next. */
  long advanceState(long nowNanos) {
    if (!files.tryFinishRestore()) {
      return Long.MAX_VALUE;
    }
    reportSyncedCheckpoints();
    files.collectGarbage(retainedRoots::containsValue);
    long deadlineNanos = Long.MAX_VALUE;
    for (PendingCheckpoint pending : pendingCheckpoints.values()) {
      pending.startDueWrites(nowNanos);
      deadlineNanos = Math.min(deadlineNanos, pending.writeDeadlineNanos);
    }
    return deadlineNanos;
  }

  /** The shard skips a checkpoint that one of its groups has skipped. */
  private void reportSyncedCheckpoints() {
    while (!pendingCheckpoints.isEmpty()) {
      long index = pendingCheckpoints.firstKey();
      Digest root = retainedRoots.get(index);
      if (root == null
          || streamGroups(index).anyMatch(group -> group.getHistory().isUnsynced(index))) {
        return;
      }
      pendingCheckpoints.remove(index);
      if (streamGroups(index).allMatch(group -> group.getHistory().isSynced(index))) {
        onSynced.accept(new Checkpoint(index, root));
      } else {
        releaseCheckpoint(index);
      }
    }
  }

  private Stream<GroupEngine> streamGroups(long index) {
    return groups.stream().filter(group -> group.isInCheckpoint(index));
  }

  private final class PendingCheckpoint {
    final Map<Integer, CheckpointWrite> waitingWrites = new TreeMap<>();
    byte @Nullable [] metadata;
    long writeDeadlineNanos = Long.MAX_VALUE;
    private final long index;
    private final SortedMap<Integer, Digest> writtenRoots = new TreeMap<>();
    private boolean isManifestSubmitted;
    private Digest root = Digest.ZERO;

    PendingCheckpoint(long index) {
      this.index = index;
    }

    void startDueWrites(long nowNanos) {
      if (!waitingWrites.isEmpty()) {
        writeDeadlineNanos = Math.min(writeDeadlineNanos, nowNanos + MAX_WRITE_DELAY_NANOS);
      }
      boolean hasAllParts =
          metadata != null
              && writtenRoots.size() + waitingWrites.size() == streamGroups(index).count();
      if (isManifestSubmitted || (!hasAllParts && nowNanos < writeDeadlineNanos)) {
        return;
      }
      List<FilePublisher.Job> jobs = new ArrayList<>();
      waitingWrites.forEach(
          (group, write) ->
              jobs.add(write.createJob(() -> writtenRoots.put(group, write.getRoot()))));
      if (hasAllParts) {
        jobs.add(createManifestJob());
        isManifestSubmitted = true;
      }
      publisher.submitJobs(jobs);
      waitingWrites.clear();
      writeDeadlineNanos = Long.MAX_VALUE;
    }

    private FilePublisher.Job createManifestJob() {
      SortedMap<Integer, Digest> groupRoots = new TreeMap<>(writtenRoots);
      Map<Integer, CheckpointWrite> precedingWrites = new TreeMap<>(waitingWrites);
      return files.createJob(
          () -> {
            precedingWrites.forEach((group, write) -> groupRoots.put(group, write.getRoot()));
            // Replicas may differ in the empty groups that they have opened.
            groupRoots.values().removeIf(Digest.ZERO::equals);
            return writeManifest(new ShardManifest(groupRoots, Objects.requireNonNull(metadata)));
          },
          () -> retainedRoots.put(index, root));
    }

    private List<BlockFile> writeManifest(ShardManifest manifest) {
      List<BlockFile> newFiles = new ArrayList<>();
      if (!Arrays.equals(manifest.encode(), lastManifest.encode())
          || !files.getCatalog().hasFile(lastRoot)) {
        lastManifest = manifest;
        lastRoot = manifest.writeFile(files.getCatalog(), newFiles);
      }
      root = lastRoot;
      return newFiles;
    }
  }
}
