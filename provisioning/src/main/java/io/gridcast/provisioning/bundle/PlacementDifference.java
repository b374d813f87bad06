package io.gridcast.provisioning.bundle;

import io.gridcast.protocol.CellKeys;
import io.gridcast.protocol.GroupAssignment;
import io.gridcast.protocol.Placement;
import io.gridcast.protocol.SubstationAssignment;
import io.gridcast.provisioning.config.ConfigurationException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * The groups, substations, addresses and keys in which {@code content} differs from {@code base}.
 */
record PlacementDifference(Placement base, Placement content) {
  /**
   * Returns a concurrent command's placement with this difference.
   *
   * @throws ConfigurationException if both commands have changed the same item
   */
  Placement applyTo(Placement other) {
    List<InetSocketAddress> hosts = new ArrayList<>(other.hosts());
    for (int slot = 0; slot < hosts.size(); slot++) {
      if (!content.hosts().get(slot).equals(base.hosts().get(slot))) {
        hosts.set(slot, content.hosts().get(slot));
      }
    }
    Placement merged = applyAssignments(other).withHosts(hosts);
    if (hasKeys(content, base.keys()) || hasKeys(other, content.keys())) {
      return merged;
    } else if (!hasKeys(other, base.keys())) {
      throw createConflict("the cell's keys");
    }
    return merged.withKeys(content.keys());
  }

  /** Like {@link #applyTo}, for the groups and substations alone. */
  Placement applyAssignments(Placement other) {
    Placement merged = other;
    for (GroupAssignment added : content.assignments()) {
      if (base.assignments().contains(added)) {
        continue;
      }
      GroupAssignment held = other.findAssignment(added.group());
      if (held == null) {
        merged = merged.withAssignment(added);
      } else if (held.id() != added.id()) {
        throw createConflict("group=" + added.group());
      }
    }
    for (SubstationAssignment added : content.substations()) {
      if (base.substations().contains(added) || other.substations().contains(added)) {
        continue;
      } else if (other.substations().stream()
          .anyMatch(held -> held.substation() == added.substation())) {
        throw createConflict("substation=" + added.substation());
      }
      merged = merged.withSubstation(added);
    }
    return merged;
  }

  /** Names the added groups and substations, each of which only one cell may have. */
  Set<String> listAdditions() {
    Set<String> additions = listMembers(content);
    additions.removeAll(listMembers(base));
    return additions;
  }

  /**
   * Returns {@code otherCell}, and throws if it has one of the additions, even with the same id.
   */
  Placement checkAdditionsAreAbsent(Placement otherCell) {
    Set<String> conflicts = listAdditions();
    conflicts.retainAll(listMembers(otherCell));
    if (!conflicts.isEmpty()) {
      throw createConflict(String.join(", ", conflicts));
    }
    return otherCell;
  }

  /** Names the groups and the assigned substations. */
  static Set<String> listMembers(Placement placement) {
    Set<String> members = new TreeSet<>();
    placement
        .shards()
        .forEach(shard -> shard.groups().forEach(group -> members.add("group=" + group)));
    placement
        .listAssignedSubstations()
        .forEach(assigned -> members.add("substation=" + assigned.substation()));
    return members;
  }

  private static boolean hasKeys(Placement placement, CellKeys keys) {
    return Arrays.equals(placement.keys().encode(), keys.encode());
  }

  private static ConfigurationException createConflict(String item) {
    return new ConfigurationException(
        "another command has changed " + item + " at the same time; repeat this one");
  }
}
