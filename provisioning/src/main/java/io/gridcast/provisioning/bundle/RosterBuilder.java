package io.gridcast.provisioning.bundle;

import io.gridcast.api.ClientId;
import io.gridcast.client.ClientBundle;
import io.gridcast.client.GroupAccess;
import io.gridcast.protocol.RosterEntry;
import io.gridcast.provisioning.config.Inventory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Derives roster entries from the administrator's files. Release 0.1.0 kept no rosters, and a
 * client's bundle may have been moved to that client, so the inventory and the revocations count
 * too.
 */
final class RosterBuilder {
  private final Inventory inventory;
  private final Map<Integer, Map<ClientId, RosterEntry>> entries = new HashMap<>();

  RosterBuilder(Deployment deployment) throws IOException {
    inventory = deployment.getInventory();
    ClientRegistry registry = deployment.getClientRegistry();
    Set<ClientId> clientsWithoutBundle = new LinkedHashSet<>(inventory.getClients());
    for (ClientId client : registry.listRevokedClients()) {
      clientsWithoutBundle.add(client);
      addEntry(
          new RosterEntry(client, registry.getMinimumGeneration(client), false),
          inventory.listPossibleGroups(client));
    }
    for (ClientBundle bundle : registry.listBundles()) {
      clientsWithoutBundle.remove(bundle.getClient());
      for (GroupAccess access : bundle.groups()) {
        addEntry(registry.getRosterEntry(bundle, access.getGroup()), List.of(access.getGroup()));
      }
    }
    Set<ClientId> listedClients = new HashSet<>();
    for (int group = 0; group < inventory.groupCount(); group++) {
      Set<ClientId> clients = deployment.getRosterStore(group).readEntries().keySet();
      if (!clients.contains(RosterEntry.AUTHORITY.client())) {
        listedClients.clear(); // The first rosters were interrupted, and so prove nothing.
        break;
      }
      listedClients.addAll(clients);
    }
    clientsWithoutBundle.removeAll(listedClients);
    for (ClientId client : clientsWithoutBundle) {
      long generation = registry.getMinimumGeneration(client);
      List<Integer> possibleGroups = inventory.listPossibleGroups(client);
      // If a revoked client was issued another bundle, its sessions or its next message prove that.
      if (generation == 0) {
        addEntry(new RosterEntry(client, generation, true), inventory.getClientGroups(client));
      }
      addEntry(new RosterEntry(client, generation, false), possibleGroups);
    }
  }

  /** Returns the group's entries. The last is the one that marks a roster as complete. */
  List<RosterEntry> listEntries(int group) {
    List<RosterEntry> groupEntries =
        new ArrayList<>(entries.getOrDefault(group, Map.of()).values());
    groupEntries.add(RosterEntry.AUTHORITY);
    return groupEntries;
  }

  private void addEntry(RosterEntry entry, List<Integer> groups) {
    for (int group : groups) {
      entry.mergeInto(entries.computeIfAbsent(group, key -> new LinkedHashMap<>()));
    }
  }
}
