package io.gridcast.replica.ordering;

import io.gridcast.api.ClientId;
import io.gridcast.protocol.Batch;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.protocol.Request;
import io.gridcast.replica.ReplicaContext;
import io.gridcast.replica.execution.Sessions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Chooses the requests of this replica's next batch. */
final class BatchSelector {
  /**
   * With this many clients waiting, so does a new request, long enough to be verified meanwhile.
   */
  private static final int MIN_CLIENTS_FOR_SPARE_THREAD = 32;

  private static final int MAX_REQUESTS_BYTES = Limits.MAX_BATCH_BYTES - Batch.HEADER_BYTES;

  /**
   * The outcome of a selection.
   *
   * @param isHedge whether this replica is the preferred proposer of none of the requests
   * @param isFull whether a due request did not fit
   * @param nextDueNanos when another request can be due without a new event
   */
  record Selection(
      List<RequestPool.Entry> entries, boolean isHedge, boolean isFull, long nextDueNanos) {}

  private final ReplicaContext context;
  private final ClientBudgets budgets;
  private final RequestPool pool;
  private final Sessions sessions;
  private final Authenticator authenticator;
  private final HedgePolicy hedgePolicy;

  private List<RequestPool.Entry> selected = new ArrayList<>();
  private int selectedBytes;
  private boolean isHedge;
  private boolean isFull;
  private long nextDueNanos;

  BatchSelector(
      ReplicaContext context,
      RequestPool pool,
      Sessions sessions,
      Authenticator authenticator,
      HedgePolicy hedgePolicy) {
    this.context = context;
    this.pool = pool;
    this.budgets = pool.getBudgets();
    this.sessions = sessions;
    this.authenticator = authenticator;
    this.hedgePolicy = hedgePolicy;
  }

  /** Has a busy proposer's signature check done beside it. The link has proved the credential. */
  void prepareEntry(RequestPool.Entry entry) {
    if (pool.getQueues().size() >= MIN_CLIENTS_FOR_SPARE_THREAD && isPreferred(entry)) {
      context
          .getPorts()
          .spareThread()
          .execute(
              () -> {
                if (!entry.isVerified && authenticator.hasValidSignature(entry.signed)) {
                  entry.isVerified = true;
                }
              });
    }
  }

  /**
   * Takes one request of each client in turn, with the consoles' urgent ones first.
   *
   * @param hedgeHorizonNanos only hedges that were due before this time are taken
   */
  Selection selectRequests(long hedgeHorizonNanos, long nowNanos) {
    selected = new ArrayList<>();
    selectedBytes = 0;
    isHedge = true;
    isFull = false;
    nextDueNanos = Long.MAX_VALUE;
    hedgePolicy.assessLanes(nowNanos);
    ArrayDeque<ArrayDeque<RequestPool.Entry>> turns = new ArrayDeque<>();
    for (RequestPool.ClientQueue queue : pool.getQueues()) {
      ArrayDeque<RequestPool.Entry> due = findDueEntries(queue, hedgeHorizonNanos, nowNanos);
      if (due != null && hasUrgentEntry(due)) {
        turns.addFirst(due);
      } else if (due != null) {
        turns.addLast(due);
      }
    }
    while (!turns.isEmpty()) {
      ArrayDeque<RequestPool.Entry> due = turns.removeFirst();
      if (selectEntry(due.removeFirst(), nowNanos) && !due.isEmpty()) {
        turns.addLast(due);
      }
    }
    return new Selection(selected, isHedge, isFull, nextDueNanos);
  }

  /** Returns what is due of one client's requests, within its budget and its share of a batch. */
  private @Nullable ArrayDeque<RequestPool.Entry> findDueEntries(
      RequestPool.ClientQueue queue, long hedgeHorizonNanos, long nowNanos) {
    long readyNanos = budgets.getResumeNanos(queue.client, context.getSettings().hedgeDelayNanos());
    if (readyNanos > nowNanos) {
      nextDueNanos = Math.min(nextDueNanos, readyNanos);
      return null;
    }
    ArrayDeque<RequestPool.Entry> due = null;
    List<RequestPool.Entry> ownEntries = null;
    long shareNanos = 0;
    for (RequestPool.Entry entry : queue.entries) {
      if (entry.isProposed || !isDue(entry, queue, readyNanos, hedgeHorizonNanos, nowNanos)) {
        continue;
      }
      ownEntries = ownEntries == null ? findProposedEntries(queue) : ownEntries;
      if (canApply(entry.signed.request(), ownEntries)) {
        long costNanos = budgets.estimateShareNanos(entry.signed, nowNanos);
        if (!RequestCosts.fitsShare(shareNanos, costNanos)) {
          nextDueNanos = nowNanos;
          break;
        }
        shareNanos += costNanos;
        ownEntries.add(entry);
        due = due == null ? new ArrayDeque<>() : due;
        due.add(entry);
      }
    }
    return due;
  }

  private boolean isDue(
      RequestPool.Entry entry,
      RequestPool.ClientQueue queue,
      long readyNanos,
      long hedgeHorizonNanos,
      long nowNanos) {
    long holdNanos = Math.max(entry.proposeFromNanos, hedgePolicy.getHoldNanos(entry));
    if (holdNanos > nowNanos) {
      nextDueNanos = Math.min(nextDueNanos, holdNanos);
      return false;
    }
    if (isPreferred(entry)) {
      return true;
    }
    entry.backlogNanos = Math.max(entry.backlogNanos, pool.estimateBacklogNanos(queue));
    long dueNanos = hedgePolicy.getDueNanos(entry, readyNanos);
    if (dueNanos > nowNanos) {
      nextDueNanos = Math.min(nextDueNanos, dueNanos);
    }
    return dueNanos <= Math.min(nowNanos, hedgeHorizonNanos);
  }

  private static List<RequestPool.Entry> findProposedEntries(RequestPool.ClientQueue queue) {
    List<RequestPool.Entry> proposed = new ArrayList<>();
    for (RequestPool.Entry entry : queue.entries) {
      if (entry.isProposed) {
        proposed.add(entry);
      }
    }
    return proposed;
  }

  /** Returns whether {@code request} is certain to be answered if it commits in this lane. */
  private boolean canApply(Request request, List<RequestPool.Entry> ownEntries) {
    boolean hasPredecessor = false;
    for (RequestPool.Entry own : ownEntries) {
      if (own.hasPosition(request, request.sequence())) {
        return false; // The client equivocates, and only one body can apply.
      }
      hasPredecessor |= own.hasPosition(request, request.sequence() - 1);
    }
    Sessions.SequenceStatus status = sessions.getSequenceStatus(request);
    return status == Sessions.SequenceStatus.EARLY
        ? hasPredecessor
        : status != Sessions.SequenceStatus.CONSUMED;
  }

  private boolean selectEntry(RequestPool.Entry entry, long nowNanos) {
    int encodedSize = entry.signed.getEncodedSize();
    if (selected.size() == Limits.MAX_REQUESTS_PER_BATCH
        || selectedBytes + encodedSize > MAX_REQUESTS_BYTES) {
      isFull = true;
      nextDueNanos = nowNanos;
      return false;
    }
    ClientId client = entry.signed.request().getClient();
    if (!entry.isVerified && !authenticator.isAuthentic(entry.signed)) {
      context.getCounters().increment(ReplicaCounter.REJECTED_SIGNATURE);
      pool.removeIf(client, entry::equals);
      budgets.suspendClient(client, nowNanos);
      return false;
    }
    entry.isVerified = true;
    selected.add(entry);
    selectedBytes += encodedSize;
    isHedge &= !isPreferred(entry);
    pool.markServed(client);
    return true;
  }

  private boolean isPreferred(RequestPool.Entry entry) {
    return HedgePolicy.findPreferredSlot(entry.signed.request(), context.getView())
        == context.getSlot();
  }

  private static boolean hasUrgentEntry(ArrayDeque<RequestPool.Entry> entries) {
    for (RequestPool.Entry entry : entries) {
      if (RequestCosts.hasPriority(entry.signed)) {
        return true;
      }
    }
    return false;
  }
}
