package io.gridcast.wormhole.core;

/**
 * Decides whether one slot's pending wipe must wait. After a restore, the log can be newer than the
 * directories, so the one that it assigns to a rebuild may hold the shard's only copy.
 */
final class WipeDeferral {
  private final HostContext context;

  /** The endpoint whose wipe this boot has deferred, or -1. */
  private int deferredEndpoint = -1;

  /** From this boot's first wipe on, the directories match the log. */
  private boolean hasWiped;

  WipeDeferral(HostContext context) {
    this.context = context;
  }

  /** Also true on a full disk. A launched successor has passed {@link #defersSuccessor}. */
  boolean defersErasure(ShardState shard, Occupant occupant) {
    return occupant.equals(shard.slots[context.host()].current)
        && mayHoldOnlyCopy(shard, occupant.endpoint);
  }

  /** A successor serves no peer, so its predecessor first reads its directory and is admitted. */
  boolean defersSuccessor(ShardState shard, Occupant occupant) {
    return occupant.equals(shard.slots[context.host()].successor)
        && occupant.lastBootId != context.bootId()
        && !shard.view.isMember(context.host())
        && mayHoldOnlyCopy(shard, occupant.endpoint);
  }

  /** Returns whether the launch of {@code occupant} wipes its directory, and records the answer. */
  boolean decideWipe(ShardState shard, Occupant occupant) {
    if (occupant.wipePending && defersErasure(shard, occupant)) {
      deferredEndpoint = occupant.endpoint;
      return false;
    }
    hasWiped |= occupant.wipePending;
    return occupant.wipePending;
  }

  boolean hasRunningQuorum(ShardState shard) {
    return shard.hasRunningQuorum(context.log()::getLastBootId);
  }

  private boolean mayHoldOnlyCopy(ShardState shard, int endpoint) {
    return !hasWiped
        && (deferredEndpoint < 0 || deferredEndpoint == endpoint)
        && !hasRunningQuorum(shard)
        && context.ports().hasDirectory(shard.id, endpoint);
  }
}
