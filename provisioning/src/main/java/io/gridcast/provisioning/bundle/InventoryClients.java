package io.gridcast.provisioning.bundle;

import io.gridcast.api.ClientId;
import io.gridcast.client.ClientBundle;
import io.gridcast.client.GroupAccess;
import io.gridcast.protocol.Placement;
import io.gridcast.protocol.RosterEntry;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.wormhole.api.Thresholds;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Applies an inventory's clients to a deployment. The rosters say which clients exist, since a
 * bundle may have been moved to its client, or deleted after its revocation.
 */
final class InventoryClients {
  private final Deployment deployment;
  private final ClientRegistry registry;
  private final ClientList clients;
  private final Consumer<String> log;
  private final List<Map<ClientId, RosterEntry>> rosters = new ArrayList<>();

  InventoryClients(Deployment deployment, Consumer<String> log) throws IOException {
    this.deployment = deployment;
    this.registry = deployment.getClientRegistry();
    this.clients = new ClientList(deployment);
    this.log = log;
    for (int group = 0; group < deployment.getInventory().groupCount(); group++) {
      rosters.add(deployment.getRosterStore(group).readEntries());
    }
  }

  /**
   * Withdraws the clients and groups that {@code next} lacks, and adds the groups that consoles
   * gain. Call it before the inventory is replaced, so that an interrupted attempt is repeated.
   */
  void applyChanges(Inventory next) throws IOException {
    InventoryCounts counts = new InventoryCounts(deployment, clients, next);
    Inventory previous = counts.getAppliedInventory();
    Set<ClientId> nextClients = Set.copyOf(next.getClients());
    for (ClientId client : previous.getClients()) {
      if (!nextClients.contains(client)) {
        removeClient(client);
      } else if (!next.getClientGroups(client).equals(previous.getClientGroups(client))) {
        changeGroups(client, previous.getClientGroups(client), next.getClientGroups(client));
      }
    }
    withdrawSupersededGrants(previous, next);
    counts.writeMarkers();
  }

  /**
   * Withdraws what only the directory's own inventory gave. Another copy may have applied {@code
   * applied} without knowing that inventory.
   */
  private void withdrawSupersededGrants(Inventory applied, Inventory next) throws IOException {
    Inventory stored = deployment.getInventory();
    Set<ClientId> appliedClients = Set.copyOf(applied.getClients());
    Set<ClientId> nextClients = Set.copyOf(next.getClients());
    for (ClientId client : stored.getClients()) {
      List<Integer> nextGroups =
          nextClients.contains(client) ? next.getClientGroups(client) : List.of();
      Map<Integer, Long> generations = clients.getGenerations(client);
      generations.keySet().retainAll(stored.getClientGroups(client));
      generations.keySet().removeAll(nextGroups);
      if (appliedClients.contains(client)) {
        generations.keySet().removeAll(applied.getClientGroups(client));
      }
      if (generations.isEmpty() || (nextGroups.isEmpty() && appliedClients.contains(client))) {
        continue;
      }
      // `init` issues the first generation of an authority key, and `client add` a higher one.
      if (Collections.disjoint(generations.values(), deployment.listAuthorityGenerations())) {
        log.accept(
            ("%s stays valid in groups=%s, which the inventory does not give it, since it may have"
                    + " been added again; `gridcast client revoke` revokes it")
                .formatted(client, generations.keySet()));
      } else if (nextGroups.isEmpty()) {
        removeClient(client);
      } else {
        changeGroups(client, List.copyOf(generations.keySet()), nextGroups);
      }
    }
  }

  /** Replaces outdated bundles, and creates those of new clients. */
  void refreshBundles() throws IOException {
    Set<ClientId> clientsWithoutBundle =
        new LinkedHashSet<>(deployment.getInventory().getClients());
    for (ClientBundle bundle : registry.listBundles()) {
      List<Integer> groups =
          bundle.groups().stream()
              .filter(access -> !isRevoked(bundle.getClient(), access))
              .map(GroupAccess::getGroup)
              .toList();
      if (!registry.isRevoked(bundle) && !groups.isEmpty()) {
        clientsWithoutBundle.remove(bundle.getClient());
        if (groups.size() < bundle.groups().size() || isOutdated(bundle)) {
          deployment.writeClientBundle(bundle.getClient(), groups);
        }
      } else if (clientsWithoutBundle.remove(bundle.getClient())) {
        log.accept(
            bundle.getClient()
                + (isActive(bundle.getClient())
                    ? " is active with a newer bundle, which this directory lacks and cannot update"
                    : " stays revoked until `gridcast client add`"));
      }
    }
    for (ClientId client : clientsWithoutBundle) {
      if (registry.getMinimumGeneration(client) == 0 && listEntries(client).isEmpty()) {
        deployment.writeClientBundle(client, deployment.getInventory().getClientGroups(client));
      } else {
        log.accept(
            client + " has no bundle here to update; `gridcast client add` issues a new key");
      }
    }
  }

  /** The rosters may not have the directory's last revocation yet. */
  private boolean isActive(ClientId client) throws IOException {
    long minimumGeneration = registry.getMinimumGeneration(client);
    return clients.getGenerations(client).values().stream()
        .anyMatch(generation -> generation >= minimumGeneration);
  }

  /** A client learns the other addresses from any correct replica, and a quorum includes one. */
  private boolean isOutdated(ClientBundle bundle) {
    Inventory inventory = deployment.getInventory();
    for (GroupAccess access : bundle.groups()) {
      Placement placement =
          Objects.requireNonNull(inventory.placements().get(inventory.getCell(access.getGroup())));
      long validCount =
          IntStream.range(0, Thresholds.SLOT_COUNT)
              .filter(
                  slot ->
                      placement.findShardAt(slot, access.descriptor().addresses().get(slot))
                          != null)
              .count();
      if (validCount < Thresholds.QUORUM
          || !placement.keys().equals(access.descriptor().rotatedKeys())) {
        return true;
      }
    }
    return bundle.hedgeDelayNanos() != inventory.getHedgeDelayNanos();
  }

  private void removeClient(ClientId client) throws IOException {
    List<RosterEntry> entries = listEntries(client);
    // Without a recorded withdrawal, a bundle may have been issued after the last revocation.
    if (entries.stream().anyMatch(RosterEntry::isProvisioned)
        || (!entries.isEmpty()
            && PendingRevocation.findPendingRevocation(deployment, client).isEmpty())) {
      List<Integer> groups = List.copyOf(new Provisioner(deployment).listLatestGroups(client));
      registry.recordRevocation(client, clients.getNextGeneration(List.of(client)));
      new PendingRevocation(groups, false).writeFile(deployment, client);
      log.accept(
          client
              + " is revoked once a host of each of its groups has the new roster directory, or"
              + " at once by `gridcast client revoke`");
    }
  }

  private void changeGroups(ClientId client, List<Integer> previousGroups, List<Integer> nextGroups)
      throws IOException {
    Set<Integer> groups = new TreeSet<>(nextGroups);
    Map<Integer, RosterEntry> revocations = new TreeMap<>();
    for (int group = 0; group < rosters.size(); group++) {
      RosterEntry entry = rosters.get(group).get(client);
      boolean isLost = previousGroups.contains(group) && !nextGroups.contains(group);
      if (isLost && entry != null && entry.isProvisioned()) {
        revocations.put(
            group, new RosterEntry(client, clients.getNextGeneration(List.of(client)), false));
      }
    }
    Provisioner provisioner = new Provisioner(deployment);
    provisioner.listLatestGroups(client).stream()
        .filter(group -> !previousGroups.contains(group))
        .forEach(groups::add);
    if (provisioner.isRevocationPending(client) || !deployment.hasCurrentBundle(client)) {
      PendingRevocation.recordGroups(deployment, client, List.copyOf(groups));
    } else if (registry.findBundle(client).filter(clients::awaitsFirstUse).isPresent()) {
      // Roster entries would revoke the bundle that is in service.
      new PendingRevocation(List.copyOf(groups), false).writeFile(deployment, client);
      deployment.writeClientBundle(client, List.copyOf(groups));
    } else {
      deployment.issueClientBundle(client, List.copyOf(groups));
    }
    for (Map.Entry<Integer, RosterEntry> revocation : revocations.entrySet()) {
      deployment.addRosterEntries(revocation.getKey(), List.of(revocation.getValue()));
    }
    if (!revocations.isEmpty()) {
      log.accept(
          "%s loses groups=%s once a host of each has the new roster directory"
              .formatted(client, revocations.keySet()));
    }
  }

  private boolean isRevoked(ClientId client, GroupAccess access) {
    RosterEntry entry = rosters.get(access.getGroup()).get(client);
    return entry != null && entry.generation() > access.credential().generation();
  }

  private List<RosterEntry> listEntries(ClientId client) {
    return rosters.stream()
        .flatMap(roster -> Optional.ofNullable(roster.get(client)).stream())
        .toList();
  }
}
