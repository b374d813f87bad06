package io.gridcast.client.internal.request;

import io.gridcast.client.internal.link.Slots;
import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.wormhole.api.Thresholds;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.LongToIntFunction;

/**
 * Follows the intervals that the members ask for. A request waits for the fourth fastest member, so
 * the fourth smallest counts. Two hostile members cannot cause one, even beside a slow host.
 *
 * <p>If they report no delay and withhold their votes, a request waits for a slower member. So the
 * highest report counts too, but only up to the queueing delay that the client measures itself.
 */
final class IntervalQuorum {
  private static final long VALIDITY_NANOS = ReplicaFrame.Feedback.VALIDITY_NANOS;

  private final LongToIntFunction heardMaskSource;
  private final int[] intervalMillis = new int[Thresholds.SLOT_COUNT];
  private final long[] expiryNanos = new long[Thresholds.SLOT_COUNT];
  private final int[] sortedMillis = new int[Thresholds.SLOT_COUNT];

  /** When the last interval above 0 expires. */
  private long lastExpiryNanos = Long.MIN_VALUE;

  /** {@code heardMaskSource} returns the members that have sent a frame since the given time. */
  IntervalQuorum(LongToIntFunction heardMaskSource) {
    this.heardMaskSource = heardMaskSource;
  }

  void addFeedback(int slot, ReplicaFrame.Feedback feedback, long nowNanos) {
    expiryNanos[slot] = nowNanos + VALIDITY_NANOS;
    intervalMillis[slot] = feedback.intervalMillis();
    lastExpiryNanos = feedback.intervalMillis() > 0 ? expiryNanos[slot] : lastExpiryNanos;
  }

  /**
   * A member that sends other frames asks for no interval, and a silent one does not count.
   *
   * @param queueingNanos how long the recent requests have waited in the cell
   */
  long getIntervalNanos(long queueingNanos, long nowNanos) {
    if (nowNanos >= lastExpiryNanos) {
      return 0;
    }
    int heardMask = heardMaskSource.applyAsInt(nowNanos - VALIDITY_NANOS);
    int count = 0;
    for (int slot = 0; slot < sortedMillis.length; slot++) {
      if (Slots.contains(heardMask, slot)) {
        sortedMillis[count++] = nowNanos < expiryNanos[slot] ? intervalMillis[slot] : 0;
      }
    }
    Arrays.sort(sortedMillis, 0, count);
    // With 4 reports the fourth smallest is the highest, which may be a hostile member's.
    int rank = Math.min(Thresholds.QUORUM, count - Thresholds.MAX_HOSTILE);
    if (count < Thresholds.QUORUM) {
      return 0;
    }
    long highestNanos = TimeUnit.MILLISECONDS.toNanos(sortedMillis[count - 1]);
    return Math.max(
        TimeUnit.MILLISECONDS.toNanos(sortedMillis[rank - 1]),
        Math.min(highestNanos, queueingNanos));
  }
}
