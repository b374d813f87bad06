package io.gridcast.replica.rounds;

import io.gridcast.replica.ReplicaContext;
import java.util.concurrent.TimeUnit;

/**
 * Tells a mismatch from an outage of the cell log, during which equal results do not commit either.
 * After that outage, the timeout votes of 2 correct and 2 hostile members could commit first.
 */
final class CommitProbe {
  /** The two sum to less than a call's timeout, so a mismatch is rejected no later. */
  private static final long PROBE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(750);

  private static final long COMMIT_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long NOT_SET = Long.MAX_VALUE;

  private final ReplicaContext context;
  private final RunningClock clock;

  /** In the time of the replica's ports, as a lease is. */
  private long requestNanos = NOT_SET;

  private long deadlineNanos = NOT_SET;

  CommitProbe(ReplicaContext context, RunningClock clock) {
    this.context = context;
    this.clock = clock;
  }

  void resetProbe() {
    requestNanos = NOT_SET;
    deadlineNanos = NOT_SET;
  }

  /**
   * Returns whether the members' results have had time to commit since the cell log has proved that
   * it commits. {@code timerStartNanos} is in running time.
   */
  boolean isResultOverdue(long timerStartNanos, long nowNanos) {
    if (requestNanos == NOT_SET) {
      if (!clock.isDue(timerStartNanos + PROBE_DELAY_NANOS)) {
        return false;
      }
      requestNanos = nowNanos;
      context.requestLease(nowNanos);
    }
    if (deadlineNanos == NOT_SET && context.isLeaseConfirmedSince(requestNanos)) {
      deadlineNanos = clock.getNanos() + COMMIT_WAIT_NANOS;
    }
    return clock.isDue(deadlineNanos);
  }
}
