package io.gridcast.provisioning.growth;

import io.gridcast.api.ClientId;
import io.gridcast.api.Role;
import io.gridcast.client.ClientBundle;
import io.gridcast.protocol.GroupAssignment;
import io.gridcast.protocol.Placement;
import io.gridcast.protocol.SubstationAssignment;
import io.gridcast.provisioning.backup.EmptyGroups;
import io.gridcast.provisioning.bundle.CellPlacements;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.bundle.Provisioner;
import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.provisioning.config.RecoveryPlan;
import java.io.IOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Adds groups to a running deployment, and gives a new substation its group. */
public final class GroupAdder {
  private GroupAdder() {}

  /**
   * Puts each of {@code count} new groups into the smallest shard of a cell, and returns their
   * assignments once they answer.
   *
   * @param requestedCell null for the cell with the fewest groups
   */
  public static List<GroupAssignment> addGroups(
      Deployment stored, int count, @Nullable Integer requestedCell) throws IOException {
    stored.checkNoInterruptedRotation();
    int cellCount = stored.getInventory().getCellCount();
    if (requestedCell != null && (requestedCell < 0 || requestedCell >= cellCount)) {
      throw new ConfigurationException(
          "cell=" + requestedCell + ": expected 0 to " + (cellCount - 1));
    }
    Deployment deployment = CellPlacements.fetchPlacements(stored);
    Inventory inventory = deployment.getInventory();
    int cell =
        requestedCell != null
            ? requestedCell
            : Collections.min(
                IntStream.range(0, cellCount).boxed().toList(),
                Comparator.comparingInt(other -> inventory.getCellGroups(other).size()));
    int maxCount =
        Math.min(
            Inventory.MAX_GROUPS_PER_CELL - inventory.getCellGroups(cell).size(),
            Inventory.MAX_GROUPS - inventory.groupCount());
    if (count < 1 || count > maxCount) {
      throw new ConfigurationException(
          "count=%s: expected 1 to %s in cell=%s".formatted(count, maxCount, cell));
    }
    CellPlacements placements = new CellPlacements(deployment, cell);
    Placement placement = placements.getPlacement();
    long id = placements.getNextVersion();
    Map<Integer, GroupAssignment> added = new TreeMap<>();
    for (int group = inventory.groupCount(); added.size() < count; group++) {
      int shard =
          Collections.min(
                  placement.shards(), Comparator.comparingInt(other -> other.groups().size()))
              .id();
      GroupAssignment assignment =
          new GroupAssignment(group, id, shard, shard, GroupAssignment.Phase.COMPLETE);
      added.put(group, assignment);
      placement = placement.withAssignment(assignment);
    }
    checkFeasible(inventory, cell, placement);
    if (cell > 0) {
      Provisioner.open(deployment).announceCell(cell);
    }
    Set<Integer> foreignGroups;
    try {
      placements.publishPlacement(placement);
      Provisioner provisioner = Provisioner.open(Deployment.open(deployment.getDirectory()));
      // Of two simultaneous additions one supersedes the other, so both are published.
      foreignGroups = provisioner.claimGroups(added.keySet());
      provisioner.announceRosters(added.keySet());
    } catch (IOException e) {
      if (placements.getPlacement().findAssignment(inventory.groupCount()) == null) {
        throw e;
      }
      throw new IOException(
          "groups=" + added.keySet() + " are added, but do not answer yet: " + e.getMessage(), e);
    }
    try {
      GroupCounts.publishGroupCount(Deployment.open(deployment.getDirectory()));
    } catch (IOException e) {
      throw new IOException(
          "groups=%s are added, but another cell lacks their count until `gridcast client list`: %s"
              .formatted(added.keySet(), e.getMessage()),
          e);
    }
    if (added.keySet().removeAll(foreignGroups)) {
      throw new ConfigurationException(
          "another command has added groups=%s at the same time, and this one groups=%s; repeat it with --count %s"
              .formatted(foreignGroups, added.keySet(), foreignGroups.size()));
    }
    return List.copyOf(added.values());
  }

  /**
   * Gives a substation without data its one requested group, if any, and reopens the deployment.
   *
   * @param log gets a line if that revokes a bundle
   */
  public static Deployment assignSubstation(
      Deployment stored, ClientId substation, List<Integer> groups, Consumer<String> log)
      throws IOException {
    if (substation.role() != Role.SUBSTATION || groups.isEmpty()) {
      return stored;
    }
    if (groups.size() > 1) {
      throw new ConfigurationException(
          "groups=" + groups + ": a substation is in exactly one group");
    }
    int group = groups.get(0);
    if (stored.getInventory().getClientGroups(substation).contains(group)) {
      return stored;
    }
    Deployment deployment = CellPlacements.fetchPlacements(stored);
    int cell = deployment.getInventory().getCell(group);
    int presentGroup = deployment.getInventory().getClientGroups(substation).get(0);
    if (presentGroup == group) {
      return deployment;
    }
    withdrawFromPresentGroup(deployment, substation, presentGroup, group, log);
    GroupCounts.publishGroupCount(deployment); // The group's addition may have been interrupted.
    CellPlacements placements =
        new CellPlacements(Deployment.open(deployment.getDirectory()), cell);
    placements.publishPlacement(
        placements
            .getPlacement()
            .withSubstation(new SubstationAssignment(substation.index(), group)));
    return Deployment.open(deployment.getDirectory());
  }

  /** Before a restore, {@code init} may have given the substation a bundle for an empty group. */
  private static void withdrawFromPresentGroup(
      Deployment deployment, ClientId substation, int presentGroup, int group, Consumer<String> log)
      throws IOException {
    String refusal =
        "%s is in group=%s, which holds its data, and cannot change to group=%s"
            .formatted(substation, presentGroup, group);
    if (presentGroup != substation.index() % deployment.getInventory().initialGroupCount()) {
      throw new ConfigurationException(refusal);
    }
    Provisioner provisioner = Provisioner.open(deployment);
    provisioner.fetchEntries(substation);
    if (deployment.getRosterStore(presentGroup).readEntries().containsKey(substation)) {
      ClientBundle administrator = deployment.getClientBundle(Provisioner.ADMINISTRATOR);
      if (!EmptyGroups.isEmpty(administrator, presentGroup)) {
        throw new ConfigurationException(refusal);
      }
      // The marker precedes the second check, so that no tag is confirmed after that.
      provisioner.announceReassignment(substation, presentGroup, /* isReassigned= */ true);
      provisioner.revokeClient(substation);
      log.accept("the bundle of %s for group=%s is revoked".formatted(substation, presentGroup));
      if (!EmptyGroups.isEmpty(administrator, presentGroup)) {
        provisioner.announceReassignment(substation, presentGroup, /* isReassigned= */ false);
        throw new ConfigurationException(refusal + "; its bundle is revoked, so add it again");
      }
    }
  }

  /** A host would not start again with a placement whose rebuilds miss their deadline. */
  static void checkFeasible(Inventory inventory, int cell, Placement placement) {
    RecoveryPlan.compute(inventory.withPlacements(Map.of(cell, placement)), cell).checkFeasible();
  }
}
