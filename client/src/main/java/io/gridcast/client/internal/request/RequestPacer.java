package io.gridcast.client.internal.request;

import io.gridcast.client.internal.link.LinkEstimate;
import java.util.concurrent.TimeUnit;

/**
 * Spaces a client's requests while its latency shows queueing. A replica's cost is mostly per
 * request, and the messages that wait share the next one. See journal/peak-load.md.
 */
final class RequestPacer {
  /**
   * The interval grows this much faster than the queueing delay, up to one request a round trip.
   */
  private static final int GAIN = 4;

  /** Added to the round trip, since one request a round trip keeps the replicas saturated. */
  private static final long MAX_HEADROOM_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

  /**
   * What a message's wait and a slow request may take together. The rest of 200 ms is for stalls.
   */
  private static final long LATENCY_BUDGET_NANOS = TimeUnit.MILLISECONDS.toNanos(130);

  /** The limit on the wait once that budget is spent. */
  private static final long MIN_LIMIT_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

  /** Above this mean latency, only fewer requests can reduce it. */
  private static final long OVERLOAD_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

  /**
   * The latency of a busy shard without queues: it spaces its rounds, and its requests share syncs.
   * Fewer requests would not reduce that. See journal/shared-rounds.md.
   */
  private static final long BUSY_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(19);

  /** A client whose mean rate is below the pace has little to coalesce, and is rarely held back. */
  private static final int BURST_REQUESTS = 3;

  /**
   * The baseline is that of direct votes. A proposal's further hop and a hedge are not queueing.
   */
  private final long slackNanos;

  private final LinkEstimate estimate;

  private long intervalNanos;
  private long maxWaitNanos;

  /** The recent requests that the pace has not yet paid for, as of {@code sentAtNanos}. */
  private double debtRequests;

  private long sentAtNanos = Long.MIN_VALUE;
  private boolean wasCoalesced;

  /** Whether a waiting message was submitted before the last request had its result. */
  private boolean hasOverlapped;

  RequestPacer(LinkEstimate estimate) {
    this.estimate = estimate;
    long roundTripNanos = estimate.getHedgeDelayNanos() - TimeUnit.MILLISECONDS.toNanos(2);
    slackNanos = 2 * roundTripNanos;
  }

  /** Follows the estimate's new sample. */
  void recordReply() {
    long meanNanos = estimate.getMeanLatencyNanos();
    long baselineNanos = estimate.getMinLatencyNanos();
    long queueingNanos = Math.max(0, meanNanos - baselineNanos - baselineNanos / 4 - slackNanos);
    intervalNanos =
        Math.min(GAIN * queueingNanos, meanNanos + Math.min(queueingNanos, MAX_HEADROOM_NANOS));
    intervalNanos = Math.min(intervalNanos, 2 * GAIN * Math.max(0, meanNanos - BUSY_LATENCY_NANOS));
    maxWaitNanos = getMaxWaitNanos(meanNanos);
  }

  /** Keeps the pace from making a request's first message late. See journal/storms.md. */
  private static long getMaxWaitNanos(long meanLatencyNanos) {
    long overloadNanos = Math.max(0, meanLatencyNanos - OVERLOAD_LATENCY_NANOS);
    return Math.max(
        LATENCY_BUDGET_NANOS - 2 * meanLatencyNanos, MIN_LIMIT_NANOS + 2 * overloadNanos);
  }

  /**
   * Returns when the next request may be sent. A caller that awaits each result before its next
   * message cannot coalesce, so it is not held back.
   */
  long getReadyNanos(boolean hasRequestInFlight, long firstSubmittedNanos) {
    hasOverlapped |= hasRequestInFlight;
    double excessRequests = debtRequests + 1 - BURST_REQUESTS;
    return excessRequests > 0 && (hasOverlapped || wasCoalesced)
        ? Math.min(
            sentAtNanos + (long) (excessRequests * (double) intervalNanos),
            Math.max(sentAtNanos, firstSubmittedNanos) + maxWaitNanos)
        : Long.MIN_VALUE;
  }

  long getSentAtNanos() {
    return sentAtNanos;
  }

  void recordRequest(int messageCount, long nowNanos) {
    wasCoalesced = messageCount > 1;
    hasOverlapped = false;
    double paidRequests =
        intervalNanos == 0
            ? debtRequests
            : ((double) nowNanos - (double) sentAtNanos) / (double) intervalNanos;
    debtRequests = Math.min(BURST_REQUESTS, Math.max(0, debtRequests - paidRequests) + 1);
    sentAtNanos = nowNanos;
  }
}
