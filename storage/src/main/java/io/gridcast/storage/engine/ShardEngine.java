package io.gridcast.storage.engine;

import io.gridcast.base.Digest;
import io.gridcast.storage.blockfile.FileCatalog;
import io.gridcast.storage.lsm.Manifest;
import io.gridcast.storage.lsm.ShardManifest;
import io.gridcast.storage.lsm.Snapshot;
import io.gridcast.wormhole.api.Checkpoint;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The background half of a shard's store. It restores the shard's manifest and then all groups, and
 * afterwards joins their checkpoints. The transfer thread owns its state, and the ordering thread's
 * calls only pass messages.
 */
public final class ShardEngine implements ImportTarget {
  private final EngineContext context;
  private final List<GroupEngine> groups = new CopyOnWriteArrayList<>();
  private final ManagedCatalog files;
  private final List<ImportTarget> importTargets = new CopyOnWriteArrayList<>();
  private final Queue<RestoredShard> restoredShards = new ConcurrentLinkedQueue<>();
  private final Queue<Checkpoint> syncedCheckpoints = new ConcurrentLinkedQueue<>();
  private final Queue<Integer> reportingGroups = new ConcurrentLinkedQueue<>();
  private @Nullable Checkpoint restoreTarget;
  private @Nullable ShardManifest targetManifest;
  private @Nullable ShardCheckpoints checkpoints;
  private boolean hasChanged;
  private long writeDeadlineNanos = Long.MAX_VALUE;

  /** A checkpoint whose files are all verified and synced. */
  public record RestoredShard(
      Checkpoint checkpoint, ShardManifest manifest, Map<Integer, RestoredGroup> groups) {
    public RestoredGroup getGroup(int group) {
      return Objects.requireNonNull(groups.get(group));
    }
  }

  /** One group of a {@link RestoredShard}. */
  public record RestoredGroup(Manifest manifest, Snapshot snapshot) {}

  public ShardEngine(EngineContext context, List<Integer> groupNumbers) {
    this.context = context;

    FileCatalog catalog = FileCatalog.createShardCatalog(context.packs());
    files = new ManagedCatalog(context, catalog, this::postAction);
    importTargets.add(this);
    groupNumbers.stream().sorted().map(this::createGroup).forEach(this::registerGroup);
  }

  public List<GroupEngine> listGroups() {
    return groups;
  }

  /** Returns this engine and its groups, to any thread. */
  public List<ImportTarget> listImportTargets() {
    return importTargets;
  }

  /** Returns the catalogs of the shard's manifests and of all groups, to any thread. */
  public Stream<FileCatalog> streamCatalogs() {
    return importTargets.stream().map(target -> target.getFiles().getCatalog());
  }

  @Override
  public ManagedCatalog getFiles() {
    return files;
  }

  @Override
  public boolean isRestoring() {
    return checkpoints == null;
  }

  @Override
  public Set<Digest> getMissingFiles() {
    return restoreTarget != null && targetManifest == null
        ? Set.of(restoreTarget.root())
        : Set.of();
  }

  /**
   * Does the work that is due, and returns when to poll again. It passes each target whose missing
   * files may have changed to {@code importUpdater}.
   */
  public long pollChanges(long nowNanos, Consumer<ImportTarget> importUpdater) {
    if (hasChanged && isRestoring()) {
      readTargetManifest();
      importUpdater.accept(this);
    }
    long deadlineNanos = Long.MAX_VALUE;
    for (GroupEngine group : groups) {
      if (group.pollChanges(nowNanos)) {
        hasChanged = true;
        importUpdater.accept(group);
      }
      deadlineNanos = Math.min(deadlineNanos, group.getDeadlineNanos());
    }
    if (hasChanged || nowNanos >= writeDeadlineNanos) {
      hasChanged = false;
      if (checkpoints == null) {
        reportCompleteRestore();
      } else {
        writeDeadlineNanos = checkpoints.advanceState(nowNanos);
      }
    }
    return Math.min(deadlineNanos, writeDeadlineNanos);
  }

  // The ordering thread calls the following public methods.

  public void setRestoreTarget(Checkpoint checkpoint) {
    postAction(
        () -> {
          restoreTarget = checkpoint;
          targetManifest = null;
        });
  }

  public @Nullable RestoredShard pollRestoredShard() {
    return restoredShards.poll();
  }

  /** The ordering thread ends the restore, since it may have named a newer target meanwhile. */
  public void confirmRestore(RestoredShard restored) {
    postAction(() -> startLiveGroups(restored));
  }

  /** Adds an empty group, which takes part in the checkpoints after {@code lastIndex}. */
  public GroupEngine addLiveGroup(int number, long lastIndex) {
    GroupEngine group = createGroup(number);
    postAction(
        () -> {
          registerGroup(group);
          startLiveGroup(group, new Checkpoint(lastIndex, Digest.ZERO), Manifest.EMPTY);
        });
    return group;
  }

  public void setMetadata(long index, byte[] metadata) {
    postAction(() -> Objects.requireNonNull(checkpoints).setMetadata(index, metadata));
  }

  public void setCommittedIndex(long index) {
    for (GroupEngine group : groups) {
      group.postToLiveGroup(live -> live.getHistory().setCommittedIndex(index));
    }
  }

  public @Nullable Checkpoint pollSyncedCheckpoint() {
    return syncedCheckpoints.poll();
  }

  /** Returns a group that has had news for its {@link LsmStateStore}, or null. */
  public @Nullable Integer pollReportingGroup() {
    return reportingGroups.poll();
  }

  public void releaseCheckpoint(long index) {
    postAction(() -> Objects.requireNonNull(checkpoints).releaseCheckpoint(index));
  }

  /** Until the manifest has arrived, the groups go on with the previous target. */
  private void readTargetManifest() {
    if (restoreTarget == null || targetManifest != null) {
      return;
    }
    ShardManifest manifest = ShardManifest.findManifest(files.getCatalog(), restoreTarget.root());
    if (manifest == null) {
      return;
    }
    List<Integer> groupNumbers = groups.stream().map(GroupEngine::getGroup).toList();
    manifest.groupRoots().keySet().stream()
        .filter(number -> !groupNumbers.contains(number))
        .map(this::createGroup)
        .forEach(this::registerGroup);
    targetManifest = manifest;
    groups.forEach(group -> group.setRestoreRoot(manifest.getGroupRoot(group.getGroup())));
  }

  private void reportCompleteRestore() {
    if (restoreTarget == null
        || targetManifest == null
        || !groups.stream().allMatch(group -> group.getMissingFiles().isEmpty())) {
      return;
    }
    Map<Integer, RestoredGroup> restoredGroups = new TreeMap<>();
    groups.forEach(group -> restoredGroups.put(group.getGroup(), group.openRestoredGroup()));
    restoredShards.add(new RestoredShard(restoreTarget, targetManifest, restoredGroups));
    restoreTarget = null;
    context.wakeOrdering().run();
  }

  private void startLiveGroups(RestoredShard restored) {
    checkpoints =
        new ShardCheckpoints(context.publisher(), files, groups, restored, this::reportSynced);

    for (GroupEngine group : groups) {
      int number = group.getGroup();
      startLiveGroup(
          group,
          new Checkpoint(restored.checkpoint().index(), restored.manifest().getGroupRoot(number)),
          restored.getGroup(number).manifest());
    }
  }

  private void startLiveGroup(GroupEngine group, Checkpoint checkpoint, Manifest manifest) {
    ShardCheckpoints started = Objects.requireNonNull(checkpoints);
    group.startLiveGroup(checkpoint, manifest, write -> started.addWrite(group.getGroup(), write));
  }

  private GroupEngine createGroup(int number) {
    return new GroupEngine(context, number, reportingGroups::add);
  }

  private void registerGroup(GroupEngine group) {
    groups.add(group);
    importTargets.add(group);
  }

  private void reportSynced(Checkpoint checkpoint) {
    syncedCheckpoints.add(checkpoint);
    context.wakeOrdering().run();
  }

  private void postAction(Runnable action) {
    context
        .transferThread()
        .execute(
            () -> {
              hasChanged = true;
              action.run();
            });
  }
}
