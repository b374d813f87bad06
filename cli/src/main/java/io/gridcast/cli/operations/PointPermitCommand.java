package io.gridcast.cli.operations;

import io.gridcast.api.ClientId;
import io.gridcast.cli.DeploymentOption;
import io.gridcast.client.ClientBundle;
import io.gridcast.client.ClientRuntime;
import io.gridcast.grid.client.GridClient;
import io.gridcast.grid.message.PointListPermission;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.bundle.Provisioner;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Gives a console the permission to change point lists, or withdraws it. */
@CommandLine.Command(
    name = "permit",
    description = "Let a console change point lists. Only the administrator can.")
public final class PointPermitCommand extends OperatorCommand {
  @Mixin private DeploymentOption directory = new DeploymentOption();

  @Option(
      names = "--console",
      required = true,
      paramLabel = "C",
      description = "The console's number.")
  private int console;

  @Option(
      names = "--groups",
      split = ",",
      paramLabel = "G",
      description = "Default: all of the console's.")
  private List<Integer> groups = new ArrayList<>();

  @Option(names = "--revoke", description = "Withdraw the permission.")
  private boolean isRevocation;

  @Override
  public Integer call() throws IOException {
    Deployment deployment = directory.openDeployment();
    ClientId client = ClientId.ofConsole(console);
    ClientBundle administrator = deployment.getClientBundle(Provisioner.ADMINISTRATOR);
    if (groups.isEmpty()) {
      (isRevocation ? administrator : deployment.getClientBundle(client))
          .groups()
          .forEach(access -> groups.add(access.getGroup()));
    }
    if (deployment.isDevelopment()) {
      Provisioner.open(deployment).announceRosters(Set.copyOf(groups));
    }
    PointListPermission permission = new PointListPermission(console, !isRevocation);
    List<String> failures = new ArrayList<>();
    try (ClientRuntime runtime = ClientRuntime.start()) {
      Map<Integer, CompletableFuture<?>> results = new TreeMap<>();
      for (int group : groups) {
        results.put(
            group, new GridClient(runtime.connect(administrator, group)).submitUpdate(permission));
      }
      results.forEach(
          (group, result) -> {
            Throwable failure = result.handle((value, cause) -> cause).join();
            if (failure != null) {
              failures.add(
                  "group="
                      + group
                      + ": "
                      + Objects.requireNonNullElse(failure.getCause(), failure).getMessage());
            }
          });
    }
    if (!failures.isEmpty()) {
      throw new IOException(failures.size() + " groups are unchanged, such as " + failures.get(0));
    }
    printLine(
        client
            + (isRevocation ? " may not" : " may")
            + " change the point lists of groups="
            + groups);
    return 0;
  }
}
