package io.gridcast.storage.engine;

import io.gridcast.base.Digest;
import io.gridcast.storage.blockfile.FileCatalog;
import io.gridcast.storage.lsm.CompactionRecord;
import io.gridcast.storage.lsm.Manifest;
import io.gridcast.storage.lsm.MergePolicy;
import io.gridcast.storage.lsm.Snapshot;
import io.gridcast.storage.memtable.Memtable;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A restored group on the transfer thread. It applies checkpoints and compaction records in log
 * order, and derives all else from the result: what to read, compute, fetch and delete.
 */
final class LiveGroup {
  /**
   * If no fetch completes for this long, or the peers lack a file, missing outputs are computed.
   * After a power failure of every host, no peer has the outputs that are newer than the committed
   * checkpoint.
   */
  private static final long FETCH_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final EngineContext context;
  private final ManagedCatalog files;
  private final FileCatalog catalog;
  private final Consumer<Consumer<LsmStateStore>> reports;
  private final Consumer<CheckpointWrite> writeQueue;
  private final ManifestHistory history;
  private final Compactor compactor;
  private final GroupTransfers transfers;
  private final Queue<Runnable> waitingEdits = new ArrayDeque<>();

  /** The manifest that the ordering thread reads, and those that it has yet to switch to. */
  private final Deque<Manifest> reportedManifests = new ArrayDeque<>();

  /** Later edits wait, since they apply to a manifest that names the new tables. */
  private boolean isWritingCheckpoint;

  private @Nullable Consumer<ShardEngine.RestoredGroup> adoptionListener;
  private int writtenMemtableCount;
  private long reportedBudgetBytes = Long.MAX_VALUE;
  private long fetchDeadlineNanos = Long.MAX_VALUE;

  LiveGroup(
      EngineContext context,
      ManagedCatalog files,
      Executor groupActions,
      Consumer<Consumer<LsmStateStore>> reports,
      Consumer<CheckpointWrite> writeQueue,
      ManifestHistory history,
      GroupTransfers transfers) {
    this.transfers = transfers;
    this.writeQueue = writeQueue;
    this.context = context;
    this.files = files;
    this.reports = reports;
    this.history = history;
    catalog = files.getCatalog();
    compactor =
        new Compactor(
            context,
            groupActions,
            files,
            history,
            record -> reports.accept(store -> store.onOpenStepSynced(record)));
    reportedManifests.add(history.getReadableManifest());
  }

  void queueCheckpoint(long index, Memtable memtable, long liveBytes) {
    waitingEdits.add(() -> startWrite(index, memtable, liveBytes));
  }

  void queueRecord(CompactionRecord record) {
    waitingEdits.add(() -> history.applyRecord(record));
  }

  /** The ordering thread calls {@code listener} once the staged manifest is the newest. */
  void queueAdoption(Consumer<ShardEngine.RestoredGroup> listener) {
    waitingEdits.add(() -> adoptionListener = listener);
  }

  ManifestHistory getHistory() {
    return history;
  }

  /** Records that the ordering thread has switched to the next reported snapshot. */
  void releaseOldestSnapshot() {
    reportedManifests.remove();
  }

  void restartFetchTimeout() {
    fetchDeadlineNanos = Long.MAX_VALUE;
  }

  void expireFetchTimeout() {
    fetchDeadlineNanos = Long.MIN_VALUE;
  }

  long getFetchDeadlineNanos() {
    return fetchDeadlineNanos;
  }

  /** Does all that has become possible, and returns the files to fetch. */
  Set<Digest> advanceState(long nowNanos) {
    if (!files.tryFinishRestore()) {
      return Set.of();
    }
    while (!isWritingCheckpoint && !waitingEdits.isEmpty()) {
      collectGarbage(); // The next publication would prevent it.
      waitingEdits.remove().run();
    }
    reportProgress();
    Set<Digest> unstagedFiles = transfers.updateMissingFiles();
    adoptStagedManifest();
    fetchDeadlineNanos =
        history.listIncompleteSteps().isEmpty()
            ? Long.MAX_VALUE
            : Math.min(fetchDeadlineNanos, nowNanos + FETCH_TIMEOUT_NANOS);
    compactor.scheduleStep(nowNanos >= fetchDeadlineNanos);
    collectGarbage();
    Set<Digest> missingFiles = history.listMissingFiles();
    compactor.listExpectedFiles().forEach(missingFiles::remove);
    missingFiles.addAll(unstagedFiles);
    return missingFiles;
  }

  /**
   * Earlier checkpoints are completed first, since their files follow from the replaced manifest.
   */
  private void adoptStagedManifest() {
    Consumer<ShardEngine.RestoredGroup> listener = adoptionListener;
    Manifest manifest = transfers.findCompleteManifest();
    if (listener != null && manifest != null && history.tryReplaceManifest(manifest)) {
      adoptionListener = null;
      reportedManifests.add(manifest);
      reportedBudgetBytes = MergePolicy.getWriteBudgetBytes(manifest, context.options());
      Snapshot snapshot = new Snapshot(manifest.runs(), catalog, context.cache());
      reports.accept(store -> listener.accept(new ShardEngine.RestoredGroup(manifest, snapshot)));
    }
  }

  private void collectGarbage() {
    Set<Digest> retainedFiles = listRetainedFiles();
    files.collectGarbage(file -> retainedFiles.contains(file) || transfers.retainsFile(file));
  }

  private void reportProgress() {
    history.markSyncedCheckpoints();
    history.advanceReadableManifest();
    Manifest readable = history.getReadableManifest();
    long budgetBytes =
        MergePolicy.getWriteBudgetBytes(history.getNewestManifest(), context.options());
    int memtableCount = writtenMemtableCount;
    if (memtableCount > 0
        || budgetBytes != reportedBudgetBytes
        || !readable.equals(reportedManifests.getLast())) {
      writtenMemtableCount = 0;
      reportedBudgetBytes = budgetBytes;
      reportedManifests.add(readable);
      Snapshot snapshot = new Snapshot(readable.runs(), catalog, context.cache());
      reports.accept(store -> store.onSnapshot(snapshot, memtableCount, budgetBytes));
    }
  }

  private Set<Digest> listRetainedFiles() {
    Set<Digest> digests = new HashSet<>();
    history.addRetainedFiles(digests);
    compactor.addRetainedFiles(digests);
    reportedManifests.forEach(manifest -> digests.addAll(manifest.listFiles()));
    return digests;
  }

  private void startWrite(long index, Memtable memtable, long liveBytes) {
    isWritingCheckpoint = true;
    writeQueue.accept(
        new CheckpointWrite(
            index, memtable, liveBytes, files, history, () -> finishWrite(memtable)));
  }

  private void finishWrite(Memtable memtable) {
    writtenMemtableCount += memtable.isUnused() ? 0 : 1;
    isWritingCheckpoint = false;
  }
}
