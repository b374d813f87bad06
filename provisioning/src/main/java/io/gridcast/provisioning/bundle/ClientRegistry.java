package io.gridcast.provisioning.bundle;

import io.gridcast.api.ClientId;
import io.gridcast.api.Role;
import io.gridcast.client.ClientBundle;
import io.gridcast.client.GroupAccess;
import io.gridcast.protocol.Credential;
import io.gridcast.protocol.GroupDescriptor;
import io.gridcast.protocol.RosterEntry;
import io.gridcast.protocol.RosterUpdate;
import io.gridcast.protocol.crypto.Identity;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.provisioning.config.TomlSection;
import io.gridcast.provisioning.files.FileTrees;
import io.gridcast.provisioning.files.InheritedOwnership;
import io.gridcast.wormhole.api.VerificationKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The client bundles of a deployment, and the credential generation that each client is at. */
public final class ClientRegistry {
  private static final String BUNDLE_SUFFIX = ".bundle";
  private static final String CLIENT_NAME = "(substation|console|administrator)-(\\d{1,10})";
  private static final Pattern BUNDLE_FILE =
      Pattern.compile(CLIENT_NAME + Pattern.quote(BUNDLE_SUFFIX));
  private static final String REVOCATION_SUFFIX = ".revoked";
  private static final int VERSION = 1;
  private static final int REVOCATION_VERSION = 2;

  private record Revocation(long minimumGeneration, List<Integer> groups) {}

  private final Path deploymentDirectory;
  private final Path directory;
  private final Inventory inventory;
  private @Nullable Identity authority;

  ClientRegistry(Path deploymentDirectory, Inventory inventory) {
    this.deploymentDirectory = deploymentDirectory;
    this.directory = deploymentDirectory.resolve("clients");
    this.inventory = inventory;
  }

  static Path getBundleFile(Path directory, ClientId client) {
    return directory.resolve(client + BUNDLE_SUFFIX);
  }

  public Path getBundleFile(ClientId client) {
    return getBundleFile(directory, client);
  }

  public Optional<ClientBundle> findBundle(ClientId client) throws IOException {
    Path file = getBundleFile(client);
    return Files.exists(file) ? Optional.of(ClientBundle.read(file)) : Optional.empty();
  }

  /** Returns the lowest generation of the client's credentials that is not revoked. */
  public long getMinimumGeneration(ClientId client) {
    return readRevocation(client).minimumGeneration;
  }

  /** Records a revocation, so that the client's next bundle gets {@code minimumGeneration}. */
  public void recordRevocation(ClientId client, long minimumGeneration) throws IOException {
    recordRevocation(client, minimumGeneration, List.of());
  }

  /** Returns the groups that the next bundle of a revoked client gets. */
  List<Integer> listRevokedGroups(ClientId client) {
    return readRevocation(client).groups;
  }

  void setRevokedGroups(ClientId client, List<Integer> groups) throws IOException {
    if (!groups.equals(listRevokedGroups(client))) {
      recordRevocation(client, getMinimumGeneration(client), groups);
    }
  }

  private Revocation readRevocation(ClientId client) {
    Path file = getRevocationFile(client);
    if (!Files.exists(file)) {
      return new Revocation(0, List.of());
    }
    return TomlSection.read(
        file,
        section -> {
          boolean hasGroups =
              section.getInt("version", VERSION, REVOCATION_VERSION) == REVOCATION_VERSION;
          return new Revocation(
              section.getLong("minimum_generation", 1, Long.MAX_VALUE),
              hasGroups ? section.getIntList("groups", 0, inventory.groupCount() - 1) : List.of());
        });
  }

  void recordRevocation(ClientId client, long minimumGeneration, List<Integer> groups)
      throws IOException {
    InheritedOwnership.writeFile(
        getRevocationFile(client),
        "version = "
            + REVOCATION_VERSION
            + "\nminimum_generation = "
            + minimumGeneration
            + "\ngroups = "
            + groups
            + "\n");
  }

  /**
   * Returns whether the client's next bundle is read-only. The directory may be a backup without
   * the marker file.
   */
  public boolean isReadOnly(ClientId client) throws IOException {
    return client.equals(Provisioner.BACKUP_CLIENT)
        || Files.exists(getReadOnlyFile(client))
        || findBundle(client)
            .filter(
                bundle -> bundle.groups().get(0).credential().isReadOnly() && !isRevoked(bundle))
            .isPresent();
  }

  /** Applies to the client's later bundles. The caller revokes an earlier one that differs. */
  public void setReadOnly(ClientId client, boolean isReadOnly) throws IOException {
    if (isReadOnly) {
      InheritedOwnership.writeFile(getReadOnlyFile(client), "version = " + VERSION + "\n");
    } else if (Files.deleteIfExists(getReadOnlyFile(client))) {
      FileTrees.syncPath(directory);
    }
  }

  public boolean isRevoked(ClientBundle bundle) {
    long minimumGeneration = getMinimumGeneration(bundle.getClient());
    return bundle.groups().stream()
        .anyMatch(access -> access.credential().generation() < minimumGeneration);
  }

  public List<ClientBundle> listBundles() throws IOException {
    List<ClientBundle> bundles = new ArrayList<>();
    for (Path file : FileTrees.listDirectory(directory)) {
      if (BUNDLE_FILE.matcher(String.valueOf(file.getFileName())).matches()) {
        bundles.add(ClientBundle.read(file));
      }
    }
    return bundles;
  }

  /**
   * Returns the clients that were revoked at least once, whether or not they have a bundle here.
   */
  public List<ClientId> listRevokedClients() throws IOException {
    return listClientsWithFile(REVOCATION_SUFFIX);
  }

  List<ClientId> listClientsWithFile(String suffix) throws IOException {
    Pattern pattern = Pattern.compile(CLIENT_NAME + Pattern.quote(suffix));
    List<ClientId> clients = new ArrayList<>();
    for (Path file : FileTrees.listDirectory(directory)) {
      Matcher matcher = pattern.matcher(String.valueOf(file.getFileName()));
      if (matcher.matches()) {
        Role role = Role.valueOf(matcher.group(1).toUpperCase(Locale.ROOT));
        clients.add(new ClientId(role, Integer.parseInt(matcher.group(2))));
      }
    }
    return clients;
  }

  synchronized ClientBundle issueBundle(ClientId client, Map<GroupDescriptor, Long> generations)
      throws IOException {
    Identity identity =
        findBundle(client)
            .filter(bundle -> !isRevoked(bundle))
            .map(bundle -> Identity.parsePrivateKey(bundle.privateKey()))
            .orElseGet(Identity::generate);
    return issueBundle(client, identity, generations, isReadOnly(client));
  }

  synchronized ClientBundle issueBundle(
      ClientId client,
      Identity identity,
      Map<GroupDescriptor, Long> generations,
      boolean isReadOnly)
      throws IOException {
    List<GroupAccess> groups = new ArrayList<>();
    for (Map.Entry<GroupDescriptor, Long> entry : generations.entrySet()) {
      GroupDescriptor descriptor = entry.getKey();
      Credential credential =
          issueCredential(descriptor, client, entry.getValue(), identity.getKey(), isReadOnly);
      groups.add(new GroupAccess(credential, descriptor));
    }
    ClientBundle bundle =
        new ClientBundle(
            identity.formatPrivateKey(),
            inventory.initialGroupCount(),
            inventory.getHedgeDelayNanos(),
            groups);
    writeBundle(bundle, getBundleFile(client));
    return bundle;
  }

  /** Root gives a client's key only to the user who has the authority's key. */
  private void writeBundle(ClientBundle bundle, Path file) throws IOException {
    Path authorityFile = deploymentDirectory.resolve(Deployment.AUTHORITY_FILE);
    if (!InheritedOwnership.needsOwnerChange(directory)
        || !Files.getOwner(directory).equals(Files.getOwner(authorityFile))) {
      bundle.write(file);
      FileTrees.syncPath(directory);
      return;
    }
    Path temporaryFile = Files.createTempFile("gridcast", BUNDLE_SUFFIX);
    try {
      bundle.write(temporaryFile);
      InheritedOwnership.writeFile(file, Files.readAllBytes(temporaryFile));
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
  }

  /** Returns the roster entry that {@code bundle} needs in {@code group}. */
  RosterEntry getRosterEntry(ClientBundle bundle, int group) {
    long generation = bundle.getGroup(group).credential().generation();
    long minimumGeneration = getMinimumGeneration(bundle.getClient());
    return new RosterEntry(
        bundle.getClient(),
        Math.max(generation, minimumGeneration),
        generation >= minimumGeneration);
  }

  List<RosterUpdate> signEntries(List<RosterEntry> entries, GroupDescriptor descriptor)
      throws IOException {
    Identity signer = getAuthority(descriptor);
    Credential credential =
        issueCredential(descriptor, RosterEntry.AUTHORITY.client(), 0, signer.getKey(), false);
    return RosterUpdate.signEntries(entries, credential, signer);
  }

  private Credential issueCredential(
      GroupDescriptor descriptor,
      ClientId client,
      long generation,
      VerificationKey key,
      boolean isReadOnly)
      throws IOException {
    int authorityNumber = descriptor.rotatedKeys().getAuthorityNumber();
    return new Credential(
            descriptor.group(), client, generation, key, new byte[0], isReadOnly, authorityNumber)
        .signWith(getAuthority(descriptor));
  }

  private synchronized Identity getAuthority(GroupDescriptor descriptor) throws IOException {
    if (authority == null || !authority.getKey().equals(descriptor.getCurrentAuthorityKey())) {
      authority = Deployment.readAuthority(deploymentDirectory, descriptor);
    }
    return authority;
  }

  private Path getReadOnlyFile(ClientId client) {
    return directory.resolve(client + ".read-only");
  }

  private Path getRevocationFile(ClientId client) {
    return directory.resolve(client + REVOCATION_SUFFIX);
  }
}
