package io.gridcast.provisioning.bundle;

import io.gridcast.api.ClientId;
import io.gridcast.protocol.Placement;
import io.gridcast.protocol.RosterEntry;
import io.gridcast.protocol.SubstationAssignment;
import io.gridcast.protocol.crypto.Identity;
import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.provisioning.growth.GroupCounts;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/** Gives many substations their groups and bundles, with one new placement for each cell. */
public final class SubstationBatch {
  public static final SubstationBatch EMPTY = new SubstationBatch(Map.of());

  private final SortedMap<Integer, Integer> groups;

  /** {@code groups} has the group of each substation, by its number. */
  public SubstationBatch(Map<Integer, Integer> groups) {
    this.groups = new TreeMap<>(groups);
  }

  /** Throws unless each group exists, and each cell's placement has room for its substations. */
  public void checkGroups(Inventory inventory) {
    listAssignments(inventory);
  }

  /** Throws unless each substation already has its group. Only running cells can change that. */
  public void checkAssigned(Inventory inventory) {
    List<SubstationAssignment> missing =
        listAssignments(inventory).values().stream().flatMap(List::stream).toList();
    if (!missing.isEmpty()) {
      throw new ConfigurationException(
          "substation-%s is not in group=%s; in an existing deployment, `gridcast client add --substations` assigns groups"
              .formatted(missing.get(0).substation(), missing.get(0).group()));
    }
  }

  /** Returns the inventory of a new deployment with the assignments in its first placements. */
  Inventory signAssignments(Inventory inventory, Identity authority) {
    Map<Integer, Placement> placements = new HashMap<>(inventory.placements());
    listAssignments(inventory)
        .forEach(
            (cell, assignments) -> {
              Placement first = Objects.requireNonNull(placements.get(cell));
              // The log of a cell with one shard has no entry for the first version.
              placements.put(
                  cell,
                  addAssignments(first, assignments).signVersion(authority, first.version() + 1));
            });
    return inventory.withPlacements(placements);
  }

  /**
   * Adds the substations that a running deployment lacks, and returns them. A repeat finishes an
   * interrupted call.
   *
   * @param log gets a line for each substation that is revoked
   */
  public List<ClientId> addToRunningCells(Deployment stored, Consumer<String> log)
      throws IOException {
    stored.checkNoInterruptedRotation();
    Deployment deployment = CellPlacements.fetchPlacements(stored);
    Map<Integer, List<SubstationAssignment>> assignments =
        listAssignments(deployment.getInventory());
    Provisioner.open(deployment).fetchRosters(listAffectedGroups(deployment.getInventory()));
    checkUnprovisioned(deployment, assignments.values());
    if (!assignments.isEmpty()) {
      GroupCounts.publishGroupCount(deployment); // A group's addition may have been interrupted.
    }
    for (Map.Entry<Integer, List<SubstationAssignment>> added : assignments.entrySet()) {
      CellPlacements cell =
          new CellPlacements(Deployment.open(stored.getDirectory()), added.getKey());
      cell.publishPlacement(addAssignments(cell.getPlacement(), added.getValue()));
    }
    deployment = Deployment.open(stored.getDirectory());
    List<ClientId> newClients = writeBundles(deployment, log);
    Provisioner.open(deployment).announceRosters(Set.copyOf(groups.values()));
    confirmGroups(deployment, log);
    return newClients;
  }

  /** Writes the bundles of the substations that have never had one, and returns those. */
  public List<ClientId> writeBundles(Deployment deployment, Consumer<String> log)
      throws IOException {
    deployment.writeRosters();
    ClientList clients = new ClientList(deployment);
    Set<ClientId> knownClients = Set.copyOf(clients.listClients());
    List<ClientId> newClients = new ArrayList<>();
    for (Map.Entry<Integer, Integer> entry : groups.entrySet()) {
      ClientId client = ClientId.ofSubstation(entry.getKey());
      if (!knownClients.contains(client)) {
        deployment.writeClientBundle(client, List.of(entry.getValue()));
        newClients.add(client);
      } else if (clients.getGenerations(client).isEmpty()) {
        log.accept(client + " stays revoked until `gridcast client add --substation`");
      }
    }
    if (!newClients.isEmpty()) {
      deployment.writeRosters();
    }
    return newClients;
  }

  /** Returns, by cell, the assignments that {@code inventory} lacks. */
  private Map<Integer, List<SubstationAssignment>> listAssignments(Inventory inventory) {
    Map<Integer, Integer> assignedGroups = new HashMap<>();
    inventory.placements().values().stream()
        .flatMap(placement -> placement.listAssignedSubstations().stream())
        .forEach(assigned -> assignedGroups.put(assigned.substation(), assigned.group()));
    int groupCount = inventory.groupCount();
    Map<Integer, List<SubstationAssignment>> assignments = new TreeMap<>();
    groups.forEach(
        (substation, group) -> {
          Integer assignedGroup = assignedGroups.get(substation);
          if (group >= groupCount) {
            throw new ConfigurationException(
                "substation-%s has group=%s: expected 0 to %s"
                    .formatted(substation, group, groupCount - 1));
          } else if (assignedGroup != null && !assignedGroup.equals(group)) {
            throw createChangeRefusal(substation, assignedGroup, group);
          } else if (assignedGroup == null && group != substation % inventory.initialGroupCount()) {
            assignments
                .computeIfAbsent(inventory.getCell(group), cell -> new ArrayList<>())
                .add(new SubstationAssignment(substation, group));
          }
        });
    assignments.forEach(
        (cell, added) -> {
          Placement placement = inventory.placements().get(cell);
          int count = added.size() + (placement == null ? 0 : placement.substations().size());
          if (count > SubstationAssignment.MAX_COUNT) {
            throw new ConfigurationException(
                "cell=%s would have %s substations outside the group of their number, and the limit is %s"
                    .formatted(cell, count, SubstationAssignment.MAX_COUNT));
          }
        });
    return assignments;
  }

  private Set<Integer> listAffectedGroups(Inventory inventory) {
    Set<Integer> affected = new TreeSet<>(groups.values());
    groups.keySet().forEach(substation -> affected.add(substation % inventory.initialGroupCount()));
    return affected;
  }

  private static void checkUnprovisioned(
      Deployment deployment, Collection<List<SubstationAssignment>> assignments)
      throws IOException {
    Set<ClientId> knownClients = Set.copyOf(new ClientList(deployment).listClients());
    for (SubstationAssignment added : assignments.stream().flatMap(List::stream).toList()) {
      if (knownClients.contains(ClientId.ofSubstation(added.substation()))) {
        int presentGroup = added.substation() % deployment.getInventory().initialGroupCount();
        throw createChangeRefusal(added.substation(), presentGroup, added.group());
      }
    }
  }

  /** Finds a concurrent command that has added one of the substations to another group. */
  private void confirmGroups(Deployment deployment, Consumer<String> log) throws IOException {
    Deployment current = CellPlacements.fetchPlacements(deployment);
    Inventory inventory = current.getInventory();
    Set<Integer> affectedGroups = listAffectedGroups(inventory);
    Provisioner.open(current).fetchRosters(affectedGroups);
    Map<Integer, Map<ClientId, RosterEntry>> rosters = new HashMap<>();
    for (int group : affectedGroups) {
      rosters.put(group, current.getRosterStore(group).readEntries());
    }
    for (Map.Entry<Integer, Integer> entry : groups.entrySet()) {
      ClientId client = ClientId.ofSubstation(entry.getKey());
      int defaultGroup = entry.getKey() % inventory.initialGroupCount();
      RosterEntry defaultEntry = rosters.getOrDefault(defaultGroup, Map.of()).get(client);
      if (defaultEntry != null
          && defaultEntry.isProvisioned()
          && !inventory.getClientGroups(client).contains(defaultGroup)) {
        new Provisioner(deployment).confirmSubstationGroup(client, log);
      }
    }
  }

  private static Placement addAssignments(
      Placement placement, List<SubstationAssignment> assignments) {
    Placement result = placement;
    for (SubstationAssignment assignment : assignments) {
      result = result.withSubstation(assignment);
    }
    return result;
  }

  private static ConfigurationException createChangeRefusal(
      int substation, int presentGroup, int group) {
    return new ConfigurationException(
        "nothing was changed, because substation-%s is in group=%s, and the list has group=%s"
            .formatted(substation, presentGroup, group));
  }
}
