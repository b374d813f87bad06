package io.gridcast.cli.operations;

import io.gridcast.cli.DeploymentOption;
import io.gridcast.deployment.config.ConfigurationException;
import io.gridcast.deployment.status.DeploymentStatus;
import io.gridcast.deployment.status.HostReport;
import io.gridcast.deployment.status.StatusCollector;
import io.gridcast.wormhole.admin.WormholeStatus;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Forces a cell to start with fewer hosts than its rules allow. */
@Command(
    name = "cold-start",
    description = "Force a stopped cell to start from the best log among its reachable hosts.")
public final class ColdStartCommand extends OperatorCommand {
  @Mixin private DeploymentOption deployment = new DeploymentOption();

  @Option(
      names = "--accept-data-loss",
      description = "Confirm that messages held only by unreachable or emptied hosts may be lost.")
  private boolean dataLossAccepted;

  @Override
  public Integer call() throws IOException {
    DeploymentStatus status = StatusCollector.collectStatus(deployment.openHostBundles());
    if (!status.cells().isEmpty()
        && status.cells().values().stream().allMatch(cell -> cell.log().coordinatorHost() >= 0)) {
      throw new ConfigurationException("the cell has a coordinator and needs no cold start");
    }
    for (HostReport host : status.hosts()) {
      WormholeStatus answer = host.status();
      if (answer == null || host.hasCoordinator() || host.isHalted()) {
        continue;
      }
      String reachableHosts = "hosts=" + answer.cell().log().reachableHosts();
      if (!dataLossAccepted) {
        throw new ConfigurationException(
            "only "
                + reachableHosts
                + " are reachable: messages that others committed may be lost;"
                + " confirm with --accept-data-loss");
      }
      host.bundle().createAdminClient(Duration.ofSeconds(10)).forceColdStart();
      printLine("ordered a cold start of cell=" + host.getCell() + " from " + reachableHosts);
      return 0;
    }
    throw new IOException("no wormhole answers; start the surviving hosts first");
  }
}
