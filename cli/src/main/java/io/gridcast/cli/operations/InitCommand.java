package io.gridcast.cli.operations;

import io.gridcast.cli.DeploymentOption;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.provisioning.config.InventoryFile;
import io.gridcast.provisioning.config.RecoveryPlan;
import io.gridcast.provisioning.files.DirectoryLock;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Turns an inventory into bundles. */
@Command(
    name = "init",
    description = {
      "Create one bundle for each host and each client of an inventory.",
      "On an existing D it keeps all keys, and applies changed addresses, timers and client counts."
    })
public final class InitCommand extends OperatorCommand {
  @Parameters(paramLabel = "INVENTORY", description = "The inventory, a TOML file.")
  private Path inventoryFile = Path.of("");

  @Mixin private DeploymentOption deployment = new DeploymentOption();
  @Mixin private ApplicationOption application = new ApplicationOption();

  @Override
  @SuppressWarnings("try") // The locks are only held.
  public Integer call() throws IOException, InterruptedException {
    Inventory inventory = InventoryFile.read(inventoryFile);
    RecoveryPlan.compute(inventory).checkFeasible();
    Path directory = deployment.getDirectory();
    Deployment.createDirectory(directory);
    int clientCount = inventory.substationCount() + inventory.consoleCount();
    try (DirectoryLock changeLock = DirectoryLock.acquireForChange(directory, this::printNote);
        DirectoryLock lock = DirectoryLock.acquire(directory)) {
      printNote("writing " + (inventory.hosts().size() + clientCount) + " bundles");
      Deployment.create(directory, inventory, application.jar, this::printNote);
    }
    printLine(inventory.hosts().size() + " host bundles are in " + directory.resolve("hosts"));
    printLine(clientCount + " client bundles are in " + directory.resolve("clients"));
    printLine(
        "Copy to each machine only its own bundle. Keep all of "
            + directory
            + " offline, and back it up.");
    return 0;
  }
}
