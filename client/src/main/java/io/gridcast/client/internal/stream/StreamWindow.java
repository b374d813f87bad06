package io.gridcast.client.internal.stream;

import io.gridcast.client.internal.link.LinkEstimate;
import io.gridcast.protocol.ClientFrame;
import io.gridcast.protocol.Event;
import io.gridcast.wormhole.api.Thresholds;
import java.util.concurrent.TimeUnit;

/**
 * The bytes of events that the members may send past a subscriber's stated position: about 2 s of
 * its link, so that a backlog delays no lease or reply for longer.
 */
final class StreamWindow {
  /** Half a window is consumed between two statements. */
  private static final long STATEMENT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final int REQUEST_WINDOWS = 4;
  private static final long MAX_GROWTH_FACTOR = 8;

  /** About 4 s at 256 kbit/s, which a lease outlasts. */
  private static final int MAX_UNMEASURED_EVENT_COUNT = 128;

  private static final int SLOW_START_BYTES = 64 * 1024;
  private static final long SLOW_START_GROWTH_FACTOR = 2;

  /** A link that carries this in 2 s takes no longer for the members' limit on events. */
  private static final int FAST_LINK_BYTES = 1 << 20;

  private final LinkEstimate estimate;

  /**
   * Small requests may pass within a shaper's burst, so in a slow start only the events' rate
   * counts.
   */
  private boolean isInSlowStart;

  private int windowBytes;
  private long consumedBytes;
  private long priorMeasuredBytes = Long.MAX_VALUE;
  private long statedAtNanos;

  /** {@code backlogCount} is the number of events that the members can send at once. */
  StreamWindow(LinkEstimate estimate, long backlogCount, long nowNanos) {
    this.estimate = estimate;
    isInSlowStart = backlogCount > MAX_UNMEASURED_EVENT_COUNT;
    statedAtNanos = nowNanos;
    resizeWindow(0);
  }

  int getBytes() {
    return windowBytes;
  }

  void consumeEvent(Event event) {
    consumedBytes += ClientFrame.Subscribe.getCostBytes(event);
  }

  boolean isHalfConsumed() {
    return consumedBytes >= windowBytes / 2;
  }

  /** Follows the rate of the events themselves, since a subscriber may send no requests. */
  void recordStatement(boolean isReceiving, long nowNanos) {
    long measuredBytes =
        2 * consumedBytes * STATEMENT_INTERVAL_NANOS / Math.max(1, nowNanos - statedAtNanos);
    // An event counts at its third copy, so one interval may have carried only 1 of its 7 copies.
    long provenBytes =
        Math.max(
            Math.min(measuredBytes, priorMeasuredBytes), measuredBytes / Thresholds.SLOT_COUNT);
    isInSlowStart &= provenBytes < FAST_LINK_BYTES || windowBytes < 4 * SLOW_START_BYTES;
    long growthFactor = isInSlowStart ? SLOW_START_GROWTH_FACTOR : MAX_GROWTH_FACTOR;
    resizeWindow(Math.min(provenBytes, growthFactor * windowBytes));
    priorMeasuredBytes = measuredBytes;
    // The time of an event that is still in transfer counts from an earlier statement.
    statedAtNanos = consumedBytes == 0 && isReceiving ? statedAtNanos : nowNanos;
    consumedBytes = 0;
  }

  /** Returns the least size after the next statement. */
  long getMinBytes() {
    long minBytes = REQUEST_WINDOWS * estimate.getSafeWindowBytes();
    return isInSlowStart ? Math.min(minBytes, SLOW_START_BYTES) : minBytes;
  }

  private void resizeWindow(long measuredBytes) {
    windowBytes = (int) Math.min(Integer.MAX_VALUE, Math.max(getMinBytes(), measuredBytes));
  }
}
