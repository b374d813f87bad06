package io.gridcast.upgrade;

import io.gridcast.api.ClientId;
import io.gridcast.protocol.RosterEntry;
import io.gridcast.provisioning.bundle.ClientRegistry;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.config.Inventory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Completes the rosters of an earlier release's directory. Release 0.1.0 kept none, and the upgrade
 * of 0.2.0 omitted the inventory's clients whose bundles had been moved to those clients.
 */
final class ReleasedRosters {
  private ReleasedRosters() {}

  static void writeRosters(Deployment deployment) throws IOException {
    Inventory inventory = deployment.getInventory();
    ClientRegistry registry = deployment.getClientRegistry();
    Set<ClientId> omittedClients = new LinkedHashSet<>(inventory.getClients());
    registry.listBundles().forEach(bundle -> omittedClients.remove(bundle.getClient()));
    // If a revoked client was issued another bundle, its sessions or its next message prove that.
    registry.listRevokedClients().forEach(omittedClients::remove);
    omittedClients.removeAll(listRosterClients(deployment));
    Map<Integer, List<RosterEntry>> entries = new TreeMap<>();
    for (ClientId client : omittedClients) {
      List<Integer> provisionedGroups = inventory.getClientGroups(client);
      for (int group : inventory.listPossibleGroups(client)) {
        entries
            .computeIfAbsent(group, key -> new ArrayList<>())
            .add(new RosterEntry(client, 0, provisionedGroups.contains(group)));
      }
    }
    for (Map.Entry<Integer, List<RosterEntry>> entry : entries.entrySet()) {
      deployment.addRosterEntries(entry.getKey(), entry.getValue());
    }
    deployment.writeRosters();
  }

  /** Returns none if the first rosters were interrupted, since those prove nothing. */
  private static Set<ClientId> listRosterClients(Deployment deployment) throws IOException {
    Set<ClientId> listedClients = new HashSet<>();
    for (int group = 0; group < deployment.getInventory().groupCount(); group++) {
      Set<ClientId> clients = deployment.getRosterStore(group).readEntries().keySet();
      if (!clients.contains(RosterEntry.AUTHORITY.client())) {
        return Set.of();
      }
      listedClients.addAll(clients);
    }
    return listedClients;
  }
}
