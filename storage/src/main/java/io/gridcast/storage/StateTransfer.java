package io.gridcast.storage;

import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.api.View;

/** State transfer, as the ordering thread sees it. {@link StateStore} describes the methods. */
public interface StateTransfer {
  void updateView(View view);

  void updateLease(ViewLease lease);

  long getRequiredLeaseStartNanos();

  void startRestore(Checkpoint checkpoint);

  boolean isRestoreBlocked();

  int pollFaultySlot();

  /** Returns the progress of the restore, with the size of the checkpoint that it restores. */
  StateStore.Statistics getStatistics();
}
