package io.gridcast.client.internal.link;

import io.gridcast.protocol.ReplicaFrame;
import io.gridcast.wormhole.api.Thresholds;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * Measures the time that the bytes of one request and its replies take. A ping precedes the request
 * to each member, and each member reports how long it has held the request. So neither the distance
 * nor the cell's delay counts as a thin link. See journal/flow-control.md.
 */
public final class LinkProbe {
  /** Seven copies of it cost the thinnest link about as much as the pings and the replies. */
  private static final int MAX_COPIED_BYTES = 384;

  private static final long MIN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(60);
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final LinkEstimate estimate;
  private final long[] transitNanos = new long[Thresholds.SLOT_COUNT];
  private long intervalNanos = MIN_INTERVAL_NANOS;
  private long finishedAtNanos = Long.MIN_VALUE;

  // The running measurement.
  private boolean isRunning;
  private long requestId;
  private int requestBytes;
  private long sentAtNanos;
  private long roundTripNanos;
  private int pongMask;
  private int feedbackMask;

  public LinkProbe(LinkEstimate estimate) {
    this.estimate = estimate;
  }

  /** Starts a measurement if one is due. The request must then go to all members, behind a ping. */
  public boolean tryStart(long id, int frameBytes, int recipientCount, long nowNanos) {
    long dueNanos =
        isRunning
            ? sentAtNanos + TIMEOUT_NANOS
            : finishedAtNanos + (estimate.isDoubtful() ? MIN_INTERVAL_NANOS : intervalNanos);
    if (nowNanos < dueNanos
        || !estimate.allowsMeasurement()
        || (recipientCount < Thresholds.SLOT_COUNT && frameBytes > MAX_COPIED_BYTES)) {
      return false;
    }
    isRunning = true;
    requestId = id;
    requestBytes = frameBytes;
    sentAtNanos = nowNanos;
    pongMask = 0;
    feedbackMask = 0;
    Arrays.fill(transitNanos, Long.MAX_VALUE);
    return true;
  }

  /** Hostile members can move the third pong only among those of correct ones. */
  public void addPong(int slot, ReplicaFrame.Pong pong, long nowNanos) {
    if (isRunning
        && pong.requestId() == requestId
        && Integer.bitCount(pongMask) < Thresholds.MATCHING_COPIES) {
      pongMask |= 1 << slot;
      roundTripNanos = nowNanos - sentAtNanos;
    }
  }

  /**
   * Ends the measurement with the fourth feedback, and with the third shortest of those transits.
   * That is a correct member's, or shorter than one.
   */
  public void addFeedback(int slot, ReplicaFrame.Feedback feedback, long nowNanos) {
    if (!isRunning || feedback.requestId() != requestId || Slots.contains(feedbackMask, slot)) {
      return;
    }
    feedbackMask |= 1 << slot;
    transitNanos[slot] =
        nowNanos - sentAtNanos - TimeUnit.MICROSECONDS.toNanos(feedback.holdMicros());
    if (Integer.bitCount(feedbackMask) < Thresholds.QUORUM
        || Integer.bitCount(pongMask) < Thresholds.MATCHING_COPIES) {
      return;
    }
    long[] sortedNanos = transitNanos.clone();
    Arrays.sort(sortedNanos);
    long transit = Math.max(0, sortedNanos[Thresholds.MATCHING_COPIES - 1]);
    boolean wasThin = estimate.isThin();
    estimate.addMeasurement(
        requestBytes, roundTripNanos, transit, nowNanos - sentAtNanos - transit, nowNanos);
    intervalNanos =
        estimate.isThin() == wasThin && finishedAtNanos != Long.MIN_VALUE
            ? Math.min(MAX_INTERVAL_NANOS, 2 * intervalNanos)
            : MIN_INTERVAL_NANOS;
    isRunning = false;
    finishedAtNanos = nowNanos;
  }
}
