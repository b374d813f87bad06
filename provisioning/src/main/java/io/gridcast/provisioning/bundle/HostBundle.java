package io.gridcast.provisioning.bundle;

import io.gridcast.base.Digest;
import io.gridcast.protocol.CellKeys;
import io.gridcast.protocol.GroupDescriptor;
import io.gridcast.protocol.Placement;
import io.gridcast.protocol.crypto.Ed25519Verifier;
import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.provisioning.config.HostSpec;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.provisioning.config.InventoryFile;
import io.gridcast.provisioning.config.TomlSection;
import io.gridcast.provisioning.files.InheritedOwnership;
import io.gridcast.provisioning.files.SocketDirectories;
import io.gridcast.wormhole.api.CellId;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.config.ReplicaEndpoint;
import io.gridcast.wormhole.config.SocketPaths;
import io.gridcast.wormhole.config.WormholeKeys;
import io.gridcast.wormhole.tools.AdminClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The directory that one host is given: the inventory, its cell's placement, its own wormhole's
 * keys and the replica images. A separate wormhole has a second bundle, and only that one has the
 * keys. The host keeps all that it writes in the subdirectory {@code state}.
 *
 * @param image the image that replicas run until another is pinned in the cell log
 * @param wormholeKeys the initial public keys of the cell's wormholes, in slot order
 * @param isWormholeBundle whether it is for the machine of a separate wormhole
 */
public record HostBundle(
    Path directory,
    Inventory inventory,
    HostSpec host,
    Digest image,
    VerificationKey authorityKey,
    List<VerificationKey> wormholeKeys,
    boolean isWormholeBundle) {
  static final String KEY_FILE = "wormhole.key";

  private static final String HOST_FILE = "host.toml";
  private static final String INVENTORY_FILE = "inventory.toml";
  private static final int VERSION = 1;

  public HostBundle {
    wormholeKeys = List.copyOf(wormholeKeys);
  }

  /** Creates the bundle of the machine that runs the replicas. */
  public HostBundle(
      Path directory,
      Inventory inventory,
      HostSpec host,
      Digest image,
      VerificationKey authorityKey,
      List<VerificationKey> wormholeKeys) {
    this(directory, inventory, host, image, authorityKey, wormholeKeys, false);
  }

  public static boolean isBundle(Path directory) {
    return Files.exists(directory.resolve(HOST_FILE));
  }

  public static HostBundle open(Path directory) throws IOException {
    if (!isBundle(directory)) {
      throw new ConfigurationException(
          "directory=" + directory + " is not a host bundle: it has no " + HOST_FILE);
    }
    HostBundle bundle = open(directory, InventoryFile.read(directory.resolve(INVENTORY_FILE)));
    Map<Integer, Placement> placements =
        PlacementFile.findPlacement(directory, bundle.authorityKey)
            .map(placement -> Map.of(bundle.host.cell(), placement))
            .orElse(Map.of());
    return bundle.withPlacements(placements);
  }

  public HostBundle withPlacement(Placement placement) {
    Map<Integer, Placement> placements = new HashMap<>(inventory.placements());
    placements.put(host.cell(), placement);
    return withPlacements(placements);
  }

  /**
   * Returns this bundle with the placement that its running host has stored since it was opened.
   */
  public HostBundle withStoredPlacement() {
    return findStoredPlacement()
        .filter(stored -> findPlacement().filter(stored::supersedes).isPresent())
        .map(this::withPlacement)
        .orElse(this);
  }

  /** Returns the placement beside the data. That of another deployment's disk counts as none. */
  public Optional<Placement> findStoredPlacement() {
    try {
      return PlacementFile.readFile(getStoredPlacementFile(), authorityKey);
    } catch (IOException | ConfigurationException e) {
      return Optional.empty();
    }
  }

  private HostBundle withPlacements(Map<Integer, Placement> placements) {
    Inventory placed = inventory.withPlacements(placements).withPlacementAddresses();
    return new HostBundle(
        directory,
        placed,
        placed.getHost(host.name()),
        image,
        authorityKey,
        wormholeKeys,
        isWormholeBundle);
  }

  /** Returns the placement in {@code directory}, if that is a bundle and has one. */
  static Optional<Placement> readPlacement(Path directory, Inventory inventory) throws IOException {
    return isBundle(directory)
        ? PlacementFile.findPlacement(directory, readHostFile(directory, inventory).authorityKey)
        : Optional.empty();
  }

  static HostBundle open(Path directory, Inventory inventory) throws IOException {
    HostBundle bundle = readHostFile(directory, inventory);
    return bundle.withImage(
        new ImageStore(directory.resolve("images")).resolveUpgrade(bundle.image));
  }

  private static HostBundle readHostFile(Path directory, Inventory inventory) throws IOException {
    Path realDirectory = directory.toRealPath();
    return TomlSection.read(
        directory.resolve(HOST_FILE),
        file -> {
          file.getInt("version", VERSION, VERSION);
          List<VerificationKey> keys = new ArrayList<>();
          for (int slot = 0; slot < Thresholds.SLOT_COUNT; slot++) {
            keys.add(new VerificationKey(parseDigest(file, "wormhole_key_" + slot)));
          }
          return new HostBundle(
              realDirectory,
              inventory,
              file.getParsed("name", inventory::getHost),
              parseDigest(file, "image"),
              new VerificationKey(parseDigest(file, "authority_key")),
              keys,
              file.getBoolean("wormhole", false));
        });
  }

  public boolean runsWormhole() {
    return isWormholeBundle || !host.hasSeparateWormhole();
  }

  public boolean runsReplicas() {
    return !isWormholeBundle;
  }

  /** Throws {@link ConfigurationException} if the wormhole is on another machine. */
  public void requireWormhole() {
    if (!runsWormhole()) {
      throw new ConfigurationException(
          "host=%s has a separate wormhole; run this command on its machine, at wormhole_address=%s"
              .formatted(host.name(), host.wormholeAddress()));
    }
  }

  public CellId getCellId() {
    return CellId.deriveFrom(wormholeKeys);
  }

  public int getSlot() {
    return inventory.getSlot(host);
  }

  public List<Integer> getGroups() {
    return getShards().stream().flatMap(shard -> shard.groups().stream()).sorted().toList();
  }

  public List<Placement.Shard> getShards() {
    return inventory.getCellShards(host.cell());
  }

  public Placement.Shard getShard(int id) {
    return getShards().stream().filter(shard -> shard.id() == id).findFirst().orElseThrow();
  }

  public List<Integer> getShardIds() {
    return getShards().stream().map(Placement.Shard::id).toList();
  }

  /** Returns nothing for the bundle of an earlier release. */
  public Optional<Placement> findPlacement() {
    return Optional.ofNullable(inventory.placements().get(host.cell()));
  }

  /** Throws {@link ConfigurationException} if it is missing, or contradicts the inventory. */
  public Placement getPlacement() {
    Path file = getPlacementFile();
    Placement placement =
        findPlacement()
            .orElseThrow(
                () ->
                    new ConfigurationException(
                        ("file=%s is missing; copy cells/%s/placement from the administrator's directory,"
                                + " where `gridcast init` or `gridcast upgrade` writes it")
                            .formatted(file, host.cell())));
    // Only a cell that has not changed follows from the inventory's rule.
    int groupCount = placement.assignments().isEmpty() ? getGroups().size() : 0;
    int shardCount = Math.min(inventory.shardsPerCell(), groupCount);
    if (!placement.hosts().equals(inventory.getCellAddresses(host.cell()))
        || (inventory.getCellCount() == 1
            && groupCount != 0
            && groupCount != inventory.groupCount())
        || (shardCount != 0 && shardCount != placement.shards().size())) {
      throw new ConfigurationException(
          ("file=%s has other addresses, groups or shards than cell=%s in %s; change those with"
                  + " `gridcast init`, and copy both files from the new bundle")
              .formatted(file, host.cell(), INVENTORY_FILE));
    }
    return placement;
  }

  public GroupDescriptor getGroupDescriptor(int group) {
    requireGroup(group);
    return new GroupDescriptor(
        group, inventory.getReplicaAddresses(group), wormholeKeys, authorityKey, getRotatedKeys());
  }

  /** Returns the cell's keys with the id and the own addresses of {@code shard}. */
  public GroupDescriptor getShardDescriptor(Placement.Shard shard) {
    return new GroupDescriptor(
        shard.id(),
        findPlacement().orElseThrow().listAddresses(shard),
        wormholeKeys,
        authorityKey,
        getRotatedKeys());
  }

  public CellKeys getRotatedKeys() {
    return findPlacement().map(Placement::keys).orElse(CellKeys.INITIAL);
  }

  public List<VerificationKey> getCurrentWormholeKeys() {
    return getRotatedKeys().selectWormholeKeys(wormholeKeys);
  }

  /** Throws {@link ConfigurationException} unless this host carries {@code group}. */
  public void requireGroup(int group) {
    if (inventory.getCell(group) != host.cell()) {
      throw new ConfigurationException(
          "group=%s is in cell=%s, but host=%s is in cell=%s"
              .formatted(group, inventory.getCell(group), host.name(), host.cell()));
    }
  }

  public ImageStore getImageStore() throws IOException {
    return new ImageStore(directory.resolve("images").toRealPath());
  }

  /** Returns the image that the bundle names for the release that wrote it. */
  public Digest readConfiguredImage() throws IOException {
    return readHostFile(directory, inventory).image;
  }

  /** Returns the images that the bundle named at an upgrade, whichever it names now. */
  public List<Digest> listUpgradedImages() throws IOException {
    ImageStore store = getImageStore();
    List<Digest> images = new ArrayList<>();
    for (Digest storedImage : store.listImages()) {
      if (!store.resolveUpgrade(storedImage).equals(storedImage)) {
        images.add(storedImage);
      }
    }
    return images;
  }

  /** Refuses a bundle whose replicas would apply the log with another release's rules. */
  public void checkRelease() throws IOException {
    if (getImageStore().isOfOtherRelease(image)) {
      throw new ConfigurationException(
          ("directory=%s has image=%s of another release; convert the host with `gridcast upgrade`, or if it has no"
                  + " data, run that in the administrator's directory and copy the bundle again")
              .formatted(directory, image));
    }
  }

  /** Only hosts run the hooks, so `status` and `client` accept a released inventory. */
  public void checkHooks() {
    checkHook("reimage_command", inventory.recovery().reimageCommand());
    checkHook("replica_wrapper", inventory.recovery().replicaWrapper());
  }

  private void checkHook(String key, List<String> hook) {
    String cause;
    if (!hook.isEmpty() && hook.stream().noneMatch(argument -> argument.contains("{endpoint}"))) {
      cause = "lacks {endpoint}, so a successor would use the guest of the running member";
    } else if (hook.stream().anyMatch(argument -> argument.contains("{group}"))) {
      cause = "has {group}, but a replica holds all groups of a shard, so {shard} replaces it";
    } else {
      return;
    }
    throw new ConfigurationException(
        "%s %s. In %s, name one guest for each shard and endpoint, as in \"shard-{shard}-{endpoint}\""
            .formatted(key, cause, directory.resolve(INVENTORY_FILE)));
  }

  public Path getStoredPlacementFile() {
    return getStateDirectory().resolve("shards");
  }

  public Path getPlacementFile() {
    return directory.resolve(PlacementFile.FILE_NAME);
  }

  public Path getKeyFile() {
    return directory.resolve(KEY_FILE);
  }

  /** With other {@code keys} the host would run, but clients would reject its view certificates. */
  public void checkKeys(WormholeKeys keys) {
    int keySlot = getCurrentWormholeKeys().indexOf(keys.getKey());
    if (keySlot != getSlot()) {
      String owner =
          keySlot < 0
              ? "another cell, or to another version of " + getPlacementFile()
              : "host=" + inventory.getCellHosts(host.cell()).get(keySlot).name();
      throw new ConfigurationException(
          "file=%s with public_key=%s belongs to %s, not to host=%s of cellId=%s"
              .formatted(getKeyFile(), keys.getKey(), owner, host.name(), getCellId()));
    }
    byte[] message = {};
    if (!new Ed25519Verifier().verify(keys.getKey(), message, keys.sign(message))) {
      throw new ConfigurationException(
          "file=" + getKeyFile() + ": signing_secret does not match public_key");
    }
  }

  /**
   * Returns the mount point on which each replica's sandbox builds its file system. It is outside
   * the state directory, since deleting a mount point detaches what is mounted on it.
   */
  public Path getSandboxRoot() {
    return directory.resolve("sandbox");
  }

  /** Returns the parent of all that the host writes. It may be a mount point or a link. */
  public Path getStateDirectory() {
    return directory.resolve("state");
  }

  public Path getWormholeDataDirectory() {
    return getStateDirectory().resolve("wormhole");
  }

  public Path getReplicasDirectory() {
    return getStateDirectory().resolve("replicas");
  }

  /** Returns the wormhole's directory on the replicas' disk, or on its own second volume. */
  public Path getWatermarkDirectory() {
    return isWormholeBundle
        ? getStateDirectory().resolve("log-copy")
        : getReplicasDirectory().resolve("wormhole");
  }

  /** Returns the directories whose syncs commits wait for on this bundle's machine. */
  public List<Path> listDataDirectories() {
    if (isWormholeBundle) {
      return List.of(getWatermarkDirectory(), getWormholeDataDirectory());
    }
    return runsWormhole()
        ? List.of(getReplicasDirectory(), getWormholeDataDirectory())
        : List.of(getReplicasDirectory());
  }

  public Path getReplicaDirectory(int shard, int endpoint) {
    return getReplicaDirectory(new ReplicaEndpoint(shard, endpoint));
  }

  public Path getReplicaDirectory(ReplicaEndpoint endpoint) {
    return getReplicasDirectory().resolve(endpoint.getDirectoryName());
  }

  /** Returns endpoint 0 of each shard, and then endpoint 1 of each. */
  public List<ReplicaEndpoint> listEndpoints() {
    return IntStream.range(0, Member.ENDPOINT_COUNT)
        .boxed()
        .flatMap(index -> getShardIds().stream().map(shard -> new ReplicaEndpoint(shard, index)))
        .toList();
  }

  public Path getLogDirectory() {
    return getStateDirectory().resolve("logs");
  }

  /** Returns the parent of the sockets and the generated configuration. */
  public Path getRunDirectory() {
    return getStateDirectory().resolve("run");
  }

  public Path getPidFile() {
    return getRunDirectory().resolve("wormhole.pid");
  }

  /** Returns the part of the run directory that the wormhole can write. */
  public Path getWormholeRunDirectory() {
    return getRunDirectory().resolve("wormhole");
  }

  public SocketPaths getSocketPaths() throws IOException {
    Path runDirectory = SocketDirectories.getShortPath(getRunDirectory());
    return new SocketPaths(
        runDirectory.resolve(getWormholeRunDirectory().getFileName()),
        host.hasSeparateWormhole() ? host.resolveAgentAddress() : null);
  }

  /** From a host without its wormhole, the client can only read the status. */
  public AdminClient createAdminClient(Duration timeout) throws IOException {
    return runsWormhole()
        ? new AdminClient(getSocketPaths().getAdminSocket(), timeout)
        : new AdminClient(host.resolveLauncherAddress(), timeout);
  }

  /** Makes {@code initialImage} the image of an empty cell, and returns the changed bundle. */
  public HostBundle writeImage(Digest initialImage) throws IOException {
    HostBundle bundle = withImage(initialImage);
    if (!initialImage.equals(image)) {
      ImageStore store = getImageStore();
      if (store.listApplications(initialImage).isEmpty()) {
        throw new ConfigurationException(
            "directory=%s has no image=%s of this release".formatted(directory, initialImage));
      }
      store.verifyImage(initialImage);

      bundle.writeHostFile();
    }
    InitialImages.setImageUnknown(directory, false);
    return bundle;
  }

  void writeFiles() throws IOException {
    PlacementFile.writePlacement(directory, getPlacement());
    InheritedOwnership.writeFile(
        directory.resolve(INVENTORY_FILE), InventoryFile.format(inventory));
    writeHostFile();
  }

  private void writeHostFile() throws IOException {
    StringBuilder text =
        new StringBuilder(
            """
            version = %s
            name = "%s"
            image = "%s"
            authority_key = "%s"
            """
                .formatted(VERSION, host.name(), image, authorityKey));
    for (int slot = 0; slot < wormholeKeys.size(); slot++) {
      text.append("wormhole_key_" + slot + " = \"" + wormholeKeys.get(slot) + "\"\n");
    }
    if (isWormholeBundle) {
      text.append("wormhole = true\n");
    }
    InheritedOwnership.writeFile(directory.resolve(HOST_FILE), text.toString());
  }

  private HostBundle withImage(Digest newImage) {
    return new HostBundle(
        directory, inventory, host, newImage, authorityKey, wormholeKeys, isWormholeBundle);
  }

  private static Digest parseDigest(TomlSection file, String key) {
    if (!file.getString(key).matches("\\p{XDigit}{64}")) {
      throw file.createError(key, "expected 64 hexadecimal digits");
    }
    return Digest.parseHex(file.getString(key));
  }
}
