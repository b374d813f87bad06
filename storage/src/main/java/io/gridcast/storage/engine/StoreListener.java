package io.gridcast.storage.engine;

import io.gridcast.storage.lsm.CompactionRecord;
import io.gridcast.storage.lsm.Snapshot;
import io.gridcast.wormhole.api.Checkpoint;

/** What a group's engine reports. The calls reach the ordering thread in their order. */
interface StoreListener {
  /** All files of {@code checkpoint} are verified and synced. */
  void onRestored(Checkpoint checkpoint, Snapshot snapshot, long writeBudgetBytes);

  /** Reads may switch to {@code snapshot}, which holds the oldest {@code memtableCount} too. */
  void onSnapshot(Snapshot snapshot, int memtableCount, long writeBudgetBytes);

  void onCheckpointSynced(Checkpoint checkpoint);

  void onOpenStepSynced(CompactionRecord record);
}
