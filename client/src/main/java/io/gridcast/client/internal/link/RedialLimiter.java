package io.gridcast.client.internal.link;

import io.gridcast.base.TokenBucket;
import io.gridcast.wormhole.api.VerificationKey;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Paces the dials that follow a slow failure, for all clients that share a link. Handshakes that
 * time out together on a thin link would otherwise be repeated together, and keep it full. A dial
 * that ends quickly shows that the link has room, and earns further ones. The hosts take turns, so
 * that the many links to an unreachable one do not starve another's. It is thread-safe.
 */
public final class RedialLimiter {
  /** A dial that takes longer has waited in a queue, or for an unreachable host. */
  static final long QUICK_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A handshake and its lease take 3.5 KB, so this uses two thirds of 64 kbit/s. */
  private static final double DIALS_PER_SECOND = 1.5;

  private static final int BURST_DIALS = 7;
  private static final int CREDITS_PER_QUICK_HANDSHAKE = 4;

  /** Well within the handshake's timeout. A credit also lasts this long. */
  private static final long TIMELY_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A waiting link asks several times within this. */
  private static final long WAITING_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final class HostState {
    long askedAtNanos;
    long nextTurnNanos = Long.MIN_VALUE;
    int creditCount;
  }

  private final Map<VerificationKey, HostState> waitingHosts = new HashMap<>();
  private final TokenBucket dials;
  private long creditCount;
  private long creditExpiryNanos = Long.MIN_VALUE;

  public RedialLimiter(long nowNanos) {
    dials = new TokenBucket(DIALS_PER_SECOND, BURST_DIALS, nowNanos);
  }

  /** {@code hostKey} is that of the dialed host's wormhole. */
  synchronized boolean tryStartDial(VerificationKey hostKey, long nowNanos) {
    HostState host = waitingHosts.computeIfAbsent(hostKey, unused -> new HostState());
    host.askedAtNanos = nowNanos;
    if (host.creditCount > 0 && nowNanos < creditExpiryNanos) {
      host.creditCount--;
      return true;
    }
    if (creditCount > 0 && nowNanos < creditExpiryNanos) {
      creditCount--;
      return true;
    }
    if (nowNanos < host.nextTurnNanos || !dials.tryTake(1, nowNanos)) {
      return false;
    }
    waitingHosts.values().removeIf(other -> nowNanos - other.askedAtNanos > WAITING_NANOS);
    host.nextTurnNanos = nowNanos + (long) ((waitingHosts.size() - 1) * 1e9 / DIALS_PER_SECOND);
    host.creditCount = 0;
    return true;
  }

  /** Records the end of a dial that {@link #tryStartDial} allowed. */
  synchronized void recordDial(
      VerificationKey hostKey, boolean isOpen, long durationNanos, long nowNanos) {
    HostState host = waitingHosts.get(hostKey);
    if (host != null && isOpen && durationNanos < QUICK_NANOS) {
      host.creditCount += CREDITS_PER_QUICK_HANDSHAKE;
    }
    if (durationNanos < (isOpen ? TIMELY_NANOS : QUICK_NANOS)) {
      creditCount = nowNanos < creditExpiryNanos ? creditCount : 0;
      creditCount += isOpen && durationNanos < QUICK_NANOS ? CREDITS_PER_QUICK_HANDSHAKE : 1;
      creditExpiryNanos = nowNanos + TIMELY_NANOS;
    }
  }
}
