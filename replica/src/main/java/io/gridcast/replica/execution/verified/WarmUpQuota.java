package io.gridcast.replica.execution.verified;

import java.util.concurrent.TimeUnit;

/**
 * The CPU time of a new worker that is charged to nobody. Linking and filling a library's caches
 * make a few calls slow, so the quota also ends after a few: many slow calls are a sender's own.
 */
final class WarmUpQuota {
  private static final long MIN_SLOW_CALL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private long remainingNanos = TimeUnit.SECONDS.toNanos(1);
  private int remainingCallCount = 8;

  /** Returns the part of one call's {@code cpuNanos} that counts as warm-up. */
  long takeNanos(long cpuNanos) {
    if (cpuNanos < MIN_SLOW_CALL_NANOS || remainingCallCount == 0) {
      return 0;
    }
    long takenNanos = Math.min(cpuNanos, remainingNanos);
    remainingNanos -= takenNanos;
    remainingCallCount--;
    return takenNanos;
  }
}
