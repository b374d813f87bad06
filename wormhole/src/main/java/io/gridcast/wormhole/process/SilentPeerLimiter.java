package io.gridcast.wormhole.process;

import io.gridcast.base.TokenBucket;
import io.gridcast.wormhole.api.Thresholds;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * Limits the frames for hosts that have gone silent. Linux queues the datagrams for an address that
 * ARP cannot resolve for 3 s, and charges them to the sending socket, whose buffer all peers share.
 */
final class SilentPeerLimiter {
  /** Shorter than the 8 s that a neighbour entry stays usable after its host has failed. */
  private static final long SILENCE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** At 2,304 bytes of kernel memory a frame, 3 hosts then hold under 60% of a default buffer. */
  private static final int FRAMES_PER_SECOND = 10;

  private static final int FRAME_BURST = 4;

  private final long[] heardAtNanos = new long[Thresholds.SLOT_COUNT];
  private final TokenBucket[] budgets = new TokenBucket[Thresholds.SLOT_COUNT];

  SilentPeerLimiter(long nowNanos) {
    Arrays.fill(heardAtNanos, nowNanos - SILENCE_NANOS);
    Arrays.setAll(budgets, host -> new TokenBucket(FRAMES_PER_SECOND, FRAME_BURST, nowNanos));
  }

  void recordDatagram(int host, long nowNanos) {
    heardAtNanos[host] = nowNanos;
  }

  boolean tryAdmitFrame(int host, long nowNanos) {
    return nowNanos - heardAtNanos[host] < SILENCE_NANOS || budgets[host].tryTake(1, nowNanos);
  }
}
