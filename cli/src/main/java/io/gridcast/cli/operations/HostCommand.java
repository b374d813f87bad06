package io.gridcast.cli.operations;

import io.gridcast.cli.DeploymentOption;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.config.ConfigurationException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Takes a host's replicas out of the cell, while its wormhole keeps its part in the cell log. */
@Command(
    name = "host",
    description = "Stop or resume the replicas of one host. Run it beside that host's wormhole.",
    subcommands = {HostCommand.Fence.class, HostCommand.Unfence.class})
public final class HostCommand {
  private HostCommand() {}

  abstract static class SetFence extends OperatorCommand {
    @Mixin private DeploymentOption deployment = new DeploymentOption();

    @Option(
        names = "--host",
        paramLabel = "NAME",
        description = "The host, if the directory has several.")
    private String hostName = "";

    final int setFence(boolean isFenced) throws IOException {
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
      selected.get(0).createAdminClient(Duration.ofSeconds(10)).setFence(isFenced);
      printLine(selected.get(0).host().name() + (isFenced ? " is fenced" : " is not fenced"));
      return 0;
    }
  }

  @Command(
      name = "fence",
      description =
          "Disconnect the host's agent and replicas until `unfence`, also across restarts. Each shard"
              + " loses one member, whose data stays.")
  static final class Fence extends SetFence {
    @Override
    public Integer call() throws IOException {
      return setFence(true);
    }
  }

  @Command(name = "unfence", description = "Let the host's agent connect and start replicas again.")
  static final class Unfence extends SetFence {
    @Override
    public Integer call() throws IOException {
      return setFence(false);
    }
  }
}
