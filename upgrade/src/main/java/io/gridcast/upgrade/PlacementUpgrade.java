package io.gridcast.upgrade;

import io.gridcast.protocol.Placement;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.provisioning.config.RecoveryPlan;
import java.io.IOException;
import java.util.Map;

/** Divides the groups of an earlier release's deployment into shards, once. */
final class PlacementUpgrade {
  private PlacementUpgrade() {}

  /** Returns the deployment with a signed placement in each host bundle. */
  static Deployment writePlacements(Deployment deployment, UpgradeOptions options)
      throws IOException {
    Inventory inventory = deployment.getInventory();
    if (options.shardCount() != 0) {
      checkStoredPlacements(inventory, options.shardCount());
      RecoveryPlan.compute(inventory.withShardsPerCell(options.shardCount())).checkFeasible();
    }
    Deployment signedDeployment = deployment.writePlacements(options.shardCount());
    if (inventory.placements().isEmpty()) {
      for (Placement.Shard shard : signedDeployment.getInventory().listShards()) {
        options.progress().accept("shard=" + shard.id() + " gets groups=" + shard.groups());
      }
    }
    return signedDeployment;
  }

  /** The directory does not know whether a host has been converted with its placement. */
  private static void checkStoredPlacements(Inventory inventory, int shardCount) {
    for (Map.Entry<Integer, Placement> entry : inventory.placements().entrySet()) {
      int storedCount = entry.getValue().shards().size();
      if (storedCount != Math.min(shardCount, inventory.getCellGroups(entry.getKey()).size())) {
        throw new ConfigurationException(
            ("--shards=%d, but cell=%d has a placement with shardCount=%d. If no host has been converted,"
                    + " delete cells/*/placement, hosts/*/placement and their copies, and run it again")
                .formatted(shardCount, entry.getKey(), storedCount));
      }
    }
  }
}
