package io.gridcast.storage.engine;

import io.gridcast.base.Decoder;
import io.gridcast.storage.NonBlockingReader;
import io.gridcast.storage.StateStore;
import io.gridcast.storage.TransferStore;
import io.gridcast.storage.blockfile.FileCatalog;
import io.gridcast.storage.lsm.CompactionRecord;
import io.gridcast.storage.lsm.Manifest;
import io.gridcast.storage.lsm.MergePolicy;
import io.gridcast.storage.lsm.Snapshot;
import io.gridcast.storage.memtable.Memtable;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** One group's {@link StateStore} on a deterministic LSM tree. */
public final class LsmStateStore implements StateStore {
  private final GroupEngine engine;
  private final long hashSeed;
  private final TransferStore transferStore;
  private final FileCatalog catalog;
  private final ReadScheduler.GroupQueue readQueue;
  private @Nullable LayeredRows rows;
  private @Nullable CompactionRecord unpolledRecord;
  private long writeBudgetBytes = Long.MAX_VALUE;
  private long lastStartedIndex;

  /** {@code hashSeed} is a value that clients cannot predict. */
  public LsmStateStore(GroupEngine engine, long hashSeed) {
    this.engine = engine;
    this.hashSeed = hashSeed;
    catalog = engine.getFiles().getCatalog();
    readQueue = engine.getContext().reads().addGroupQueue();
    transferStore = new LsmTransferStore(engine, this);
  }

  public TransferStore getTransferStore() {
    return transferStore;
  }

  /** Throws {@link IllegalStateException} unless a checkpoint may start at {@code index}. */
  public static void checkCheckpointIndex(long index, boolean isRestored, long lastStartedIndex) {
    if (!isRestored || index <= lastStartedIndex) {
      throw new IllegalStateException(
          "checkpoint index=%d needs a restored state and lastStartedIndex=%d below it"
              .formatted(index, lastStartedIndex));
    }
  }

  /** Starts without rows after the checkpoint at {@code index}. */
  public void openEmptyRows(long index) {
    Snapshot snapshot = new Snapshot(List.of(), catalog, engine.getContext().cache());
    openRows(index, new ShardEngine.RestoredGroup(Manifest.EMPTY, snapshot));
  }

  /** Makes the restored checkpoint at {@code index} the state. */
  public void openRows(long index, ShardEngine.RestoredGroup restored) {
    lastStartedIndex = index;
    rows = new LayeredRows(restored.snapshot(), hashSeed);
    writeBudgetBytes = MergePolicy.getWriteBudgetBytes(restored.manifest(), catalog.getOptions());
  }

  /**
   * Takes the results of background work, or throws its failure. Returns whether a compaction
   * record can be polled.
   */
  public boolean receiveReports() {
    engine.getContext().tasks().throwIfFailed();
    engine.deliverReports(this);
    return unpolledRecord != null;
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
  public void deleteExisting(byte[] key) {
    getRows().deleteExisting(key);
  }

  @Override
  public void endRepeatableWork(Runnable reads) {
    getRows().endRepeatableWork(reads);
  }

  @Override
  public boolean isCached(byte[] key) {
    return getRows().isCached(key);
  }

  @Override
  public BooleanSupplier startPrefetch(List<byte[]> keys, boolean hasCommand) {
    return getRows().startPrefetch(keys, hasCommand, readQueue);
  }

  @Override
  public void keepInMemory(List<Integer> firstBytes) {
    getRows().keepInMemory(firstBytes, readQueue);
  }

  @Override
  public void prefetchRange(byte[] fromKey, byte[] toKey, int maxCount) {
    Snapshot snapshot = getRows().getSnapshot();
    readQueue.startReads(
        List.of(fromKey),
        false,
        key ->
            LayeredRows.tryLoad(() -> snapshot.loadRows(key, toKey, maxCount, reader -> reader)));
  }

  @Override
  public NonBlockingReader createNonBlockingReader() {
    return new RepeatingReader(this::getRows, engine.getContext().cache(), readQueue);
  }

  @Override
  public boolean pollFinishedLoad() {
    return readQueue.pollFinishedRead();
  }

  @Override
  public long getMissCount() {
    return readQueue.getAwaitedReadCount();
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
  public void startCheckpoint(long index, long liveBytes) {
    checkCheckpointIndex(index, rows != null, lastStartedIndex);
    lastStartedIndex = index;
    Memtable frozen = getRows().freezeMemtable();
    engine.postToLiveGroup(group -> group.queueCheckpoint(index, frozen, liveBytes));
  }

  @Override
  public byte @Nullable [] pollCompactionRecord() {
    receiveReports();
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
  public long getStateBytes() {
    return engine.getStateBytes();
  }

  /** Reads switch to {@code snapshot}, which holds the oldest {@code memtableCount} too. */
  void onSnapshot(Snapshot snapshot, int memtableCount, long newBudgetBytes) {
    getRows().replaceSnapshot(snapshot, memtableCount);
    writeBudgetBytes = newBudgetBytes;
    engine.postToLiveGroup(LiveGroup::releaseOldestSnapshot);
  }

  void replaceRows(ShardEngine.RestoredGroup adopted) {
    openRows(lastStartedIndex, adopted);
    engine.postToLiveGroup(LiveGroup::releaseOldestSnapshot);
  }

  void onOpenStepSynced(CompactionRecord record) {
    unpolledRecord = record;
  }

  private LayeredRows getRows() {
    return Objects.requireNonNull(rows, "the state is not restored");
  }

  private long getAllMemtableBytes() {
    return rows == null ? 0 : rows.getAllMemtableBytes();
  }
}
