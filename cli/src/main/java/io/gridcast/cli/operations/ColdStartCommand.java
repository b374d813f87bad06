package io.gridcast.cli.operations;

import io.gridcast.cli.DeploymentOption;
import io.gridcast.monitoring.status.DeploymentStatus;
import io.gridcast.monitoring.status.HostReport;
import io.gridcast.monitoring.status.StatusCollector;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.wormhole.CoreSettings;
import io.gridcast.wormhole.admin.CellStatus;
import io.gridcast.wormhole.admin.WormholeStatus;
import io.gridcast.wormhole.tools.AdminClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Starts a cell, and its shards, without the data that no running host has. */
@Command(
    name = "cold-start",
    description = {
      "Force a stopped cell to start from the best log among its reachable hosts.",
      "Then truncate each shard's log before the first entry that no running replica can supply."
    },
    exitCodeListHeading = "Exit codes:%n",
    exitCodeList = {
      "0:The cell has a coordinator, and each shard has a quorum of members.",
      "1:The timeout passed before that.",
      "2:The order was refused, or the command could not run."
    })
public final class ColdStartCommand extends OperatorCommand {
  private static final long POLL_INTERVAL_MILLIS = 50;

  @Mixin private DeploymentOption deployment = new DeploymentOption();

  @Option(
      names = "--accept-data-loss",
      description = "Confirm that messages held only by unreachable or emptied hosts may be lost.")
  private boolean dataLossAccepted;

  @Option(
      names = "--shard",
      paramLabel = "N",
      split = ",",
      description =
          "Truncate only these shards. A shard with several groups is truncated only if named.")
  private List<Integer> namedShards = new ArrayList<>();

  @Option(
      names = "--discard-groups",
      paramLabel = "G",
      split = ",",
      description =
          "Confirm a truncation to before these groups' moves, which loses all their data.")
  private List<Integer> discardedGroups = new ArrayList<>();

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "How long to wait for the shards. Default: ${DEFAULT-VALUE}.")
  private int timeoutSeconds = 300;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (timeoutSeconds < 1) {
      throw new ConfigurationException("--timeout=" + timeoutSeconds + ": expected at least 1");
    }
    List<HostBundle> hosts = deployment.openHostBundles();
    namedShards.forEach(id -> getLocalShard(hosts, id));
    DeploymentStatus status = StatusCollector.collectStatus(hosts);
    boolean hasCoordinator =
        !status.cells().isEmpty()
            && status.cells().values().stream().allMatch(cell -> cell.log().coordinatorHost() >= 0);
    if (!hasCoordinator) {
      status = StatusCollector.waitForCoordinator(hosts, forceColdStart(status));
    }
    ShardRecoverer recoverer = new ShardRecoverer(hosts, status, namedShards, this::printLine);
    recoverer.permitDiscarding(discardedGroups);
    if (!hasCoordinator && recoverer.isFinished()) {
      printNote("this host hears no coordinator; check the shards on a host that has not halted");
    }
    if (hasCoordinator) {
      recoverer.pollShards(false);
      if (recoverer.isFinished()) {
        throw new ConfigurationException("the cell has a coordinator and needs no cold start");
      } else if (!dataLossAccepted) {
        throw new ConfigurationException(
            recoverer.describeShards() + "; confirm with --accept-data-loss");
      }
    }
    if (recoverer.recoverShards(Duration.ofSeconds(timeoutSeconds))) {
      return 0;
    }
    printNote("not finished after --timeout=" + timeoutSeconds + ": " + recoverer.describeShards());
    return 1;
  }

  /** Returns the cell that it has started. */
  private int forceColdStart(DeploymentStatus status) throws IOException, InterruptedException {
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
      return host.getCell();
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
