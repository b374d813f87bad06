package io.gridcast.replica.ordering;

import io.gridcast.api.ClientId;
import io.gridcast.protocol.Limits;
import java.util.ArrayList;
import java.util.List;

/** One client's pending requests, in the order of their arrival. */
final class ClientQueue {
  final ClientId client;
  final List<PendingRequest> requests = new ArrayList<>();
  int byteCount;
  int openVoteCount;

  // The requests that are admitted and not yet answered.
  private int admittedCount;
  private int admittedOperationCount;
  private long lastAdmissionNanos;

  /** When a request last left the pool with its direct vote still open. */
  long closedVoteNanos = CostRateLimiter.NEVER;

  /**
   * While it is positive all requests have priority, since a command waits for its predecessors.
   */
  int commandCount;

  ClientQueue(ClientId client) {
    this.client = client;
  }

  void admitRequest(PendingRequest pending, long nowNanos) {
    pending.isCharged = true;
    lastAdmissionNanos = nowNanos;
    countAdmitted(pending, 1);
  }

  void removeRequest(PendingRequest pending) {
    requests.remove(pending);
    countAdmitted(pending, pending.isCharged ? -1 : 0);
  }

  /**
   * Work is priced only after applying, so many sessions together get little more than one window.
   * The others still follow slowly, since the admitted ones may wait for one of them.
   */
  long getWindowReadyNanos(long expectedWorkCostNanos) {
    if (admittedCount > 0 && expectedWorkCostNanos > OrderingLimits.UNPRICED_INTERVAL_NANOS) {
      return lastAdmissionNanos + expectedWorkCostNanos;
    }
    return admittedCount < Limits.LARGE_REQUEST_WINDOW
            || admittedOperationCount < OrderingLimits.MAX_UNPRICED_OPERATIONS
        ? CostRateLimiter.NEVER
        : lastAdmissionNanos + OrderingLimits.UNPRICED_INTERVAL_NANOS;
  }

  boolean hasFullLargeWindow() {
    return admittedCount >= Limits.LARGE_REQUEST_WINDOW;
  }

  private void countAdmitted(PendingRequest pending, int sign) {
    admittedCount += sign;
    admittedOperationCount += sign * pending.signed.request().operations().size();
  }

  boolean hasOpenVoteOutside(long session) {
    return requests.stream()
        .anyMatch(
            pending ->
                pending.vote == PendingRequest.Vote.OPEN
                    && pending.signed.request().session() != session);
  }
}
