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
  private int delayedCount;

  /** It starts at one, so that a silent source holds up only one request. */
  private int size = 1;

  int getSize() {
    return size;
  }

  long getSmoothedLatencyNanos() {
    return smoothedLatencyNanos;
  }

  /** A queue delays every response of a window. A wait for a core or a disk delays only some. */
  void recordResponse(long latencyNanos) {
    boolean isFirst = minLatencyNanos == Long.MAX_VALUE;
    smoothedLatencyNanos += (latencyNanos - smoothedLatencyNanos) / (isFirst ? 1 : 4);
    minLatencyNanos = Math.min(minLatencyNanos, latencyNanos);
    if (latencyNanos - minLatencyNanos <= MAX_QUEUEING_NANOS) {
      delayedCount = 0;
      size = Math.min(NodeRequest.WINDOW, size + 1);
    } else if (++delayedCount >= size) {
      size = Math.max(1, size - 1);
    }
  }

  /** Records a response that lacks nodes. It is quick, but must not attract more requests. */
  void recordRefusal() {
    size = 1;
  }
}
