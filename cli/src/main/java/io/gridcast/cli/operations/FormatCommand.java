package io.gridcast.cli.operations;

import io.gridcast.cli.DeploymentOption;
import io.gridcast.host.Host;
import io.gridcast.provisioning.bundle.HostBundle;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The explicit initialization of a new cell. */
@Command(
    name = "format",
    description = {
      "Create a host's empty cell log, once, before a new cell's first start.",
      "A host that replaces another needs no format. Six formatted hosts start an empty cell."
    })
public final class FormatCommand extends OperatorCommand {
  @Mixin private DeploymentOption deployment = new DeploymentOption();

  @Override
  public Integer call() throws IOException {
    HostBundle bundle = HostBundle.open(deployment.getDirectory());
    Host.formatHost(bundle);
    printLine("formatted " + bundle.getWormholeDataDirectory());
    return 0;
  }
}
