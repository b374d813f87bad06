package io.gridcast.cli.operations;

import io.gridcast.cli.DeploymentOption;
import io.gridcast.host.Isolation;
import io.gridcast.host.LaunchOptions;
import io.gridcast.host.LocalCell;
import io.gridcast.host.Ports;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.provisioning.config.RecoveryPlan;
import io.gridcast.provisioning.config.RecoverySpec;
import io.gridcast.provisioning.files.DirectoryLock;
import io.gridcast.upgrade.Upgrade;
import io.gridcast.upgrade.UpgradeOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs a local cell in the foreground. */
@Command(
    name = "dev",
    description = {
      "Run a cell of 7 hosts on this machine, in the foreground.",
      "Prints \"ready\" once every replica is a member. An existing D is reopened with its data and"
          + " its settings."
    })
public final class DevCommand extends OperatorCommand {

  @Mixin private DeploymentOption deployment = new DeploymentOption();
  @Mixin private MonitorOption monitor = new MonitorOption();
  @Mixin private ApplicationOption application = new ApplicationOption();

  @Option(names = "--groups", paramLabel = "N", description = "The number of groups. Default: 1.")
  private @Nullable Integer groupCount;

  @Option(
      names = "--shards",
      paramLabel = "S",
      description =
          "The replica processes on each host, which divide the groups. Default: N, at most 5.")
  private @Nullable Integer shardCount;

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description = "The first of 7 + 14 N loopback ports. Default: a free range.")
  private @Nullable Integer basePort;

  @Option(
      names = "--rebuild-interval",
      paramLabel = "SECONDS",
      description = "The time between a shard's planned rebuilds; 0 disables them. Default: 170.")
  private @Nullable Double rebuildIntervalSeconds;

  @Option(names = "--no-isolation", description = "Run all processes as the calling user.")
  private boolean isolationDisabled;

  @Override
  @SuppressWarnings("try") // The lock is only held.
  public Integer call() throws IOException, InterruptedException {
    Path directory = deployment.getDirectory();
    Inventory inventory = createInventory(directory);
    RecoveryPlan.compute(inventory).checkFeasible();
    Deployment.createDirectory(directory);
    try (DirectoryLock lock = DirectoryLock.acquire(directory);
        LocalCell cell = startCell(directory, inventory)) {
      Foreground.closeOnExit(cell);
      Foreground.exitOnJdkRemoval(this::printNote);
      List<String> missingGuards = cell.getIsolation().getMissingGuards();
      if (!missingGuards.isEmpty()) {
        printNote("warning: running without " + String.join(", ", missingGuards));
      }
      List<HostBundle> hosts = cell.getDeployment().getHostBundles();
      monitor.startMonitors(hosts, this::printNote);
      DevRollout.completeRollout(cell, this::printNote);
      printLine("ready");
      return Foreground.waitForSignal();
    }
  }

  private LocalCell startCell(Path directory, Inventory inventory)
      throws IOException, InterruptedException {
    Deployment updatedDeployment;
    DirectoryLock changeLock = DirectoryLock.acquireForChange(directory, this::printNote);
    try (changeLock) {
      if (Deployment.isDeployment(directory) && Deployment.open(directory).isDevelopment()) {
        Upgrade.upgradeDeployment(
            Deployment.open(directory),
            new UpgradeOptions(
                System.getenv(),
                application.jar,
                Objects.requireNonNullElse(shardCount, 0),
                /* acceptsReplay= */ false,
                this::printNote));
      }
      updatedDeployment = Deployment.createDevelopment(directory, inventory, application.jar);
    }
    return LocalCell.start(
        updatedDeployment,
        LaunchOptions.DEFAULT.withLog(this::printNote),
        isolationDisabled ? Isolation.createDisabled() : Isolation.createLocal());
  }

  private Inventory createInventory(Path directory) throws IOException {
    Inventory stored =
        Deployment.isDeployment(directory) ? Deployment.open(directory).getInventory() : null;
    int groups =
        Objects.requireNonNullElse(groupCount, stored == null ? 1 : stored.initialGroupCount());
    Inventory inventory = stored;
    if (basePort != null) {
      inventory = Inventory.createLocal(groups, basePort);
    } else if (inventory == null || inventory.initialGroupCount() != groups) {
      inventory =
          Inventory.createLocal(groups, Ports.findFreeRange(Inventory.getLocalPortCount(groups)));
    }
    if (shardCount != null) {
      if (shardCount < 1 || shardCount > groups) {
        throw new ConfigurationException(
            "--shards=" + shardCount + ": expected 1 to groups=" + groups);
      }
      inventory = inventory.withShardsPerCell(shardCount);
    }
    RecoverySpec recovery = (stored == null ? inventory : stored).recovery();
    return inventory.withRecovery(
        rebuildIntervalSeconds == null ? recovery : recovery.withInterval(rebuildIntervalSeconds));
  }
}
