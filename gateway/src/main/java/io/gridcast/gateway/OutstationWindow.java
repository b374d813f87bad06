package io.gridcast.gateway;

import io.gridcast.gateway.iec104.LinkLayer;
import java.util.concurrent.TimeUnit;

/**
 * Tells whether unacknowledged frames may be blocking the outstation. IEC 104 does not transmit its
 * k, so this relies only on the most unacknowledged frames that it has sent on this connection.
 */
final class OutstationWindow {
  /** How long a probe withholds acknowledgements. Sparser traffic lets heartbeats pass anyway. */
  private static final long PROBE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A probe stalls an outstation that is really blocked, so those without a gain back off. */
  private static final long MAX_PROBE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(16);

  private final LinkLayer link;
  private final int receiveWindow;
  private long minSize = 1;
  private long probeEndNanos = Long.MIN_VALUE;
  private long probeDelayNanos = PROBE_NANOS;

  OutstationWindow(LinkLayer link, int receiveWindow) {
    this.link = link;
    this.receiveWindow = receiveWindow;
  }

  /** Returns a lower bound of the outstation's k. */
  long getMinSize() {
    return minSize;
  }

  /**
   * Returns the unacknowledged frames that count as full. A third of k is left for those in
   * transit.
   */
  long getFullCount() {
    return Math.min(receiveWindow, (2 * minSize + 2) / 3);
  }

  /**
   * Call it after receiving frames and before acknowledging any. Returns whether the window may be
   * full.
   */
  boolean pollFull() {
    long unacknowledgedCount = link.getReceivedCount() - link.getAcknowledgedCount();
    if (unacknowledgedCount > minSize) {
      minSize = unacknowledgedCount;
      probeDelayNanos = PROBE_NANOS;
    }
    return unacknowledgedCount >= getFullCount();
  }

  /**
   * Lets unacknowledged frames accumulate for a moment, if that can prove a useful larger window.
   */
  void requestProbe(long nowNanos) {
    if (getFullCount() < receiveWindow && nowNanos - probeDelayNanos >= probeEndNanos) {
      probeEndNanos = nowNanos + PROBE_NANOS;
      probeDelayNanos = Math.min(2 * probeDelayNanos, MAX_PROBE_DELAY_NANOS);
    }
  }

  boolean isProbing(long nowNanos) {
    return nowNanos < probeEndNanos && getFullCount() < receiveWindow;
  }
}
