package io.gridcast.grid.client;

import io.gridcast.grid.message.PointFilter;
import io.gridcast.protocol.StreamId;
import java.util.Set;

/**
 * What a {@link FleetClient} follows.
 *
 * @param stream {@code GROUP} for all changes, {@code ROLE} for a console's alarms, or {@code
 *     OUTBOX}, whose events are not acknowledged
 * @param groups empty for all groups of the bundle that {@code filter} can concern
 * @param hasSnapshot whether each point's state precedes its changes
 * @param startsAtOldest whether a group that the cursor lacks starts at its oldest retained event.
 *     Otherwise it starts now, with a snapshot or, if the cursor is a saved one, with a gap.
 */
public record FleetSelection(
    StreamId stream,
    Set<Integer> groups,
    PointFilter filter,
    boolean hasSnapshot,
    boolean startsAtOldest) {
  public static final FleetSelection CHANGES =
      new FleetSelection(StreamId.GROUP, Set.of(), PointFilter.ALL, false, false);
  public static final FleetSelection SNAPSHOT_AND_CHANGES =
      new FleetSelection(StreamId.GROUP, Set.of(), PointFilter.ALL, true, false);
  public static final FleetSelection ALARMS =
      new FleetSelection(StreamId.ROLE, Set.of(), PointFilter.ALL, false, false);

  public FleetSelection {
    groups = Set.copyOf(groups);
    if (stream == StreamId.OUTBOX && !filter.equals(PointFilter.ALL)) {
      throw new IllegalArgumentException("an outbox takes no filter of substations or points");
    }
    if (hasSnapshot && (stream != StreamId.GROUP || startsAtOldest)) {
      throw new IllegalArgumentException("a snapshot needs the group stream, and starts now");
    }
  }

  public FleetSelection withFilter(PointFilter value) {
    return new FleetSelection(stream, groups, value, hasSnapshot, startsAtOldest);
  }
}
