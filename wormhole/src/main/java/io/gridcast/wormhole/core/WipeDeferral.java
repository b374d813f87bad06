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
  boolean defersErasure(ShardState shard, ReplicaInstance instance) {
    return instance.equals(shard.slots[context.host()].current)
        && mayHoldOnlyCopy(shard, instance.endpoint);
  }

  /** A successor serves no peer, so its predecessor first reads its directory and is admitted. */
  boolean defersSuccessor(ShardState shard, ReplicaInstance instance) {
    return instance.equals(shard.slots[context.host()].successor)
        && instance.lastBootId != context.bootId()
        && !shard.view.isMember(context.host())
        && mayHoldOnlyCopy(shard, instance.endpoint);
  }

  /** Returns whether the launch of {@code instance} wipes its directory, and records the answer. */
  boolean decideWipe(ShardState shard, ReplicaInstance instance) {
    if (instance.wipePending && defersErasure(shard, instance)) {
      deferredEndpoint = instance.endpoint;
      return false;
    }
    hasWiped |= instance.wipePending;
    return instance.wipePending;
  }

  boolean hasRunningQuorum(ShardState shard) {
    return shard.hasRunningQuorum(context.log()::getConnectionId);
  }

  private boolean mayHoldOnlyCopy(ShardState shard, int endpoint) {
    return !hasWiped
        && (deferredEndpoint < 0 || deferredEndpoint == endpoint)
        && !hasRunningQuorum(shard)
        && context.agent().hasDirectory(shard.id, endpoint);
  }
}
