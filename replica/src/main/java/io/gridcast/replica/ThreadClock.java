package io.gridcast.replica;

/** The scheduler's totals for the thread that runs a core. */
@FunctionalInterface
public interface ThreadClock {
  /** Returns how long the thread has been runnable without a CPU core. */
  long getWaitNanos();

  /** Returns how long the thread has run, or 0 if that is unknown. */
  default long getRunNanos() {
    return 0;
  }
}
