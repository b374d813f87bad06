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

  private static boolean hasKeys(Placement placement, CellKeys keys) {
    return Arrays.equals(placement.keys().encode(), keys.encode());
  }

  private static ConfigurationException createConflict(String item) {
    return new ConfigurationException(
        "another command has changed " + item + " at the same time; repeat this one");
  }
}
