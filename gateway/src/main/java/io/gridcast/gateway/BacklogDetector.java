package io.gridcast.gateway;

import java.util.concurrent.TimeUnit;

/**
 * Detects an outstation that has queued reports although its window is open. The time tags of
 * current reports advance with the local clock, and those from a queue at another rate. Only rates
 * are compared, since the outstation's clock may have any offset.
 */
final class BacklogDetector {
  /** Covers tags in whole seconds, and the time from a change to its frame. */
  static final long MAX_REPORT_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Steps recur within this time if the tags advance at under 0.6 or over 1.4 times real time. */
  private static final long MAX_STEP_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A queue is in order, so a lower tag is from another clock, or one that was set back. */
  private long maxTagMicros;

  /** The local clock minus the time tag, at the last step. */
  private long offsetNanos;

  private boolean wasLastStepForward;
  private long stepExpiryNanos = Long.MIN_VALUE;
  private long backlogEndNanos = Long.MIN_VALUE;

  /**
   * Takes a report's time tag. A step is a change of its offset by over {@link
   * #MAX_REPORT_DELAY_NANOS}. One step can also be a clock that was set, or a delayed frame.
   *
   * @param minStepCount how many steps in one direction show a backlog: 1, 2, or 0 to ignore them
   */
  void recordTimeTag(long tagMicros, long nowNanos, int minStepCount) {
    if (tagMicros <= maxTagMicros) {
      return;
    }
    long stepNanos = offsetNanos - (nowNanos - TimeUnit.MICROSECONDS.toNanos(tagMicros));
    boolean isFirstTag = maxTagMicros == 0;
    maxTagMicros = tagMicros;
    if (!isFirstTag && Math.abs(stepNanos) <= MAX_REPORT_DELAY_NANOS) {
      return;
    }
    offsetNanos -= stepNanos;
    if (isFirstTag || minStepCount == 0) {
      return;
    }
    boolean isRepeated = nowNanos < stepExpiryNanos && wasLastStepForward == stepNanos > 0;
    wasLastStepForward = stepNanos > 0;
    stepExpiryNanos = nowNanos + MAX_STEP_INTERVAL_NANOS;
    if (minStepCount == 1 || isRepeated || hasBacklog(nowNanos)) {
      backlogEndNanos = stepExpiryNanos;
    }
  }

  boolean hasBacklog(long nowNanos) {
    return nowNanos < backlogEndNanos;
  }
}
