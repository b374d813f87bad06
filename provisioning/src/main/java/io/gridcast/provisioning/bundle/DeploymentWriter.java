package io.gridcast.provisioning.bundle;

import io.gridcast.base.Digest;
import io.gridcast.protocol.crypto.Identity;
import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.provisioning.config.HostSpec;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.provisioning.config.InventoryFile;
import io.gridcast.provisioning.config.RecoveryPlan;
import io.gridcast.provisioning.files.FileTrees;
import io.gridcast.provisioning.files.InheritedOwnership;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.tools.ConfigWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Writes the keys, the image and the host bundles of a new or existing deployment. */
final class DeploymentWriter {
  /** Marks a first attempt, whose keys nobody uses. It becomes the inventory file at the end. */
  private static final String PENDING_INVENTORY_FILE = Deployment.INVENTORY_FILE + ".pending";

  private final Path directory;
  private final Inventory inventory;
  private final boolean development;
  private final SubstationBatch substations;
  private final @Nullable Deployment existing;

  DeploymentWriter(
      Path directory, Inventory inventory, boolean development, SubstationBatch substations)
      throws IOException {
    Deployment.createDirectory(directory);
    this.directory = directory.toRealPath();
    this.substations = substations;
    this.inventory = inventory;
    this.development = development;
    this.existing = Deployment.isDeployment(directory) ? Deployment.open(directory) : null;
  }

  Deployment writeDeployment(
      @Nullable Path applicationJar,
      long readTimeMillis,
      @Nullable Digest addedCellImage,
      Consumer<String> log)
      throws IOException {
    writeHostFiles(applicationJar, readTimeMillis, addedCellImage, log);
    Deployment deployment = Deployment.open(directory);
    new InventoryClients(deployment, log).refreshBundles();
    deployment.writeRosters();
    return deployment;
  }

  private void writeHostFiles(
      @Nullable Path applicationJar,
      long readTimeMillis,
      @Nullable Digest addedCellImage,
      Consumer<String> log)
      throws IOException {
    checkDirectory(applicationJar);
    Inventory planned =
        inventory.withPlacements(
            existing == null ? Map.of() : existing.getInventory().placements());
    for (int cell = 0;
        cell < (existing == null ? inventory : existing.getInventory()).getCellCount();
        cell++) {
      RecoveryPlan.compute(planned, cell).checkFeasible();
    }
    ImageStore images = new ImageStore(directory.resolve("images"));
    Digest defaultImage = selectImage(images, applicationJar);
    Identity authority =
        existing == null
            ? generateAuthority()
            : Deployment.readAuthority(directory, existing.getGroupDescriptor(0));
    // A bundle names the first authority key, from which its placement derives the later ones.
    VerificationKey initialKey =
        existing == null ? authority.getKey() : existing.getGroupDescriptor(0).authorityKey();
    Inventory signed =
        substations.signAssignments(
            PlacementFile.signPlacements(planned, authority, readTimeMillis), authority);
    FileTrees.createPrivateDirectory(directory.resolve("clients"));
    if (existing != null) {
      new InventoryClients(existing, log).applyChanges(signed);
    }
    FileTrees.createPrivateDirectory(directory.resolve("hosts"));
    for (int cell = 0; cell < inventory.getCellCount(); cell++) {
      List<HostSpec> hosts = inventory.getCellHosts(cell);
      Digest image = selectCellImage(cell, defaultImage, addedCellImage);
      List<VerificationKey> keys =
          existing == null || cell >= existing.getInventory().getCellCount()
              ? generateKeys(hosts)
              : existing.getAnyHostBundle(cell).wormholeKeys();
      Path cellDirectory = Deployment.getCellDirectory(directory, cell);
      if (existing == null) {
        Files.createDirectories(cellDirectory); // A new deployment belongs to the caller.
      } else {
        InheritedOwnership.createDirectories(cellDirectory);
      }
      boolean isImageUnknown = isImageUnknown(cell, addedCellImage);
      InitialImages.setImageUnknown(cellDirectory, isImageUnknown);
      new HostBundle(cellDirectory, signed, hosts.get(0), image, initialKey, keys).writeFiles();
      for (HostSpec host : hosts) {
        Path bundle = BundleDirectories.getHostDirectory(directory, host.name());
        Path keyDirectory = moveKeyFile(host);
        for (Path target : new TreeSet<>(List.of(bundle, keyDirectory))) {
          addImage(target, images, image);
          InitialImages.setImageUnknown(target, isImageUnknown);
          new HostBundle(target, signed, host, image, initialKey, keys, !target.equals(bundle))
              .writeFiles();
        }
        if (!Files.exists(keyDirectory.resolve(HostBundle.KEY_FILE))) {
          log.accept(
              "bundle=%s has no %s, so it cannot replace its host; copy that file back from the host"
                  .formatted(keyDirectory, HostBundle.KEY_FILE));
        }
      }
    }
    FileTrees.syncPath(directory.resolve("hosts"));
    writeInventoryFile();
  }

  /** Moves the wormhole's keys into the bundle of the machine that runs it, and returns that. */
  private Path moveKeyFile(HostSpec host) throws IOException {
    Path target = BundleDirectories.getKeyDirectory(directory, host);
    Path source =
        host.hasSeparateWormhole()
            ? BundleDirectories.getHostDirectory(directory, host.name())
            : BundleDirectories.getWormholeDirectory(directory, host.name());
    if (host.hasSeparateWormhole()) {
      Path parent =
          FileTrees.createPrivateDirectory(directory.resolve(BundleDirectories.WORMHOLES_NAME));
      FileTrees.createPrivateDirectory(target);
      FileTrees.syncPath(parent);
      FileTrees.syncPath(directory);
    }
    Path sourceFile = source.resolve(HostBundle.KEY_FILE);
    if (Files.exists(sourceFile)) {
      // It fails if both exist, since either may be the current one.
      Files.move(sourceFile, target.resolve(HostBundle.KEY_FILE));
      FileTrees.syncPath(target);
      FileTrees.syncPath(source);
    }
    return target;
  }

  private void checkDirectory(@Nullable Path applicationJar) throws IOException {
    if (existing != null) {
      checkCompatible(existing, applicationJar);
    } else {
      checkHoldsNoKeys();
      if (inventory.groupCount() < inventory.getCellCount()) {
        throw new ConfigurationException(
            "groups=%s: a new deployment needs a group for each of its %s cells"
                .formatted(inventory.groupCount(), inventory.getCellCount()));
      }
    }
  }

  private void writeInventoryFile() throws IOException {
    Path inventoryFile = directory.resolve(Deployment.INVENTORY_FILE);
    if (existing == null) {
      Files.move(
          directory.resolve(PENDING_INVENTORY_FILE), inventoryFile, StandardCopyOption.ATOMIC_MOVE);
      FileTrees.syncPath(directory);
    } else {
      InheritedOwnership.writeFile(inventoryFile, InventoryFile.format(inventory));
    }
  }

  private void checkHoldsNoKeys() throws IOException {
    if (Files.exists(directory.resolve(PENDING_INVENTORY_FILE))) {
      return;
    }
    for (String name :
        List.of(
            Deployment.AUTHORITY_FILE,
            HostBundle.KEY_FILE,
            "hosts",
            BundleDirectories.WORMHOLES_NAME,
            "clients")) {
      Path path = directory.resolve(name);
      if (Files.isRegularFile(path) || !FileTrees.listDirectory(path).isEmpty()) {
        throw new ConfigurationException(
            ("directory=%s has %s but no %s, and a new deployment would replace its keys; restore that file, of which hosts/*/inventory.toml are copies,"
                    + " or use an empty directory")
                .formatted(directory, name, Deployment.INVENTORY_FILE));
      }
    }
  }

  private Identity generateAuthority() throws IOException {
    FileTrees.writePrivateFile(
        directory.resolve(PENDING_INVENTORY_FILE), InventoryFile.format(inventory));
    Identity authority = Identity.generate();
    FileTrees.writePrivateFile(
        directory.resolve(Deployment.AUTHORITY_FILE), authority.formatPrivateKey() + "\n");
    Path marker = directory.resolve(Deployment.DEVELOPMENT_MARKER);
    if (development) {
      FileTrees.writePrivateFile(marker, "");
    } else {
      Files.deleteIfExists(marker);
    }
    return authority;
  }

  /** A production image changes only by a rollout. A development image follows the build. */
  private Digest selectImage(ImageStore images, @Nullable Path applicationJar) throws IOException {
    if (existing == null) {
      Digest image = images.buildImage(applicationJar);
      Files.deleteIfExists(directory.resolve(Deployment.APPLICATION_FILE)); // An earlier attempt's.
      Deployment.keepApplicationJar(directory, applicationJar);
      return image;
    }
    return development
        ? existing.buildImage(applicationJar, List.of())
        : existing.getConfiguredImage();
  }

  private Digest selectCellImage(int cell, Digest defaultImage, @Nullable Digest addedCellImage)
      throws IOException {
    if (existing == null || development) {
      return defaultImage;
    }
    return cell < existing.getInventory().getCellCount()
        ? existing.getAnyHostBundle(cell).image()
        : Objects.requireNonNullElse(addedCellImage, defaultImage);
  }

  private boolean isImageUnknown(int cell, @Nullable Digest addedCellImage) {
    if (existing == null || development) {
      return false;
    }
    return cell < existing.getInventory().getCellCount()
        ? InitialImages.isImageUnknown(Deployment.getCellDirectory(directory, cell))
        : addedCellImage == null;
  }

  private void addImage(Path bundle, ImageStore images, Digest image) throws IOException {
    Path bundleImages = bundle.resolve("images");
    if (!development) {
      ImageStore store = new ImageStore(bundleImages);
      store.copyImage(image, images);
      // A new bundle has missed the earlier builds, of which the cell may pin any.
      if (existing != null && !HostBundle.isBundle(bundle)) {
        for (Digest successor : InitialImages.listPossibleSuccessors(images, image)) {
          store.copyImage(successor, images);
        }
      }
    } else if (!Files.isSymbolicLink(bundleImages)) {
      Files.createSymbolicLink(bundleImages, Path.of("..", "..", "images"));
    }
  }

  private List<VerificationKey> generateKeys(List<HostSpec> hosts) throws IOException {
    List<Path> keyFiles = new ArrayList<>();
    for (int slot = 0; slot < hosts.size(); slot++) {
      Path bundle = BundleDirectories.getHostDirectory(directory, hosts.get(slot).name());
      keyFiles.add(FileTrees.createPrivateDirectory(bundle).resolve(HostBundle.KEY_FILE));
      // That of an interrupted attempt, whose keys nobody uses.
      Files.deleteIfExists(
          BundleDirectories.getWormholeDirectory(directory, hosts.get(slot).name())
              .resolve(HostBundle.KEY_FILE));
    }
    List<VerificationKey> keys = ConfigWriter.generateKeyFiles(keyFiles);
    for (Path keyFile : keyFiles) {
      FileTrees.syncPath(keyFile);
    }
    return keys;
  }

  private void checkCompatible(Deployment deployment, @Nullable Path applicationJar)
      throws IOException {
    Inventory previous = deployment.getInventory();
    String prefix = "directory=" + directory + " holds a deployment ";
    deployment.checkNoInterruptedRotation();
    if (deployment.isDevelopment() != development) {
      throw new ConfigurationException(
          prefix + "that `gridcast " + (development ? "init" : "dev") + "` created");
    }
    if (previous.initialGroupCount() != inventory.initialGroupCount()) {
      throw new ConfigurationException(
          prefix
              + "with groups=%s, which cannot change to groups=%s; `gridcast group add` adds groups"
                  .formatted(previous.initialGroupCount(), inventory.initialGroupCount()));
    }
    if (Collections.indexOfSubList(listHostNames(inventory), listHostNames(previous)) != 0) {
      throw new ConfigurationException(
          prefix
              + "with the cells %s, which cannot change to %s"
                  .formatted(listHostNames(previous), listHostNames(inventory)));
    }
    for (int cell : previous.placements().keySet()) {
      int shardCount = previous.getCellShards(cell).size();
      if (inventory.shardsPerCell() != 0
          && inventory.shardsPerCell() != previous.shardsPerCell()
          && inventory.withoutPlacements().getCellShards(cell).size() != shardCount) {
        throw new ConfigurationException(
            prefix
                + "with shards=%s in cell=%s, which cannot change to shards=%s"
                    .formatted(shardCount, cell, inventory.shardsPerCell()));
      }
    }
    for (HostSpec stored :
        InventoryFile.read(directory.resolve(Deployment.INVENTORY_FILE)).hosts()) {
      checkChangeIsKept(prefix, "address", HostSpec::address, stored, previous);
      checkChangeIsKept(prefix, "base_port", HostSpec::basePort, stored, previous);
    }
    Path keptJar = directory.resolve(Deployment.APPLICATION_FILE);
    if (!development
        && applicationJar != null
        && !(Files.exists(keptJar) && Files.mismatch(keptJar, applicationJar) < 0)) {
      throw new ConfigurationException(
          prefix + "whose application only `gridcast image build` can change");
    }
  }

  /** Throws if the inventory would undo a change that {@code previous} has from a placement. */
  private void checkChangeIsKept(
      String prefix,
      String key,
      Function<HostSpec, Object> getValue,
      HostSpec stored,
      Inventory previous) {
    Object value = getValue.apply(previous.getHost(stored.name()));
    Object storedValue = getValue.apply(stored);
    if (!value.equals(storedValue)
        && getValue.apply(inventory.getHost(stored.name())).equals(storedValue)) {
      throw new ConfigurationException(
          prefix
              + "in which another copy has given host=%s %s=%s; put that %s into the inventory"
                  .formatted(stored.name(), key, value, key));
    }
  }

  private static List<List<String>> listHostNames(Inventory inventory) {
    List<List<String>> names = new ArrayList<>();
    for (int cell = 0; cell < inventory.getCellCount(); cell++) {
      names.add(inventory.getCellHosts(cell).stream().map(HostSpec::name).toList());
    }
    return names;
  }
}
