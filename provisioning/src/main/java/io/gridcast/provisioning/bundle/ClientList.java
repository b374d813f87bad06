package io.gridcast.provisioning.bundle;

import io.gridcast.api.ClientId;
import io.gridcast.api.Role;
import io.gridcast.client.ClientBundle;
import io.gridcast.protocol.GroupDescriptor;
import io.gridcast.protocol.RosterEntry;
import io.gridcast.protocol.crypto.Identity;
import io.gridcast.provisioning.config.ConfigurationException;
import java.io.IOException;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The administrator's copy of all groups' rosters, by client, as it was when it was read. */
public final class ClientList {
  private final Deployment deployment;
  private final Map<ClientId, Map<Integer, RosterEntry>> entries =
      new TreeMap<>(Comparator.comparing(ClientId::role).thenComparingInt(ClientId::index));

  public ClientList(Deployment deployment) throws IOException {
    this.deployment = deployment;
    for (int group = 0; group < deployment.getInventory().groupCount(); group++) {
      for (RosterEntry entry : deployment.getRosterStore(group).readEntries().values()) {
        entries.computeIfAbsent(entry.client(), client -> new TreeMap<>()).put(group, entry);
      }
    }
  }

  /** Returns the substations and then the consoles, revoked ones included. */
  public List<ClientId> listClients() {
    return entries.keySet().stream().filter(client -> client.role() != Role.ADMINISTRATOR).toList();
  }

  /** Returns the generation of {@code client} in each group that accepts it. */
  public Map<Integer, Long> getGenerations(ClientId client) {
    Map<Integer, Long> generations = new TreeMap<>();
    getEntries(client)
        .forEach(
            (group, entry) -> {
              if (entry.isProvisioned()) {
                generations.put(group, entry.generation());
              }
            });
    return generations;
  }

  /** Returns the lowest generation that a group accepts, or else that of the last revocation. */
  public long getGeneration(ClientId client) {
    Map<Integer, Long> generations = getGenerations(client);
    return generations.isEmpty()
        ? getEntries(client).values().stream().mapToLong(RosterEntry::generation).max().orElse(0)
        : Collections.min(generations.values());
  }

  /** Returns whether {@code bundle} is to replace one that its groups still accept. */
  public boolean awaitsFirstUse(ClientBundle bundle) {
    Map<Integer, Long> generations = getGenerations(bundle.getClient());
    long generation = getHighestGeneration(bundle);
    return !generations.isEmpty()
        && generations.entrySet().stream().allMatch(entry -> entry.getValue() < generation)
        && bundle.groups().stream()
            .allMatch(
                access ->
                    !generations.containsKey(access.getGroup())
                        || access.credential().generation() == generation);
  }

  /** Returns whether a group has revoked {@code bundle}. */
  public boolean isSuperseded(ClientBundle bundle) {
    Map<Integer, RosterEntry> clientEntries = getEntries(bundle.getClient());
    return bundle.groups().stream()
        .anyMatch(
            access -> {
              RosterEntry entry = clientEntries.get(access.getGroup());
              return entry != null && entry.generation() > access.credential().generation();
            });
  }

  /**
   * Writes a bundle with a new key and a higher generation, and changes no roster. A group takes
   * the generation from the bundle's first request.
   */
  public void rotateBundle(ClientId client) throws IOException {
    Collection<Integer> groups =
        client.role() == Role.ADMINISTRATOR
            ? deployment.getInventory().getClientGroups(client)
            : getGenerations(client).keySet();
    if (groups.isEmpty() || new Provisioner(deployment).isRevocationPending(client)) {
      throw new ConfigurationException(
          client + " is revoked or unknown; `gridcast client add` issues a bundle");
    }
    ClientRegistry registry = deployment.getClientRegistry();
    long generation =
        Math.max(
            Provisioner.getNextGeneration(getEntries(client).values()),
            registry.findBundle(client).map(ClientList::getHighestGeneration).orElse(0L) + 1);
    Map<GroupDescriptor, Long> generations = new LinkedHashMap<>();
    for (int group : groups) {
      generations.put(deployment.getGroupDescriptor(group), generation);
    }
    registry.issueBundle(client, Identity.generate(), generations);
  }

  private static long getHighestGeneration(ClientBundle bundle) {
    return bundle.groups().stream()
        .mapToLong(access -> access.credential().generation())
        .max()
        .orElseThrow();
  }

  private Map<Integer, RosterEntry> getEntries(ClientId client) {
    return entries.getOrDefault(client, Map.of());
  }
}
