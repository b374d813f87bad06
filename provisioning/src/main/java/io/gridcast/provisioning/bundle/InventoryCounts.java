package io.gridcast.provisioning.bundle;

import io.gridcast.protocol.RosterEntry;
import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.provisioning.config.Inventory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Records each change of the inventory's client counts in the rosters, so that every copy of the
 * directory knows which clients an inventory has given. A marker's generation has the number of the
 * change in its upper 32 bits, and the count in the lower ones.
 */
final class InventoryCounts {
  private static final List<String> KEYS = List.of("substations", "consoles", "groups_per_console");

  private final Deployment deployment;
  private final List<RosterEntry> changedMarkers = new ArrayList<>();
  private final List<Integer> appliedCounts = new ArrayList<>();

  /**
   * Compares {@code next} with the counts that were applied last.
   *
   * @throws ConfigurationException if it changes one that another copy has changed
   */
  InventoryCounts(Deployment deployment, ClientList clients, Inventory next) {
    this.deployment = deployment;
    for (int index = 0; index < KEYS.size(); index++) {
      long generation = clients.getRosterGeneration(RosterMarkers.getCountId(index));
      int storedCount = listCounts(deployment.getInventory()).get(index);
      int appliedCount = generation == 0 ? storedCount : (int) generation;
      int nextCount = listCounts(next).get(index);
      appliedCounts.add(appliedCount);
      if (nextCount == appliedCount) {
        continue;
      } else if (storedCount != appliedCount) {
        throw new ConfigurationException(
            "another copy of directory=%s has applied %s=%s; run `gridcast init` with that value before you change it"
                .formatted(deployment.getDirectory(), KEYS.get(index), appliedCount));
      }
      long changeNumber = (generation >>> Integer.SIZE) + 1;
      changedMarkers.add(
          new RosterEntry(
              RosterMarkers.getCountId(index), (changeNumber << Integer.SIZE) | nextCount, true));
    }
  }

  /** Returns the directory's inventory with the counts that any copy has applied last. */
  Inventory getAppliedInventory() {
    return deployment
        .getInventory()
        .withClients(appliedCounts.get(0), appliedCounts.get(1), appliedCounts.get(2));
  }

  void writeMarkers() throws IOException {
    for (int group = 0; group < deployment.getInventory().groupCount(); group++) {
      deployment.addRosterEntries(group, changedMarkers);
    }
  }

  private static List<Integer> listCounts(Inventory inventory) {
    return List.of(
        inventory.substationCount(), inventory.consoleCount(), inventory.groupsPerConsole());
  }
}
