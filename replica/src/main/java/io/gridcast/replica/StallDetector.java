package io.gridcast.replica;

import io.gridcast.protocol.Limits;
import java.util.concurrent.TimeUnit;

/**
 * Finds the last period in which this replica did not run and its shard committed nothing. The
 * requests that it reads directly afterwards have waited in their sockets.
 */
public final class StallDetector {
  /** Covers the votes in flight at a pause's start, and the error of the agreed time's estimate. */
  private static final long MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** The time that reading all links takes after a pause. */
  private static final long READ_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private long pollNanos;
  private long pollMicros;
  private long deadlineNanos = Long.MAX_VALUE;

  private boolean hasStall;
  private long startNanos;
  private long startMicros;
  private long endNanos;

  /** {@code agreedMicros} is the estimate of the agreed time at {@code nowNanos}. */
  void finishPoll(long nowNanos, long agreedMicros, long nextPollNanos) {
    pollNanos = nowNanos;
    pollMicros = agreedMicros;
    deadlineNanos = Math.max(nowNanos, nextPollNanos);
  }

  void detectPause(long nowNanos) {
    if (deadlineNanos < nowNanos - Limits.DEADLINE_NANOS) {
      hasStall = true;
      startNanos = pollNanos;
      startMicros = pollMicros;
      endNanos = nowNanos;
      deadlineNanos = Long.MAX_VALUE;
    }
  }

  /** A batch that committed during the pause shows that the other members served the clients. */
  public void recordBatch(long timestampMicros, long nowNanos) {
    detectPause(nowNanos);
    if (hasStall) {
      long offsetNanos = TimeUnit.MICROSECONDS.toNanos(timestampMicros - startMicros);
      hasStall = offsetNanos < MARGIN_NANOS || offsetNanos > endNanos - startNanos - MARGIN_NANOS;
    }
  }

  boolean hasStallSince(long sinceNanos) {
    return hasStall && endNanos > sinceNanos;
  }

  /** Returns since when a request that was read at {@code arrivalNanos} may have waited. */
  long getWaitStartNanos(long arrivalNanos) {
    return hasStall && arrivalNanos > startNanos && arrivalNanos <= endNanos + READ_NANOS
        ? startNanos
        : arrivalNanos;
  }
}
