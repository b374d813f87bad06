package io.gridcast.provisioning.bundle;

import io.gridcast.api.ClientId;
import io.gridcast.client.ClientBundle;
import io.gridcast.client.GroupAccess;
import io.gridcast.protocol.RosterEntry;
import io.gridcast.provisioning.config.Inventory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Derives roster entries from the administrator's bundles and revocations. */
final class RosterBuilder {
  private final Map<Integer, Map<ClientId, RosterEntry>> entries = new HashMap<>();

  RosterBuilder(Deployment deployment) throws IOException {
    Inventory inventory = deployment.getInventory();
    ClientRegistry registry = deployment.getClientRegistry();
    for (ClientId client : registry.listRevokedClients()) {
      addEntry(
          new RosterEntry(client, registry.getMinimumGeneration(client), false),
          inventory.listPossibleGroups(client));
    }
    ClientList clients = new ClientList(deployment);
    for (ClientBundle bundle : registry.listBundles()) {
      if (clients.awaitsFirstUse(bundle)) {
        continue; // Its entries would revoke the bundle that is in service.
      }
      for (GroupAccess access : bundle.groups()) {
        addEntry(registry.getRosterEntry(bundle, access.getGroup()), List.of(access.getGroup()));
      }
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
