package io.gridcast.simulator.runtime;

import java.util.ArrayList;
import java.util.List;

/**
 * When TCP resends the lost segments of one direction of a connection. As Linux does, it resends
 * 1.25 round trips after a later segment that arrives, or else after a round trip and 200 ms.
 */
final class LossRecovery {
  private static final long MIN_TIMEOUT_NANOS = 200 * Nanos.MILLISECOND;

  /** One segment. While it is lost, {@code sentAtNanos} is the time of its next transmission. */
  static final class Transmission {
    private final long firstSentAtNanos;
    private long sentAtNanos;

    private Transmission(long nowNanos) {
      firstSentAtNanos = nowNanos;
      sentAtNanos = nowNanos;
    }

    /** Returns by how much the losses so far have delayed it, at least. */
    long getDelayNanos() {
      return sentAtNanos - firstSentAtNanos;
    }
  }

  private final AccessLink link;
  private final Scheduler scheduler;
  private final Runnable changeListener;
  private final List<Transmission> lost = new ArrayList<>();
  private final Scheduler.Timer resendTimer;

  /** {@code changeListener} runs when a delay has become shorter. */
  LossRecovery(AccessLink link, Scheduler scheduler, Runnable changeListener) {
    this.link = link;
    this.scheduler = scheduler;
    this.changeListener = changeListener;
    resendTimer = scheduler.createTimer(this::resendSegments);
  }

  Transmission sendSegment() {
    Transmission segment = new Transmission(scheduler.getNowNanos());
    transmitSegment(segment);
    return segment;
  }

  private void transmitSegment(Transmission segment) {
    long nowNanos = scheduler.getNowNanos();
    if (link.isPacketLost(nowNanos)) {
      segment.sentAtNanos = nowNanos + link.getRoundTripNanos() + MIN_TIMEOUT_NANOS;
      lost.add(segment);
    } else if (!lost.isEmpty() && !link.isPacketLost(nowNanos + link.getRoundTripNanos() / 2)) {
      long resendNanos = nowNanos + link.getRoundTripNanos() * 5 / 4; // Its SACK has returned.
      lost.forEach(earlier -> earlier.sentAtNanos = Math.min(earlier.sentAtNanos, resendNanos));
      changeListener.run();
    }
    scheduleResend();
  }

  private void resendSegments() {
    List<Transmission> due =
        lost.stream().filter(segment -> segment.sentAtNanos <= scheduler.getNowNanos()).toList();
    lost.removeAll(due);
    due.forEach(this::transmitSegment);
    scheduleResend();
  }

  private void scheduleResend() {
    lost.stream()
        .mapToLong(segment -> segment.sentAtNanos)
        .min()
        .ifPresent(resendTimer::scheduleAt);
  }
}
