package io.gridcast.provisioning.bundle;

import io.gridcast.api.ClientId;
import io.gridcast.api.Role;
import io.gridcast.grid.application.ConsoleMarkers;
import io.gridcast.protocol.GroupAssignment;
import io.gridcast.protocol.Placement;
import io.gridcast.protocol.RosterEntry;
import io.gridcast.protocol.RosterPage;
import io.gridcast.protocol.transfer.TransferOrder;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;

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

  /** Of the commands that add the same group, only the first to write this may report the group. */
  static final RosterEntry ADDITION_CLAIM =
      new RosterEntry(new ClientId(Role.ADMINISTRATOR, FIRST_CELL_INDEX - 2), 1, true);

  private RosterMarkers() {}

  /** Returns the marker which states that {@code cell} has groups, or is about to get some. */
  public static RosterEntry createCellMarker(int cell) {
    return new RosterEntry(new ClientId(Role.ADMINISTRATOR, FIRST_CELL_INDEX + cell), 1, true);
  }

  /** Returns the cells that have groups according to {@code entries}. Cell 0 needs no marker. */
  public static Set<Integer> listOccupiedCells(Collection<RosterEntry> entries) {
    Set<Integer> cells = new TreeSet<>(Set.of(0));
    Map<ClientId, RosterEntry> greatestEntries = new HashMap<>();
    entries.forEach(entry -> entry.mergeInto(greatestEntries));
    for (RosterEntry entry : greatestEntries.values()) {
      if (isCellMarker(entry) && entry.generation() > 0 && entry.isProvisioned()) {
        cells.add(entry.client().index() - FIRST_CELL_INDEX);
      }
    }
    return cells;
  }

  /** Returns the order whose answer begins with the cells' markers, also in a paused group. */
  public static TransferOrder createCellQuery() {
    return TransferOrder.createRosterQuery(FIRST_CELL_INDEX - 1);
  }

  /** Returns whether no cell's marker follows {@code page}, an answer to that order. */
  public static boolean hasAllCellMarkers(RosterPage page) {
    return page.entries().stream().filter(RosterMarkers::isCellMarker).count()
        < RosterPage.MAX_ENTRIES;
  }

  private static boolean isCellMarker(RosterEntry entry) {
    ClientId id = entry.client();
    return id.role() == Role.ADMINISTRATOR
        && id.index() >= FIRST_CELL_INDEX
        && id.index() < ConsoleMarkers.FIRST_INDEX;
  }

  /**
   * Returns the group to ask for the cells' markers. Every roster has them, but a moving group may
   * be paused. So may one that has moved, after a truncation, or a format with an old placement.
   */
  public static int selectServingGroup(List<Integer> groups, Collection<Placement> placements) {
    Map<Integer, Integer> pauseRisks = new HashMap<>();
    placements.stream()
        .flatMap(placement -> placement.assignments().stream())
        .filter(GroupAssignment::isMove)
        .forEach(
            move ->
                pauseRisks.put(
                    move.group(), move.phase() == GroupAssignment.Phase.COMPLETE ? 1 : 2));
    return Collections.min(
        groups, Comparator.comparing(group -> pauseRisks.getOrDefault(group, 0)));
  }

  /** Returns the markers that withdraw those of one roster's cells that no longer have groups. */
  public static List<RosterEntry> listCellRetirements(
      Collection<RosterEntry> roster, IntPredicate hasGroups) {
    List<ClientId> lostIds =
        listOccupiedCells(roster).stream()
            .filter(cell -> !hasGroups.test(cell))
            .map(cell -> createCellMarker(cell).client())
            .toList();
    return roster.stream()
        .filter(entry -> lostIds.contains(entry.client()))
        .map(entry -> new RosterEntry(entry.client(), entry.generation() + 1, false))
        .toList();
  }

  /** Returns whether {@code client} is a console with a read-only marker of its own. */
  public static boolean canBeReadOnly(ClientId client) {
    return client.role() == Role.CONSOLE && client.index() < CONSOLE_INDEX_LIMIT;
  }

  /**
   * Returns {@code revocation}, after the marker that excludes it from a console's rotations. A
   * concurrent rotation may have chosen its start before it, and its end after it.
   */
  static List<RosterEntry> listRevocationEntries(RosterEntry revocation) {
    ClientId client = revocation.client();
    if (client.role() != Role.CONSOLE) {
      return List.of(revocation);
    }
    ClientId markerId = ConsoleMarkers.getRevocationId(client);
    return List.of(new RosterEntry(markerId, revocation.generation() + 1, true), revocation);
  }

  /** See {@link InventoryCounts}. */
  static ClientId getCountId(int index) {
    return new ClientId(Role.ADMINISTRATOR, FIRST_CELL_INDEX - 10 - index);
  }

  static ClientId getReadOnlyId(ClientId console) {
    return ConsoleMarkers.getReadOnlyId(console);
  }
}
