package io.gridcast.cli.operations;

import io.gridcast.api.ClientId;
import io.gridcast.base.Digest;
import io.gridcast.cli.DeploymentOption;
import io.gridcast.cli.csv.CsvOptions;
import io.gridcast.cli.csv.SubstationList;
import io.gridcast.protocol.Placement;
import io.gridcast.provisioning.backup.GroupApplications;
import io.gridcast.provisioning.bundle.CellPlacements;
import io.gridcast.provisioning.bundle.ClientList;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.bundle.InitialImages;
import io.gridcast.provisioning.bundle.Provisioner;
import io.gridcast.provisioning.bundle.SubstationBatch;
import io.gridcast.provisioning.bundle.SubstationNames;
import io.gridcast.provisioning.config.HostChanges;
import io.gridcast.provisioning.config.HostSpec;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.provisioning.config.InventoryFile;
import io.gridcast.provisioning.config.RecoveryPlan;
import io.gridcast.provisioning.config.SiteLoss;
import io.gridcast.provisioning.files.DirectoryLock;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Turns an inventory into bundles. */
@Command(
    name = "init",
    description = {
      "Create one bundle for each host and each client of an inventory.",
      "On an existing D it keeps all keys, and applies added cells and changed addresses, timers and client counts."
    })
public final class InitCommand extends OperatorCommand {
  @Parameters(paramLabel = "INVENTORY", description = "The inventory, a TOML file.")
  private Path inventoryFile = Path.of("");

  @Mixin private DeploymentOption deployment = new DeploymentOption();
  @Mixin private ApplicationOption application = new ApplicationOption();

  @Option(
      names = "--offline",
      description = "Do not ask the running cells for the changes that this directory lacks.")
  private boolean isOffline;

  @Option(
      names = "--substations",
      paramLabel = "FILE",
      description =
          "A CSV list of substations: Number, Name and Group. Each gets a bundle for its group.")
  private @Nullable Path substationFile;

  @Mixin private CsvOptions csv = new CsvOptions();

  @Override
  @SuppressWarnings("try") // The locks are only held.
  public Integer call() throws IOException, InterruptedException {
    Path directory = deployment.getDirectory();
    Inventory inventory = readInventory(directory);
    RecoveryPlan.compute(inventory).checkFeasible();
    SubstationList list =
        substationFile == null
            ? null
            : SubstationList.readFile(substationFile, csv, this::printNote);
    SubstationBatch substations =
        list == null ? SubstationBatch.EMPTY : new SubstationBatch(list.groups());
    if (!Deployment.isDeployment(directory)) {
      substations.checkGroups(inventory);
    }
    Deployment.createDirectory(directory);
    int clientCount =
        inventory.substationCount()
            + inventory.consoleCount()
            + (list == null ? 0 : list.groups().tailMap(inventory.substationCount()).size());
    try (DirectoryLock changeLock = DirectoryLock.acquireForChange(directory, this::printNote);
        DirectoryLock lock = DirectoryLock.acquire(directory)) {
      long readTimeMillis = System.currentTimeMillis();
      Digest addedCellImage = null;
      if (!isOffline && Deployment.isDeployment(directory)) {
        fetchChanges(Deployment.open(directory), inventory);
        addedCellImage = selectAddedCellImage(Deployment.open(directory), inventory);
      }
      if (list != null && Deployment.isDeployment(directory)) {
        substations.checkAssigned(Deployment.open(directory).getInventory());
      }
      HostChanges changes =
          new HostChanges(
              Deployment.isDeployment(directory)
                  ? Deployment.open(directory).getInventory()
                  : inventory,
              inventory);
      changes.checkPorts();
      printNote("writing " + (inventory.hosts().size() + clientCount) + " bundles");
      Map<Integer, Placement> runningPlacements = fetchChangedCells(directory, inventory);
      Deployment created =
          Deployment.create(
              directory,
              inventory,
              application.jar,
              readTimeMillis,
              addedCellImage,
              substations,
              this::printNote);
      if (list != null) {
        substations.writeBundles(created, this::printNote);
        SubstationNames.addNames(created, list.names());
      }
      publishAddresses(created, runningPlacements, changes);
    }
    printLine(inventory.hosts().size() + " host bundles are in " + directory.resolve("hosts"));
    long wormholeCount = inventory.hosts().stream().filter(HostSpec::hasSeparateWormhole).count();
    if (wormholeCount > 0) {
      printLine(wormholeCount + " wormhole bundles are in " + directory.resolve("wormholes"));
    }
    printLine(clientCount + " client bundles are in " + directory.resolve("clients"));
    printLine(
        "Copy to each machine only its own bundle. Keep all of "
            + directory
            + " offline, and back it up.");
    return 0;
  }

  /** Sites decide only the cells of new hosts. Two sites allow no safe layout, so it only warns. */
  private Inventory readInventory(Path directory) {
    Path storedFile = directory.resolve(Deployment.INVENTORY_FILE);
    Inventory inventory = InventoryFile.read(inventoryFile);
    if (Deployment.isDeployment(directory)) {
      Inventory merged = InventoryFile.read(inventoryFile, InventoryFile.read(storedFile).hosts());
      if (!merged.equals(inventory)) {
        printNote(
            "the existing hosts keep their cells, which %s does not state; give %s to plan, status and dashboard"
                .formatted(inventoryFile, storedFile));
      }
      inventory = merged;
    }
    SiteLoss.listPlannedLosses(inventory).stream()
        .filter(SiteLoss::stopsCell)
        .forEach(loss -> printNote("warning: " + loss.describeViolation()));
    return inventory;
  }

  private void publishAddresses(
      Deployment created, Map<Integer, Placement> runningPlacements, HostChanges changes)
      throws IOException {
    for (Map.Entry<Integer, Placement> running : runningPlacements.entrySet()) {
      int cell = running.getKey();
      new CellPlacements(created, cell).publishAddresses(running.getValue());
      printLine(
          "cell=%s and its clients have the new addresses; %s"
              .formatted(
                  cell,
                  changes.changesControlChannel(cell)
                      ? "copy the new inventory.toml to all 7 hosts, and restart each in turn"
                      : "restart the changed hosts"));
    }
  }

  /**
   * Returns the placements of the running cells whose addresses change. The directory may be an old
   * copy.
   */
  private Map<Integer, Placement> fetchChangedCells(Path directory, Inventory inventory)
      throws IOException {
    Map<Integer, Placement> cells = new TreeMap<>();
    if (!Deployment.isDeployment(directory)) {
      return cells;
    }
    Deployment existing = Deployment.open(directory);
    for (Map.Entry<Integer, Placement> entry : existing.getInventory().placements().entrySet()) {
      int cell = entry.getKey();
      if (!entry.getValue().hosts().equals(inventory.getCellAddresses(cell))) {
        CellPlacements placements = new CellPlacements(existing, cell);
        Placement running;
        try {
          running = placements.fetchPlacement();
        } catch (IOException e) {
          printNote(
              "cell=%s did not answer; if it runs, copy cells/%s/placement into the bundle of one of its unchanged hosts"
                  .formatted(cell, cell));
          continue;
        }
        placements.checkQuorumKeepsAddresses(running, inventory.getCellAddresses(cell));
        placements.checkKeysBeforeAddressChange(running, inventory.getCellAddresses(cell));
        cells.put(cell, running);
      }
    }
    return cells;
  }

  /** The directory may be an old copy, but `init` must also work before the hosts are installed. */
  private void fetchChanges(Deployment stored, Inventory inventory) throws IOException {
    if (stored.isDevelopment()) {
      return;
    }
    Provisioner provisioner = Provisioner.connect(stored);
    provisioner.fetchAvailableRosters(
        cause -> printNote("assuming that the directory is current, since " + cause));
    fetchNewClients(provisioner, inventory);
  }

  /** Returns the image of the running groups if {@code inventory} adds a cell, or null. */
  private @Nullable Digest selectAddedCellImage(Deployment stored, Inventory inventory)
      throws IOException {
    if (stored.isDevelopment()
        || inventory.getCellCount() <= stored.getInventory().getCellCount()) {
      return null;
    }
    Set<Digest> applications;
    try {
      applications = GroupApplications.fetchApplications(stored);
    } catch (IOException e) {
      printNote("not all groups have named their application, so `format` will need --image");
      return null;
    }
    return InitialImages.selectImage(stored, applications);
  }

  /**
   * The directory may be a backup, whose bundle for a client in service the groups would refuse.
   */
  private static void fetchNewClients(Provisioner provisioner, Inventory inventory)
      throws IOException {
    Deployment existing = provisioner.getDeployment();
    Set<ClientId> newClients = new HashSet<>(inventory.getClients());
    existing.getInventory().getClients().forEach(newClients::remove);
    new ClientList(existing).listClients().forEach(newClients::remove);
    Set<Integer> groups = new TreeSet<>();
    newClients.forEach(client -> groups.addAll(existing.getInventory().listPossibleGroups(client)));
    if (groups.isEmpty()) {
      return;
    }
    try {
      provisioner.fetchRosters(groups);
    } catch (IOException e) {
      throw new IOException(
          "the inventory has new clients, and "
              + e.getMessage()
              + "; if the directory is no backup, use --offline",
          e);
    }
  }
}
