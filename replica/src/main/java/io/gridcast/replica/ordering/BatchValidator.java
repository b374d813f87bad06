package io.gridcast.replica.ordering;

import io.gridcast.protocol.SignedRequest;
import io.gridcast.replica.ReplicaContext;
import io.gridcast.replica.execution.Sessions;
import io.gridcast.wormhole.api.View;
import java.util.concurrent.TimeUnit;

/**
 * Decides whether a peer's batch is valid, and whether it deserves a sync at once.
 *
 * <p>Every valid batch gets a vote in the end. But a vote costs a sync on every host, so a lane
 * that proposes out of turn gets only a small rate. That covers a correct lane's hedges, since each
 * makes a client change its ranking.
 */
final class BatchValidator {
  private static final long UNPROPOSED_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(15);
  private static final long UNCOMMITTED_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(60);

  private final ReplicaContext context;
  private final RequestPool pool;
  private final Sessions sessions;
  private final Authenticator authenticator;

  BatchValidator(
      ReplicaContext context, RequestPool pool, Sessions sessions, Authenticator authenticator) {
    this.context = context;
    this.pool = pool;
    this.sessions = sessions;
    this.authenticator = authenticator;
  }

  /**
   * Returns whether {@code batch} is needed now: it holds a request that prefers {@code lane}, or
   * one that other lanes have left unanswered for long.
   */
  boolean isNeeded(ProposedBatch batch, int lane, long nowNanos) {
    View view = context.getView();
    for (SignedRequest signed : batch.getRequests()) {
      Sighting sighting = pool.findSighting(signed.digest());
      int votedLanes = sighting == null ? 0 : sighting.getVotedLanes(view);
      if ((votedLanes & 1 << lane) != 0 || (sighting == null && isConsumed(signed))) {
        continue;
      }
      boolean needsLane = sighting == null || sighting.needsLane();
      if (needsLane && HedgePolicy.findPreferredSlot(signed.request(), view) == lane) {
        return true;
      }
      long overdueNanos =
          (sighting == null ? batch.receivedNanos : sighting.firstSeenNanos)
              + context.getSettings().hedgeDelayNanos()
              + (votedLanes == 0 && needsLane
                  ? UNPROPOSED_TIMEOUT_NANOS
                  : UNCOMMITTED_TIMEOUT_NANOS);
      if ((sighting == null || sighting.answeredNanos == Long.MAX_VALUE)
          && context.isDue(overdueNanos, nowNanos)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Authenticates the requests of {@code batch}, and notes that this replica votes for them.
   *
   * @return the bytes of the requests that were answered long ago or repeated, or -1 if it is
   *     invalid
   */
  int acceptBatch(ProposedBatch batch, int lane, long nowNanos) {
    View view = context.getView();
    int staleBytes = 0;
    RequestCosts costs = new RequestCosts();
    for (SignedRequest signed : batch.getRequests()) {
      if (!costs.tryAddRequest(signed)) {
        return -1;
      }
    }
    for (SignedRequest signed : batch.getRequests()) {
      Sighting sighting = pool.findSighting(signed.digest());
      if (sighting == null) {
        if (isConsumed(signed)) {
          // It can never apply, whoever signed it, so replays cannot buy signature checks.
          staleBytes += signed.getEncodedSize();
          continue;
        }
        if (!authenticator.isAuthentic(signed)) {
          return -1;
        }
        sighting = pool.recordSighting(signed.digest(), nowNanos);
      } else if ((sighting.getVotedLanes(view) & 1 << lane) != 0) {
        staleBytes += signed.getEncodedSize();
      }
      sighting.recordVote(view, lane, nowNanos);
      chargeRequest(signed, sighting, lane, nowNanos);
    }
    return batch.getRequests().isEmpty() ? -1 : staleBytes;
  }

  /**
   * Returns the time until {@code lane} is within its allowance for every client in {@code batch}.
   */
  long getLaneWaitNanos(ProposedBatch batch, int lane, long nowNanos) {
    long waitNanos = 0;
    for (SignedRequest signed : batch.getRequests()) {
      waitNanos =
          Math.max(
              waitNanos,
              pool.getBudgets().getLaneWaitNanos(signed.request().getClient(), lane, nowNanos));
    }
    return waitNanos;
  }

  void chargeRequest(SignedRequest signed, Sighting sighting, int lane, long nowNanos) {
    boolean isNew = !sighting.isCharged && sessions.getSequenceStatus(signed.request()).canApply();
    sighting.isCharged = true;
    pool.getBudgets().chargeRequest(signed, lane, isNew, nowNanos);
  }

  private boolean isConsumed(SignedRequest signed) {
    return sessions.getSequenceStatus(signed.request()) == Sessions.SequenceStatus.CONSUMED;
  }
}
