package io.gridcast.storage.engine;

import io.gridcast.base.Decoder;
import io.gridcast.storage.BackgroundTasks;
import io.gridcast.storage.StateStore;
import io.gridcast.storage.StateTransfer;
import io.gridcast.storage.ViewLease;
import io.gridcast.storage.blockfile.FileCatalog;
import io.gridcast.storage.lsm.CompactionRecord;
import io.gridcast.storage.lsm.Snapshot;
import io.gridcast.storage.memtable.Memtable;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.api.View;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** One group's {@link StateStore} on a deterministic LSM tree. */
public final class LsmStateStore implements StateStore {
  private final BackgroundTasks tasks;
  private final StateTransfer transfer;
  private final long hashSeed;
  private final GroupEngine engine;
  private final FileCatalog catalog;
  private final StoreListener listener = new Listener();
  private final Queue<Checkpoint> syncedCheckpoints = new ArrayDeque<>();
  private @Nullable Checkpoint restoreTarget;
  private @Nullable LayeredRows rows;
  private @Nullable CompactionRecord unpolledRecord;
  private long writeBudgetBytes = Long.MAX_VALUE;
  private long lastStartedIndex;
  private long newestSyncedIndex;

  /** {@code hashSeed} is a value that clients cannot predict. */
  public LsmStateStore(
      GroupEngine engine, BackgroundTasks tasks, StateTransfer transfer, long hashSeed) {
    this.tasks = tasks;
    this.transfer = transfer;
    this.hashSeed = hashSeed;
    this.engine = engine;
    catalog = engine.getDirectory().getCatalog();
  }

  @Override
  public void startRestore(Checkpoint checkpoint) {
    if (rows != null) {
      throw new IllegalStateException(
          "a restored state cannot restore index=" + checkpoint.index());
    }
    restoreTarget = checkpoint;
    lastStartedIndex = checkpoint.index();
    transfer.startRestore(checkpoint);
  }

  @Override
  public boolean isRestored() {
    if (rows == null) {
      receiveReports();
    }
    return rows != null;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return getRows().get(key);
  }

  @Override
  public List<Map.Entry<byte[], byte[]>> scan(byte[] fromKey, byte[] toKey, int maxCount) {
    return getRows().scan(fromKey, toKey, maxCount);
  }

  @Override
  public void put(byte[] key, byte[] value) {
    getRows().put(key, value);
  }

  @Override
  public void delete(byte[] key) {
    getRows().delete(key);
  }

  @Override
  public BooleanSupplier startPrefetch(List<byte[]> keys) {
    return getRows().startPrefetch(keys, tasks);
  }

  @Override
  public long getSkippedKeyCount() {
    return rows == null ? 0 : rows.getSkippedKeyCount();
  }

  @Override
  public long getMemtableBytes() {
    return rows == null ? 0 : rows.getMemtableBytes();
  }

  @Override
  public boolean canStartCheckpoint() {
    return rows == null || rows.canFreezeMemtable();
  }

  @Override
  public void startCheckpoint(long index) {
    if (!isRestored() || index <= lastStartedIndex) {
      throw new IllegalStateException(
          "checkpoint index=%d needs a restored state and lastStartedIndex=%d below it"
              .formatted(index, lastStartedIndex));
    }
    lastStartedIndex = index;
    Memtable frozen = getRows().freezeMemtable();
    engine.postToLiveGroup(group -> group.queueCheckpoint(index, frozen));
  }

  @Override
  public void setCommittedCheckpointIndex(long index) {
    engine.postToLiveGroup(group -> group.getHistory().setCommittedIndex(index));
  }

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
    if (index >= newestSyncedIndex) {
      throw new IllegalStateException(
          "released index=" + index + " is not below newestSyncedIndex=" + newestSyncedIndex);
    }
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
  public boolean isWriteReserveExhausted() {
    return getAllMemtableBytes() - catalog.getOptions().maxBacklogBytes() >= writeBudgetBytes;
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

  private LayeredRows getRows() {
    return Objects.requireNonNull(rows, "the state is not restored");
  }

  private long getAllMemtableBytes() {
    return rows == null ? 0 : rows.getAllMemtableBytes();
  }

  private void receiveReportsIfRestored() {
    if (rows != null) {
      receiveReports();
    }
  }

  private void receiveReports() {
    tasks.throwIfFailed();
    engine.deliverReports(listener);
  }

  private final class Listener implements StoreListener {
    @Override
    public void onRestored(Checkpoint checkpoint, Snapshot restored, long newBudgetBytes) {
      if (checkpoint.equals(restoreTarget)) {
        restoreTarget = null;
        rows = new LayeredRows(restored, hashSeed);
        writeBudgetBytes = newBudgetBytes;
        newestSyncedIndex = checkpoint.index();
        engine.confirmRestore(checkpoint);
      }
    }

    @Override
    public void onSnapshot(Snapshot newSnapshot, int memtableCount, long newBudgetBytes) {
      getRows().replaceSnapshot(newSnapshot, memtableCount);
      writeBudgetBytes = newBudgetBytes;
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

  @Override
  public void updateView(View view) {
    transfer.updateView(view);
  }

  @Override
  public long getRequiredLeaseStartNanos() {
    return transfer.getRequiredLeaseStartNanos();
  }

  @Override
  public void updateLease(ViewLease lease) {
    transfer.updateLease(lease);
  }

  @Override
  public boolean isRestoreBlocked() {
    return transfer.isRestoreBlocked();
  }

  @Override
  public int pollFaultySlot() {
    return transfer.pollFaultySlot();
  }

  @Override
  public Statistics getStatistics() {
    return transfer.getStatistics();
  }
}
