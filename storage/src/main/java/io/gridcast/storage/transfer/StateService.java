package io.gridcast.storage.transfer;

import io.gridcast.protocol.link.Link;
import io.gridcast.storage.BackgroundTasks;
import io.gridcast.storage.CheckpointWriter;
import io.gridcast.storage.DamagedStateException;
import io.gridcast.storage.MerkleStateStore;
import io.gridcast.storage.StateStore;
import io.gridcast.storage.StateTransfer;
import io.gridcast.storage.StoreOptions;
import io.gridcast.storage.ViewLease;
import io.gridcast.storage.file.NodeFile;
import io.gridcast.storage.tree.NodeCache;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.api.View;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A replica's state store and state transfer, assembled on {@link StatePorts}. The ordering thread
 * uses {@link #getStore}. Every other method belongs to the transfer thread.
 */
public final class StateService implements TransferHandler {
  private static final long SCRUB_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final TransferContext context;
  private final CheckpointWriter writer;
  private final StateStore store;
  private final NodeServer server;
  private View view = View.INITIAL;
  private boolean scanned;
  private @Nullable Checkpoint checkpointToRestore;
  private @Nullable Restore restore;
  private long nextScrubNanos = Long.MAX_VALUE;

  /** Opens the node file of the endpoint {@code addressIndex}, and starts to verify its content. */
  public StateService(int addressIndex, StoreOptions options, StatePorts ports) {
    NodeFile nodeFile = new NodeFile(ports.disk(), options, ports.seed());
    BackgroundTasks tasks = new BackgroundTasks(ports.workers(), ports.wakeOrdering());
    Mailbox mailbox = new Mailbox(ports.wakeTransfer());
    context =
        new TransferContext(
            addressIndex, options, ports, nodeFile, tasks, mailbox, new TransferCounters());
    NodeCache cache = new NodeCache(nodeFile, options.cacheBytes());
    writer = new CheckpointWriter(nodeFile, cache, options, tasks, ports.wakeOrdering());
    store = new MerkleStateStore(nodeFile, cache, tasks, writer, new OrderingCalls());
    server = new NodeServer(context);
    nodeFile.startScan(tasks, () -> mailbox.postAction(nowNanos -> scanned = true));
  }

  public StateStore getStore() {
    return store;
  }

  @Override
  public void onOpen(Link link, long nowNanos) {
    server.onOpen(link, nowNanos);
  }

  @Override
  public void onFrame(Link link, byte[] frame, long nowNanos) {
    server.onFrame(link, frame, nowNanos);
  }

  @Override
  public void onClose(Link link, long nowNanos) {
    server.onClose(link, nowNanos);
  }

  @Override
  public long poll(long nowNanos) {
    try {
      context.mailbox().runActions(nowNanos);
      long deadlineNanos = Math.min(server.poll(nowNanos), pollRestore(nowNanos));
      if (nowNanos >= nextScrubNanos) {
        nextScrubNanos = nowNanos + SCRUB_INTERVAL_NANOS;
        writer.scrubCheckpoints();
      }
      return Math.min(deadlineNanos, nextScrubNanos);
    } catch (DamagedStateException e) {
      reportFailure(e);
      return Long.MAX_VALUE;
    }
  }

  void closeFile() {
    context.nodeFile().close();
  }

  /** Ends the incarnation at the ordering thread's next poll. Any thread may call this. */
  void reportFailure(RuntimeException cause) {
    context.tasks().reportFailure(cause);
  }

  private long pollRestore(long nowNanos) {
    if (checkpointToRestore == null || !scanned) {
      return Long.MAX_VALUE;
    }
    if (restore == null) {
      restore = new Restore(context, checkpointToRestore.root(), nowNanos);
      restore.updateView(view, nowNanos);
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

  private void applyView(View newView, long nowNanos) {
    if (newView.number() < view.number()) {
      return; // A joiner replays views that are older than the one that welcomed it.
    }
    view = newView;
    server.updateView(view);
    if (restore != null) {
      restore.updateView(view, nowNanos);
    }
  }

  /** Passes the ordering thread's calls to the transfer thread. */
  private final class OrderingCalls implements StateTransfer {
    @Override
    public void updateView(View newView) {
      context.mailbox().postAction(nowNanos -> applyView(newView, nowNanos));
    }

    @Override
    public long getRequiredLeaseStartNanos() {
      return context.counters().requiredLeaseStartNanos;
    }

    @Override
    public void updateLease(ViewLease lease) {
      context.mailbox().postAction(nowNanos -> server.updateLease(lease));
    }

    @Override
    public void startRestore(Checkpoint checkpoint) {
      context.mailbox().postAction(nowNanos -> checkpointToRestore = checkpoint);
    }

    @Override
    public boolean isRestoreBlocked() {
      return context.counters().isRestoreBlocked;
    }

    @Override
    public int pollFaultySlot() {
      return context.counters().pollFaultySlot();
    }

    @Override
    public StateStore.Statistics getStatistics() {
      return context.counters().getStatistics(context.nodeFile().getScannedBytes());
    }
  }
}
