package io.gridcast.storage.transfer;

import java.util.concurrent.TimeUnit;

/**
 * How many requests one source may have unanswered. The window shrinks while responses take longer
 * than they do on an empty path: a queue at the joiner's link would delay all of its host's groups.
 * It never falls below one request, so other traffic cannot starve a restore.
 *
 * <p>Between busy hosts the usual response takes several times as long as the fastest. So all
 * windows of a host periodically drop to one request, at the same time, and measure the usual one.
 */
final class RequestWindow {
  /** The unanswered requests that one link may have. */
  static final int MAX_SIZE = 8;

  /** The limit is otherwise half the base latency, since jitter grows with that. */
  private static final long MIN_QUEUEING_LIMIT_NANOS = TimeUnit.MILLISECONDS.toNanos(8);

  private static final long CALIBRATION_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long CALIBRATION_NANOS = TimeUnit.MILLISECONDS.toNanos(160);

  /** The start of a calibration, in which earlier requests leave the queue. */
  private static final long DRAIN_NANOS = TimeUnit.MILLISECONDS.toNanos(60);

  /** The latency without a queue. Until the first calibration it is the lowest one. */
  private long baseLatencyNanos = Long.MAX_VALUE;

  private boolean isCalibrated;
  private long smoothedLatencyNanos;
  private int delayedCount;

  /** It starts at one, so that a silent source holds up only one request. */
  private int size = 1;

  int getSize(long nowNanos) {
    return getPhaseNanos(nowNanos) < CALIBRATION_NANOS ? 1 : size;
  }

  long getSmoothedLatencyNanos() {
    return smoothedLatencyNanos;
  }

  /** A queue delays every response of a window. A wait for a core or a disk delays only some. */
  void recordResponse(long sentNanos, long nowNanos) {
    long latencyNanos = nowNanos - sentNanos;
    boolean isFirst = baseLatencyNanos == Long.MAX_VALUE;
    smoothedLatencyNanos += (latencyNanos - smoothedLatencyNanos) / (isFirst ? 1 : 4);
    if (!isCalibrated) {
      baseLatencyNanos = Math.min(baseLatencyNanos, latencyNanos);
    }
    long phaseNanos = getPhaseNanos(sentNanos);
    if (phaseNanos >= DRAIN_NANOS && phaseNanos < CALIBRATION_NANOS && !isFirst) {
      isCalibrated = true;
      baseLatencyNanos += (latencyNanos - baseLatencyNanos) / 2;
    } else if (latencyNanos - baseLatencyNanos
        <= Math.max(MIN_QUEUEING_LIMIT_NANOS, baseLatencyNanos / 2)) {
      delayedCount = 0;
      size = Math.min(MAX_SIZE, size + 1);
    } else if (++delayedCount >= size) {
      size = Math.max(1, size - 1);
    }
  }

  /** Records a response that lacks its piece. It is quick, but must not attract more requests. */
  void recordRefusal() {
    size = 1;
  }

  private static long getPhaseNanos(long timeNanos) {
    return Math.floorMod(timeNanos + CALIBRATION_NANOS, CALIBRATION_INTERVAL_NANOS);
  }
}
