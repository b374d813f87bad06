package io.gridcast.grid.client;

import io.gridcast.client.SubstationGroups;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Chooses the groups that a filter on substations needs. No group refuses a filter, so a guess
 * would go unnoticed.
 *
 * @param allowedGroups those that the selection and the bundle have
 */
record GroupSelector(
    Collection<Integer> allowedGroups, List<Integer> substations, SubstationGroups assignments) {
  /**
   * Returns the allowed groups that may hold a substation.
   *
   * @throws IllegalArgumentException if a substation is known to be in another group
   */
  Set<Integer> selectInitialGroups() {
    findKnownGroups()
        .forEach(
            (group, substation) -> {
              if (!allowedGroups.contains(group)) {
                throw new IllegalArgumentException(describeExclusion(group, substation));
              }
            });
    return selectAllowedGroups();
  }

  /** Like {@link #selectInitialGroups}, but omits a group that is not allowed. */
  Set<Integer> selectAllowedGroups() {
    Set<Integer> groups = new TreeSet<>(allowedGroups);
    groups.removeIf(group -> !isNeeded(group));
    return groups;
  }

  boolean isNeeded(int group) {
    return substations.isEmpty()
        || substations.stream().anyMatch(each -> assignments.mayHoldSubstation(group, each));
  }

  /** Returns whether {@code group} is only followed because a cell has not answered. */
  boolean isUnconfirmed(int group) {
    return !substations.isEmpty() && !findKnownGroups().containsKey(group);
  }

  /** Returns whether a substation's group is unknown, and no cell has been asked yet. */
  boolean needsAssignments() {
    return !assignments.hasFetchedAssignments() && !substations.stream().allMatch(this::isKnown);
  }

  /** Like {@link #findKnownGroups}, and asks again, since a substation may be added later. */
  Map<Integer, Integer> pollKnownGroups() {
    if (!substations.stream().allMatch(assignments::isAssigned)) {
      assignments.refreshAssignments();
    }
    return findKnownGroups();
  }

  static String describeExclusion(int group, int substation) {
    return "substation-"
        + substation
        + " is in group="
        + group
        + ", which the selection or the bundle lacks";
  }

  /** Returns one of the substations for each group that is known to hold any. */
  private Map<Integer, Integer> findKnownGroups() {
    Map<Integer, Integer> groups = new TreeMap<>();
    for (int substation : substations) {
      if (isKnown(substation)) {
        groups.putIfAbsent(assignments.getGroup(substation), substation);
      }
    }
    return groups;
  }

  private boolean isKnown(int substation) {
    return assignments.isGroupKnown(substation);
  }
}
