package io.gridcast.replica.clients;

import io.gridcast.base.TokenBucket;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.replica.LoadMeter;
import java.util.concurrent.TimeUnit;

/**
 * Derives from this member's own queueing delay the interval that it asks for between a client's
 * ordinary requests. Most of a message's cost belongs to its request, so coalescing at the senders
 * ends an overload where reordering at the replica cannot. See journal/flow-control.md.
 */
final class IntervalController {
  static final long TARGET_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final long MAX_INTERVAL_NANOS =
      TimeUnit.MILLISECONDS.toNanos(ReplicaFrame.Feedback.MAX_INTERVAL_MILLIS);

  /** The CPU time of a request apart from its messages, which is all that coalescing saves. */
  private static final long REQUEST_COST_NANOS = TimeUnit.MICROSECONDS.toNanos(100);

  /** Requests that take less of the thread do not cause its delay. */
  private static final double MIN_REQUEST_SHARE = 0.2;

  /** At the longest interval, the requests of all active identities take this much. */
  private static final double REQUEST_SHARE_AT_LIMIT = 0.25;

  private static final long RATE_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /**
   * A busy member whose commits take longer waits for a slower one that the quorum needs. Clients
   * cannot follow that one's report, since hostile members could send the same.
   */
  private static final long SLOW_COMMIT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final double MAX_BUSY_IDLE_FRACTION = 0.4;

  /** An identity may send this many requests in an interval. Further ones are excess. */
  private static final int REQUESTS_PER_INTERVAL = 4;

  private static final int BURST_INTERVALS = 4;

  /** A slow member's interval can be far above the one that correct clients follow. */
  private static final long MAX_ENFORCED_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** The excess of all identities gets a tenth of the thread. */
  private static final double EXCESS_REQUESTS_PER_SECOND = 0.1e9 / REQUEST_COST_NANOS;

  /** What the controller keeps for one identity in one group. */
  static final class Sender {
    private long activeTick = -1;
    private long paidUntilNanos = Long.MIN_VALUE;
  }

  /** The interval of one group. Only its own backlog counts, so no group delays another. */
  final class GroupInterval {
    private long offsetNanos;
    private long intervalNanos;

    int getIntervalMillis() {
      return (int) TimeUnit.NANOSECONDS.toMillis(intervalNanos);
    }

    /** Follows {@link #finishSample}, with the age of the group's oldest runnable entry. */
    void updateInterval(LoadMeter.Sample sample, long backlogNanos) {
      long excessNanos =
          areRequestsCostly ? Math.max(inputDelayNanos, backlogNanos) - TARGET_DELAY_NANOS : 0;
      // A pause between rounds explains a short delay. A longer one may be an I/O thread's.
      long pauseNanos = excessNanos > TARGET_DELAY_NANOS ? 0 : sample.idleNanos();
      offsetNanos +=
          excessNanos > 0 || isQuorumSlow
              ? sample.elapsedNanos() / 4 - pauseNanos / 2
              : -sample.elapsedNanos() / 20 - sample.idleNanos();
      offsetNanos = Math.max(0, Math.min(limitNanos, offsetNanos));
      intervalNanos = Math.min(limitNanos, offsetNanos + Math.max(0, excessNanos));
    }

    /**
     * Counts a new request that has waited for {@code delayNanos}. Returns until when its sender
     * must not be read, since it ignores the interval.
     */
    long recordRequest(Sender sender, boolean isCommand, long delayNanos, long nowNanos) {
      senderCount += sender.activeTick == tickCount ? 0 : 1;
      sender.activeTick = tickCount;
      if (intervalNanos > 0 && !isCommand) {
        long enforcedNanos = Math.min(intervalNanos, MAX_ENFORCED_INTERVAL_NANOS);
        sender.paidUntilNanos =
            Math.max(sender.paidUntilNanos, nowNanos - BURST_INTERVALS * enforcedNanos)
                + enforcedNanos / REQUESTS_PER_INTERVAL;
        if (sender.paidUntilNanos > nowNanos) {
          if (!excessBudget.tryTake(slowdown, nowNanos)) {
            return sender.paidUntilNanos;
          }
          sender.paidUntilNanos = nowNanos;
          return nowNanos;
        }
      }
      requestCount++;
      if (delayNanos > TARGET_DELAY_NANOS) {
        delayedCount++;
        minReadDelayNanos = Math.min(minReadDelayNanos, delayNanos);
      }
      return nowNanos;
    }
  }

  private final TokenBucket excessBudget;

  // The current sample.
  private int requestCount;
  private int delayedCount;
  private long minReadDelayNanos = Long.MAX_VALUE;

  // The identities that have sent a request in this tick, and in the one before.
  private long tickCount;
  private int senderCount;
  private int priorSenderCount;

  // The results of the last sample.
  private double requestsPerNano;
  private double slowdown = 1;
  private long inputDelayNanos;
  private long limitNanos;
  private boolean areRequestsCostly;
  private boolean isQuorumSlow;

  IntervalController(long nowNanos) {
    excessBudget =
        new TokenBucket(EXCESS_REQUESTS_PER_SECOND, EXCESS_REQUESTS_PER_SECOND / 10, nowNanos);
  }

  /** {@code commitNanos} is how long recent commits took, without the distance between hosts. */
  void finishSample(LoadMeter.Sample sample, long commitNanos) {
    requestsPerNano =
        (requestsPerNano * RATE_PERIOD_NANOS + requestCount)
            / (double) (RATE_PERIOD_NANOS + sample.elapsedNanos());
    slowdown = sample.slowdown();
    double costNanos = slowdown * REQUEST_COST_NANOS;
    areRequestsCostly = requestsPerNano * costNanos > MIN_REQUEST_SHARE;
    // A client can make its own requests wait, so only a delay of most requests counts.
    long readDelayNanos = 2 * delayedCount > requestCount ? minReadDelayNanos : 0;
    // A round reads all input, so a request waits for one. Applying is a matter of each group.
    inputDelayNanos =
        Math.max(0, Math.max(sample.roundNanos(), readDelayNanos) - sample.applyNanos());
    isQuorumSlow =
        areRequestsCostly
            && commitNanos > SLOW_COMMIT_NANOS
            && (double) sample.idleNanos()
                < MAX_BUSY_IDLE_FRACTION * (double) sample.elapsedNanos();
    double cycleNanos = costNanos * Math.max(senderCount, priorSenderCount);
    limitNanos = Math.min(MAX_INTERVAL_NANOS, (long) (cycleNanos / REQUEST_SHARE_AT_LIMIT));
    requestCount = 0;
    delayedCount = 0;
    minReadDelayNanos = Long.MAX_VALUE;
  }

  void runTick() {
    tickCount++;
    priorSenderCount = senderCount;
    senderCount = 0;
  }
}
