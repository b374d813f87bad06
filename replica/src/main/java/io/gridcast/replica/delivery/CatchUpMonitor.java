package io.gridcast.replica.delivery;

import java.util.concurrent.TimeUnit;

/**
 * Decides when a joiner has caught up. It fetches a batch only after its commit, so it stays behind
 * by one round trip, which is any number of entries on a busy shard or a distant host.
 */
final class CatchUpMonitor {
  private static final int MAX_UNAPPLIED_COUNT = 16;

  /**
   * A larger backlog is accepted if it is younger than this, and has not shrunk for twice its age.
   */
  private static final long MAX_STEADY_LAG_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** The same for a joiner that would replace a working member. */
  private static final long MAX_SUCCESSOR_LAG_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private long minLagNanos = Long.MAX_VALUE;
  private long lastGainNanos;

  /** {@code backlogStartNanos} is when the oldest unapplied entry arrived. */
  boolean isCaughtUp(
      long unappliedCount, long backlogStartNanos, boolean isSuccessor, long nowNanos) {
    long lagNanos = nowNanos - backlogStartNanos;
    if (unappliedCount <= MAX_UNAPPLIED_COUNT
        || lagNanos > (isSuccessor ? MAX_SUCCESSOR_LAG_NANOS : MAX_STEADY_LAG_NANOS)) {
      minLagNanos = Long.MAX_VALUE;
      return unappliedCount <= MAX_UNAPPLIED_COUNT;
    }
    if (lagNanos < minLagNanos - minLagNanos / 8) {
      minLagNanos = lagNanos;
      lastGainNanos = nowNanos;
    }
    return nowNanos - lastGainNanos >= 2 * lagNanos;
  }
}
