package io.gridcast.replica.ordering;

import io.gridcast.replica.execution.Sessions;

/** What the ordering reads of one group of its shard. */
public interface GroupStatus {
  int getGroup();

  Sessions getSessions();

  /** Returns which of the group's requests may get a vote now. It is called for each request. */
  Backpressure getBackpressure();

  /** Returns when the group's oldest unapplied entry arrived, or {@code Long.MAX_VALUE}. */
  long getBacklogStartNanos();
}
