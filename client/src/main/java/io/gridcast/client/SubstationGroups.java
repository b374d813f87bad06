package io.gridcast.client;

import io.gridcast.api.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** The group of each substation, including those that were given one when they were added. */
public final class SubstationGroups {
  private final ClientBundle bundle;
  private final Map<Integer, Integer> assignedGroups = new ConcurrentHashMap<>();

  /** Knows only what {@code bundle} implies, until {@link #fetchAssignments}. Thread-safe. */
  public SubstationGroups(ClientBundle bundle) {
    this.bundle = bundle;
  }

  /**
   * Asks the cells of the bundle's groups, and blocks for at most {@code timeout}. A cell that does
   * not answer contributes nothing. That is safe, since a group refuses another's substation.
   */
  public SubstationGroups fetchAssignments(Duration timeout) {
    if (bundle.getClient().role() == Role.SUBSTATION) {
      return this;
    }
    List<GroupAccess> cells = new ArrayList<>();
    for (GroupAccess access : bundle.groups()) {
      if (cells.stream().noneMatch(access::isInCellOf)) {
        cells.add(access);
      }
    }

    PlacementCalls.exchangePlacements(
            bundle,
            cells,
            null,
            timeout,
            all -> all.stream().allMatch(each -> each.isComplete() || each.isUnreachable()))
        .stream()
        .flatMap(exchange -> Stream.ofNullable(exchange.findNewest()))
        .flatMap(placement -> placement.substations().stream())
        .forEach(assigned -> assignedGroups.put(assigned.substation(), assigned.group()));
    return this;
  }

  /** Returns the group that holds {@code substation}, whether or not the client may use it. */
  public int getGroup(int substation) {
    return assignedGroups.getOrDefault(substation, bundle.getSubstationGroup(substation));
  }
}
