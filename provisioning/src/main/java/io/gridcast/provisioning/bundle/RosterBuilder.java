package io.gridcast.provisioning.bundle;

import io.gridcast.api.ClientId;
import io.gridcast.api.Role;
import io.gridcast.client.ClientBundle;
import io.gridcast.client.GroupAccess;
import io.gridcast.protocol.RosterEntry;
import io.gridcast.provisioning.config.Inventory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Derives roster entries from the administrator's bundles and revocations. */
final class RosterBuilder {
  private final Map<Integer, Map<ClientId, RosterEntry>> entries = new HashMap<>();

  RosterBuilder(Deployment deployment) throws IOException {
    Inventory inventory = deployment.getInventory();
    ClientRegistry registry = deployment.getClientRegistry();
    for (ClientId client : registry.listRevokedClients()) {
      RosterMarkers.listRevocationEntries(
              new RosterEntry(client, registry.getMinimumGeneration(client), false))
          .forEach(entry -> addEntry(entry, inventory.listPossibleGroups(client)));
    }
    ClientList clients = new ClientList(deployment);
    for (ClientId client : clients.listClients()) {
      if (client.role() == Role.CONSOLE) {
        clients
            .listRotationEntries(client)
            .forEach((group, entry) -> addEntry(entry, Set.of(group)));
        if (RosterMarkers.canBeReadOnly(client) && registry.isReadOnly(client)) {
          // An earlier release wrote no marker. A later change supersedes this one.
          long generation =
              registry
                  .findBundle(client)
                  .filter(bundle -> bundle.groups().get(0).credential().isReadOnly())
                  .map(ClientList::getHighestGeneration)
                  .orElse(1L);
          addEntry(
              new RosterEntry(RosterMarkers.getReadOnlyId(client), generation, true),
              clients.getGenerations(client).keySet());
        }
      }
    }
    for (int cell = 1; cell < inventory.getCellCount(); cell++) {
      if (!inventory.getCellGroups(cell).isEmpty()) {
        addEntry(
            RosterMarkers.createCellMarker(cell),
            inventory.listPossibleGroups(Provisioner.ADMINISTRATOR));
      }
    }
    for (ClientBundle bundle : registry.listBundles()) {
      if (clients.awaitsFirstUse(bundle)) {
        // An earlier release wrote no marker.
        addEntry(
            new RosterEntry(
                RosterMarkers.ISSUED_GENERATION, ClientList.getHighestGeneration(bundle), true),
            clients.getGenerations(bundle.getClient()).keySet());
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

  private void addEntry(RosterEntry entry, Collection<Integer> groups) {
    for (int group : groups) {
      entry.mergeInto(entries.computeIfAbsent(group, key -> new LinkedHashMap<>()));
    }
  }
}
