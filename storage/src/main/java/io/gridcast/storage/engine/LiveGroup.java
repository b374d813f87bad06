package io.gridcast.storage.engine;

import io.gridcast.base.Digest;
import io.gridcast.storage.blockfile.BlockFile;
import io.gridcast.storage.blockfile.FileCatalog;
import io.gridcast.storage.lsm.CompactionRecord;
import io.gridcast.storage.lsm.Manifest;
import io.gridcast.storage.lsm.MergePolicy;
import io.gridcast.storage.lsm.RunWriter;
import io.gridcast.storage.lsm.Snapshot;
import io.gridcast.storage.memtable.Memtable;
import io.gridcast.storage.table.TableInfo;
import io.gridcast.wormhole.api.Checkpoint;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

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
  private final GroupDirectory directory;
  private final FileCatalog catalog;
  private final Consumer<Consumer<StoreListener>> reports;
  private final ManifestHistory history;
  private final Compactor compactor;
  private final Queue<Runnable> waitingEdits = new ArrayDeque<>();

  /** The manifest that the ordering thread reads, and those that it has yet to switch to. */
  private final Deque<Manifest> reportedManifests = new ArrayDeque<>();

  private Phase phase = Phase.AWAITING_IMPORTS;
  private int writtenMemtableCount;
  private long reportedBudgetBytes = Long.MAX_VALUE;
  private long fetchDeadlineNanos = Long.MAX_VALUE;

  private enum Phase {
    /** Imports for an earlier target of the restore are being discarded. */
    AWAITING_IMPORTS,
    DELETING_UNKNOWN_FILES,
    READY,
    /** Later edits wait, since they apply to a manifest that names the new tables. */
    WRITING_CHECKPOINT
  }

  LiveGroup(
      EngineContext context,
      GroupDirectory directory,
      Executor groupActions,
      Consumer<Consumer<StoreListener>> reports,
      ManifestHistory history) {
    this.context = context;
    this.directory = directory;
    this.reports = reports;
    this.history = history;
    catalog = directory.getCatalog();
    compactor =
        new Compactor(
            context.compactionWorkers(),
            groupActions,
            directory,
            history,
            record -> reports.accept(listener -> listener.onOpenStepSynced(record)));
    reportedManifests.add(history.getReadableManifest());
  }

  void queueCheckpoint(long index, Memtable memtable) {
    waitingEdits.add(() -> new CheckpointWrite(index, memtable).startWrite());
  }

  void queueRecord(CompactionRecord record) {
    waitingEdits.add(() -> history.applyRecord(record));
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
    if (phase == Phase.AWAITING_IMPORTS && !directory.hasOpenImports()) {
      deleteUnknownFiles();
    }
    if (phase == Phase.AWAITING_IMPORTS || phase == Phase.DELETING_UNKNOWN_FILES) {
      return Set.of();
    }
    while (phase == Phase.READY && !waitingEdits.isEmpty()) {
      directory.collectGarbage(this::listRetainedFiles); // The next publication would prevent it.
      waitingEdits.remove().run();
    }
    reportProgress();
    fetchDeadlineNanos =
        history.listIncompleteSteps().isEmpty()
            ? Long.MAX_VALUE
            : Math.min(fetchDeadlineNanos, nowNanos + FETCH_TIMEOUT_NANOS);
    compactor.scheduleStep(nowNanos >= fetchDeadlineNanos);
    directory.collectGarbage(this::listRetainedFiles);
    Set<Digest> missingFiles = history.listMissingFiles();
    compactor.listExpectedFiles().forEach(missingFiles::remove);
    return missingFiles;
  }

  /**
   * Not before the restore is complete: until then an old file may be the last copy of its data.
   */
  private void deleteUnknownFiles() {
    phase = Phase.DELETING_UNKNOWN_FILES;
    directory.publishFiles(
        () -> {
          catalog.deleteUnknownFiles();
          return List.of();
        },
        () -> phase = Phase.READY);
  }

  private void reportProgress() {
    List<Checkpoint> syncedCheckpoints = history.takeSyncedCheckpoints();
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
      reports.accept(listener -> listener.onSnapshot(snapshot, memtableCount, budgetBytes));
    }
    for (Checkpoint checkpoint : syncedCheckpoints) {
      reports.accept(listener -> listener.onCheckpointSynced(checkpoint));
    }
  }

  private Set<Digest> listRetainedFiles() {
    Set<Digest> files = new HashSet<>();
    history.addRetainedFiles(files);
    compactor.addRetainedFiles(files);
    reportedManifests.forEach(manifest -> files.addAll(manifest.listFiles()));
    return files;
  }

  /** Writes a memtable and the next manifest. An unchanged group writes nothing. */
  private final class CheckpointWrite {
    private final long index;
    private final Memtable memtable;
    private final Manifest baseManifest = history.getNewestManifest();
    private final Manifest previousManifest = history.getNewestCheckpoint().manifest();
    private Digest root = history.getNewestCheckpoint().checkpoint().root();
    private List<TableInfo> tables = List.of();

    CheckpointWrite(long index, Memtable memtable) {
      this.index = index;
      this.memtable = memtable;
    }

    void startWrite() {
      phase = Phase.WRITING_CHECKPOINT;
      directory.publishFiles(this::writeFiles, this::finishWrite);
    }

    /** Runs on a worker. */
    private List<BlockFile> writeFiles() {
      List<BlockFile> files = new ArrayList<>();
      tables = RunWriter.writeMemtable(catalog, memtable, files);
      Manifest manifest = baseManifest.addRun(tables, context.options());
      if (!manifest.equals(previousManifest)) {
        root = manifest.writeFile(catalog, files);
      }
      return files;
    }

    private void finishWrite() {
      history.addCheckpoint(new Checkpoint(index, root), tables);
      writtenMemtableCount++;
      phase = Phase.READY;
    }
  }
}
