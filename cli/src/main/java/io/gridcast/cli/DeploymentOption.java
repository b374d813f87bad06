package io.gridcast.cli;

import io.gridcast.api.ClientId;
import io.gridcast.client.ClientBundle;
import io.gridcast.provisioning.bundle.CellPlacements;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.bundle.Provisioner;
import io.gridcast.provisioning.files.DirectoryLock;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import picocli.CommandLine.Option;

/** The {@code --dir} option, for use as a mixin. */
public final class DeploymentOption {
  @Option(
      names = "--dir",
      required = true,
      paramLabel = "D",
      description = "The directory of `dev` or `init`, or one host's or client's bundle.")
  private Path directory = Path.of("");

  public Path getDirectory() {
    return directory;
  }

  public Deployment openDeployment() throws IOException {
    return Deployment.open(directory);
  }

  /** Waits for exclusive use of the deployment by a command that changes it. Open it afterwards. */
  public DirectoryLock lockDeployment(Consumer<String> log)
      throws IOException, InterruptedException {
    return DirectoryLock.acquireForChange(openDeployment().getDirectory(), log);
  }

  /**
   * Updates the deployment from its cells, and returns an administrator's bundle for all groups.
   */
  public ClientBundle renewAdministratorBundle(Consumer<String> log)
      throws IOException, InterruptedException {
    DirectoryLock lock = lockDeployment(log);
    try (lock) {
      return CellPlacements.fetchPlacements(openDeployment())
          .getClientBundle(Provisioner.ADMINISTRATOR);
    }
  }

  /** Returns the bundles of the hosts that the directory holds. */
  public List<HostBundle> openHostBundles() throws IOException {
    return Deployment.openHostBundles(directory);
  }

  /** Returns the client's bundle, which a development directory issues on first use. */
  public ClientBundle getClientBundle(ClientId client) throws IOException {
    return Deployment.openClientBundle(directory, client);
  }
}
