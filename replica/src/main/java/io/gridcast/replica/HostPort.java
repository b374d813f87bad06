package io.gridcast.replica;

import io.gridcast.protocol.Placement;
import io.gridcast.protocol.RosterUpdate;
import java.util.List;
import org.jspecify.annotations.Nullable;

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

  /** Returns the host's placement if it has changed since the last call. */
  default @Nullable Placement readPlacement() {
    return null;
  }

  /** Offers the host a newer placement, whose addresses later connections must use. */
  default void exportPlacement(Placement placement) {}

  /** Adds a line to the replica's log. The caller limits the rate. */
  default void logWarning(String line) {}

  /** Offers the host the counters of all groups. It never waits for the disk. */
  default void exportCounters(List<GroupCounters> counters) {}
}
