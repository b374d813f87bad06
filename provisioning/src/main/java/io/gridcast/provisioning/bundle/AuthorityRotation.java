package io.gridcast.provisioning.bundle;

import io.gridcast.api.ClientId;
import io.gridcast.client.GroupAccess;
import io.gridcast.protocol.CellKeys;
import io.gridcast.protocol.Credential;
import io.gridcast.protocol.GroupDescriptor;
import io.gridcast.protocol.Placement;
import io.gridcast.protocol.RosterEntry;
import io.gridcast.protocol.RosterUpdate;
import io.gridcast.protocol.crypto.Identity;
import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.provisioning.files.FileTrees;
import io.gridcast.provisioning.files.InheritedOwnership;
import io.gridcast.wormhole.api.VerificationKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Replaces the authority's key in two steps, between which the clients get new bundles. Each step
 * can be repeated after any interruption.
 */
public final class AuthorityRotation {
  private static final int MAX_NAMED_CLIENTS = 10;

  private AuthorityRotation() {}

  /**
   * Has every cell accept a new key beside the old one, and issues with the new one from now on.
   */
  public static void beginRotation(Deployment opened) throws IOException {
    Deployment deployment = CellPlacements.fetchPlacements(opened);
    Path directory = deployment.getDirectory();
    Path file = directory.resolve(Deployment.AUTHORITY_FILE);
    Path nextFile = directory.resolve(Deployment.NEXT_AUTHORITY_FILE);
    GroupDescriptor descriptor = deployment.getGroupDescriptor(0);
    Provisioner.open(deployment).synchronizeRosters();
    ClientList clients = new ClientList(deployment);
    // Above every valid key's generation, whatever the clock said when that was issued.
    long firstGeneration =
        clients.getNextGeneration(
            Stream.concat(
                    Stream.of(Provisioner.ADMINISTRATOR),
                    clients.listClients().stream()
                        .filter(client -> !clients.getGenerations(client).isEmpty()))
                .toList());
    if (!Files.exists(nextFile) && !descriptor.rotatedKeys().acceptsEarlierAuthority()) {
      if (descriptor.rotatedKeys().getAuthorityNumber() == Credential.MAX_AUTHORITY_NUMBER) {
        throw new ConfigurationException(
            "the authority has reached maxRotationCount=" + Credential.MAX_AUTHORITY_NUMBER);
      }
      InheritedOwnership.writeFile(nextFile, Identity.generate().formatPrivateKey() + "\n");
    }

    VerificationKey nextKey =
        Deployment.readIdentity(Files.exists(nextFile) ? nextFile : file).getKey();
    for (int cell = 0; cell < deployment.getInventory().getCellCount(); cell++) {
      CellPlacements placements = new CellPlacements(deployment, cell);
      CellKeys keys = placements.getPlacement().keys();
      GroupDescriptor current = descriptor.withRotatedKeys(keys);
      if (current.getCurrentAuthorityKey().equals(nextKey)) {
        placements.sendPlacement();
      } else {
        CellKeys extended =
            keys.addAuthorityKey(
                Deployment.readAuthority(directory, current), nextKey, firstGeneration);
        placements.publishPlacement(placements.getPlacement().withKeys(extended));
      }
    }
    if (Files.exists(nextFile)) {
      Files.move(nextFile, file, StandardCopyOption.ATOMIC_MOVE);
      FileTrees.syncPath(directory);
    }
    // Without the new key's signature, a copy could not fetch the placement that ends the rotation.
    new ClientList(Deployment.open(directory)).renewAdministratorBundle(/* minGeneration= */ 0);
  }

  /**
   * Has every cell refuse all that the earlier keys have signed.
   *
   * @param isForced whether clients that have not used a new bundle are revoked
   * @param log gets a line for each such client
   */
  public static void finishRotation(Deployment opened, boolean isForced, Consumer<String> log)
      throws IOException {
    Deployment deployment = CellPlacements.fetchPlacements(opened);
    if (deployment.getGroupDescriptor(0).rotatedKeys().successions().isEmpty()
        || Files.exists(deployment.getDirectory().resolve(Deployment.NEXT_AUTHORITY_FILE))) {
      throw new ConfigurationException(
          "run `gridcast key rotate --authority` without --finish first");
    }
    Provisioner provisioner = Provisioner.open(deployment);
    provisioner.synchronizeRosters();
    ClientList clients = new ClientList(deployment);
    long firstGeneration = deployment.getAuthorityGeneration();
    List<ClientId> outdated = listOutdatedClients(clients, firstGeneration);
    if (!isForced) {
      checkClients(outdated);
    } else if (!outdated.isEmpty()) {
      revokeOutdatedKeys(deployment, clients, log);
      provisioner.synchronizeRosters();
    }

    if (clients.getGeneration(Provisioner.ADMINISTRATOR) < firstGeneration) {
      // Every copy of the directory can learn this generation from the placement.
      clients.renewAdministratorBundle(firstGeneration);
      provisioner.synchronizeRosters(); // The hosts need the rosters under the new key.
    }
    signRosters(deployment);
    for (int cell = 0; cell < deployment.getInventory().getCellCount(); cell++) {
      CellPlacements placements = new CellPlacements(deployment, cell);
      Placement placement = placements.getPlacement();
      placements.publishPlacement(placement.withKeys(placement.keys().retireEarlierAuthorities()));
    }
  }

  /**
   * Revokes, in the directory, the keys that precede the authority's present one. Otherwise they
   * would count as valid, and {@code init} would sign them again. A later bundle stays usable.
   */
  static void revokeOutdatedKeys(Deployment deployment, ClientList clients, Consumer<String> log)
      throws IOException {
    ClientRegistry registry = deployment.getClientRegistry();
    long generation = deployment.getAuthorityGeneration();
    CellKeys keys = deployment.getGroupDescriptor(0).rotatedKeys();
    Map<Integer, List<RosterEntry>> raisedEntries = new TreeMap<>();
    for (ClientId client : listOutdatedClients(clients, generation)) {
      Set<Integer> groups = clients.getGenerations(client).keySet();
      if (matchesCredentials(
          registry, client, credential -> credential.generation() >= generation)) {
        for (int group : groups) {
          raisedEntries
              .computeIfAbsent(group, key -> new ArrayList<>())
              .add(new RosterEntry(client, generation, true));
        }
        log.accept(client + " needs its rotated bundle, since its earlier key is revoked");
      } else if (!keys.acceptsEarlierAuthority()
          && deployment.hasCurrentBundle(client)
          && matchesCredentials(registry, client, keys::acceptsIssuer)) {
        // The retirement has not ended its access. Release 0.4.0 gave new clients generation 0.
        log.accept(
            client
                + " stays valid, since the present authority key has signed its bundle; if its own"
                + " key precedes the rotation, `gridcast client add` replaces it");
      } else {
        registry.recordRevocation(
            client,
            Math.max(generation, registry.getMinimumGeneration(client)),
            List.copyOf(groups));
        PendingRevocation.recordGroups(deployment, client, List.copyOf(groups));
        log.accept(client + " is revoked until `gridcast client add`");
      }
    }
    for (Map.Entry<Integer, List<RosterEntry>> entries : raisedEntries.entrySet()) {
      deployment.addRosterEntries(entries.getKey(), entries.getValue());
    }
    deployment.writeRosters();
  }

  /** Returns whether the directory has a bundle of {@code client} whose credentials all match. */
  private static boolean matchesCredentials(
      ClientRegistry registry, ClientId client, Predicate<Credential> condition)
      throws IOException {
    return registry
        .findBundle(client)
        .filter(bundle -> bundle.groups().stream().map(GroupAccess::credential).allMatch(condition))
        .isPresent();
  }

  private static List<ClientId> listOutdatedClients(ClientList clients, long firstGeneration) {
    return clients.listClients().stream()
        .filter(
            client ->
                !clients.getGenerations(client).isEmpty()
                    && clients.getGeneration(client) < firstGeneration)
        .toList();
  }

  private static void checkClients(List<ClientId> outdated) {
    if (!outdated.isEmpty()) {
      throw new ConfigurationException(
          ("clientCount=%s have not used a rotated bundle, among them %s; see `gridcast client rotate`,"
                  + " or end their access with --force")
              .formatted(outdated.size(), outdated.stream().limit(MAX_NAMED_CLIENTS).toList()));
    }
  }

  /** A cell that is formatted from these host bundles takes no update of a retired key. */
  private static void signRosters(Deployment deployment) throws IOException {
    for (int group = 0; group < deployment.getInventory().groupCount(); group++) {
      RosterStore store = deployment.getRosterStore(group);
      List<RosterEntry> entries = List.copyOf(store.readEntries().values());
      for (RosterUpdate update :
          deployment
              .getClientRegistry()
              .signEntries(entries, deployment.getGroupDescriptor(group))) {
        store.writeUpdate(update);
      }
    }
    deployment.writeRosters();
  }
}
