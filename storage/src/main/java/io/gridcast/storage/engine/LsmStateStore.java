package io.gridcast.storage.engine;

import io.gridcast.base.Decoder;
import io.gridcast.storage.BackgroundTasks;
import io.gridcast.storage.LayeredStateStore;
import io.gridcast.storage.StateCompaction;
import io.gridcast.storage.StateStore;
import io.gridcast.storage.StateTransfer;
import io.gridcast.storage.StoredState;
import io.gridcast.storage.blockfile.FileCatalog;
import io.gridcast.storage.lsm.CompactionRecord;
import io.gridcast.storage.lsm.Snapshot;
import io.gridcast.storage.tree.Memtable;
import io.gridcast.wormhole.api.Checkpoint;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * One group's {@link StateStore} on a deterministic LSM tree. Beyond that interface:
 *
 * <ul>
 *   <li>{@link #startRestore} may be called again, with a newer checkpoint, until {@link
 *       #isRestored} has returned true. What has been verified is kept.
 *   <li>{@link #pollSyncedCheckpoint} skips a checkpoint that still lacks the output of a
 *       compaction when a newer one is complete. A skipped checkpoint needs no release.
 * </ul>
 */
public final class LsmStateStore extends LayeredStateStore implements StateCompaction {
  /** Tombstones outlive checkpoints, so what scans have learned of them is kept up to this size. */
  private static final int MAX_EMPTY_RANGE_COUNT = 4096;

  private final GroupEngine engine;
  private final FileCatalog catalog;
  private final StoreListener listener = new Listener();
  private final Queue<Checkpoint> syncedCheckpoints = new ArrayDeque<>();
  private @Nullable Checkpoint restoreTarget;
  private @Nullable Snapshot snapshot;
  private @Nullable CompactionRecord unpolledRecord;
  private long writeBudgetBytes = Long.MAX_VALUE;
  private long newestSyncedIndex;

  public LsmStateStore(GroupEngine engine, BackgroundTasks tasks, StateTransfer transfer) {
    super(tasks, transfer);
    this.engine = engine;
    catalog = engine.getDirectory().getCatalog();
  }

  @Override
  public void startRestore(Checkpoint checkpoint) {
    if (snapshot != null) {
      throw new IllegalStateException(
          "a restored state cannot restore index=" + checkpoint.index());
    }
    restoreTarget = checkpoint;
    super.startRestore(checkpoint);
  }

  @Override
  public boolean isRestored() {
    if (snapshot == null) {
      receiveReports();
    }
    return snapshot != null;
  }

  /** Compaction relies on every tombstone hiding a value. */
  @Override
  public void delete(byte[] key) {
    if (isInOlderLayers(key)) {
      getMemtable().putTombstone(key);
    } else {
      getMemtable().remove(key);
    }
  }

  @Override
  public void startCheckpoint(long index) {
    Memtable frozen = freezeMemtable(index);
    engine.postToLiveGroup(group -> group.queueCheckpoint(index, frozen));
  }

  @Override
  public void expediteCheckpoints() {} // A checkpoint writes only its own rows, and is not paced.

  @Override
  public @Nullable Checkpoint pollSyncedCheckpoint() {
    receiveReportsIfRestored();
    Checkpoint checkpoint = syncedCheckpoints.poll();
    if (checkpoint != null) {
      newestSyncedIndex = checkpoint.index();
    }
    return checkpoint;
  }

  @Override
  public void releaseCheckpoint(long index) {
    checkReleasable(index, newestSyncedIndex);
    engine.postToLiveGroup(group -> group.getHistory().releaseCheckpoint(index));
  }

  @Override
  public byte @Nullable [] pollCompactionRecord() {
    receiveReportsIfRestored();
    CompactionRecord record = unpolledRecord;
    unpolledRecord = null;
    return record == null ? null : record.encode();
  }

  @Override
  public void applyCompactionRecord(byte[] record) {
    CompactionRecord decoded = Decoder.decode(record, CompactionRecord::readFrom);
    engine.postToLiveGroup(group -> group.queueRecord(decoded));
  }

  @Override
  public boolean isWriteThrottled() {
    return getAllMemtableBytes() >= writeBudgetBytes;
  }

  @Override
  public long getDeviceReadCount() {
    return catalog.getDeviceReadCount();
  }

  @Override
  public long getRetainedBytes() {
    return catalog.getStoredBytes();
  }

  /** Returns the heap that block digests, indexes, filters and manifests take. */
  public long getResidentBytes() {
    return catalog.getResidentBytes();
  }

  @Override
  protected StoredState getStoredState() {
    return Objects.requireNonNull(snapshot, "the state is not restored");
  }

  private void receiveReportsIfRestored() {
    if (snapshot != null) {
      receiveReports();
    }
  }

  private void receiveReports() {
    throwIfTaskFailed();
    engine.deliverReports(listener);
  }

  private final class Listener implements StoreListener {
    @Override
    public void onRestored(Checkpoint checkpoint, Snapshot restored, long newBudgetBytes) {
      if (checkpoint.equals(restoreTarget)) {
        restoreTarget = null;
        snapshot = restored;
        writeBudgetBytes = newBudgetBytes;
        newestSyncedIndex = checkpoint.index();
        engine.confirmRestore(checkpoint);
      }
    }

    @Override
    public void onSnapshot(Snapshot newSnapshot, int memtableCount, long newBudgetBytes) {
      snapshot = newSnapshot;
      writeBudgetBytes = newBudgetBytes;
      for (int index = 0; index < memtableCount; index++) {
        dropOldestMemtable(MAX_EMPTY_RANGE_COUNT);
      }
      engine.postToLiveGroup(LiveGroup::releaseOldestSnapshot);
    }

    @Override
    public void onCheckpointSynced(Checkpoint checkpoint) {
      syncedCheckpoints.add(checkpoint);
    }

    @Override
    public void onOpenStepSynced(CompactionRecord record) {
      unpolledRecord = record;
    }
  }
}
