package io.gridcast.provisioning.bundle;

import io.gridcast.api.ClientId;
import io.gridcast.api.Role;
import io.gridcast.client.ClientBundle;
import io.gridcast.grid.application.ConsoleMarkers;
import io.gridcast.protocol.GroupDescriptor;
import io.gridcast.protocol.RosterEntry;
import io.gridcast.protocol.crypto.Identity;
import io.gridcast.provisioning.config.ConfigurationException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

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
    // An assigned substation may have been issued a bundle for its default group before.
    deployment.getInventory().placements().values().stream()
        .flatMap(placement -> placement.listAssignedSubstations().stream())
        .forEach(
            assigned ->
                entries.computeIfPresent(
                    ClientId.ofSubstation(assigned.substation()),
                    (client, byGroup) -> {
                      byGroup.keySet().retainAll(Set.of(assigned.group()));
                      return byGroup.isEmpty() ? null : byGroup;
                    }));
  }

  /** Returns the substations, the consoles and the backup client, revoked ones included. */
  public List<ClientId> listClients() {
    return entries.keySet().stream()
        .filter(
            client ->
                client.role() != Role.ADMINISTRATOR || client.equals(Provisioner.BACKUP_CLIENT))
        .toList();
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
        ? getRosterGeneration(client)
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
   * Returns whether the next bundle of {@code client} is read-only. Another copy of the directory
   * may have changed that, and a directory of an earlier release has no marker.
   */
  public boolean isReadOnly(ClientId client) throws IOException {
    ClientRegistry registry = deployment.getClientRegistry();
    RosterEntry marker =
        RosterMarkers.canBeReadOnly(client)
            ? findMarker(RosterMarkers.getReadOnlyId(client))
            : null;
    return (marker == null || getBundleGeneration(client) > marker.generation())
        ? registry.isReadOnly(client)
        : marker.isProvisioned();
  }

  /**
   * Returns a generation above all that {@code clients} are known to have been issued. It is also
   * at least the time in milliseconds, which covers a bundle that another copy of the directory has
   * issued without the network.
   */
  long getNextGeneration(Collection<ClientId> clients) throws IOException {
    long generation =
        Math.max(
            getRosterGeneration(RosterMarkers.ISSUED_GENERATION),
            deployment.getAuthorityGeneration());
    for (ClientId client : clients) {
      generation = Math.max(generation, getRosterGeneration(client));
      generation = Math.max(generation, getBundleGeneration(client));
    }
    return Math.max(System.currentTimeMillis(), generation + 1);
  }

  /**
   * Returns the groups of the rotated bundle of {@code client}.
   *
   * @throws ConfigurationException if it has no valid bundle to replace
   */
  Collection<Integer> listRotatedGroups(ClientId client) {
    Collection<Integer> groups = getGenerations(client).keySet();
    if ((groups.isEmpty() && !client.equals(Provisioner.ADMINISTRATOR))
        || new Provisioner(deployment).isRevocationPending(client)) {
      throw new ConfigurationException(
          client + " is revoked or unknown; `gridcast client add` issues a bundle");
    }
    return client.role() == Role.ADMINISTRATOR
        ? deployment.getInventory().getClientGroups(client)
        : groups;
  }

  /**
   * Chooses the generation for a rotation of {@code clients}, and records it in the directory's
   * rosters by markers, which revoke nothing.
   */
  long recordRotation(Collection<ClientId> clients) throws IOException {
    long generation = getNextGeneration(clients);
    Map<Integer, List<RosterEntry>> markers = new TreeMap<>();
    RosterEntry issued = new RosterEntry(RosterMarkers.ISSUED_GENERATION, generation, true);
    for (ClientId client : clients) {
      for (int group : listMarkedGroups(client)) {
        List<RosterEntry> groupMarkers =
            markers.computeIfAbsent(group, key -> new ArrayList<>(List.of(issued)));
        if (client.role() == Role.CONSOLE) {
          groupMarkers.add(
              new RosterEntry(
                  ConsoleMarkers.getRotationStartId(client, generation),
                  computeRotationStart(client, group),
                  true));
          groupMarkers.add(
              new RosterEntry(
                  ConsoleMarkers.getRotationEndId(client, generation), generation, true));
        }
      }
    }
    for (Map.Entry<Integer, List<RosterEntry>> entry : markers.entrySet()) {
      deployment.addRosterEntries(entry.getKey(), entry.getValue());
    }
    return generation;
  }

  /**
   * Returns the groups that get the markers of a rotation of {@code client}. They include a
   * console's withdrawn groups, whose generations would otherwise seem to prove a new key.
   */
  Collection<Integer> listMarkedGroups(ClientId client) {
    Collection<Integer> rotatedGroups = listRotatedGroups(client);
    return client.role() == Role.CONSOLE ? getEntries(client).keySet() : rotatedGroups;
  }

  /** Consecutive rotations share their start, so that a command outlives all of them. */
  private long computeRotationStart(ClientId console, int group) {
    long generation = getGroupGeneration(console, group);
    long startGeneration =
        ConsoleMarkers.findRotationStart(console, generation, id -> getGroupGeneration(id, group));
    return startGeneration > 0 ? startGeneration : generation + 1;
  }

  private long findRotationStart(ClientId console, long generation) {
    return ConsoleMarkers.findRotationStart(console, generation, this::getRosterGeneration);
  }

  /**
   * Writes a bundle with a new key and the {@code generation} from {@link #recordRotation}. A group
   * takes the generation from the bundle's first request.
   */
  void rotateBundle(ClientId client, long generation) throws IOException {
    Map<GroupDescriptor, Long> generations = new LinkedHashMap<>();
    for (int group : listRotatedGroups(client)) {
      generations.put(deployment.getGroupDescriptor(group), generation);
    }
    ClientRegistry registry = deployment.getClientRegistry();
    boolean isReadOnly = isReadOnly(client);
    registry.setReadOnly(client, isReadOnly);
    registry.issueBundle(client, Identity.generate(), generations, isReadOnly);
  }

  /** Gives the administrator a new key, with its known generation or {@code minGeneration}. */
  void renewAdministratorBundle(long minGeneration) throws IOException {
    ClientId client = Provisioner.ADMINISTRATOR;
    long knownGeneration = Math.max(getRosterGeneration(client), getBundleGeneration(client));
    rotateBundle(client, Math.max(minGeneration, knownGeneration));
  }

  /**
   * Returns, by group, the entries that revoke the earlier key of {@code console} once any group
   * has seen its rotated bundle. A higher generation alone is no proof of a new key: a group that
   * was withdrawn and added again also has one.
   */
  Map<Integer, RosterEntry> listRotationEntries(ClientId console) {
    long generation = getGenerations(console).values().stream().reduce(0L, Math::max);
    Map<Integer, RosterEntry> raisedEntries = new TreeMap<>();
    if (findRotationStart(console, generation) > 0) {
      getEntries(console)
          .forEach(
              (group, entry) ->
                  raisedEntries.put(
                      group, new RosterEntry(console, generation, entry.isProvisioned())));
    }
    return raisedEntries;
  }

  Set<Integer> listOccupiedCells() {
    return RosterMarkers.listOccupiedCells(
        entries.values().stream().flatMap(byGroup -> byGroup.values().stream()).toList());
  }

  /** Returns the greatest marker of {@code cell} if that says it has groups, or a greater one. */
  RosterEntry createCellMarker(int cell) {
    ClientId id = RosterMarkers.createCellMarker(cell).client();
    RosterEntry greatest = findMarker(id);
    return greatest != null && greatest.isProvisioned()
        ? greatest
        : new RosterEntry(id, getRosterGeneration(id) + 1, true);
  }

  private @Nullable RosterEntry findMarker(ClientId id) {
    return getEntries(id).values().stream()
        .filter(entry -> entry.generation() > 0)
        .reduce((first, second) -> second.supersedes(first) ? second : first)
        .orElse(null);
  }

  /** Returns the highest generation in any group, of a client or a marker. */
  long getRosterGeneration(ClientId client) {
    return getEntries(client).values().stream().mapToLong(RosterEntry::generation).max().orElse(0);
  }

  private long getGroupGeneration(ClientId client, int group) {
    RosterEntry entry = getEntries(client).get(group);
    return entry == null ? 0 : entry.generation();
  }

  private long getBundleGeneration(ClientId client) throws IOException {
    return deployment
        .getClientRegistry()
        .findBundle(client)
        .map(ClientList::getHighestGeneration)
        .orElse(0L);
  }

  public static long getHighestGeneration(ClientBundle bundle) {
    return bundle.groups().stream()
        .mapToLong(access -> access.credential().generation())
        .max()
        .orElseThrow();
  }

  private Map<Integer, RosterEntry> getEntries(ClientId client) {
    return entries.getOrDefault(client, Map.of());
  }
}
