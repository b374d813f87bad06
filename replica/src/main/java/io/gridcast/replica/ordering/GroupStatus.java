package io.gridcast.replica.ordering;

import io.gridcast.protocol.SignedRequest;
import io.gridcast.replica.execution.session.Sessions;

/** What the ordering reads of one group of its shard. */
public interface GroupStatus {
  int getGroup();

  Sessions getSessions();

  /** Returns which of the group's requests may get a vote now. It is called for each request. */
  Backpressure getBackpressure();

  /** Returns when the group's oldest unapplied entry arrived, or {@code Long.MAX_VALUE}. */
  long getBacklogStartNanos();

  /** Returns the age of the oldest unapplied entry if that waits only for the thread, or else 0. */
  default long getRunnableBacklogNanos(long nowNanos) {
    return 0;
  }

  /** Returns whether the group's unsaved writes have made a checkpoint due. */
  default boolean hasLargeMemtable() {
    return false;
  }

  /** Takes a request that its client's budget has admitted, and that will probably commit. */
  default void handleAdmitted(SignedRequest signed, long nowNanos) {}

  /** Takes a request that is dropped for its age, without a reply. Its client may repeat it. */
  default void recordDroppedRequest(SignedRequest signed, long arrivalNanos, long nowNanos) {}
}
