package io.gridcast.storage.transfer;

import io.gridcast.base.Digest;
import io.gridcast.storage.Disk;
import io.gridcast.storage.file.NodeFile;
import io.gridcast.wormhole.api.View;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Collects the nodes of one checkpoint: from the own file, all peers at once, or the predecessor.
 */
final class Restore {
  private static final long PREDECESSOR_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final RestoreQueue queue;
  private final TransferCounters counters;
  private final PeerFetcher peers;
  private final @Nullable PredecessorSource predecessor;
  private final PeerSource livePredecessor;
  private final long startNanos;

  /** The scan of the own file must be complete. */
  Restore(TransferContext context, NodeFile nodeFile, Digest root, long nowNanos) {
    queue = new RestoreQueue(context, nodeFile, root);
    counters = context.counters();
    peers = new PeerFetcher(context, queue, context.tasks(), nowNanos);
    livePredecessor = peers.getSource(context.getOwnSlot());
    Disk predecessorDisk = context.ports().predecessorDisk();
    predecessor =
        predecessorDisk == null ? null : new PredecessorSource(context, queue, predecessorDisk);
    startNanos = nowNanos;
  }

  void updateView(View view, long nowNanos) {
    peers.updateView(view, nowNanos);
  }

  /** Returns when to poll again. */
  long poll(long nowNanos) {
    boolean windowFilled = queue.fillWindow();
    if (peers.poll(nowNanos)) {
      counters.isRestoreBlocked =
          queue.hasMissingNode(MissingNode::isUnsupplied)
              && (predecessor == null || livePredecessor.isInView() || !predecessor.isSearching());
    }

    // A running predecessor serves its directory itself, and its writes would outdate a scan.
    if (predecessor != null
        && !livePredecessor.isInView()
        && nowNanos - startNanos >= PREDECESSOR_DELAY_NANOS) {
      predecessor.poll(nowNanos - peers.getLastResponseNanos() >= PREDECESSOR_DELAY_NANOS);
    }
    return windowFilled ? nowNanos + PeerFetcher.TICK_NANOS : nowNanos;
  }

  /** Closes the sources once every node is stored. Returns whether they have stopped writing. */
  boolean tryFinish(long nowNanos) {
    if (!queue.isComplete()) {
      return false;
    }
    peers.disconnectAll(nowNanos);
    if (peers.countTasks() > 0 || (predecessor != null && predecessor.hasRunningTasks())) {
      return false;
    }
    if (predecessor != null) {
      predecessor.closeFile();
    }
    return true;
  }
}
