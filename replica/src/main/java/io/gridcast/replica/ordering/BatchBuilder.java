package io.gridcast.replica.ordering;

import io.gridcast.protocol.Batch;
import io.gridcast.protocol.Limits;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The requests of this member's next proposal. */
final class BatchBuilder {
  private static final int MAX_BYTES = Limits.MAX_BATCH_BYTES - Batch.HEADER_BYTES;

  private final List<PendingRequest> requests = new ArrayList<>();
  private final RequestCosts costs = new RequestCosts();
  private int byteCount;
  private long dueNanos = Long.MAX_VALUE;

  /** The group whose turn it is stops at this total. */
  private int turnEndCount;

  private int turnEndBytes;

  /**
   * Takes commands first, and then other requests, each time up to an equal share for each of
   * {@code selectors}. The remaining room goes to those that have waited longest.
   */
  BatchBuilder(List<BatchSelector> selectors, long nowNanos) {
    List<BatchSelector> sorted = new ArrayList<>(selectors);
    sorted.sort(Comparator.comparingLong(BatchSelector::getDueNanos));
    runTurns(sorted, true, sorted.size(), nowNanos);
    runTurns(sorted, false, sorted.size(), nowNanos);
    if (sorted.size() > 1) {
      runTurns(sorted, false, 1, nowNanos);
    }
  }

  List<PendingRequest> getRequests() {
    return requests;
  }

  /** Returns since when requests have waited for this batch. */
  long getDueNanos() {
    return dueNanos;
  }

  boolean hasTurnEnded() {
    return requests.size() >= turnEndCount || byteCount >= turnEndBytes;
  }

  /** Adds {@code pending} if it fits the batch, and {@code shareNanos} fits its client's share. */
  boolean tryAddRequest(PendingRequest pending, long shareNanos) {
    int encodedSize = pending.signed.getEncodedSize();
    if (byteCount + encodedSize > MAX_BYTES || !costs.tryAddCost(pending.signed, shareNanos)) {
      return false;
    }
    requests.add(pending);
    byteCount += encodedSize;
    return true;
  }

  private void runTurns(
      List<BatchSelector> selectors, boolean isCommandsOnly, int shareDivisor, long nowNanos) {
    for (BatchSelector selector : selectors) {
      int shareCount = Math.max(1, Limits.MAX_REQUESTS_PER_BATCH / shareDivisor);
      turnEndCount = Math.min(Limits.MAX_REQUESTS_PER_BATCH, requests.size() + shareCount);
      turnEndBytes = byteCount + MAX_BYTES / shareDivisor;
      dueNanos = Math.min(dueNanos, selector.getDueNanos());
      selector.selectRequests(this, isCommandsOnly, nowNanos);
    }
  }
}
