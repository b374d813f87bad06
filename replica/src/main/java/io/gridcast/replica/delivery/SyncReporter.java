package io.gridcast.replica.delivery;

import io.gridcast.replica.ReplicaContext;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.api.WormholeCall;

/** Tells the wormhole how far this replica is durable, so that it is swapped in and admitted. */
final class SyncReporter {
  private final ReplicaContext context;
  private final Checkpoints checkpoints;

  /** The last checkpoint whose commit has been dispatched. */
  private long committedCheckpointIndex;

  private boolean isRequested;
  private long targetIndex;
  private long targetCheckpointIndex;

  SyncReporter(ReplicaContext context, Checkpoints checkpoints) {
    this.context = context;
    this.checkpoints = checkpoints;
  }

  void onCheckpointCommitted(Checkpoint checkpoint) {
    committedCheckpointIndex = checkpoint.index();
  }

  /**
   * Reports {@code appliedIndex} once it is durable. The target is fixed, so load cannot postpone
   * it.
   */
  void requestReport(long appliedIndex) {
    isRequested = true;
    targetIndex = appliedIndex;
    targetCheckpointIndex = committedCheckpointIndex;
  }

  void sendReport() {
    if (isRequested && checkpoints.getSyncedIndex() >= targetCheckpointIndex) {
      context.getPorts().batchLog().sync();
      context.getPorts().wormhole().send(new WormholeCall.Synced(targetIndex));
      isRequested = false;
    }
  }
}
