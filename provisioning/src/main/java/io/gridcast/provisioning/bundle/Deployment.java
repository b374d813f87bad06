package io.gridcast.provisioning.bundle;

import static io.gridcast.provisioning.bundle.BundleDirectories.getHostDirectory;

import io.gridcast.api.ClientId;
import io.gridcast.base.Digest;
import io.gridcast.client.ClientBundle;
import io.gridcast.client.GroupAccess;
import io.gridcast.protocol.CellKeys;
import io.gridcast.protocol.GroupDescriptor;
import io.gridcast.protocol.Limits;
import io.gridcast.protocol.Placement;
import io.gridcast.protocol.RosterEntry;
import io.gridcast.protocol.RosterUpdate;
import io.gridcast.protocol.crypto.Identity;
import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.provisioning.config.HostSpec;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.provisioning.config.InventoryFile;
import io.gridcast.provisioning.files.FileTrees;
import io.gridcast.provisioning.files.InheritedOwnership;
import io.gridcast.wormhole.api.VerificationKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The administrator's directory: the credential authority's key, and a bundle for each host and
 * each client. In a development deployment, any client gets its bundle on first use.
 */
public final class Deployment {
  public static final String INVENTORY_FILE = "deployment.toml";
  static final String AUTHORITY_FILE = "authority.key";
  static final String NEXT_AUTHORITY_FILE = "authority.key.next";
  static final String DEVELOPMENT_MARKER = "development";
  static final String APPLICATION_FILE = "application.jar";
  private static final String LATEST_IMAGE_FILE = "latest-image";

  private final Path directory;
  private final Inventory inventory;
  private final Map<String, HostBundle> hostBundles = new HashMap<>();
  private final ClientRegistry clients;

  private Deployment(Path directory, Inventory inventory) {
    this.directory = directory;
    this.inventory = inventory;
    this.clients = new ClientRegistry(directory, inventory);
  }

  /**
   * Creates the bundles for separate hosts and for the inventory's clients. In an existing
   * deployment it keeps all keys and applies changed addresses, timers and client counts.
   *
   * @param applicationJar the state machine, or null for the grid application
   */
  public static Deployment create(
      Path directory, Inventory inventory, @Nullable Path applicationJar) throws IOException {
    return create(directory, inventory, applicationJar, line -> {});
  }

  /** The same. {@code log} gets a line for each client that loses access or has no bundle here. */
  public static Deployment create(
      Path directory, Inventory inventory, @Nullable Path applicationJar, Consumer<String> log)
      throws IOException {
    return create(
        directory,
        inventory,
        applicationJar,
        System.currentTimeMillis(),
        null,
        SubstationBatch.EMPTY,
        log);
  }

  /**
   * The same, for a directory that began to fetch its placements at {@code readTimeMillis}.
   *
   * @param addedCellImage the image of added cells, or null if {@code format} must name it
   * @param substations those whose groups a new deployment assigns
   */
  public static Deployment create(
      Path directory,
      Inventory inventory,
      @Nullable Path applicationJar,
      long readTimeMillis,
      @Nullable Digest addedCellImage,
      SubstationBatch substations,
      Consumer<String> log)
      throws IOException {
    return new DeploymentWriter(directory, inventory, false, substations)
        .writeDeployment(applicationJar, readTimeMillis, addedCellImage, log);
  }

  /** Like {@link #create}, for one machine. An existing one gets the running version's image. */
  public static Deployment createDevelopment(
      Path directory, Inventory inventory, @Nullable Path applicationJar) throws IOException {
    return new DeploymentWriter(directory, inventory, true, SubstationBatch.EMPTY)
        .writeDeployment(applicationJar, System.currentTimeMillis(), null, line -> {});
  }

  public static boolean isDeployment(Path directory) {
    return Files.exists(directory.resolve(INVENTORY_FILE));
  }

  public static Deployment open(Path directory) throws IOException {
    if (!isDeployment(directory)) {
      throw new ConfigurationException(
          "directory=" + directory + " holds no deployment; `gridcast dev` or `init` creates one");
    }
    Inventory inventory = InventoryFile.read(directory.resolve(INVENTORY_FILE));
    Map<Integer, Placement> placements = new HashMap<>();
    for (int cell = 0; cell < inventory.getCellCount(); cell++) {
      for (Path bundle : listBundleDirectories(directory, inventory, cell)) {
        Optional<Placement> placement = HostBundle.readPlacement(bundle, inventory);
        if (placement.isPresent()) {
          placements.put(cell, placement.get());
          break;
        }
      }
    }
    return new Deployment(
        directory.toRealPath(), inventory.withPlacements(placements).withPlacementAddresses());
  }

  /**
   * Signs the placements that a directory of an earlier release lacks, copies each into the bundles
   * that are here, and returns the reopened deployment.
   */
  public Deployment writePlacements() throws IOException {
    Identity authority = readAuthority(directory, getGroupDescriptor(0));
    for (Map.Entry<Integer, Placement> entry :
        PlacementFile.signPlacements(inventory, authority, System.currentTimeMillis())
            .placements()
            .entrySet()) {
      writePlacement(entry.getKey(), entry.getValue());
    }
    return open(directory);
  }

  /** Stores {@code placement} for the cell and its hosts, even if theirs supersedes it. */
  void writePlacement(int cell, Placement placement) throws IOException {
    InheritedOwnership.createDirectories(getCellDirectory(directory, cell));
    for (Path bundle : listBundleDirectories(directory, inventory, cell)) {
      if (Files.isDirectory(bundle)) {
        PlacementFile.writePlacement(bundle, placement);
      }
    }
  }

  /** The same, with {@code shardCount} shards in each new placement, or the default for 0. */
  public Deployment writePlacements(int shardCount) throws IOException {
    return shardCount == 0
        ? writePlacements()
        : new Deployment(directory, inventory.withShardsPerCell(shardCount)).writePlacements();
  }

  /** Returns the cell's directory, and then those of its hosts. */
  private static List<Path> listBundleDirectories(Path directory, Inventory inventory, int cell) {
    List<Path> bundles = new ArrayList<>(List.of(getCellDirectory(directory, cell)));
    bundles.addAll(BundleDirectories.listDirectories(directory, inventory, cell));
    return bundles;
  }

  /** Opens the hosts of a deployment directory, or the one host of a host bundle. */
  public static List<HostBundle> openHostBundles(Path path) throws IOException {
    return HostBundle.isBundle(path) ? List.of(HostBundle.open(path)) : open(path).getHostBundles();
  }

  /** Reads a client's bundle from a deployment, a directory of client bundles, or its own file. */
  public static ClientBundle openClientBundle(Path path, ClientId client) throws IOException {
    Path file = Files.isDirectory(path) ? ClientRegistry.getBundleFile(path, client) : path;
    if (!Files.isRegularFile(file)) {
      return open(path).getClientBundle(client);
    }
    ClientBundle bundle = ClientBundle.read(file);
    if (!bundle.getClient().equals(client)) {
      throw new ConfigurationException(
          file + ": the bundle is for " + bundle.getClient() + ", not " + client);
    }
    return bundle;
  }

  /** Creates the directory of a deployment, restricted to its owner, unless it exists. */
  public static void createDirectory(Path directory) throws IOException {
    if (!Files.exists(directory)) {
      FileTrees.createPrivateDirectory(directory);
    } else if (!Files.isDirectory(directory)) {
      throw new ConfigurationException("path=" + directory + " is not a directory");
    }
    // ':' separates class path entries, and the wormhole expands braces in the replica's command.
    if (directory.toRealPath().toString().matches("(?s).*[:{\\p{Cntrl}].*")) {
      throw new ConfigurationException(
          "directory=" + directory + " must not contain ':', '{' or a control character");
    }
  }

  public Path getDirectory() {
    return directory;
  }

  public Inventory getInventory() {
    return inventory;
  }

  public boolean isDevelopment() {
    return Files.exists(directory.resolve(DEVELOPMENT_MARKER));
  }

  /** Throws while only some cells may know the authority key that would sign a new bundle. */
  public void checkNoInterruptedRotation() {
    if (Files.exists(directory.resolve(NEXT_AUTHORITY_FILE))) {
      throw new ConfigurationException(
          "directory=%s holds a deployment whose `gridcast key rotate --authority` was interrupted; repeat that first"
              .formatted(directory));
    }
  }

  public synchronized HostBundle getHostBundle(String name) throws IOException {
    HostBundle bundle = hostBundles.get(name);
    if (bundle == null) {
      bundle =
          HostBundle.open(getHostDirectory(directory, inventory.getHost(name).name()), inventory);
      hostBundles.put(name, bundle);
    }
    return bundle;
  }

  /** Returns the bundle that has the keys of the host's wormhole. */
  public HostBundle getWormholeBundle(HostSpec host) throws IOException {
    return HostBundle.open(BundleDirectories.getKeyDirectory(directory, host), inventory);
  }

  /** Returns the bundles in the inventory's order. */
  public List<HostBundle> getHostBundles() throws IOException {
    List<HostBundle> bundles = new ArrayList<>();
    for (HostSpec host : inventory.hosts()) {
      bundles.add(getHostBundle(host.name()));
    }
    return bundles;
  }

  public GroupDescriptor getGroupDescriptor(int group) throws IOException {
    return getCellBundle(inventory.getCell(group)).getGroupDescriptor(group);
  }

  /** Returns a bundle with the public keys of {@code cell}. */
  HostBundle getCellBundle(int cell) throws IOException {
    Path keysDirectory = getCellDirectory(directory, cell);
    return findHostBundle(cell).isEmpty() && HostBundle.isBundle(keysDirectory)
        ? HostBundle.open(keysDirectory, inventory)
        : getAnyHostBundle(cell);
  }

  /** Each bundle has the public keys of its whole cell. Some may have been moved to their hosts. */
  private synchronized Optional<HostSpec> findHostBundle(int cell) {
    return inventory.getCellHosts(cell).stream()
        .filter(
            host ->
                hostBundles.containsKey(host.name())
                    || HostBundle.isBundle(getHostDirectory(directory, host.name())))
        .findFirst();
  }

  HostBundle getAnyHostBundle(int cell) throws IOException {
    Optional<HostSpec> host = findHostBundle(cell);
    if (host.isPresent()) {
      return getHostBundle(host.get().name());
    }
    String name = inventory.getCellHosts(cell).get(0).name();
    throw new ConfigurationException(
        "directory=%s has no host bundle of cell=%s; copy host.toml from the bundle on host=%s to %s"
            .formatted(directory, cell, name, getHostDirectory(directory, name)));
  }

  public ClientBundle getClientBundle(ClientId client) throws IOException {
    Optional<ClientBundle> bundle = clients.findBundle(client);
    if (client.equals(Provisioner.ADMINISTRATOR)
        && bundle.map(ClientList::getHighestGeneration).orElse(0L)
            < getFinishedRotationGeneration()) {
      // Another copy has finished the rotation.
      new ClientList(this).renewAdministratorBundle(getFinishedRotationGeneration());
      bundle = clients.findBundle(client);
    }
    if (bundle.isPresent()) {
      if (client.equals(Provisioner.ADMINISTRATOR) && !matchesPlacements(bundle.get())) {
        return issueClientBundle(client, inventory.getClientGroups(client));
      }
      return bundle.get();
    }
    if (!isDevelopment() && !client.equals(Provisioner.ADMINISTRATOR)) {
      throw new ConfigurationException(
          "directory=%s has no bundle for %s; `gridcast client add` issues one"
              .formatted(directory, client));
    }
    return issueClientBundle(client, inventory.getClientGroups(client));
  }

  /**
   * Returns the first generation of each key of the authority, from 0. After an interrupted
   * rotation, each cell has its own.
   */
  Set<Long> listAuthorityGenerations() {
    Set<Long> generations = new TreeSet<>(Set.of(0L));
    for (Placement placement : inventory.placements().values()) {
      placement.keys().successions().forEach(next -> generations.add(next.firstGeneration()));
    }
    return generations;
  }

  /** Returns the generation from which all cells have the authority's present key, or 0. */
  long getAuthorityGeneration() {
    return Collections.max(listAuthorityGenerations());
  }

  /** Returns the first generation of the authority's key once earlier ones are retired, or 0. */
  private long getFinishedRotationGeneration() {
    Placement placement = inventory.placements().get(0);
    if (placement == null || placement.keys().acceptsEarlierAuthority()) {
      return 0;
    }
    return placement.keys().successions().stream()
        .mapToLong(CellKeys.Succession::firstGeneration)
        .reduce(0, Math::max);
  }

  /**
   * Returns whether {@code bundle} has exactly the deployment's groups, each in its cell. A fetch
   * may drop an unsent group, and another cell may then take its number.
   */
  private boolean matchesPlacements(ClientBundle bundle) throws IOException {
    int groupCount = bundle.groups().size();
    if (groupCount < inventory.groupCount()) {
      return false;
    }
    Map<Integer, List<VerificationKey>> keysByCell = new HashMap<>();
    for (GroupAccess access : bundle.groups()) {
      int group = access.getGroup();
      if (group >= inventory.initialGroupCount() && group < inventory.groupCount()) {
        int cell = inventory.getCell(group);
        if (!keysByCell.containsKey(cell)) {
          keysByCell.put(cell, getCellBundle(cell).wormholeKeys());
        }
        if (!access.descriptor().wormholeKeys().equals(keysByCell.get(cell))) {
          return false;
        }
      }
    }
    // This instance may have been opened before the addition of the bundle's last groups.
    return groupCount == inventory.groupCount()
        || groupCount <= open(directory).inventory.groupCount();
  }

  /** Issues credentials for {@code groups}. A client that was revoked gets a new key. */
  public ClientBundle issueClientBundle(ClientId client, List<Integer> groups) throws IOException {
    ClientBundle bundle = writeClientBundle(client, groups);
    for (int group : groups) {
      addRosterEntries(group, List.of(clients.getRosterEntry(bundle, group)));
    }
    PendingRevocation.deleteFile(this, client);
    return bundle;
  }

  /** Completes each group's roster from the clients' files, here and in the host bundles. */
  public void writeRosters() throws IOException {
    RosterBuilder builder = new RosterBuilder(this);
    for (int group = 0; group < inventory.groupCount(); group++) {
      addRosterEntries(group, builder.listEntries(group));
    }
  }

  /** Returns whether the bundle here is valid in all groups of {@code client}. */
  public boolean hasCurrentBundle(ClientId client) throws IOException {
    Map<Integer, Long> generations = getBundleGenerations(client);
    boolean isProvisioned = false;
    for (int group : inventory.listPossibleGroups(client)) {
      RosterEntry entry = getRosterStore(group).readEntries().get(client);
      if (entry != null && entry.isProvisioned()) {
        if (generations.getOrDefault(group, -1L) < entry.generation()) {
          return false;
        }
        isProvisioned = true;
      }
    }
    return isProvisioned;
  }

  /** Returns, by group, the generations of the client's bundle here, unless that is revoked. */
  private Map<Integer, Long> getBundleGenerations(ClientId client) throws IOException {
    return clients.findBundle(client).filter(bundle -> !clients.isRevoked(bundle)).stream()
        .flatMap(bundle -> bundle.groups().stream())
        .collect(
            Collectors.toMap(GroupAccess::getGroup, access -> access.credential().generation()));
  }

  public RosterStore getRosterStore(int group) throws IOException {
    return new RosterStore(directory, getGroupDescriptor(group));
  }

  /**
   * Signs the entries that the group's roster lacks, and adds them here and in the host bundles.
   */
  public void addRosterEntries(int group, List<RosterEntry> entries) throws IOException {
    RosterStore store = getRosterStore(group);
    Map<ClientId, RosterEntry> stored = store.readEntries();
    List<RosterEntry> missing =
        entries.stream().filter(entry -> entry.supersedes(stored.get(entry.client()))).toList();
    GroupDescriptor descriptor = getGroupDescriptor(group);
    if (!missing.isEmpty()) {
      for (RosterUpdate update : clients.signEntries(missing, descriptor)) {
        store.writeUpdate(update);
      }
    }
    // Also earlier updates: a bundle may have been elsewhere, or an attempt interrupted.
    for (HostSpec host : inventory.getCellHosts(inventory.getCell(group))) {
      Path bundle = getHostDirectory(directory, host.name());
      if (HostBundle.isBundle(bundle)) {
        store.copyUpdatesTo(new RosterStore(bundle, descriptor));
      }
    }
  }

  /** A group that has withdrawn a console's credential alone needs a higher generation. */
  ClientBundle writeClientBundle(ClientId client, List<Integer> groups) throws IOException {
    Map<GroupDescriptor, Long> generations = new LinkedHashMap<>();
    Map<Integer, Long> issuedGenerations = getBundleGenerations(client);
    // A new key must not seem to precede the authority's. The administrator's rises at --finish.
    long newKeyGeneration =
        Math.max(
            clients.getMinimumGeneration(client),
            client.equals(Provisioner.ADMINISTRATOR) ? 0 : getAuthorityGeneration());
    long keyGeneration =
        issuedGenerations.values().stream().min(Long::compare).orElse(newKeyGeneration);
    for (int group : groups) {
      long minimumGeneration = issuedGenerations.getOrDefault(group, keyGeneration);
      RosterEntry entry = getRosterStore(group).readEntries().get(client);
      generations.put(
          getGroupDescriptor(group),
          Math.max(minimumGeneration, entry == null ? 0 : entry.generation()));
    }
    return clients.issueBundle(client, generations);
  }

  public ClientRegistry getClientRegistry() {
    return clients;
  }

  /**
   * Adds an image of the running version to every host's bundle.
   *
   * @param applicationJar a new version of the operator's state machine, or null to keep it
   * @param keptVersions application versions to include before those of the last image built
   */
  public Digest buildImage(@Nullable Path applicationJar, List<Digest> keptVersions)
      throws IOException {
    return addImage(
        applicationJar, Files.exists(directory.resolve(APPLICATION_FILE)), keptVersions);
  }

  /** Like {@link #buildImage}, with the grid application alone. */
  public Digest buildImageWithoutExtension(List<Digest> keptVersions) throws IOException {
    Path keptJar = directory.resolve(APPLICATION_FILE);
    if (Files.exists(keptJar) && !ExtensionJars.isExtension(keptJar)) {
      throw new ConfigurationException(
          "directory=" + directory + " does not run the grid application");
    }
    Digest image = addImage(null, false, keptVersions);
    if (isDevelopment()) { // A fleet keeps it, so that a later build must again choose.
      Files.deleteIfExists(keptJar);
    }
    return image;
  }

  private Digest addImage(
      @Nullable Path applicationJar, boolean hasApplication, List<Digest> keptVersions)
      throws IOException {
    ImageStore images = new ImageStore(directory.resolve("images"));
    Path keptJar = directory.resolve(APPLICATION_FILE);
    if (applicationJar != null) {
      ExtensionJars.checkReplacement(applicationJar, keptJar);
    }
    List<Digest> earlierVersions = new ArrayList<>(keptVersions);
    earlierVersions.addAll(images.listApplications(getLatestImage()));
    if (!isDevelopment()) {
      Set<Digest> storedVersions = listCurrentVersions(images);
      earlierVersions.addAll(storedVersions);
      if (applicationJar == null && hasApplication && storedVersions.size() != 1) {
        throw new ConfigurationException(
            ("directory=%s has %s, and does not know which one was pinned;"
                    + " name the jar with --application (the one built last is %s)")
                .formatted(
                    directory,
                    storedVersions.isEmpty()
                        ? "only application versions that `gridcast upgrade` has not converted"
                        : "several application versions",
                    keptJar));
      }
    }
    Digest image =
        images.buildImage(
            applicationJar == null && hasApplication ? keptJar : applicationJar, earlierVersions);
    // First, so that no later build inherits a jar whose version is not counted.
    InheritedOwnership.writeFile(directory.resolve(LATEST_IMAGE_FILE), image + "\n");
    keepApplicationJar(directory, applicationJar);
    if (!isDevelopment()) {
      for (HostBundle host : getHostBundles()) {
        host.getImageStore().copyImage(image, images);
        getWormholeBundle(host.host()).getImageStore().copyImage(image, images);
      }
    }
    return image;
  }

  /** Keeps the newest application, which later images then inherit. */
  static void keepApplicationJar(Path directory, @Nullable Path jar) throws IOException {
    if (jar != null) {
      InheritedOwnership.writeFile(directory.resolve(APPLICATION_FILE), Files.readAllBytes(jar));
    }
  }

  /**
   * Returns the versions that a cell of the running release may have activated. The latest image
   * lists them, except after an upgrade, which converts each into an image of its own.
   */
  private Set<Digest> listCurrentVersions(ImageStore images) throws IOException {
    List<Digest> storedImages = images.listImages();
    boolean hasEarlierRelease = storedImages.stream().anyMatch(images::isOfOtherRelease);
    Set<Digest> versions = new TreeSet<>(Comparator.comparing(Digest::toString));
    for (Digest image : hasEarlierRelease ? storedImages : List.of(getLatestImage())) {
      if (images.findStateVersion(image).equals(Optional.of(Limits.STATE_VERSION))) {
        versions.addAll(images.listApplications(image));
      }
    }
    return versions;
  }

  Digest getLatestImage() throws IOException {
    Path file = directory.resolve(LATEST_IMAGE_FILE);
    return Files.exists(file)
        ? Digest.parseHex(Files.readString(file).strip())
        : getConfiguredImage();
  }

  Digest getConfiguredImage() throws IOException {
    return getAnyHostBundle(inventory.hosts().get(0).cell()).image();
  }

  /** It has a copy of one {@code host.toml}, so that a revocation needs no host bundle. */
  static Path getCellDirectory(Path directory, int cell) {
    return directory.resolve("cells").resolve(Integer.toString(cell));
  }

  static Identity readIdentity(Path file) throws IOException {
    try {
      return Identity.parsePrivateKey(Files.readString(file));
    } catch (IllegalArgumentException e) {
      throw new ConfigurationException(file + ": " + e.getMessage());
    }
  }

  static Identity readAuthority(Path directory, GroupDescriptor descriptor) throws IOException {
    VerificationKey expectedKey = descriptor.getCurrentAuthorityKey();
    Path file = directory.resolve(AUTHORITY_FILE);
    Path nextFile = directory.resolve(NEXT_AUTHORITY_FILE);
    Identity authority = readIdentity(file);
    if (!authority.getKey().equals(expectedKey) && Files.exists(nextFile)) {
      authority = readIdentity(nextFile);
    }
    if (!authority.getKey().equals(expectedKey)) {
      throw new ConfigurationException(
          file
              + " belongs to another deployment, or was rotated: the hosts expect authority_key="
              + expectedKey);
    }
    return authority;
  }
}
