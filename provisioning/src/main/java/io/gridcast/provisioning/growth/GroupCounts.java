package io.gridcast.provisioning.growth;

import io.gridcast.protocol.Placement;
import io.gridcast.provisioning.bundle.CellPlacements;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.config.Inventory;
import java.io.IOException;

/** Tells each cell's consoles of the groups that were added to other cells. */
public final class GroupCounts {
  private GroupCounts() {}

  /**
   * Publishes the number of groups in each cell with groups whose placement implies a lower one.
   * All cells must have the placements of {@code deployment}.
   */
  public static void publishGroupCount(Deployment deployment) throws IOException {
    Inventory inventory = deployment.getInventory();
    int groupCount = inventory.groupCount();
    if (inventory.getCellCount() == 1 || groupCount == inventory.initialGroupCount()) {
      return;
    }
    for (int cell = 0; cell < inventory.getCellCount(); cell++) {
      if (inventory.getCellGroups(cell).isEmpty()) {
        continue;
      }
      CellPlacements placements = new CellPlacements(deployment, cell);
      Placement running = placements.fetchPlacement();
      if (running.getGroupCount() < groupCount) {
        deployment.checkNoInterruptedRotation();
        placements.checkKeysArePublished(running);
        placements.publishChange(
            parent -> parent.withGroupCount(groupCount),
            running.shards().stream().map(Placement.Shard::id).toList(),
            () -> false);
      }
    }
  }
}
