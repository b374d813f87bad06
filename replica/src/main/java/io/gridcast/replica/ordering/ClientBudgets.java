package io.gridcast.replica.ordering;

import io.gridcast.api.ClientId;
import io.gridcast.protocol.SignedRequest;
import io.gridcast.wormhole.api.Thresholds;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * Limits what each client costs the group, whichever members it sends its requests to.
 *
 * <p>Each proposer has an limiter for each client too. That bounds a hostile proposer's replays and
 * its accomplices' requests, and no client can put a correct proposer in debt through another.
 */
final class ClientBudgets {
  /** The limiters of one client. */
  private static final class Budget {
    final CostRateLimiter requests = new CostRateLimiter();

    /** Pays for the work of applying, which is known only afterwards. */
    final CostRateLimiter work = new CostRateLimiter();

    /** Separate from {@code requests}, on which a proposer and its voters must nearly agree. */
    final CostRateLimiter spread = new CostRateLimiter();

    /** Pays only for ordered requests, so all members agree on whether the client is a debtor. */
    final CostRateLimiter ordered = new CostRateLimiter();

    final CostRateLimiter[] proposers = new CostRateLimiter[Thresholds.SLOT_COUNT];

    /** Pay the lowest price, which depends on no member's view. A correct proposer keeps them. */
    final CostRateLimiter[] baseProposers = new CostRateLimiter[Thresholds.SLOT_COUNT];

    final BulkLimiter.Usage bulk = new BulkLimiter.Usage();
    long maxWorkCostNanos;

    Budget() {
      Arrays.setAll(proposers, slot -> new CostRateLimiter());
      Arrays.setAll(baseProposers, slot -> new CostRateLimiter());
    }

    /** While expensive work is not paid for, the same is expected again, also after cheap work. */
    long estimateWorkCostNanos(long nowNanos) {
      return Math.min(maxWorkCostNanos, work.getUnpaidNanos(nowNanos));
    }

    boolean isIdle(long nowNanos) {
      return requests.isIdle(nowNanos)
          && work.isIdle(nowNanos)
          && spread.isIdle(nowNanos)
          && ordered.isIdle(nowNanos)
          && Arrays.stream(baseProposers).allMatch(limiter -> limiter.isIdle(nowNanos))
          && Arrays.stream(proposers).allMatch(limiter -> limiter.isIdle(nowNanos));
    }
  }

  private final Map<ClientId, Budget> budgets = new HashMap<>();
  private final int group;
  private final Contention contention;
  private final BulkLimiter bulkLimiter;

  ClientBudgets(int group, Contention contention, BulkLimiter bulkLimiter) {
    this.bulkLimiter = bulkLimiter;
    this.group = group;
    this.contention = contention;
  }

  void chargeClient(SignedRequest signed, long nowNanos) {
    ClientId client = signed.request().getClient();
    Budget budget = getBudget(client);
    chargeRequest(budget.requests, signed, 1, nowNanos);
    if (!RequestCosts.isCommand(signed) && isContended(client, nowNanos)) {
      bulkLimiter.chargeRequest(budget.bulk, signed, nowNanos);
    }
  }

  /**
   * Surcharges a request that others have admitted while this member is a primary of its client
   * too. Returns the end of the debt for such requests. Light ones are exempt: sessions that a debt
   * has delayed take their links for thin and choose different primaries, so the debt would last.
   */
  long chargeSpread(SignedRequest signed, long nowNanos) {
    ClientId client = signed.request().getClient();
    CostRateLimiter spread = getBudget(client).spread;
    if (isContended(client, nowNanos) && !RequestCosts.isLight(signed)) {
      chargeRequest(spread, signed, OrderingLimits.SPREAD_PRICE_FACTOR, nowNanos);
    }
    return spread.getReadyNanos();
  }

  void chargeOrdered(SignedRequest signed, long commitNanos) {
    ClientId client = signed.request().getClient();
    getBudget(client)
        .ordered
        .charge(RequestCosts.getCostNanos(signed, isContended(client, commitNanos)), commitNanos);
  }

  void chargeBasePrice(int slot, SignedRequest signed, long nowNanos) {
    getBudget(signed.request().getClient())
        .baseProposers[slot]
        .charge(RequestCosts.getCostNanos(signed, false), nowNanos);
  }

  void chargeProposer(int slot, SignedRequest signed, long nowNanos) {
    chargeBasePrice(slot, signed, nowNanos);
    Budget budget = getBudget(signed.request().getClient());
    boolean isDebtor = budget.ordered.getReadyNanos() > nowNanos + OrderingLimits.BURST_NANOS;
    chargeRequest(
        budget.proposers[slot],
        signed,
        isDebtor ? OrderingLimits.DEBTOR_PRICE_FACTOR : 1,
        nowNanos);
  }

  /**
   * Charges the work of applying and answering one request. Returns the end of the debt for work.
   */
  long chargeWork(ClientId client, long workNanos, long nowNanos) {
    Budget budget = getBudget(client);
    long costNanos =
        RequestCosts.getWorkCostNanos(client, workNanos, isContended(client, nowNanos));
    budget.maxWorkCostNanos = Math.max(costNanos, budget.estimateWorkCostNanos(nowNanos));
    budget.work.charge(costNanos, nowNanos);
    return budget.work.getReadyNanos();
  }

  /** Suspends a client that has sent a wrong signature on its own link. No correct client does. */
  void suspendClient(ClientId client, long nowNanos) {
    getBudget(client)
        .requests
        .charge(OrderingLimits.BURST_NANOS + OrderingLimits.SUSPENSION_NANOS, nowNanos);
  }

  /** Returns the end of {@code client}'s debt. */
  long getReadyNanos(ClientId client) {
    Budget budget = getBudget(client);
    return Math.max(
        budget.requests.getReadyNanos(),
        Math.max(budget.work.getReadyNanos(), budget.spread.getReadyNanos()));
  }

  /** Returns the spacing of light requests that ends a debt, or 0 while none is near. */
  long getRequestSpacingNanos(ClientId client, long nowNanos) {
    CostRateLimiter requests = getBudget(client).requests;
    boolean isPenalized = requests.isPenalized(nowNanos) && isContended(client, nowNanos);
    return isPenalized || requests.getUnpaidNanos(nowNanos) > OrderingLimits.BURST_NANOS / 2
        ? RequestCosts.getMinCostNanos(isPenalized) * 5 / 4
        : 0;
  }

  /** Returns when {@code pending} may be ordered. */
  long getAdmissionNanos(PendingRequest pending, long nowNanos) {
    ClientQueue queue = pending.queue;
    long readyNanos = getReadyNanos(queue.client);
    if (pending.isCharged || queue.commandCount > 0) {
      return readyNanos;
    }
    Budget budget = getBudget(queue.client);
    long contendedNanos =
        Math.max(
            queue.getWindowReadyNanos(budget.estimateWorkCostNanos(nowNanos)),
            budget.bulk.getReadyNanos());
    return contendedNanos > nowNanos && isContended(queue.client, nowNanos)
        ? Math.max(readyNanos, contendedNanos)
        : readyNanos;
  }

  /** Returns the end of the debt that the proposer in {@code slot} has for {@code client}. */
  long getProposerReadyNanos(int slot, ClientId client) {
    return getBudget(client).proposers[slot].getReadyNanos();
  }

  /** Returns the end of that debt at the base price. */
  long getBaseReadyNanos(int slot, ClientId client) {
    return getBudget(client).baseProposers[slot].getReadyNanos();
  }

  /** Returns what {@code signed} takes of its client's share of a batch. */
  long estimateShareNanos(SignedRequest signed, long nowNanos) {
    ClientId client = signed.request().getClient();
    Budget budget = getBudget(client);
    return Math.max(
        RequestCosts.getCostNanos(signed, isContended(client, nowNanos)),
        budget.estimateWorkCostNanos(nowNanos));
  }

  /**
   * Returns whether {@code slot} stays out of debt for the client of {@code queue} even if the
   * requests that it has proposed get a debtor's price. Otherwise the voters could hold its next
   * batch, with the other clients' requests in it. Only a debt begins a penalty, so none is
   * assumed: its price would allow 6 open requests, too few for the ordinary rate on slow links.
   */
  boolean isProposerReady(int slot, ClientQueue queue, long nowNanos) {
    CostRateLimiter limiter = getBudget(queue.client).proposers[slot];
    long unpaidNanos = limiter.getUnpaidNanos(nowNanos);
    for (int index = 0;
        index < queue.requests.size() && unpaidNanos <= OrderingLimits.BURST_NANOS;
        index++) {
      PendingRequest pending = queue.requests.get(index);
      if (pending.state == PendingRequest.State.PROPOSED) {
        unpaidNanos +=
            OrderingLimits.DEBTOR_PRICE_FACTOR * getPriceNanos(limiter, pending.signed, nowNanos);
      }
    }
    return unpaidNanos <= OrderingLimits.BURST_NANOS;
  }

  void recordAnswered(SignedRequest signed, long nowNanos) {
    if (RequestCosts.isLight(signed)) {
      contention.recordLightRequest(
          new GroupClientId(group, signed.request().getClient()), nowNanos);
    }
  }

  void removeIdleBudgets(long nowNanos) {
    budgets.values().removeIf(budget -> budget.isIdle(nowNanos));
  }

  /** Other clients' light requests are sensitive to latency, so heavy ones then cost more. */
  private boolean isContended(ClientId client, long nowNanos) {
    return contention.isContended(new GroupClientId(group, client), nowNanos);
  }

  private void chargeRequest(
      CostRateLimiter limiter, SignedRequest signed, int factor, long nowNanos) {
    limiter.charge(factor * getPriceNanos(limiter, signed, nowNanos), nowNanos);
  }

  private long getPriceNanos(CostRateLimiter limiter, SignedRequest signed, long nowNanos) {
    boolean isContended = isContended(signed.request().getClient(), nowNanos);
    return isContended && limiter.isPenalized(nowNanos)
        ? RequestCosts.getPenalizedCostNanos(signed)
        : RequestCosts.getCostNanos(signed, isContended);
  }

  private Budget getBudget(ClientId client) {
    return budgets.computeIfAbsent(client, unused -> new Budget());
  }
}
