package io.gridcast.storage.engine;

import io.gridcast.base.Digest;
import io.gridcast.storage.blockfile.FileCatalog;
import io.gridcast.storage.lsm.Manifest;
import io.gridcast.storage.lsm.MergePolicy;
import io.gridcast.storage.lsm.Snapshot;
import io.gridcast.wormhole.api.Checkpoint;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The background half of one group's store. The transfer thread owns its state. The ordering
 * thread's calls only pass messages.
 */
public final class GroupEngine {
  private final EngineContext context;
  private final int group;
  private final GroupDirectory directory;
  private final Queue<Consumer<StoreListener>> reports = new ConcurrentLinkedQueue<>();
  private @Nullable Checkpoint restoreTarget;
  private @Nullable LiveGroup liveGroup;
  private Set<Digest> missingFiles = Set.of();
  private boolean hasChanged;
  private long deadlineNanos = Long.MAX_VALUE;
  private volatile long stateBytes;
  private volatile long remainingBytes;

  public GroupEngine(EngineContext context, int group) {
    this.context = context;
    this.group = group;
    directory = new GroupDirectory(context, group, this::postAction);
  }

  public int getGroup() {
    return group;
  }

  public GroupDirectory getDirectory() {
    return directory;
  }

  /** Returns whether local directories may hold missing files. Nothing is deleted until then. */
  public boolean isRestoring() {
    return liveGroup == null;
  }

  public Set<Digest> getMissingFiles() {
    return missingFiles;
  }

  /** Returns when {@link #pollChanges} is due if nothing happens before. */
  public long getDeadlineNanos() {
    return deadlineNanos;
  }

  public void onFileImported() {
    if (liveGroup != null) {
      liveGroup.restartFetchTimeout();
    }
  }

  /** Records that the peers lack one of the missing files. */
  public void onFileUnsupplied() {
    if (liveGroup != null) {
      postToLiveGroup(LiveGroup::expireFetchTimeout);
    }
  }

  /** Does the work that is due. Returns whether {@link #getMissingFiles} may have changed. */
  public boolean pollChanges(long nowNanos) {
    if (!hasChanged && nowNanos < deadlineNanos) {
      return false;
    }
    hasChanged = false;
    if (liveGroup != null) {
      missingFiles = liveGroup.advanceState(nowNanos);
      long fetchDeadlineNanos = liveGroup.getFetchDeadlineNanos();
      deadlineNanos = fetchDeadlineNanos > nowNanos ? fetchDeadlineNanos : Long.MAX_VALUE;
    } else if (restoreTarget != null) {
      advanceRestore(restoreTarget);
    }
    return true;
  }

  /** Any thread may call this. */
  public void setRestoreTarget(Checkpoint checkpoint) {
    postAction(() -> restoreTarget = checkpoint);
  }

  /** The ordering thread ends the restore, since it may have named a newer target meanwhile. */
  void confirmRestore(Checkpoint checkpoint) {
    postAction(
        () -> {
          FileCatalog catalog = directory.getCatalog();
          Manifest manifest =
              Objects.requireNonNull(Manifest.findManifest(catalog, checkpoint.root()));
          ManifestHistory history = new ManifestHistory(catalog, checkpoint, manifest);
          liveGroup = new LiveGroup(context, directory, this::postAction, this::addReport, history);
        });
  }

  void postToLiveGroup(Consumer<LiveGroup> action) {
    postAction(() -> action.accept(Objects.requireNonNull(liveGroup)));
  }

  void deliverReports(StoreListener listener) {
    for (Consumer<StoreListener> report; (report = reports.poll()) != null; ) {
      report.accept(listener);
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

  private void advanceRestore(Checkpoint target) {
    FileCatalog catalog = directory.getCatalog();
    Manifest manifest = Manifest.findManifest(catalog, target.root());
    // Most files of an earlier target are still needed, so their imports go on meanwhile.
    Set<Digest> files = new LinkedHashSet<>(manifest == null ? missingFiles : manifest.listFiles());
    files.removeIf(catalog::hasFile);
    missingFiles = files;
    if (manifest == null) {
      files.add(target.root());
      return;
    }
    Map<Digest, Integer> fileSizes = manifest.getFileSizes();
    stateBytes = manifest.getTotalBytes();
    remainingBytes = files.stream().mapToLong(file -> fileSizes.getOrDefault(file, 0)).sum();
    if (files.isEmpty()) {
      restoreTarget = null;
      Snapshot snapshot = new Snapshot(manifest.runs(), catalog, context.cache());
      long budgetBytes = MergePolicy.getWriteBudgetBytes(manifest, context.options());
      addReport(listener -> listener.onRestored(target, snapshot, budgetBytes));
    }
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

  private void addReport(Consumer<StoreListener> report) {
    if (liveGroup != null) {
      stateBytes = liveGroup.getHistory().getNewestManifest().getTotalBytes();
    }
    reports.add(report);
    context.wakeOrdering().run();
  }
}
