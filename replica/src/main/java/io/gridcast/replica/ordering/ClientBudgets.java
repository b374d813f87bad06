package io.gridcast.replica.ordering;

import io.gridcast.api.ClientId;
import io.gridcast.api.Role;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.TokenBucket;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Limits what each client costs the group, whichever replicas it sends its requests to.
 *
 * <p>A correct proposer waits while a client has used up its allowance, in all lanes together or in
 * its own. A voter gives each lane a larger allowance per client, so only a hostile lane exceeds
 * it.
 */
final class ClientBudgets {
  private static final double RATE = 1e9;
  private static final double BURST = 0.4 * RATE;
  private static final double PEER_LANE_RATE = 1.25 * RATE;

  /** Covers a proposer's burst, and a window of batches that arrive together. */
  private static final double PEER_LANE_BURST = BURST + 0.3 * RATE;

  /** Under contention, a client that has just exceeded its allowance pays more. */
  private static final long PENALTY_WINDOW_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long SUSPENSION_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /**
   * A nanosecond of applying costs this many of the allowance: a client gets a fifth of the thread.
   */
  private static final int WORK_PRICE = 5;

  private static final int CONTENDED_SUBSTATION_WORK_PRICE = 20;

  /** The budgets of one client. */
  private static final class Budget {
    final TokenBucket total;

    /** Pays for the work of applying, which is known only afterwards. */
    final TokenBucket work;

    long lastWorkCostNanos;

    final TokenBucket[] lanes = new TokenBucket[Thresholds.SLOT_COUNT];
    long readyNanos = Long.MIN_VALUE;

    /** The lane that has carried its last new request. */
    int lastLane;

    Budget(int ownSlot, long nowNanos) {
      total = new TokenBucket(RATE, BURST, nowNanos);
      work = new TokenBucket(RATE, BURST, nowNanos);
      Arrays.setAll(
          lanes,
          lane ->
              lane == ownSlot
                  ? new TokenBucket(RATE, BURST, nowNanos)
                  : new TokenBucket(PEER_LANE_RATE, PEER_LANE_BURST, nowNanos));
    }

    void charge(TokenBucket bucket, long costNanos, long nowNanos) {
      bucket.take((double) costNanos, nowNanos);
      long waitNanos = bucket.getWaitNanos(0, nowNanos);
      readyNanos = waitNanos > 0 ? Math.max(readyNanos, nowNanos + waitNanos) : readyNanos;
    }

    boolean isIdle(long nowNanos) {
      return readyNanos <= nowNanos - PENALTY_WINDOW_NANOS
          && total.getWaitNanos(BURST, nowNanos) == 0
          && work.getWaitNanos(BURST, nowNanos) == 0
          && Arrays.stream(lanes).allMatch(lane -> lane.getWaitNanos(BURST, nowNanos) == 0);
    }
  }

  private final int ownSlot;
  private final Contention contention = new Contention();
  private final Map<ClientId, Budget> budgets = new HashMap<>();

  ClientBudgets(int ownSlot) {
    this.ownSlot = ownSlot;
  }

  /**
   * Charges for an authentic request in a batch of {@code lane}.
   *
   * @param isNew whether it can apply and no other lane has carried it, so that no replica can have
   *     repeated it at the client's expense
   */
  void chargeRequest(SignedRequest signed, int lane, boolean isNew, long nowNanos) {
    Budget budget = getOrCreateBudget(signed.request().getClient(), nowNanos);
    long costNanos = getCostNanos(signed, nowNanos);
    if (isNew) {
      budget.lastLane = lane;
      chargeClient(signed, nowNanos);
    }
    if (lane == ownSlot) {
      budget.charge(budget.lanes[lane], costNanos, nowNanos);
    } else {
      budget.lanes[lane].take(
          (double) RequestCosts.getCostNanos(signed, contention.isContendedForVoter(nowNanos)),
          nowNanos);
    }
  }

  /** Charges a new request to its client's allowance for all lanes together. */
  void chargeClient(SignedRequest signed, long nowNanos) {
    ClientId client = signed.request().getClient();
    Budget budget = getOrCreateBudget(client, nowNanos);
    boolean isPenalized =
        budget.readyNanos > nowNanos - PENALTY_WINDOW_NANOS
            && contention.isContendedForProposer(client, nowNanos);
    budget.charge(
        budget.total,
        isPenalized ? RequestCosts.getPenalizedCostNanos(signed) : getCostNanos(signed, nowNanos),
        nowNanos);
  }

  /** Charges {@code client} for the work of applying and answering one of its requests. */
  void chargeWork(ClientId client, long workNanos, long nowNanos) {
    Budget budget = getOrCreateBudget(client, nowNanos);
    boolean isContended =
        client.role() == Role.SUBSTATION && contention.isContendedForProposer(client, nowNanos);
    budget.lastWorkCostNanos =
        workNanos * (isContended ? CONTENDED_SUBSTATION_WORK_PRICE : WORK_PRICE);
    budget.charge(budget.work, budget.lastWorkCostNanos, nowNanos);
  }

  /**
   * Returns what {@code signed} takes of its client's share of a batch. While the last work is not
   * paid for, the same is expected again.
   */
  long estimateShareNanos(SignedRequest signed, long nowNanos) {
    Budget budget = budgets.get(signed.request().getClient());
    return Math.max(
        getCostNanos(signed, nowNanos),
        budget == null
            ? 0
            : Math.min(budget.lastWorkCostNanos, budget.work.getWaitNanos(BURST, nowNanos)));
  }

  /** Returns the end of {@code client}'s last debt. */
  long getReadyNanos(ClientId client) {
    Budget budget = budgets.get(client);
    return budget == null ? Long.MIN_VALUE : budget.readyNanos;
  }

  /**
   * Returns when this replica's lane may carry more of {@code client}'s requests. After a debt the
   * lanes resume {@code stepNanos} apart, in round-robin order. Otherwise a client that gives each
   * lane other requests would get 7 batches at the same instant, each time.
   */
  long getResumeNanos(ClientId client, long stepNanos) {
    Budget budget = budgets.get(client);
    return budget == null || budget.readyNanos == Long.MIN_VALUE
        ? Long.MIN_VALUE
        : budget.readyNanos
            + stepNanos * Math.floorMod(ownSlot - budget.lastLane - 1, Thresholds.SLOT_COUNT);
  }

  /** Suspends a client that has sent a wrong signature on its own link. No correct client does. */
  void suspendClient(ClientId client, long nowNanos) {
    Budget budget = getOrCreateBudget(client, nowNanos);
    budget.charge(budget.total, (long) BURST + SUSPENSION_NANOS, nowNanos);
  }

  /** Returns the time until a peer's {@code lane} may carry more of {@code client}'s requests. */
  long getLaneWaitNanos(ClientId client, int lane, long nowNanos) {
    Budget budget = budgets.get(client);
    return budget == null ? 0 : budget.lanes[lane].getWaitNanos(0, nowNanos);
  }

  /** Returns what {@code signed} costs in this replica's own lane. */
  long getCostNanos(SignedRequest signed, long nowNanos) {
    return RequestCosts.getCostNanos(
        signed, contention.isContendedForProposer(signed.request().getClient(), nowNanos));
  }

  void recordAnswered(SignedRequest signed, long nowNanos) {
    contention.recordAnswered(signed, nowNanos);
  }

  void removeIdleBudgets(long nowNanos) {
    budgets.values().removeIf(budget -> budget.isIdle(nowNanos));
  }

  private Budget getOrCreateBudget(ClientId client, long nowNanos) {
    Budget budget = budgets.get(client);
    if (budget == null) {
      budget = new Budget(ownSlot, nowNanos);
      budgets.put(client, budget);
    }
    return budget;
  }
}
