package io.gridcast.cli.operations;

import io.gridcast.cli.DeploymentOption;
import io.gridcast.host.reimage.ReimageFile;
import io.gridcast.host.reimage.ReimageState;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.wormhole.tools.AdminClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Takes a host's replicas out of the cell, while its wormhole keeps its part in the cell log. */
@Command(
    name = "host",
    description =
        "Check a host's maintenance, or stop, resume or reinstall it beside its wormhole.",
    subcommands = {
      OkToStopCommand.class,
      HostCommand.Fence.class,
      HostCommand.Unfence.class,
      HostCommand.Reimage.class
    })
public final class HostCommand {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final long POLL_INTERVAL_MILLIS = 200;

  private HostCommand() {}

  abstract static class HostOrder extends OperatorCommand {
    @Mixin private DeploymentOption deployment = new DeploymentOption();

    @Option(
        names = "--host",
        paramLabel = "NAME",
        description = "The host, if the directory has several.")
    private String hostName = "";

    final int setFence(boolean isFenced) throws IOException {
      HostBundle host = selectHost();
      AdminClient wormhole = host.createAdminClient(TIMEOUT);
      if (isFenced || !host.isWormholeBundle()) {
        wormhole.setFence(isFenced); // A fence does not wait for the disk.
      }
      if (host.isWormholeBundle()) {
        try (ReimageFile file = new ReimageFile(host)) {
          file.setHold(isFenced);
          wormhole.setFence(isFenced);
        }
      }
      printLine(host.host().name() + (isFenced ? " is fenced" : " is not fenced"));
      return 0;
    }

    final HostBundle selectHost() throws IOException {
      List<HostBundle> hosts = deployment.openHostBundles();
      List<HostBundle> selected =
          hosts.stream()
              .filter(host -> hostName.isEmpty() || host.host().name().equals(hostName))
              .toList();
      if (selected.size() != 1) {
        throw new ConfigurationException(
            "--host=%s: expected one of %s"
                .formatted(hostName, hosts.stream().map(host -> host.host().name()).toList()));
      }
      selected.get(0).requireWormhole();
      return selected.get(0);
    }
  }

  @Command(
      name = "fence",
      description =
          "Disconnect the host's agent and replicas until `unfence`, also across restarts. Each shard"
              + " loses one member, whose data stays.")
  static final class Fence extends HostOrder {
    @Override
    public Integer call() throws IOException {
      return setFence(true);
    }
  }

  @Command(
      name = "unfence",
      description =
          "Let the host's agent connect and start replicas again. It cancels a reinstallation.")
  static final class Unfence extends HostOrder {
    @Override
    public Integer call() throws IOException {
      return setFence(false);
    }
  }

  @Command(
      name = "reimage",
      description = {
        "Fence the host, run the inventory's fence_command, and admit the clean installation.",
        "It erases the host's disks once the other members have checkpointed without it. A host that you"
            + " have fenced stays so. Exits 1 if an attempt fails; the launcher repeats a failed command."
      })
  static final class Reimage extends HostOrder {
    @Override
    public Integer call() throws IOException, InterruptedException {
      HostBundle host = selectHost();
      if (!host.isWormholeBundle()
          || host.inventory().isolation().reimage().fenceCommand().isEmpty()) {
        throw new ConfigurationException(
            "host="
                + host.host().name()
                + " needs a wormhole_address and a fence_command in the inventory");
      }
      AdminClient wormhole = host.createAdminClient(TIMEOUT);
      wormhole.getStatus(); // A request must not wait for a launcher that starts much later.
      try (ReimageFile file = new ReimageFile(host)) {
        file.requestReimage();
      }
      printNote(
          "waiting for 6 other members in each shard, or 4 if the host is fenced, and then for their checkpoints and the fence_command");
      ReimageState state;
      do {
        Thread.sleep(POLL_INTERVAL_MILLIS);
        try (ReimageFile file = new ReimageFile(host)) {
          state = file.readState();
        }
      } while (state.phase() != ReimageState.Phase.IDLE && state.failure().isEmpty());
      if (!state.failure().isEmpty()) {
        printNote(host.host().name() + " is not reinstalled: " + state.failure());
        return 1;
      }
      printLine(
          host.host().name()
              + " is being reinstalled"
              + (state.isHeld() ? ", and stays fenced until `gridcast host unfence`" : ""));
      return 0;
    }
  }
}
