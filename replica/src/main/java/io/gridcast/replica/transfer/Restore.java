package io.gridcast.replica.transfer;

import io.gridcast.replica.storage.Disk;
import io.gridcast.wormhole.api.Digest;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.View;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Collects the nodes of one checkpoint: from the own file, all peers at once, or the predecessor.
 */
final class Restore {
  /** The resolution of the hedge, reconnect and response timers. */
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final long RETRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long PREDECESSOR_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** With this many answers waiting for the own disk, more sources would not be faster. */
  private static final int DISK_BOUND_TASKS = 6;

  private static final int PREFERRED_SOURCE_COUNT = 3;

  /** Each source is asked at least this often, which keeps its latency known. */
  private static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final RestoreQueue queue;
  private final List<PeerSource> peers = new ArrayList<>();
  private final @Nullable PredecessorSource predecessor;
  private final PeerSource livePredecessor;
  private final long startNanos;
  private int nextPeerIndex;
  private long lastRetryNanos;

  /** The scan of the own file must be complete. */
  Restore(TransferContext context, Digest root, long nowNanos) {

    queue = new RestoreQueue(context, root);

    for (int slot = 0; slot < Thresholds.SLOT_COUNT; slot++) {
      peers.add(new PeerSource(context, queue, slot, nowNanos));
    }
    livePredecessor = peers.get(context.getOwnSlot());
    Disk predecessorDisk = context.ports().predecessorDisk();
    predecessor =
        predecessorDisk == null ? null : new PredecessorSource(context, queue, predecessorDisk);
    startNanos = nowNanos;
    lastRetryNanos = nowNanos;
  }

  void updateView(View view, long nowNanos) {
    peers.forEach(peer -> peer.updateView(view, nowNanos));
  }

  /** Returns when to poll again. */
  long poll(long nowNanos) {
    boolean windowFilled = queue.fillWindow();
    if (nowNanos - lastRetryNanos >= RETRY_INTERVAL_NANOS) {
      lastRetryNanos = nowNanos;
      int connectedSlotMask = peers.stream().mapToInt(PeerSource::getConnectedMask).sum();
      queue.forEachMissingNode(node -> node.retrySources(connectedSlotMask, nowNanos));
    }
    peers.forEach(peer -> peer.pollLink(nowNanos));
    sendRequests(nowNanos);

    // A running predecessor serves its directory itself, and its writes would outdate a scan.
    if (predecessor != null
        && !livePredecessor.isInView()
        && nowNanos - startNanos >= PREDECESSOR_DELAY_NANOS) {
      predecessor.poll(
          peers.stream()
              .allMatch(peer -> nowNanos - peer.getLastResponseNanos() >= PREDECESSOR_DELAY_NANOS));
    }
    return windowFilled ? nowNanos + TICK_NANOS : nowNanos;
  }

  /** Closes the sources once every node is stored. Returns whether they have stopped writing. */
  boolean tryFinish(long nowNanos) {
    if (!queue.isComplete()) {
      return false;
    }
    peers.forEach(peer -> peer.disconnect(nowNanos));
    if (countTasks() > 0 || (predecessor != null && predecessor.hasRunningTasks())) {
      return false;
    }
    if (predecessor != null) {
      predecessor.closeFile();
    }
    return true;
  }

  /**
   * Sources take turns, so that all are used even when few nodes are known. While the own disk is
   * the limit, only the quickest are used, which spares those that would read from their disks.
   */
  private void sendRequests(long nowNanos) {
    long maxLatencyNanos =
        countTasks() < DISK_BOUND_TASKS ? Long.MAX_VALUE : getPreferredLatencyNanos(nowNanos);
    for (int refusalCount = 0;
        refusalCount < peers.size();
        nextPeerIndex = (nextPeerIndex + 1) % peers.size()) {
      PeerSource peer = peers.get(nextPeerIndex);
      boolean isEligible =
          peer.estimateLatencyNanos(nowNanos) <= maxLatencyNanos
              || nowNanos - peer.getLastRequestNanos() >= PROBE_INTERVAL_NANOS;
      refusalCount = isEligible && peer.trySendRequest(nowNanos) ? 0 : refusalCount + 1;
    }
  }

  private long getPreferredLatencyNanos(long nowNanos) {
    long[] latencies = new long[peers.size()];
    Arrays.setAll(latencies, index -> peers.get(index).estimateLatencyNanos(nowNanos));
    Arrays.sort(latencies);
    return latencies[PREFERRED_SOURCE_COUNT - 1];
  }

  private int countTasks() {
    int taskCount = 0;
    for (PeerSource peer : peers) {
      taskCount += peer.getTaskCount();
    }
    return taskCount;
  }
}
