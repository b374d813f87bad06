package io.gridcast.provisioning.growth;

import io.gridcast.protocol.GroupAssignment;
import io.gridcast.protocol.Placement;
import io.gridcast.provisioning.bundle.CellPlacements;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.provisioning.config.Inventory;
import java.io.IOException;
import java.util.Objects;
import java.util.function.Consumer;

/** Decides which moves bring a group into a shard, and runs them. */
public final class GroupMover {
  /** Rows that restored disks have left in the wrong shards take up to 3 replacements. */
  private static final int MAX_REPLACEMENT_COUNT = 6;

  private GroupMover() {}

  /**
   * Moves {@code group} to {@code shard}, after finishing its interrupted move, if any.
   *
   * @param permitsEmptyStart whether the group begins empty if no shard has its rows
   * @param log gets lines of progress, on any thread
   */
  public static void moveGroup(
      Deployment stored, int group, int shard, boolean permitsEmptyStart, Consumer<String> log)
      throws IOException, InterruptedException {
    int cell =
        stored.getInventory().placements().entrySet().stream()
            .filter(entry -> entry.getValue().findShard(shard) != null)
            .findFirst()
            .orElseThrow(
                () -> new ConfigurationException("shard=" + shard + " is not in the placement"))
            .getKey();
    if (group < stored.getInventory().groupCount()) { // An outdated directory can lack the group.
      checkSameCell(stored.getInventory(), group, shard, cell);
    }
    Placement running = new CellPlacements(stored, cell).waitForPlacement(log);
    Deployment deployment = Deployment.open(stored.getDirectory());
    Inventory inventory = deployment.getInventory();
    checkSameCell(inventory, group, shard, cell);
    CellPlacements placements = new CellPlacements(deployment, cell);
    GroupAssignment begun = running.findAssignment(group);
    // A group that may be paused costs more than one host without its key.
    if (begun == null || begun.phase() != GroupAssignment.Phase.COPYING) {
      placements.checkKeysArePublished(running);
    }
    GroupAssignment last = placements.getPlacement().findAssignment(group);
    // A truncation or a restore of the hosts may have undone a complete move.
    if (last != null
        && last.isMove()
        && (last.phase() != GroupAssignment.Phase.COMPLETE || last.targetShard() == shard)) {
      runAssignment(deployment, placements, last, permitsEmptyStart, log);
    }
    // A replacement can end in another shard than the requested one.
    for (int source;
        (source = Objects.requireNonNull(placements.getPlacement().findShardOfGroup(group)).id())
            != shard; ) {
      GroupAssignment move =
          new GroupAssignment(
              group, placements.getNextVersion(), source, shard, GroupAssignment.Phase.COPYING);
      GroupAdder.checkFeasible(
          inventory,
          cell,
          placements.getPlacement().withAssignment(move.advanceTo(GroupAssignment.Phase.COMPLETE)));
      runAssignment(deployment, placements, move, permitsEmptyStart, log);
    }
  }

  private static void checkSameCell(Inventory inventory, int group, int shard, int cell) {
    if (inventory.getCell(group) != cell) {
      throw new ConfigurationException(
          "group=%s is in cell=%s and shard=%s in cell=%s, but a move stays within its cell"
              .formatted(group, inventory.getCell(group), shard, cell));
    }
  }

  private static void runAssignment(
      Deployment deployment,
      CellPlacements placements,
      GroupAssignment first,
      boolean permitsEmptyStart,
      Consumer<String> log)
      throws IOException, InterruptedException {
    GroupAssignment assignment = first;
    for (int count = 0; count <= MAX_REPLACEMENT_COUNT; count++) {
      GroupAssignment replacement =
          new MoveRunner(deployment, placements, assignment, log).runMove(permitsEmptyStart);
      if (replacement == null) {
        return;
      }
      assignment = replacement.withId(placements.getNextVersion());
      log.accept(
          "shard=%s has the newest rows of group=%s; moving them to shard=%s"
              .formatted(assignment.sourceShard(), assignment.group(), assignment.targetShard()));
    }
    throw new IOException(
        "shard=%s keeps older rows of group=%s; check `gridcast status`, and repeat the command"
            .formatted(assignment.targetShard(), assignment.group()));
  }
}
