package io.gridcast.storage.transfer;

import io.gridcast.base.Digest;
import io.gridcast.storage.Disk;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.View;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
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

  /** Requests that wait for a source or for the own disk. They cover 30 ms at 540 MB/s. */
  private static final int MAX_OPEN_REQUESTS = 32;

  /** The requests of a slower source are not counted as open, so it cannot hold up the others. */
  private static final long MAX_COUNTED_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Each source is asked at least this often, which keeps its latency known. */
  private static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final RestoreQueue queue;
  private final TransferCounters counters;
  private final List<PeerSource> peers = new ArrayList<>();
  private final @Nullable PredecessorSource predecessor;
  private final PeerSource livePredecessor;
  private final long startNanos;
  private long lastRetryNanos;

  /** The scan of the own file must be complete. */
  Restore(TransferContext context, Digest root, long nowNanos) {

    queue = new RestoreQueue(context, root);

    counters = context.counters();
    FrameBuffers buffers = new FrameBuffers(context.options());
    for (int slot = 0; slot < Thresholds.SLOT_COUNT; slot++) {
      peers.add(new PeerSource(context, queue, buffers, slot, nowNanos));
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
      counters.isRestoreBlocked =
          queue.hasMissingNode(MissingNode::isUnsupplied)
              && (predecessor == null || livePredecessor.isInView() || !predecessor.isSearching());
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
   * Gives each request to the source that is expected to answer it first. While the own disk is the
   * limit, that spares the sources that are remote or busy, or that would read from their disks.
   */
  private void sendRequests(long nowNanos) {
    int openCount = countTasks();
    for (PeerSource peer : peers) {
      if (peer.estimateLatencyNanos(nowNanos) <= MAX_COUNTED_LATENCY_NANOS) {
        openCount += peer.getUnansweredCount();
      }
    }
    List<PeerSource> candidates = new ArrayList<>(peers);
    candidates.removeIf(peer -> !peer.canSendRequest(nowNanos));
    while (openCount < MAX_OPEN_REQUESTS && !candidates.isEmpty()) {
      PeerSource best =
          Collections.min(
              candidates, Comparator.comparingLong(peer -> estimateCost(peer, nowNanos)));
      if (best.canSendRequest(nowNanos) && best.trySendRequest(nowNanos)) {
        openCount++;
      } else {
        candidates.remove(best);
      }
    }
  }

  private static long estimateCost(PeerSource peer, long nowNanos) {
    return peer.getUnansweredCount() == 0
            && nowNanos - peer.getLastRequestNanos() >= PROBE_INTERVAL_NANOS
        ? 0
        : peer.estimateLatencyNanos(nowNanos) * (1 + peer.getUnansweredCount());
  }

  private int countTasks() {
    int taskCount = 0;
    for (PeerSource peer : peers) {
      taskCount += peer.getTaskCount();
    }
    return taskCount;
  }
}
