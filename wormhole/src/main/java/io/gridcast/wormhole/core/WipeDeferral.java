package io.gridcast.wormhole.core;

/**
 * Decides whether one slot's pending wipe must wait. After a restore, the log can be newer than the
 * directories, so the one that it assigns to a rebuild may hold the group's only copy.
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
  boolean defersErasure(GroupState group, Occupant occupant) {
    return occupant.equals(group.slots[context.host()].current)
        && mayHoldOnlyCopy(group, occupant.endpoint);
  }

  /** A successor serves no peer, so its predecessor first reads its directory and is admitted. */
  boolean defersSuccessor(GroupState group, Occupant occupant) {
    return occupant.equals(group.slots[context.host()].successor)
        && occupant.lastBootId != context.bootId()
        && !group.view.isMember(context.host())
        && mayHoldOnlyCopy(group, occupant.endpoint);
  }

  /** Returns whether the launch of {@code occupant} wipes its directory, and records the answer. */
  boolean decideWipe(GroupState group, Occupant occupant) {
    if (occupant.wipePending && defersErasure(group, occupant)) {
      deferredEndpoint = occupant.endpoint;
      return false;
    }
    hasWiped |= occupant.wipePending;
    return occupant.wipePending;
  }

  boolean hasRunningQuorum(GroupState group) {
    return group.hasRunningQuorum(context.getLastBootId());
  }

  private boolean mayHoldOnlyCopy(GroupState group, int endpoint) {
    return !hasWiped
        && (deferredEndpoint < 0 || deferredEndpoint == endpoint)
        && !hasRunningQuorum(group)
        && context.ports().hasDirectory(group.id, endpoint);
  }
}
