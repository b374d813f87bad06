package io.gridcast.client.internal.request;

import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.wormhole.api.Thresholds;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/** Follows the members' backoffs. The hostile ones cannot cause one, even beside one slow host. */
final class BackoffQuorum {
  /** A member repeats its backoff with the first reply of each second. */
  private static final long VALIDITY_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final int[] intervalMillis = new int[Thresholds.SLOT_COUNT];
  private final long[] expiryNanos = new long[Thresholds.SLOT_COUNT];
  private long lastExpiryNanos = Long.MIN_VALUE;

  void addBackoff(int slot, ReplicaFrame.Backoff backoff, long nowNanos) {
    lastExpiryNanos = nowNanos + VALIDITY_NANOS;
    expiryNanos[slot] = lastExpiryNanos;
    intervalMillis[slot] = backoff.intervalMillis();
  }

  /** Returns the longest interval that a quorum asks for. */
  long getIntervalNanos(long nowNanos) {
    if (nowNanos >= lastExpiryNanos) {
      return 0;
    }
    int[] validMillis = new int[Thresholds.SLOT_COUNT];
    Arrays.setAll(validMillis, slot -> nowNanos < expiryNanos[slot] ? intervalMillis[slot] : 0);
    Arrays.sort(validMillis);
    return TimeUnit.MILLISECONDS.toNanos(validMillis[Thresholds.SLOT_COUNT - Thresholds.QUORUM]);
  }
}
