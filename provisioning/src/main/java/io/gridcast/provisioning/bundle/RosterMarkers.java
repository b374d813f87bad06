package io.gridcast.provisioning.bundle;

import io.gridcast.api.ClientId;
import io.gridcast.api.Role;
import io.gridcast.grid.application.ConsoleMarkers;
import io.gridcast.protocol.GroupAssignment;
import io.gridcast.protocol.Placement;
import io.gridcast.protocol.RosterEntry;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Roster entries that record what every copy of the administrator's directory must know. Like
 * {@link RosterEntry#AUTHORITY}, each uses the id of an administrator that has no bundle, so the
 * groups and hosts store it like any other entry, and the greatest counts.
 *
 * <p>A marker with generation 0 is void: a restore with new keys resets all generations to that.
 */
public final class RosterMarkers {
  /** The ids have room for the markers of consoles with a lower index. */
  public static final int CONSOLE_INDEX_LIMIT = ConsoleMarkers.CONSOLE_INDEX_LIMIT;

  private static final int FIRST_CELL_INDEX = 1_000_000;

  /** Has the highest generation that a rotation has issued to any client of the group. */
  static final ClientId ISSUED_GENERATION = new ClientId(Role.ADMINISTRATOR, FIRST_CELL_INDEX - 1);

  private RosterMarkers() {}

  /** Returns the marker which states that {@code cell} has groups, or is about to get some. */
  public static RosterEntry createCellMarker(int cell) {
    return new RosterEntry(new ClientId(Role.ADMINISTRATOR, FIRST_CELL_INDEX + cell), 1, true);
  }

  /** Returns the cells that have groups according to {@code entries}. Cell 0 needs no marker. */
  public static Set<Integer> listOccupiedCells(Collection<RosterEntry> entries) {
    Set<Integer> cells = new TreeSet<>(Set.of(0));
    for (RosterEntry entry : entries) {
      int index = entry.client().index();
      if (entry.client().role() == Role.ADMINISTRATOR
          && index >= FIRST_CELL_INDEX
          && index < ConsoleMarkers.FIRST_INDEX
          && entry.generation() > 0) {
        cells.add(index - FIRST_CELL_INDEX);
      }
    }
    return cells;
  }

  /**
   * Returns the group to ask for the cells' markers. Every roster has them, but a moving group may
   * be paused, so it is selected only if all {@code groups} are moving.
   */
  public static int selectServingGroup(List<Integer> groups, Collection<Placement> placements) {
    Set<Integer> movingGroups =
        placements.stream()
            .flatMap(placement -> placement.assignments().stream())
            .filter(assignment -> assignment.phase() != GroupAssignment.Phase.COMPLETE)
            .map(GroupAssignment::group)
            .collect(Collectors.toSet());
    return groups.stream()
        .filter(group -> !movingGroups.contains(group))
        .findFirst()
        .orElse(groups.get(0));
  }

  /** Returns whether {@code client} is a console with a read-only marker of its own. */
  public static boolean canBeReadOnly(ClientId client) {
    return client.role() == Role.CONSOLE && client.index() < CONSOLE_INDEX_LIMIT;
  }

  static ClientId getReadOnlyId(ClientId console) {
    return ConsoleMarkers.getReadOnlyId(console);
  }
}
