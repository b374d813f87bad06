package io.gridcast.replica.execution.verified;

import org.jspecify.annotations.Nullable;

/**
 * The ordering thread's connection to one {@link WorkerSession}. No method blocks, or calls the
 * listener.
 */
public interface Worker {
  /** The limit in both directions. It holds the effects of the largest round. */
  int MAX_MESSAGE_BYTES = 10 << 20;

  /** Receives a worker's events, on the ordering thread. */
  interface Listener {
    /**
     * Returns the answer for which the worker waits, or null if it waits for none. After a null
     * result the core must be polled.
     */
    byte @Nullable [] onMessage(byte[] message);

    /**
     * The worker has ended, or could not start. The core must be polled afterwards.
     *
     * @param cause one word of at most 8 lowercase letters, for the alarm
     */
    void onExit(String cause);
  }

  void send(byte[] message);

  /** Returns true for a worker that was loaded before its start, and so reports no readiness. */
  default boolean isPreloaded() {
    return false;
  }

  /** Like {@link #close}, for an idle and intact worker, which another group may then use. */
  default void release() {
    close();
  }

  /** Ends the worker, if it still runs. The listener gets no further event. */
  void close();
}
