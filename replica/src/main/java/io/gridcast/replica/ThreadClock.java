package io.gridcast.replica;

/** The totals of the thread that runs a core. */
@FunctionalInterface
public interface ThreadClock {
  /** Returns how long the thread has been runnable without a CPU core. */
  long getWaitNanos();

  /** Returns how long the thread has run, or 0 if that is unknown. */
  default long getRunNanos() {
    return 0;
  }

  /** Returns the elapsed time outside the thread's waits for events, or 0 if that is unknown. */
  default long getBusyNanos() {
    return 0;
  }
}
