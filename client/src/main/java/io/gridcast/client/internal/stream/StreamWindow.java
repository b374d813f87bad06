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

  private final LinkEstimate estimate;
  private int windowBytes;
  private long consumedBytes;
  private long priorMeasuredBytes = Long.MAX_VALUE;
  private long statedAtNanos;

  StreamWindow(LinkEstimate estimate) {
    this.estimate = estimate;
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
    // An event counts at its third copy, so one interval may leave 4 of 7 copies to the next.
    long provenBytes =
        Math.max(
            Math.min(measuredBytes, priorMeasuredBytes),
            measuredBytes * Thresholds.MATCHING_COPIES / Thresholds.SLOT_COUNT);
    resizeWindow(Math.min(provenBytes, MAX_GROWTH_FACTOR * windowBytes));
    priorMeasuredBytes = measuredBytes;
    // The time of an event that is still in transfer counts from an earlier statement.
    statedAtNanos = consumedBytes == 0 && isReceiving ? statedAtNanos : nowNanos;
    consumedBytes = 0;
  }

  private void resizeWindow(long measuredBytes) {
    long minBytes = REQUEST_WINDOWS * estimate.getSafeWindowBytes();
    windowBytes = (int) Math.min(Integer.MAX_VALUE, Math.max(minBytes, measuredBytes));
  }
}
