package io.gridcast.cli.operations;

import io.gridcast.cli.DeploymentOption;
import io.gridcast.deployment.config.ConfigurationException;
import io.gridcast.deployment.status.DeploymentStatus;
import io.gridcast.deployment.status.HostReport;
import io.gridcast.deployment.status.StatusCollector;
import io.gridcast.wormhole.CoreSettings;
import io.gridcast.wormhole.admin.CellStatus;
import io.gridcast.wormhole.admin.WormholeStatus;
import io.gridcast.wormhole.tools.AdminClient;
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
  private static final long POLL_INTERVAL_MILLIS = 50;

  @Mixin private DeploymentOption deployment = new DeploymentOption();

  @Option(
      names = "--accept-data-loss",
      description = "Confirm that messages held only by unreachable or emptied hosts may be lost.")
  private boolean dataLossAccepted;

  @Override
  public Integer call() throws IOException, InterruptedException {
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
      AdminClient client = host.bundle().createAdminClient(Duration.ofSeconds(10));
      client.forceColdStart();
      printLine("ordered a cold start of cell=" + host.getCell() + " from " + reachableHosts);
      CoreSettings settings = host.bundle().inventory().getCoreSettings(host.bundle().host());
      waitForCoordinator(client, settings.getForcedStartWindow().plus(settings.hostTimeout()));
      return 0;
    }
    throw new IOException("no wormhole answers; start the surviving hosts first");
  }

  /** {@code timeout} outlasts the order, so the cell does not obey it after a reported failure. */
  private static void waitForCoordinator(AdminClient client, Duration timeout)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    CellStatus cell = client.getStatus().cell();
    // A host on the smaller side halts only after the others have started.
    while (cell.log().coordinatorHost() < 0 && !cell.log().halted()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new IOException(
            ("the cell has no coordinator after timeoutSeconds=%s, and the order has lapsed: %s;"
                    + " if divergedHosts are as many as the hosts with this log, stop one side first")
                .formatted(timeout.toSeconds(), cell.diagnostics().coldStart()));
      }
      Thread.sleep(POLL_INTERVAL_MILLIS);
      cell = client.getStatus().cell();
    }
  }
}
