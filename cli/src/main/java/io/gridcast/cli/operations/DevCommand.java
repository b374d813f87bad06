package io.gridcast.cli.operations;

import io.gridcast.cli.DeploymentOption;
import io.gridcast.deployment.bundle.Deployment;
import io.gridcast.deployment.bundle.HostBundle;
import io.gridcast.deployment.config.Inventory;
import io.gridcast.deployment.config.RecoveryPlan;
import io.gridcast.deployment.config.RecoverySpec;
import io.gridcast.deployment.files.DirectoryLock;
import io.gridcast.deployment.host.Host;
import io.gridcast.deployment.host.ImageCaches;
import io.gridcast.deployment.host.Isolation;
import io.gridcast.deployment.host.LaunchOptions;
import io.gridcast.deployment.host.LocalCell;
import io.gridcast.deployment.host.Ports;
import io.gridcast.deployment.status.DeploymentStatus;
import io.gridcast.deployment.status.HostReport;
import io.gridcast.wormhole.admin.RolloutStatus;
import io.gridcast.wormhole.api.Digest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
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
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @Mixin private DeploymentOption deployment = new DeploymentOption();
  @Mixin private MonitorOption monitor = new MonitorOption();
  @Mixin private ApplicationOption application = new ApplicationOption();

  @Option(names = "--groups", paramLabel = "N", description = "The number of groups. Default: 1.")
  private @Nullable Integer groupCount;

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description = "The first of 7 + 14 N loopback ports. Default: a free range.")
  private @Nullable Integer basePort;

  @Option(
      names = "--rebuild-interval",
      paramLabel = "SECONDS",
      description = "The time between a group's planned rebuilds; 0 disables them. Default: 180.")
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
        LocalCell cell =
            startCell(Deployment.createDevelopment(directory, inventory, application.jar))) {
      Foreground.closeOnExit(cell);
      List<String> missingGuards = cell.getIsolation().getMissingGuards();
      if (!missingGuards.isEmpty()) {
        printNote("warning: running without " + String.join(", ", missingGuards));
      }
      List<HostBundle> hosts = cell.getDeployment().getHostBundles();
      monitor.startMonitors(hosts, this::printNote);
      switchImage(cell, hosts.get(0));
      Foreground.waitUntilReady(hosts, this::printNote);
      deleteUnusedImages(cell.waitForStatus(DevCommand::isActivationOver, TIMEOUT), hosts.get(0));
      printLine("ready");
      return Foreground.waitForSignal();
    }
  }

  private LocalCell startCell(Deployment opened) throws IOException {
    return LocalCell.start(
        opened,
        LaunchOptions.DEFAULT.withLog(this::printNote),
        isolationDisabled ? Isolation.createDisabled() : Isolation.createLocal());
  }

  private Inventory createInventory(Path directory) throws IOException {
    Inventory stored =
        Deployment.isDeployment(directory) ? Deployment.open(directory).getInventory() : null;
    int groups = Objects.requireNonNullElse(groupCount, stored == null ? 1 : stored.groupCount());
    Inventory inventory = stored;
    if (basePort != null) {
      inventory = Inventory.createLocal(groups, basePort);
    } else if (inventory == null || inventory.groupCount() != groups) {
      inventory =
          Inventory.createLocal(groups, Ports.findFreeRange(Inventory.getLocalPortCount(groups)));
    }
    RecoverySpec recovery = (stored == null ? inventory : stored).recovery();
    return inventory.withRecovery(
        rebuildIntervalSeconds == null ? recovery : recovery.withInterval(rebuildIntervalSeconds));
  }

  /** Pins the present build, and restarts the hosts, which then start every slot from it. */
  private void switchImage(LocalCell cell, HostBundle host)
      throws IOException, InterruptedException {
    DeploymentStatus status =
        Foreground.waitForStatus(
            cell.getDeployment().getHostBundles(), DevCommand::hasPinnedImage, this::printNote);
    Digest image = host.image();
    if (getRollout(status).pinnedImage().equals(image)) {
      return;
    }
    List<Digest> requiredVersions =
        status.groups().stream()
            .flatMap(group -> group.committed().applications().stream())
            .toList();
    if (!host.getImageStore().listApplications(image).containsAll(requiredVersions)) {
      image = cell.getDeployment().buildImage(null, requiredVersions);
    }
    ImageCaches.prepareImage(host.getImageStore(), image, this::printNote);
    ImagePins.pinImage(selectWormhole(status, 0), image, false);
    printNote("restarting from the new image=" + image);
    Host.stopHosts(cell.getHosts());
    for (Host stoppedHost : cell.getHosts()) {
      stoppedHost.start();
    }
  }

  private static void deleteUnusedImages(DeploymentStatus status, HostBundle host)
      throws IOException {
    Set<Digest> images = new HashSet<>(List.of(host.image(), getRollout(status).pinnedImage()));
    status
        .groups()
        .forEach(
            group ->
                group
                    .committed()
                    .slots()
                    .forEach(slot -> images.addAll(List.of(slot.image(), slot.fallbackImage()))));
    host.getImageStore().deleteImagesExcept(images);
  }

  private static boolean hasPinnedImage(DeploymentStatus status) {
    return status.hosts().stream().anyMatch(HostReport::hasCoordinator)
        && getRollout(status).pinCount() > 0;
  }

  private static boolean isActivationOver(DeploymentStatus status) {
    return hasPinnedImage(status)
        && (getRollout(status).halted()
            || status.groups().stream()
                .allMatch(
                    group -> group.getApplication().equals(getRollout(status).application())));
  }

  private static RolloutStatus getRollout(DeploymentStatus status) {
    return Objects.requireNonNull(status.cells().get(0)).rollout();
  }
}
