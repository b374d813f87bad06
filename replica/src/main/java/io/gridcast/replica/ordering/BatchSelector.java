package io.gridcast.replica.ordering;

import io.gridcast.replica.ordering.PendingRequest.State;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Queues a group's requests that are due, and chooses those of this member's next batch. */
final class BatchSelector {
  private final int slot;
  private final RequestPool pool;
  private final ClientBudgets budgets;
  private final GroupStatus status;

  /** In the order in which they fell due. */
  private final ArrayDeque<PendingRequest> dueRequests = new ArrayDeque<>();

  private long dueNanos;

  BatchSelector(int slot, RequestPool pool, ClientBudgets budgets, GroupStatus status) {

    this.slot = slot;
    this.pool = pool;
    this.budgets = budgets;
    this.status = status;
  }

  boolean hasRequests() {
    return !dueRequests.isEmpty();
  }

  /** Returns since when requests have waited for a batch. */
  long getDueNanos() {
    return dueNanos;
  }

  /** Queues a request whose signature is valid. */
  void addRequest(PendingRequest pending, long nowNanos) {
    dueNanos = dueRequests.isEmpty() ? nowNanos : dueNanos;
    pool.setState(pending, State.DUE, Long.MAX_VALUE);
    dueRequests.add(pending);
  }

  void removeRequest(PendingRequest pending) {
    if (pending.state == State.DUE) {
      dueRequests.remove(pending);
    }
  }

  /** Queues the unanswered requests of closed batches, before all others. */
  void returnRequests(List<PendingRequest> proposed, long nowNanos) {
    // A retried request can be in two batches. A second entry would outlast its removal.
    Set<PendingRequest> requests = new LinkedHashSet<>(proposed);
    requests.removeIf(pending -> pending.state != State.PROPOSED);
    requests.addAll(dueRequests);
    dueRequests.clear();
    requests.forEach(pending -> addRequest(pending, nowNanos));
  }

  /** Takes the oldest requests that fit a batch, within each client's share of it. */
  void selectRequests(BatchBuilder batch, boolean isCommandsOnly, long nowNanos) {
    Backpressure backpressure = status.getBackpressure();
    Iterator<PendingRequest> iterator = dueRequests.iterator();
    while (iterator.hasNext() && !batch.hasTurnEnded()) {
      PendingRequest pending = iterator.next();
      if ((isCommandsOnly && pending.queue.commandCount == 0)
          || (pending.predecessor != null
              && pending.predecessor.state == State.DUE
              && !batch.getRequests().isEmpty())) {
        continue;
      } else if (!backpressure.admitsPending(pending)) {
        pool.setState(pending, State.DELAYED, nowNanos + OrderingLimits.BACKPRESSURE_RETRY_NANOS);
      } else if (!budgets.isProposerReady(slot, pending.queue, nowNanos)) {
        pool.setState(
            pending,
            State.SCHEDULED,
            Math.max(
                nowNanos + OrderingLimits.BATCH_INTERVAL_NANOS,
                budgets.getProposerReadyNanos(slot, pending.queue.client)));
      } else if (!isInOrder(pending)) {
        pending.state = State.EARLY;
      } else if (batch.tryAddRequest(
          pending, budgets.estimateShareNanos(pending.signed, nowNanos))) {
        pending.state = State.PROPOSED;
        dueNanos = nowNanos;
      } else {
        continue;
      }
      iterator.remove();
    }
  }

  /** Members vote for a proposer's batches in order, so they normally commit in order too. */
  private boolean isInOrder(PendingRequest pending) {
    return pending.predecessor == null
        ? pending.isNext(status.getSessions())
        : pending.predecessor.state == State.PROPOSED;
  }
}
