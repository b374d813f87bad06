package io.gridcast.protocol.transport;

/** Divides the time of an event loop's thread into rounds and waits. */
final class RoundClock {
  /** A selection that returns within this time has found its events, and not slept for them. */
  private static final long MAX_POLL_NANOS = 100_000;

  private boolean isWaiting = true;
  private long waitStartNanos = Long.MIN_VALUE / 2;
  private long roundStartNanos;
  private long arrivalNanos;
  private volatile long busyNanos;

  boolean isWaiting() {
    return isWaiting;
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the loop's thread writes it.
  void startWait(long nowNanos) {
    if (!isWaiting) {
      isWaiting = true;
      waitStartNanos = nowNanos;
      busyNanos += nowNanos - roundStartNanos;
    }
  }

  void finishWait(long nowNanos) {
    if (isWaiting) {
      isWaiting = false;
      arrivalNanos = nowNanos - waitStartNanos < MAX_POLL_NANOS ? roundStartNanos : nowNanos;
      roundStartNanos = nowNanos;
    }
  }

  /** Ends the last round of a thread, so that the next one does not count the time in between. */
  void stop(long nowNanos) {
    startWait(nowNanos);
    waitStartNanos = Long.MIN_VALUE / 2;
  }

  long getRoundStartNanos() {
    return roundStartNanos;
  }

  /** Returns since when this round's input may have waited for the thread. */
  long getArrivalNanos() {
    return arrivalNanos;
  }

  /** Returns the elapsed time of all finished rounds. Thread-safe. */
  long getBusyNanos() {
    return busyNanos;
  }
}
