package io.gridcast.storage.transfer;

import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.View;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** Spreads the requests of a {@link PieceQueue} over all slots of the view. */
final class PeerFetcher {
  /** The resolution of the hedge, reconnect and response timers. */
  static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final long RETRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** Requests that wait for a source or for the own disk. They cover 30 ms at 540 MB/s. */
  private static final int MAX_OPEN_REQUESTS = 32;

  /** The requests of a slower source are not counted as open, so it cannot hold up the others. */
  private static final long MAX_COUNTED_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Each source is asked at least this often, which keeps its latency known. */
  private static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final PieceQueue queue;
  private final List<PeerSource> peers = new ArrayList<>();
  private long nextRetryNanos = Long.MIN_VALUE;

  PeerFetcher(TransferContext context, PieceQueue queue, Executor storingWorkers) {
    this.queue = queue;
    FrameBuffers buffers = new FrameBuffers(context.format());
    for (int slot = 0; slot <= PeerSource.ADMINISTRATOR_SLOT; slot++) {
      peers.add(new PeerSource(context, queue, storingWorkers, buffers, slot));
    }
  }

  PeerSource getAdministratorSource() {
    return peers.get(PeerSource.ADMINISTRATOR_SLOT);
  }

  void updateView(View view, long nowNanos) {
    peers.subList(0, Thresholds.SLOT_COUNT).forEach(peer -> peer.updateView(view, nowNanos));
  }

  /** Returns whether {@link MissingPiece#isUnsupplied} has been updated in this call. */
  boolean poll(long nowNanos) {
    boolean isRetryDue = nowNanos >= nextRetryNanos;
    if (isRetryDue) {
      nextRetryNanos = nowNanos + RETRY_INTERVAL_NANOS;
      int connectedSlotMask = peers.stream().mapToInt(PeerSource::getConnectedMask).sum();
      queue.forEachMissingPiece(item -> item.retrySources(connectedSlotMask, nowNanos));
    }
    peers.forEach(peer -> peer.pollLink(nowNanos));
    sendRequests(nowNanos);
    return isRetryDue;
  }

  /** Returns whether sources have answered, and none of them usually within a tick. */
  boolean areAllSourcesSlow() {
    return peers.stream()
            .mapToLong(PeerSource::getSmoothedLatencyNanos)
            .filter(latencyNanos -> latencyNanos > 0)
            .min()
            .orElse(0)
        > TICK_NANOS;
  }

  void disconnectAll(long nowNanos) {
    peers.forEach(peer -> peer.disconnect(nowNanos));
  }

  /** Returns the number of responses that are being verified and written. */
  private int countTasks() {
    int taskCount = 0;
    for (PeerSource peer : peers) {
      taskCount += peer.getTaskCount();
    }
    return taskCount;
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
}
