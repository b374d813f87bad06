package io.gridcast.gateway;

/**
 * The time of a connection without its backlogs, in which unacknowledged frames may have kept the
 * outstation from sending. Timeouts for buffered reports count on it.
 */
final class BacklogClock {
  private long elapsedNanos;
  private long polledAtNanos;
  private boolean isRunning;

  /** {@code hasBacklog} holds until the next call. */
  void advanceTime(long nowNanos, boolean hasBacklog) {
    elapsedNanos += isRunning ? nowNanos - polledAtNanos : 0;
    polledAtNanos = nowNanos;
    isRunning = !hasBacklog;
  }

  long getNanos() {
    return elapsedNanos;
  }
}
