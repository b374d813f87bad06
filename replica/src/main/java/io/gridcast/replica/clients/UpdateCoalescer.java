package io.gridcast.replica.clients;

import io.gridcast.protocol.Operation;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Decides when a busy group's updates go to the followers of its group stream. A write for each
 * update would cost a replica as much as the update's reply.
 */
final class UpdateCoalescer {
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** In a busy group another event wakes the replica within this time, so no timer fires. */
  private static final long BUSY_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final int MAX_HELD_OPERATIONS = 128;

  private int operationCount;
  private boolean isHolding;
  private long flushedAtNanos = Long.MIN_VALUE;

  /** Counts an applied request. A multicast is never held, since its delivery is its effect. */
  void addRequest(List<Operation> operations) {
    operationCount = Math.min(MAX_HELD_OPERATIONS, operationCount + operations.size());
    for (int index = 0; isHolding && index < operations.size(); index++) {
      isHolding = operations.get(index).kind() != Operation.Kind.MULTICAST;
    }
  }

  /** Returns whether to send the new events now. If not, ask again by {@link #getDeadlineNanos}. */
  boolean tryFlush(long nowNanos) {
    if (isHolding
        && operationCount < MAX_HELD_OPERATIONS
        && nowNanos < flushedAtNanos + INTERVAL_NANOS) {
      return false;
    }
    isHolding = nowNanos < flushedAtNanos + operationCount * BUSY_GAP_NANOS;
    operationCount = 0;
    flushedAtNanos = nowNanos;
    return true;
  }

  long getDeadlineNanos() {
    return flushedAtNanos + INTERVAL_NANOS + BUSY_GAP_NANOS;
  }
}
