package io.gridcast.storage.engine;

import io.gridcast.base.Digest;
import io.gridcast.storage.blockfile.FileCatalog;
import io.gridcast.storage.lsm.Manifest;
import io.gridcast.storage.lsm.Snapshot;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.api.VerificationKey;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The background half of one group's store. The transfer thread owns its state. The ordering
 * thread's calls only pass messages.
 */
public final class GroupEngine implements ImportTarget {
  private final EngineContext context;
  private final int group;
  private final IntConsumer onReport;
  private final ManagedCatalog files;
  private final GroupTransfers transfers;
  private final Queue<Consumer<LsmStateStore>> reports = new ConcurrentLinkedQueue<>();

  /** What the restore has added. No vote depends on it, unlike on the directory's older files. */
  private final Set<Digest> fetchedFiles = new HashSet<>();

  private @Nullable Digest restoreRoot;
  private @Nullable Manifest targetManifest;
  private Map<Digest, Integer> targetFileSizes = Map.of();
  private @Nullable LiveGroup liveGroup;
  private Set<Digest> missingFiles = new LinkedHashSet<>();
  private boolean hasChanged;
  private long startIndex;
  private long deadlineNanos = Long.MAX_VALUE;
  private volatile long stateBytes;
  private volatile long remainingBytes;

  GroupEngine(EngineContext context, int group, IntConsumer onReport) {
    this.onReport = onReport;
    this.context = context;
    this.group = group;
    files = new ManagedCatalog(context, new FileCatalog(context.packs(), group), this::postAction);
    files.keepUnknownFiles();
    transfers = new GroupTransfers(files);
  }

  public GroupTransfers getTransfers() {
    return transfers;
  }

  @Override
  public boolean isStaged(Digest file) {
    return transfers.isStaged(file);
  }

  @Override
  public boolean hasGrant(VerificationKey key) {
    return transfers.hasGrant(key);
  }

  public int getGroup() {
    return group;
  }

  @Override
  public ManagedCatalog getFiles() {
    return files;
  }

  @Override
  public boolean isRestoring() {
    return liveGroup == null;
  }

  @Override
  public Set<Digest> getMissingFiles() {
    return missingFiles;
  }

  /** Returns when {@link #pollChanges} is due if nothing happens before. */
  long getDeadlineNanos() {
    return deadlineNanos;
  }

  @Override
  public void onFileFetched(Digest digest) {
    if (liveGroup != null) {
      liveGroup.restartFetchTimeout();
    } else {
      fetchedFiles.add(digest);
    }
  }

  @Override
  public void onFileUnsupplied() {
    if (liveGroup != null) {
      postToLiveGroup(LiveGroup::expireFetchTimeout);
    }
  }

  /** Does the work that is due. Returns whether {@link #getMissingFiles} may have changed. */
  boolean pollChanges(long nowNanos) {
    if (!hasChanged && nowNanos < deadlineNanos) {
      return false;
    }
    hasChanged = false;
    if (liveGroup != null) {
      missingFiles = liveGroup.advanceState(nowNanos);
      long fetchDeadlineNanos = liveGroup.getFetchDeadlineNanos();
      deadlineNanos = fetchDeadlineNanos > nowNanos ? fetchDeadlineNanos : Long.MAX_VALUE;
    } else if (restoreRoot != null) {
      advanceRestore(restoreRoot);
    }
    return true;
  }

  void setRestoreRoot(Digest root) {
    restoreRoot = root;
    targetManifest = null;
    hasChanged = true;
  }

  /** No file of the restored root may be missing. */
  ShardEngine.RestoredGroup openRestoredGroup() {
    FileCatalog catalog = files.getCatalog();
    Manifest manifest = Objects.requireNonNull(targetManifest);
    return new ShardEngine.RestoredGroup(
        manifest, new Snapshot(manifest.runs(), catalog, context.cache()));
  }

  void startLiveGroup(
      Checkpoint checkpoint, Manifest manifest, Consumer<CheckpointWrite> writeQueue) {
    startIndex = checkpoint.index();
    ManifestHistory history = new ManifestHistory(files.getCatalog(), checkpoint, manifest);
    liveGroup =
        new LiveGroup(
            context, files, this::postAction, this::addReport, writeQueue, history, transfers);
    hasChanged = true;
  }

  /** Returns whether the group takes part in the checkpoint at {@code index}. */
  boolean isInCheckpoint(long index) {
    return index > startIndex;
  }

  ManifestHistory getHistory() {
    return Objects.requireNonNull(liveGroup).getHistory();
  }

  EngineContext getContext() {
    return context;
  }

  void postToLiveGroup(Consumer<LiveGroup> action) {
    postAction(() -> action.accept(Objects.requireNonNull(liveGroup)));
  }

  void deliverReports(LsmStateStore store) {
    for (Consumer<LsmStateStore> report; (report = reports.poll()) != null; ) {
      report.accept(store);
    }
  }

  /** Returns the size of the newest manifest's files, to any thread. */
  public long getStateBytes() {
    return stateBytes;
  }

  /** Returns the size of the files that the restore lacks, to any thread. */
  public long getRemainingBytes() {
    return remainingBytes;
  }

  private void advanceRestore(Digest root) {
    FileCatalog catalog = files.getCatalog();
    if (targetManifest == null) {
      targetManifest = Manifest.findManifest(catalog, root);
      if (targetManifest == null) {
        // Most files of an earlier target are still needed, so their imports go on meanwhile.
        missingFiles.removeIf(catalog::hasFile);
        missingFiles.add(root);
        return;
      }
      targetFileSizes = targetManifest.getFileSizes();
      missingFiles = new LinkedHashSet<>(targetFileSizes.keySet());
      stateBytes = targetManifest.getTotalBytes();
    }
    missingFiles.removeIf(catalog::hasFile);
    remainingBytes =
        missingFiles.stream().mapToLong(file -> targetFileSizes.getOrDefault(file, 0)).sum();
    Predicate<Digest> isNeeded = file -> targetFileSizes.containsKey(file) || file.equals(root);
    fetchedFiles.removeIf(file -> !catalog.hasFile(file));
    if (!fetchedFiles.stream().allMatch(isNeeded)) {
      files.collectGarbage(isNeeded.or(file -> !fetchedFiles.contains(file)));
    }
  }

  void postAction(Runnable action) {
    context
        .transferThread()
        .execute(
            () -> {
              hasChanged = true;
              action.run();
            });
  }

  private void addReport(Consumer<LsmStateStore> report) {
    if (liveGroup != null) {
      stateBytes = liveGroup.getHistory().getNewestManifest().getTotalBytes();
    }
    reports.add(report);
    onReport.accept(group);
    context.wakeOrdering().run();
  }
}
