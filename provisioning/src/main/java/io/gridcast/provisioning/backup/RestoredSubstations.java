package io.gridcast.provisioning.backup;

import io.gridcast.api.ClientId;
import io.gridcast.api.Role;
import io.gridcast.grid.application.TagKeys;
import io.gridcast.protocol.Placement;
import io.gridcast.protocol.RosterEntry;
import io.gridcast.replica.execution.snapshot.SnapshotRows;
import io.gridcast.replica.execution.snapshot.SnapshotValidator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Compares the groups of a backup's substations with those that the deployment gives them. */
final class RestoredSubstations {
  private final int initialGroupCount;
  private final Map<Integer, Integer> assignedGroups = new HashMap<>();
  private final Set<Integer> restoredGroups = new HashSet<>();
  private final Map<Integer, Set<Integer>> groupsBySubstation = new TreeMap<>();

  /** {@code placements} are those of the restored groups' cells. */
  RestoredSubstations(int initialGroupCount, Collection<Placement> placements) {
    this.initialGroupCount = initialGroupCount;
    placements.stream()
        .flatMap(placement -> placement.listAssignedSubstations().stream())
        .forEach(assigned -> assignedGroups.put(assigned.substation(), assigned.group()));
  }

  void addSnapshot(int group, SnapshotValidator.Rows rows) {
    restoredGroups.add(group);
    for (RosterEntry entry : SnapshotRows.listRoster(rows)) {
      // A revoked substation's data stays readable.
      if (entry.client().role() == Role.SUBSTATION
          && (entry.isProvisioned() || hasData(rows, entry.client()))) {
        groupsBySubstation
            .computeIfAbsent(entry.client().index(), key -> new TreeSet<>())
            .add(group);
      }
    }
  }

  /** A tag counts towards the usage of the console that has set it. */
  private static boolean hasData(SnapshotValidator.Rows rows, ClientId substation) {
    int index = substation.index();
    return SnapshotRows.hasUsage(rows, substation)
        || SnapshotRows.hasApplicationRow(
            rows, TagKeys.getStartKey(index), TagKeys.getEndKey(index));
  }

  /** Throws if clients would look for a substation's points and tags in another group. */
  void checkGroups() throws IOException {
    List<String> additions = new ArrayList<>();
    for (Map.Entry<Integer, Set<Integer>> entry : groupsBySubstation.entrySet()) {
      int substation = entry.getKey();
      int defaultGroup = substation % initialGroupCount;
      int actualGroup = assignedGroups.getOrDefault(substation, defaultGroup);
      List<Integer> expectedGroups =
          entry.getValue().stream().filter(group -> group != defaultGroup).toList();
      if (!expectedGroups.isEmpty() && !expectedGroups.contains(actualGroup)) {
        additions.add("--substation " + substation + " --groups " + expectedGroups.get(0));
      } else if (restoredGroups.contains(actualGroup) && !entry.getValue().contains(actualGroup)) {
        throw new IOException(
            ("nothing was changed, because the backup has substation=%s in group=%s, and the deployment"
                    + " has assigned it to group=%s; restore into one without that assignment")
                .formatted(substation, defaultGroup, actualGroup));
      }
    }
    if (!additions.isEmpty()) {
      throw new IOException(
          "nothing was changed, because the backup has substations in other groups than the deployment;"
              + " first run `gridcast client add` with each of: "
              + String.join(", ", additions));
    }
  }
}
