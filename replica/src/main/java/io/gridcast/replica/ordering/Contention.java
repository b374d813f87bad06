package io.gridcast.replica.ordering;

import org.jspecify.annotations.Nullable;

/**
 * Tells whether other clients have just sent light requests, which are sensitive to latency. It
 * covers the whole shard, whose groups share one thread.
 */
final class Contention {
  private @Nullable GroupClientId lastSender;
  private long lastNanos = CostRateLimiter.NEVER;

  /** The last light request of a client other than {@code lastSender}. */
  private long previousNanos = CostRateLimiter.NEVER;

  void recordLightRequest(GroupClientId sender, long nowNanos) {
    previousNanos = sender.equals(lastSender) ? previousNanos : lastNanos;
    lastSender = sender;
    lastNanos = nowNanos;
  }

  boolean isContended(GroupClientId client, long nowNanos) {
    return (client.equals(lastSender) ? previousNanos : lastNanos)
        > nowNanos - OrderingLimits.CONTENTION_NANOS;
  }
}
