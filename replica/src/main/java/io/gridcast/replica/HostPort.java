package io.gridcast.replica;

import io.gridcast.protocol.RosterUpdate;
import java.util.List;

/** What a replica exchanges with its host beside the wormhole, which knows nothing of groups. */
public interface HostPort {
  /** A host without rosters, which reads nothing. */
  HostPort NONE = new HostPort() {};

  /** Returns the host's roster updates if they have changed since the last call, or none. */
  default List<RosterUpdate> readRosterUpdates(int group) {
    return List.of();
  }

  /** Offers the host an update that {@code group} has applied. */
  default void exportRosterUpdate(int group, RosterUpdate update) {}

  /** Offers the host the counters of all groups. It never waits for the disk. */
  default void exportCounters(List<GroupCounters> counters) {}
}
