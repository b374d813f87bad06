package io.gridcast.replica.transfer;

import java.util.concurrent.TimeUnit;

/**
 * How many requests one source may have unanswered. The window shrinks while responses take longer
 * than they did on an empty path: a queue at the joiner's link would delay all of its host's
 * groups. It never falls below one request, so other traffic cannot starve a restore.
 */
final class RequestWindow {
  private static final long MAX_QUEUEING_NANOS = TimeUnit.MILLISECONDS.toNanos(8);

  private long minLatencyNanos = Long.MAX_VALUE;
  private long smoothedLatencyNanos;

  /** It starts at one, so that a silent source holds up only one request. */
  private int size = 1;

  int getSize() {
    return size;
  }

  long getSmoothedLatencyNanos() {
    return smoothedLatencyNanos;
  }

  void recordResponse(long latencyNanos) {
    smoothedLatencyNanos += (latencyNanos - smoothedLatencyNanos) / 4;
    minLatencyNanos = Math.min(minLatencyNanos, latencyNanos);
    int change = latencyNanos - minLatencyNanos > MAX_QUEUEING_NANOS ? -1 : 1;
    size = Math.max(1, Math.min(NodeRequest.WINDOW, size + change));
  }
}
