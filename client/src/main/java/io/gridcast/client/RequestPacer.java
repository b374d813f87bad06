package io.gridcast.client;

import java.util.concurrent.TimeUnit;

/**
 * Spaces a client's requests while its latency shows queueing. A replica's cost is mostly per
 * request, and the messages that wait share the next one. See journal/peak-load.md.
 */
final class RequestPacer {
  /** The baseline is the lowest latency of this period and the one before. */
  private static final long BASELINE_PERIOD_NANOS = TimeUnit.MINUTES.toNanos(5);

  private static final long MIN_RESEND_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long MAX_RESEND_DELAY_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final long MAX_SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  /**
   * The interval grows this much faster than the queueing delay, up to one request a round trip.
   */
  private static final int GAIN = 4;

  /** Added to the round trip, since one request a round trip keeps the replicas saturated. */
  private static final long MAX_HEADROOM_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

  /** A client whose mean rate is below the pace has little to coalesce, and is rarely held back. */
  private static final int BURST_REQUESTS = 3;

  /**
   * The baseline is that of direct votes. A proposal's further hop and a hedge are not queueing.
   */
  private final long slackNanos;

  /** Smoothed with the gain of TCP's round-trip estimator, and 0 before the first sample. */
  private long meanNanos;

  private long periodEndNanos = Long.MIN_VALUE;
  private long periodMinNanos = MAX_SAMPLE_NANOS;
  private long baselineNanos = MAX_SAMPLE_NANOS;
  private long intervalNanos;
  private long lastLatencyNanos;

  /** The recent requests that the pace has not yet paid for, as of {@code sentAtNanos}. */
  private double debtRequests;

  private long sentAtNanos = Long.MIN_VALUE;
  private boolean wasCoalesced;

  RequestPacer(long hedgeDelayNanos) {
    long roundTripNanos = hedgeDelayNanos - TimeUnit.MILLISECONDS.toNanos(2);
    slackNanos = 2 * roundTripNanos;
  }

  void addSample(long latencyNanos, long nowNanos) {
    if (nowNanos >= periodEndNanos) {
      periodEndNanos = nowNanos + BASELINE_PERIOD_NANOS;
      baselineNanos = periodMinNanos;
      periodMinNanos = MAX_SAMPLE_NANOS;
    }
    periodMinNanos = Math.min(periodMinNanos, latencyNanos);
    baselineNanos = Math.min(baselineNanos, latencyNanos);
    lastLatencyNanos = latencyNanos;
    // An outage says nothing about load.
    meanNanos += (Math.min(latencyNanos, MAX_SAMPLE_NANOS) - meanNanos) / (meanNanos == 0 ? 1 : 8);
    long queueingNanos = Math.max(0, meanNanos - baselineNanos - baselineNanos / 4 - slackNanos);
    intervalNanos =
        Math.min(GAIN * queueingNanos, meanNanos + Math.min(queueingNanos, MAX_HEADROOM_NANOS));
  }

  /**
   * Returns when the next request may be sent. A caller that awaits each result before its next
   * message cannot coalesce, so it is not held back.
   */
  long getReadyNanos(boolean hasRequestInFlight) {
    double excessRequests = debtRequests + 1 - BURST_REQUESTS;
    return excessRequests > 0 && (hasRequestInFlight || wasCoalesced)
        ? sentAtNanos + (long) (excessRequests * (double) intervalNanos)
        : Long.MIN_VALUE;
  }

  void recordRequest(int messageCount, long nowNanos) {
    wasCoalesced = messageCount > 1;
    double paidRequests =
        intervalNanos == 0
            ? debtRequests
            : ((double) nowNanos - (double) sentAtNanos) / (double) intervalNanos;
    debtRequests = Math.min(BURST_REQUESTS, Math.max(0, debtRequests - paidRequests) + 1);
    sentAtNanos = nowNanos;
  }

  /**
   * Links are reliable, so a resend is rarely the cure, and in an overload it adds to the cause.
   */
  long getResendDelayNanos() {
    long expectedNanos = Math.max(meanNanos, lastLatencyNanos);
    return Math.min(MAX_RESEND_DELAY_NANOS, Math.max(MIN_RESEND_DELAY_NANOS, 3 * expectedNanos));
  }
}
