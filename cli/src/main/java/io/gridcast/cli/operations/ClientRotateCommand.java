package io.gridcast.cli.operations;

import io.gridcast.api.ClientId;
import io.gridcast.cli.DeploymentOption;
import io.gridcast.provisioning.bundle.ClientList;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.bundle.Provisioner;
import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.provisioning.files.DirectoryLock;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Replaces clients' keys without stopping them. */
@Command(
    name = "rotate",
    description = {
      "Issue a client's bundle with a new key, and print its path.",
      "The earlier bundle stays valid until the new one is first used. Needs the ordinary network."
    })
final class ClientRotateCommand extends OperatorCommand {
  /** One client, or all. */
  static final class Selection {
    @ArgGroup private ClientCommand.@Nullable ClientOption client;

    @Option(names = "--all", description = "Every client that is not revoked.")
    boolean selectsAll;
  }

  @Mixin private DeploymentOption directory = new DeploymentOption();

  @ArgGroup(multiplicity = "1")
  private Selection selection = new Selection();

  @Override
  public Integer call() throws IOException, InterruptedException {
    DirectoryLock lock = directory.lockDeployment(this::printNote);
    try (lock) {
      Provisioner provisioner = Provisioner.connect(directory.openDeployment());
      Deployment deployment = provisioner.getDeployment();
      ClientId named = selection.client == null ? null : selection.client.getClient();
      if (named == null) {
        provisioner.synchronizeRosters();
      } else {
        provisioner.fetchEntries(named);
      }

      List<ClientId> selected = named != null ? List.of(named) : selectAllClients(provisioner);
      provisioner.rotateClients(selected);
      for (ClientId client : selected) {
        printLine(deployment.getClientRegistry().getBundleFile(client).toString());
      }
    }
    return 0;
  }

  /** Omitting a client with a pending revocation would leave its accepted key in service. */
  private static List<ClientId> selectAllClients(Provisioner provisioner) throws IOException {
    ClientList clients = new ClientList(provisioner.getDeployment());
    List<ClientId> provisioned =
        clients.listClients().stream()
            .filter(client -> !clients.getGenerations(client).isEmpty())
            .toList();
    List<ClientId> pending = provisioned.stream().filter(provisioner::isRevocationPending).toList();
    if (!pending.isEmpty()) {
      throw new ConfigurationException(
          ("no bundle was issued, since this directory has an unfinished revocation of clients=%s,"
                  + " which a group still accepts; first run `gridcast client add` or"
                  + " `gridcast client revoke` for each, which revokes its present bundle")
              .formatted(pending));
    }
    return provisioned;
  }
}
