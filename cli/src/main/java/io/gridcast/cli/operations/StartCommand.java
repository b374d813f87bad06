package io.gridcast.cli.operations;

import io.gridcast.cli.DeploymentOption;
import io.gridcast.host.Host;
import io.gridcast.host.Isolation;
import io.gridcast.host.LaunchOptions;
import io.gridcast.host.StartChecks;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.config.RecoveryPlan;
import io.gridcast.upgrade.Upgrade;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Runs one production host. */
@Command(
    name = "start",
    description = {
      "Run one host, or its separate wormhole, from its bundle, in the foreground.",
      "Needs root, util-linux, the firewall rules and, for a wormhole on the host, the control channel's network namespace, and refuses to run"
          + " without them. Prints \"ready\" once the host's replicas are members."
    })
public final class StartCommand extends OperatorCommand {
  @Mixin private DeploymentOption deployment = new DeploymentOption();
  @Mixin private MonitorOption monitor = new MonitorOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    HostBundle bundle = HostBundle.open(deployment.getDirectory());
    Upgrade.checkUpgraded(bundle);
    RecoveryPlan.compute(bundle.inventory(), bundle.host().cell()).checkFeasible();
    try (Isolation isolation = Isolation.createRequired(bundle)) {
      StartChecks.checkHost(bundle, isolation);
      return runHost(bundle, isolation);
    }
  }

  private int runHost(HostBundle bundle, Isolation isolation)
      throws IOException, InterruptedException {
    try (Host host = Host.open(bundle, LaunchOptions.DEFAULT.withLog(this::printNote), isolation)) {
      Foreground.closeOnExit(host);
      Foreground.exitOnJdkRemoval(this::printNote);
      if (bundle.runsWormhole() && !Host.hasCellLog(bundle)) {
        printNote(
            "the cell log is empty, so this host joins as a replacement; the hosts of a new cell"
                + " need `gridcast format` first");
      }
      host.start();
      monitor.startMonitors(List.of(bundle), this::printNote);
      host.waitUntilStarted();
      Foreground.waitUntilReady(List.of(bundle), this::printNote);
      printLine("ready");
      return Foreground.waitForSignal();
    }
  }
}
