package io.gridcast.replica.ordering;

import io.gridcast.protocol.Batch;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.replica.execution.Sessions;
import io.gridcast.replica.ordering.PendingRequest.State;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/** Queues the requests that are due, and chooses those of this member's next batch. */
final class BatchSelector {
  /** {@code dueNanos} is since when requests have waited for this selection. */
  record Selection(List<PendingRequest> requests, long dueNanos) {}

  private final int slot;
  private final RequestPool pool;
  private final ClientBudgets budgets;
  private final Sessions sessions;

  /** In the order in which they fell due. */
  private final ArrayDeque<PendingRequest> dueRequests = new ArrayDeque<>();

  private long dueNanos;

  BatchSelector(int slot, RequestPool pool, ClientBudgets budgets, Sessions sessions) {

    this.slot = slot;
    this.pool = pool;
    this.budgets = budgets;
    this.sessions = sessions;
  }

  boolean hasRequests() {
    return !dueRequests.isEmpty();
  }

  boolean hasAdmittedRequest(Backpressure backpressure) {
    return dueRequests.stream().anyMatch(backpressure::admitsPending);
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

  /** Queues the unanswered requests of voided batches, before all others. */
  void returnRequests(List<PendingRequest> proposed, long nowNanos) {
    List<PendingRequest> requests = new ArrayList<>(proposed);
    requests.removeIf(pending -> pending.state != State.PROPOSED);
    requests.addAll(dueRequests);
    dueRequests.clear();
    requests.forEach(pending -> addRequest(pending, nowNanos));
  }

  /** Takes the oldest requests that fit a batch, within each client's share of it. */
  Selection selectRequests(long nowNanos) {
    Selection selection = new Selection(new ArrayList<>(), dueNanos);
    dueNanos = nowNanos;
    RequestCosts costs = new RequestCosts();
    int freeBytes = Limits.MAX_BATCH_BYTES - Batch.HEADER_BYTES;
    Iterator<PendingRequest> iterator = dueRequests.iterator();
    while (iterator.hasNext() && selection.requests.size() < Limits.MAX_REQUESTS_PER_BATCH) {
      PendingRequest pending = iterator.next();
      SignedRequest signed = pending.signed;

      if (pending.predecessor != null
          && pending.predecessor.state == State.DUE
          && !selection.requests.isEmpty()) {
        continue;

      } else if (!budgets.isProposerReady(slot, pending.queue, nowNanos)) {
        pool.setState(
            pending,
            State.SCHEDULED,
            Math.max(
                nowNanos + OrderingLimits.BATCH_INTERVAL_NANOS,
                budgets.getProposerReadyNanos(slot, pending.queue.client)));
      } else if (!isInOrder(pending)) {
        pending.state = State.EARLY;
      } else if (signed.getEncodedSize() <= freeBytes
          && costs.tryAddCost(pending.queue.client, budgets.estimateShareNanos(signed, nowNanos))) {
        pending.state = State.PROPOSED;
        selection.requests.add(pending);
        freeBytes -= signed.getEncodedSize();
      } else {
        continue;
      }
      iterator.remove();
    }
    return selection;
  }

  /** Members vote for a proposer's batches in order, so they normally commit in order too. */
  private boolean isInOrder(PendingRequest pending) {
    return pending.predecessor == null
        ? pending.isNext(sessions)
        : pending.predecessor.state == State.PROPOSED;
  }
}
