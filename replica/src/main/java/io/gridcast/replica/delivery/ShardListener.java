package io.gridcast.replica.delivery;

import io.gridcast.protocol.Placement;

/** Receives the changes of a shard that its log has decided. */
public interface ShardListener {
  /** Takes a committed checkpoint whose root this replica has computed too. */
  void onCheckpointVerified(long index);

  /** The store has a new group, whose queue must be added to the {@link ApplyScheduler}. */
  void onGroupAdded(int group);

  /** The restored shard has no group until a placement commits, even if that is the first one. */
  void onPlacementRequired();

  void onPlacementCommitted(Placement placement);
}
