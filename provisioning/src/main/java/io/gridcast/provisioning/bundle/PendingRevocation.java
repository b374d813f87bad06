package io.gridcast.provisioning.bundle;

import io.gridcast.api.ClientId;
import io.gridcast.provisioning.config.TomlSection;
import io.gridcast.provisioning.files.InheritedOwnership;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * What a client without a valid bundle here is owed. The rosters cannot tell its groups from those
 * withdrawn earlier.
 *
 * @param groups those that its next bundle gets
 * @param isPending whether some group has yet to confirm its revocation
 */
record PendingRevocation(List<Integer> groups, boolean isPending) {
  private static final int VERSION = 1;

  static Optional<PendingRevocation> findPendingRevocation(Deployment deployment, ClientId client) {
    Path file = getFile(deployment, client);
    if (!Files.exists(file)) {
      List<Integer> groups = deployment.getClientRegistry().listRevokedGroups(client);
      return groups.isEmpty()
          ? Optional.empty()
          : Optional.of(new PendingRevocation(groups, false));
    }
    return TomlSection.read(
        file,
        section -> {
          section.getInt("version", VERSION, VERSION);
          return Optional.of(
              new PendingRevocation(
                  section.getIntList("groups", 0, deployment.getInventory().groupCount() - 1),
                  section.getBoolean("pending", true)));
        });
  }

  /** A finished revocation keeps the groups in its own record, and needs no marker. */
  void writeFile(Deployment deployment, ClientId client) throws IOException {
    ClientRegistry registry = deployment.getClientRegistry();
    if (!isPending && registry.getMinimumGeneration(client) > 0) {
      registry.setRevokedGroups(client, groups);
      Files.deleteIfExists(getFile(deployment, client));
      return;
    }
    InheritedOwnership.writeFile(
        getFile(deployment, client),
        "version = " + VERSION + "\ngroups = " + groups + "\npending = " + isPending + "\n");
  }

  static void deleteFile(Deployment deployment, ClientId client) throws IOException {
    deployment.getClientRegistry().setRevokedGroups(client, List.of());
    Files.deleteIfExists(getFile(deployment, client));
  }

  private static Path getFile(Deployment deployment, ClientId client) {
    return deployment
        .getClientRegistry()
        .getBundleFile(client)
        .resolveSibling(client + ".withdrawn");
  }
}
