package io.gridcast.storage.transfer;

import io.gridcast.storage.BackgroundTasks;
import io.gridcast.storage.CheckpointWriter;
import io.gridcast.storage.MerkleStateStore;
import io.gridcast.storage.StateStore;
import io.gridcast.storage.StoreOptions;
import io.gridcast.storage.file.NodeFile;
import io.gridcast.storage.tree.NodeCache;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.api.View;
import org.jspecify.annotations.Nullable;

/** A replica's {@link MerkleStateStore} and the transfer of its nodes. */
public final class StateService extends TransferService {
  private final NodeFile nodeFile;
  private final CheckpointWriter writer;
  private final StateStore store;
  private boolean scanned;
  private @Nullable Checkpoint checkpointToRestore;
  private @Nullable Restore restore;
  private long nextScrubNanos = Long.MAX_VALUE;

  /** Opens the node file of the endpoint {@code addressIndex}, and starts to verify its content. */
  public StateService(int addressIndex, StoreOptions options, StatePorts ports) {
    this(
        TransferContext.createContext(addressIndex, options, ports),
        new NodeFile(ports.disk(), options, ports.seed()));
  }

  private StateService(TransferContext context, NodeFile nodeFile) {
    super(context, new NodeExporter(nodeFile));
    this.nodeFile = nodeFile;
    StoreOptions options = context.options();
    BackgroundTasks tasks = context.tasks();
    NodeCache cache = new NodeCache(nodeFile, options.cacheBytes());
    writer = new CheckpointWriter(nodeFile, cache, options, tasks, context.ports().wakeOrdering());
    store = new MerkleStateStore(nodeFile, cache, tasks, writer, new TreeCalls());
    nodeFile.startScan(tasks, () -> context.mailbox().postAction(nowNanos -> scanned = true));
  }

  @Override
  public StateStore getStore() {
    return store;
  }

  @Override
  long pollStorage(long nowNanos) {
    long deadlineNanos = pollRestore(nowNanos);
    if (nowNanos >= nextScrubNanos) {
      nextScrubNanos = nowNanos + SCRUB_INTERVAL_NANOS;
      writer.scrubCheckpoints();
    }
    return Math.min(deadlineNanos, nextScrubNanos);
  }

  @Override
  void closeFiles() {
    nodeFile.close();
  }

  private long pollRestore(long nowNanos) {
    if (checkpointToRestore == null || !scanned) {
      return Long.MAX_VALUE;
    }
    if (restore == null) {
      restore = new Restore(context, nodeFile, checkpointToRestore.root(), nowNanos);
      restore.updateView(getView(), nowNanos);
    }
    long deadlineNanos = restore.poll(nowNanos);
    if (!restore.tryFinish(nowNanos)) {
      return deadlineNanos;
    }
    writer.adoptCheckpoint(checkpointToRestore);
    checkpointToRestore = null;
    restore = null;
    nextScrubNanos = nowNanos + SCRUB_INTERVAL_NANOS;
    return Long.MAX_VALUE;
  }

  @Override
  void updateSources(View view, long nowNanos) {
    if (restore != null) {
      restore.updateView(view, nowNanos);
    }
  }

  private final class TreeCalls extends OrderingCalls {
    @Override
    public void startRestore(Checkpoint checkpoint) {
      context.mailbox().postAction(nowNanos -> checkpointToRestore = checkpoint);
    }

    @Override
    public StateStore.Statistics getStatistics() {
      return context.counters().getStatistics(nodeFile.getScannedBytes());
    }
  }
}
