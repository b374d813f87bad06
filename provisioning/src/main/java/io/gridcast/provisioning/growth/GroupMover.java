package io.gridcast.provisioning.growth;

import io.gridcast.protocol.GroupAssignment;
import io.gridcast.provisioning.bundle.CellPlacements;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.provisioning.config.Inventory;
import java.io.IOException;
import java.util.Objects;
import java.util.function.Consumer;

/** Decides which moves bring a group into a shard, and runs them. */
public final class GroupMover {
  private GroupMover() {}

  /**
   * Moves {@code group} to {@code shard}, after finishing its interrupted move, if any.
   *
   * @param log gets lines of progress, on any thread
   */
  public static void moveGroup(Deployment stored, int group, int shard, Consumer<String> log)
      throws IOException {
    int cell =
        stored.getInventory().placements().entrySet().stream()
            .filter(entry -> entry.getValue().findShard(shard) != null)
            .findFirst()
            .orElseThrow(
                () -> new ConfigurationException("shard=" + shard + " is not in the placement"))
            .getKey();
    new CellPlacements(stored, cell).fetchPlacement();
    Deployment deployment = Deployment.open(stored.getDirectory());
    Inventory inventory = deployment.getInventory();
    if (inventory.getCell(group) != cell) {
      throw new ConfigurationException(
          "group=%s is in cell=%s and shard=%s in cell=%s, but a move stays within its cell"
              .formatted(group, inventory.getCell(group), shard, cell));
    }
    CellPlacements placements = new CellPlacements(deployment, cell);
    GroupAssignment last = placements.getPlacement().findAssignment(group);
    // A truncation or a restore of the hosts may have undone a complete move.
    if (last != null
        && last.isMove()
        && (last.phase() != GroupAssignment.Phase.COMPLETE || last.targetShard() == shard)) {
      new MoveRunner(deployment, placements, last, log).runMove();
    }
    int source = Objects.requireNonNull(placements.getPlacement().findShardOfGroup(group)).id();
    if (source != shard) {
      GroupAssignment move =
          new GroupAssignment(
              group, placements.getNextVersion(), source, shard, GroupAssignment.Phase.COPYING);
      GroupAdder.checkFeasible(
          inventory,
          cell,
          placements.getPlacement().withAssignment(move.advanceTo(GroupAssignment.Phase.COMPLETE)));
      new MoveRunner(deployment, placements, move, log).runMove();
    }
  }
}
