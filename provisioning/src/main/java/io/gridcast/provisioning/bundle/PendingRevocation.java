package io.gridcast.provisioning.bundle;

import io.gridcast.api.ClientId;
import io.gridcast.protocol.RosterEntry;
import io.gridcast.provisioning.config.TomlSection;
import io.gridcast.provisioning.files.InheritedOwnership;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * What a client without a valid bundle here is owed. The rosters cannot tell its groups from those
 * withdrawn earlier.
 *
 * @param groups those that its next bundle gets
 * @param isPending whether some group has yet to confirm its revocation
 * @param generation that of the pending revocation, or 0 in the file of an earlier release
 */
record PendingRevocation(List<Integer> groups, boolean isPending, long generation) {
  private static final int VERSION = 1;
  private static final String FILE_SUFFIX = ".withdrawn";

  PendingRevocation(List<Integer> groups, boolean isPending) {
    this(groups, isPending, 0);
  }

  /** Changes the groups that {@code client} is owed, and keeps its revocation pending if it is. */
  static void recordGroups(Deployment deployment, ClientId client, List<Integer> groups)
      throws IOException {
    findPendingRevocation(deployment, client)
        .map(stored -> new PendingRevocation(groups, stored.isPending, stored.generation))
        .orElse(new PendingRevocation(groups, false))
        .writeFile(deployment, client);
  }

  /**
   * Ends each pending revocation that is in force in all groups, and after which another copy of
   * the directory has issued a bundle.
   *
   * @param rosters the groups' own answers, since the directory's rosters may have unsent entries
   */
  static void endSupersededRevocations(
      Deployment deployment, Map<Integer, List<RosterEntry>> rosters) throws IOException {
    for (ClientId client : deployment.getClientRegistry().listClientsWithFile(FILE_SUFFIX)) {
      PendingRevocation stored = findPendingRevocation(deployment, client).orElseThrow();
      List<List<RosterEntry>> clientRosters =
          deployment.getInventory().listPossibleGroups(client).stream()
              .map(group -> rosters.getOrDefault(group, List.of()))
              .toList();
      if (stored.generation > 0
          && clientRosters.stream().allMatch(roster -> stored.isInForce(client, roster))
          && clientRosters.stream()
              .flatMap(List::stream)
              .anyMatch(entry -> entry.client().equals(client) && entry.isProvisioned())) {
        new PendingRevocation(stored.groups, false).writeFile(deployment, client);
      }
    }
  }

  private boolean isInForce(ClientId client, List<RosterEntry> roster) {
    return RosterMarkers.listRevocationEntries(new RosterEntry(client, generation, false)).stream()
        .allMatch(
            required ->
                roster.stream()
                    .anyMatch(
                        entry ->
                            entry.client().equals(required.client())
                                && entry.generation() >= required.generation()));
  }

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
                  section.getBoolean("pending", true),
                  section.hasKey("generation")
                      ? section.getLong("generation", 0, Long.MAX_VALUE)
                      : 0));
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
        "version = %s\ngroups = %s\npending = %s\ngeneration = %s\n"
            .formatted(VERSION, groups, isPending, generation));
  }

  static void deleteFile(Deployment deployment, ClientId client) throws IOException {
    deployment.getClientRegistry().setRevokedGroups(client, List.of());
    Files.deleteIfExists(getFile(deployment, client));
  }

  private static Path getFile(Deployment deployment, ClientId client) {
    return deployment
        .getClientRegistry()
        .getBundleFile(client)
        .resolveSibling(client + FILE_SUFFIX);
  }
}
