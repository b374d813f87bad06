package io.gridcast.replica.rounds;

import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/**
 * The time during which the replica has been running. A frozen process or machine also freezes its
 * worker, so that time must not count against a call.
 */
final class RunningClock {
  /** The group is polled this often while a timer runs. */
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final long MAX_STEP_NANOS = 3 * POLL_INTERVAL_NANOS;

  private final LongConsumer pollScheduler;
  private long pollNanos;
  private long runningNanos;

  RunningClock(LongConsumer pollScheduler, long nowNanos) {
    this.pollScheduler = pollScheduler;
    pollNanos = nowNanos;
  }

  void advanceTo(long nowNanos) {
    runningNanos += Math.max(0, Math.min(nowNanos - pollNanos, MAX_STEP_NANOS));
    pollNanos = nowNanos;
  }

  /** Returns the running time as of the last poll. */
  long getNanos() {
    return runningNanos;
  }

  /**
   * Returns whether the running time has reached {@code deadlineNanos}, or else schedules a poll.
   */
  boolean isDue(long deadlineNanos) {
    if (deadlineNanos > runningNanos) {
      pollBy(deadlineNanos);
    }
    return deadlineNanos <= runningNanos;
  }

  void requestPoll() {
    pollScheduler.accept(pollNanos);
  }

  void pollBy(long deadlineNanos) {
    pollScheduler.accept(pollNanos + Math.min(deadlineNanos - runningNanos, POLL_INTERVAL_NANOS));
  }
}
