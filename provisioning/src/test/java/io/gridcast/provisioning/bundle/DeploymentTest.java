package io.gridcast.provisioning.bundle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.api.ClientId;
import io.gridcast.base.Digest;
import io.gridcast.client.ClientBundle;
import io.gridcast.protocol.Credential;
import io.gridcast.protocol.GroupDescriptor;
import io.gridcast.protocol.RosterEntry;
import io.gridcast.protocol.crypto.Ed25519Verifier;
import io.gridcast.protocol.crypto.Identity;
import io.gridcast.provisioning.config.HostSpec;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.provisioning.files.FileTrees;
import io.gridcast.worker.instrument.Jars;
import io.gridcast.wormhole.config.WormholeKeys;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.StandardWatchEventKinds;
import java.nio.file.WatchKey;
import java.nio.file.WatchService;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.jar.JarFile;
import java.util.jar.JarOutputStream;
import java.util.zip.ZipEntry;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeploymentTest {
  private static final Inventory INVENTORY = Inventory.createLocal(3, 9000).withClients(4, 1, 2);

  @TempDir Path directory;

  @Test
  void givesEachHostOnlyItsOwnSecrets() throws IOException {
    Deployment deployment = Deployment.create(directory, INVENTORY, null);
    HostBundle bundle = deployment.getHostBundle("host-2");
    assertThat(FileTrees.listDirectory(bundle.directory()))
        .extracting(path -> path.getFileName().toString())
        .containsExactly(
            "host.toml", "images", "inventory.toml", "placement", "roster", "wormhole.key");
    assertThat(WormholeKeys.read(bundle.getKeyFile()).getKey())
        .isEqualTo(bundle.wormholeKeys().get(2));
    assertThat(bundle.wormholeKeys()).doesNotHaveDuplicates();
    for (Path secret :
        List.of(
            bundle.getKeyFile(),
            directory.resolve("authority.key"),
            directory.resolve("clients/console-0.bundle"))) {
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(secret)))
          .isEqualTo("rw-------");
    }
  }

  @Test
  void movesTheKeysOfASeparateWormholeOutOfItsHostsBundle() throws IOException {
    Deployment combined = Deployment.create(directory, INVENTORY, null);
    String keys = Files.readString(combined.getHostBundle("host-2").getKeyFile());
    List<HostSpec> hosts =
        INVENTORY.hosts().stream()
            .map(host -> host.withWormhole("127.1.0.1", "127.1.0.1"))
            .toList();

    Deployment separate = Deployment.create(directory, INVENTORY.withHosts(hosts), null);

    assertThat(FileTrees.listTree(directory.resolve("hosts")))
        .noneMatch(path -> path.toString().endsWith(".key"));
    HostBundle wormhole = separate.getWormholeBundle(hosts.get(2));
    assertThat(wormhole.getKeyFile()).content().isEqualTo(keys);
    assertThat(wormhole.runsReplicas()).isFalse();
    assertThat(separate.getHostBundle("host-2").runsWormhole()).isFalse();
    assertThat(HostKeyRotation.rotateControlKey(separate, 0))
        .hasSize(7)
        .contains(wormhole.getKeyFile());
    wormhole.getImageStore().verifyImage(separate.buildImage(null, List.of()));
  }

  @Test
  void opensHostAndClientBundlesThatWereCopiedElsewhere(@TempDir Path elsewhere)
      throws IOException {
    Deployment deployment = Deployment.create(directory, INVENTORY, null);
    FileTrees.copyTree(directory.resolve("hosts/host-5"), elsewhere.resolve("host"));
    Path clientFile = elsewhere.resolve("substation-3.bundle");
    Files.copy(directory.resolve("clients/substation-3.bundle"), clientFile);

    HostBundle host = Deployment.openHostBundles(elsewhere.resolve("host")).get(0);
    host.getImageStore().verifyImage(host.image());
    assertThat(host.getSlot()).isEqualTo(5);
    assertThat(
            Deployment.openClientBundle(elsewhere, ClientId.ofSubstation(3))
                .getGroup(0)
                .descriptor())
        .isEqualTo(deployment.getGroupDescriptor(0));
    assertThatThrownBy(() -> Deployment.openClientBundle(clientFile, ClientId.ofSubstation(2)))
        .hasMessageContaining("is for substation-3, not substation-2");
  }

  @Test
  void issuesUnlistedClientsOnlyInDevelopment() throws IOException {
    ClientId client = ClientId.ofSubstation(1001);
    Deployment production = Deployment.create(directory.resolve("a"), INVENTORY, null);
    assertThatThrownBy(() -> production.getClientBundle(client)).hasMessageContaining("client add");

    Deployment development = Deployment.createDevelopment(directory.resolve("b"), INVENTORY, null);
    Credential credential = development.getClientBundle(client).getGroup(1001 % 3).credential();
    assertThat(
            credential.isIssuedBy(
                development.getGroupDescriptor(2).authorityKey(), new Ed25519Verifier()))
        .isTrue();
    assertThat(
            credential.isIssuedBy(
                production.getGroupDescriptor(2).authorityKey(), new Ed25519Verifier()))
        .isFalse();
  }

  @Test
  void keepsKeysAndRevocationsWhenAddressesChange() throws IOException {
    ClientId kept = ClientId.ofSubstation(0);
    ClientId revoked = ClientId.ofSubstation(1);
    Deployment before = Deployment.create(directory, INVENTORY, null);
    ClientBundle keptBundle = before.getClientBundle(kept);
    before.getClientRegistry().recordRevocation(revoked, 1);

    Deployment after =
        Deployment.create(directory, Inventory.createLocal(3, 9500).withClients(4, 1, 2), null);
    GroupDescriptor descriptor = after.getClientBundle(kept).getGroup(0).descriptor();
    assertThat(after.getClientBundle(kept).privateKey()).isEqualTo(keptBundle.privateKey());
    assertThat(descriptor.addresses().get(0).getPort()).isEqualTo(9501);
    assertThat(descriptor.wormholeKeys())
        .isEqualTo(keptBundle.getGroup(0).descriptor().wormholeKeys());
    assertThat(after.getClientRegistry().isRevoked(after.getClientBundle(revoked))).isTrue();
  }

  @Test
  void issuesNoBundleAgainThatWasMovedOrRevoked() throws IOException {
    ClientId moved = ClientId.ofConsole(0);
    ClientId revoked = ClientId.ofSubstation(3);
    ClientRegistry registry = Deployment.create(directory, INVENTORY, null).getClientRegistry();
    registry.recordRevocation(revoked, 1);
    Files.delete(registry.getBundleFile(moved));
    Files.delete(registry.getBundleFile(revoked));

    Deployment after = Deployment.create(directory, INVENTORY.withClients(5, 1, 2), null);

    assertThat(registry.getBundleFile(moved)).doesNotExist();
    assertThat(registry.getBundleFile(revoked)).doesNotExist();
    assertThat(listProvisionedGroups(after, revoked)).isEmpty();
    assertThat(listProvisionedGroups(after, moved)).containsExactly(0, 1);
    assertThat(listProvisionedGroups(after, ClientId.ofSubstation(4))).containsExactly(1);
  }

  @Test
  void appliesLowerAndHigherClientCounts() throws IOException {
    ClientId console = ClientId.ofConsole(0);
    ClientBundle first = Deployment.create(directory, INVENTORY, null).getClientBundle(console);

    Deployment lower = Deployment.create(directory, INVENTORY.withClients(3, 1, 1), null);
    assertThat(listProvisionedGroups(lower, ClientId.ofSubstation(3))).isEmpty();
    assertThat(listProvisionedGroups(lower, console)).containsExactly(0);
    first.write(lower.getClientRegistry().getBundleFile(console));
    lower = Deployment.create(directory, INVENTORY.withClients(3, 1, 1), null);
    assertThat(listProvisionedGroups(lower, console))
        .as("beside the old bundle")
        .containsExactly(0);

    Deployment higher = Deployment.create(directory, INVENTORY.withClients(4, 1, 3), null);
    ClientBundle last = higher.getClientBundle(console);
    assertThat(listProvisionedGroups(higher, ClientId.ofSubstation(3))).isEmpty();
    assertThat(listProvisionedGroups(higher, console)).containsExactly(0, 1, 2);
    assertThat(last.privateKey()).isEqualTo(first.privateKey());
    assertThat(last.groups())
        .extracting(access -> access.credential().generation() > 0)
        .containsExactly(false, true, false);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void remembersTheChangedGroupsOfAConsoleThatGetsNoBundle(boolean isRevocationPending)
      throws IOException {
    ClientId console = ClientId.ofConsole(0);
    Deployment first = Deployment.create(directory, INVENTORY, null);
    if (isRevocationPending) {
      new PendingRevocation(List.of(0, 1), true).writeFile(first, console);
    } else {
      Files.delete(first.getClientRegistry().getBundleFile(console));
    }

    Deployment lower = Deployment.create(directory, INVENTORY.withClients(4, 1, 1), null);
    assertThat(Provisioner.open(lower).listLatestGroups(console)).containsExactly(0);
    Deployment higher = Deployment.create(directory, INVENTORY.withClients(4, 1, 3), null);
    assertThat(Provisioner.open(higher).listLatestGroups(console)).containsExactly(0, 1, 2);
    assertThat(Provisioner.open(higher).isRevocationPending(console))
        .isEqualTo(isRevocationPending);
  }

  @Test
  void repeatsInterruptedAttemptWithTheSameApplication(@TempDir Path sources) throws IOException {
    Path jar = writeApplicationJar(sources, "first");
    Deployment.create(directory, INVENTORY, jar);

    assertThat(Deployment.create(directory, INVENTORY, jar).getInventory().withoutPlacements())
        .isEqualTo(INVENTORY);
    Path otherJar = writeApplicationJar(sources, "second");
    assertThatThrownBy(() -> Deployment.create(directory, INVENTORY, otherJar))
        .hasMessageContaining("image build");
  }

  @Test
  void keepsNoApplicationOfAnInterruptedFirstAttempt(@TempDir Path sources) throws IOException {
    Deployment.create(directory, INVENTORY, writeApplicationJar(sources, "abandoned"));
    Files.move(directory.resolve("deployment.toml"), directory.resolve("deployment.toml.pending"));

    Deployment deployment = Deployment.create(directory, INVENTORY, null);

    assertThat(deployment.buildImage(null, List.of())).isEqualTo(deployment.getConfiguredImage());
  }

  @Test
  void inheritsNoApplicationThatMayNeverHaveBeenPinned(@TempDir Path sources) throws IOException {
    Deployment deployment =
        Deployment.create(directory, INVENTORY, writeApplicationJar(sources, "first"));
    assertThat(deployment.buildImage(null, List.of())).isEqualTo(deployment.getConfiguredImage());

    deployment.buildImage(writeApplicationJar(sources, "second"), List.of());

    assertThatThrownBy(() -> deployment.buildImage(null, List.of()))
        .hasMessageContaining("--application");
  }

  /** A write in place would truncate it on a full disk. The hard link shows such a write. */
  @Test
  void replacesTheKeptJarByARename(@TempDir Path sources) throws IOException {
    Deployment deployment =
        Deployment.create(directory, INVENTORY, writeApplicationJar(sources, "first"));
    Path keptJar = directory.resolve("application.jar");
    byte[] firstBytes = Files.readAllBytes(keptJar);
    Path link = Files.createLink(directory.resolve("link.jar"), keptJar);

    deployment.buildImage(writeApplicationJar(sources, "second"), List.of());

    assertThat(Files.readAllBytes(keptJar)).isNotEqualTo(firstBytes);
    assertThat(link).hasBinaryContent(firstBytes);
  }

  @Test
  void recordsVersionBeforeItKeepsTheJar(@TempDir Path sources) throws Exception {
    Deployment deployment =
        Deployment.create(directory, INVENTORY, writeApplicationJar(sources, "first"));
    List<String> expectedNames = List.of("latest-image", "application.jar");
    List<String> renamedNames = new ArrayList<>();

    try (WatchService watcher = directory.getFileSystem().newWatchService()) {
      directory.register(watcher, StandardWatchEventKinds.ENTRY_CREATE);
      deployment.buildImage(writeApplicationJar(sources, "second"), List.of());
      while (renamedNames.size() < expectedNames.size()) {
        WatchKey key = watcher.poll(1, TimeUnit.MINUTES);
        key.pollEvents().stream()
            .map(event -> event.context().toString())
            .filter(expectedNames::contains)
            .forEach(renamedNames::add);
        key.reset();
      }
    }

    assertThat(renamedNames).isEqualTo(expectedNames);
  }

  @Test
  void worksWithOneHostBundleOfACellAndNamesThoseWithoutKey() throws IOException {
    GroupDescriptor descriptor =
        Deployment.create(directory, INVENTORY, null).getGroupDescriptor(0);
    FileTrees.deleteTree(directory.resolve("hosts/host-0"));
    FileTrees.deleteTree(directory.resolve("hosts/host-3"));
    List<String> notes = new ArrayList<>();

    assertThat(Deployment.open(directory).getGroupDescriptor(0)).isEqualTo(descriptor);
    Deployment.create(directory, INVENTORY, null, notes::add);

    assertThat(notes)
        .satisfiesExactly(
            note -> assertThat(note).contains("host-0 has no wormhole.key"),
            note -> assertThat(note).contains("host-3 has no wormhole.key"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void givesReturnedHostBundlesTheRevocationsThatTheyMissed(
      boolean isRepeatedByInit, @TempDir Path elsewhere) throws IOException {
    ClientId client = ClientId.ofSubstation(3);
    RosterEntry revocation = new RosterEntry(client, 7, false);
    Deployment.create(directory, INVENTORY, null);
    Files.move(directory.resolve("hosts"), elsewhere.resolve("hosts"));
    Deployment.open(directory).addRosterEntries(0, List.of(revocation));
    Files.move(elsewhere.resolve("hosts"), directory.resolve("hosts"));

    if (isRepeatedByInit) {
      Deployment.create(directory, INVENTORY, null);
    } else {
      Deployment.open(directory).addRosterEntries(0, List.of(revocation));
    }

    assertThat(Deployment.open(directory).getHostBundles())
        .allSatisfy(
            host ->
                assertThat(RosterStore.open(host, 0).readEntries())
                    .containsEntry(client, revocation));
  }

  @Test
  void keepsThePublicKeysWithoutHostBundles() throws IOException {
    GroupDescriptor descriptor =
        Deployment.create(directory, INVENTORY, null).getGroupDescriptor(0);
    Path hostFile = directory.resolve("hosts/host-0/host.toml");
    String hostText = Files.readString(hostFile);
    FileTrees.deleteTree(directory.resolve("hosts"));
    assertThat(Deployment.open(directory).getGroupDescriptor(0)).isEqualTo(descriptor);
    FileTrees.deleteTree(directory.resolve("cells")); // As in a directory of an earlier release.

    assertThatThrownBy(() -> Deployment.open(directory).getGroupDescriptor(0))
        .hasMessageContaining("copy host.toml from the bundle on host=host-0");
    Files.createDirectories(hostFile.getParent());
    Files.writeString(hostFile, hostText);

    assertThat(Deployment.open(directory).getGroupDescriptor(0)).isEqualTo(descriptor);
  }

  @Test
  void repeatedInitKeepsTheInitialKeyAfterAnAuthorityRotation() throws IOException {
    Deployment deployment = Deployment.create(directory, INVENTORY, null);
    Identity initial = Deployment.readAuthority(directory, deployment.getGroupDescriptor(0));
    Identity successor = Identity.generate();
    Files.writeString(directory.resolve(Deployment.AUTHORITY_FILE), successor.formatPrivateKey());
    CellPlacements placements = new CellPlacements(deployment, 0);
    placements.writePlacement(
        placements
            .getPlacement()
            .withKeys(
                placements.getPlacement().keys().addAuthorityKey(initial, successor.getKey(), 1)));

    Deployment repeated = Deployment.create(directory, INVENTORY, null);

    assertThat(
            List.of(
                repeated.getGroupDescriptor(0),
                repeated.getClientBundle(ClientId.ofConsole(0)).getGroup(0).descriptor()))
        .allSatisfy(
            descriptor -> {
              assertThat(descriptor.authorityKey()).isEqualTo(initial.getKey());
              assertThat(descriptor.getCurrentAuthorityKey()).isEqualTo(successor.getKey());
            });
  }

  @Test
  void rotatedBundleRevokesNothingUntilOneGroupHasSeenIt() throws IOException {
    ClientId console = ClientId.ofConsole(0);
    Deployment deployment = Deployment.create(directory, INVENTORY, null);
    String oldKey = deployment.getClientBundle(console).privateKey();
    ClientList clients = new ClientList(deployment);
    clients.rotateBundle(console, clients.recordRotation(List.of(console)));

    deployment = Deployment.create(directory, INVENTORY, null);
    ClientBundle rotated = deployment.getClientBundle(console);
    long generation = rotated.getGroup(0).credential().generation();
    assertThat(generation).isPositive();
    assertThat(rotated.privateKey()).isNotEqualTo(oldKey);
    assertThat(new ClientList(deployment).getGenerations(console)).isEqualTo(Map.of(0, 0L, 1, 0L));

    deployment.addRosterEntries(1, List.of(new RosterEntry(console, generation, true)));
    deployment.writeRosters();
    assertThat(new ClientList(deployment).getGenerations(console))
        .isEqualTo(Map.of(0, generation, 1, generation));
  }

  @Test
  void backupKeepsTheClientInServiceValid(@TempDir Path backup) throws IOException {
    ClientId client = ClientId.ofSubstation(4);
    Deployment deployment = Deployment.create(directory, INVENTORY, null);
    FileTrees.copyTree(directory, backup.resolve("fleet"));
    List<Integer> groups = Provisioner.open(deployment).supersedeUnknownBundles(client);
    ClientBundle bundleInService = deployment.issueClientBundle(client, groups);

    Deployment restored =
        Deployment.create(backup.resolve("fleet"), INVENTORY.withClients(5, 1, 2), null);

    int group = groups.get(0);
    assertThat(RosterStore.open(restored.getHostBundle("host-0"), group).readEntries().get(client))
        .matches(
            entry ->
                entry.generation() <= bundleInService.getGroup(group).credential().generation());
  }

  private static List<Integer> listProvisionedGroups(Deployment deployment, ClientId client)
      throws IOException {
    return List.copyOf(Provisioner.open(deployment).listProvisionedGroups(client));
  }

  @Test
  void replacesNoKeyOfDeploymentThatLacksFiles() throws IOException {
    Path keyFile =
        Deployment.create(directory, INVENTORY, null).getHostBundle("host-0").getKeyFile();
    byte[] key = Files.readAllBytes(keyFile);
    for (String name : List.of("deployment.toml", "authority.key", "clients")) {
      FileTrees.deleteTree(directory.resolve(name));
      assertThatThrownBy(() -> Deployment.create(directory, INVENTORY, null))
          .hasMessageContaining("would replace its keys");
      assertThatThrownBy(() -> Deployment.createDevelopment(directory, INVENTORY, null))
          .hasMessageContaining("would replace its keys");
    }
    assertThat(keyFile).hasBinaryContent(key);
  }

  @Test
  void repeatsInterruptedFirstAttempt() throws IOException {
    Deployment.create(directory, INVENTORY, null);
    Files.move(directory.resolve("deployment.toml"), directory.resolve("deployment.toml.pending"));
    assertThat(Deployment.create(directory, INVENTORY, null).getInventory().withoutPlacements())
        .isEqualTo(INVENTORY);
    assertThat(directory.resolve("deployment.toml.pending")).doesNotExist();
  }

  @Test
  void refusesAuthorityKeyOfAnotherDeployment() throws IOException {
    Deployment.create(directory, INVENTORY, null);
    Files.writeString(directory.resolve("authority.key"), Identity.generate().formatPrivateKey());
    assertThatThrownBy(() -> Deployment.create(directory, INVENTORY, null))
        .hasMessageContaining("belongs to another deployment");
  }

  @Test
  void refusesToChangeTheGroupCount() throws IOException {
    Deployment.create(directory, INVENTORY, null);
    assertThatThrownBy(() -> Deployment.create(directory, Inventory.createLocal(4, 9000), null))
        .hasMessageContaining("groups=3, which cannot change to groups=4");
  }

  @Test
  void buildsImageWithoutToolsOrTestCode() throws IOException {
    ImageStore store = new ImageStore(directory);
    Digest image = store.buildImage(null);
    List<String> entries = new ArrayList<>();
    for (Path path : FileTrees.listTree(store.getImageDirectory(image))) {
      if (path.toString().endsWith(".jar")) {
        try (JarFile jar = new JarFile(path.toFile())) {
          jar.stream().map(ZipEntry::getName).forEach(entries::add);
        }
      }
    }
    assertThat(entries)
        .contains("io/gridcast/replica/process/ReplicaMain.class")
        .noneMatch(
            name ->
                name.matches(
                    "io/gridcast/(bench|hostile|simulator|wormhole/core|cli|deployment|client)/.*"));
    assertThat(store.buildImage(null)).isEqualTo(image);
  }

  @Test
  void detectsAlteredImageAndRestoresItFromTheBuild() throws IOException {
    ImageStore store = new ImageStore(directory);
    Digest image = store.buildImage(null);
    Files.writeString(
        store.getImageDirectory(image).resolve("gridcast-replica.jar"),
        "x",
        StandardOpenOption.APPEND);
    assertThatThrownBy(() -> store.verifyImage(image)).hasMessageContaining("was altered");
    store.verifyImage(store.buildImage(null));
  }

  @Test
  void refusesApplicationWithoutStateMachine() throws IOException {
    Path text = Files.writeString(directory.resolve("a.jar"), "text");
    assertThatThrownBy(() -> Deployment.create(directory.resolve("d"), INVENTORY, text))
        .hasMessageContaining("is not a jar");
    Path library = Jars.locateClass("org.tomlj.Toml");
    assertThatThrownBy(() -> Deployment.create(directory.resolve("d"), INVENTORY, library))
        .hasMessageContaining("has no META-INF/services/io.gridcast.api.StateMachine");
    assertThat(Deployment.isDeployment(directory.resolve("d"))).isFalse();
  }

  @Test
  void keepsEarlierApplicationVersionsNewestFirst(@TempDir Path sources) throws IOException {
    Path firstJar = writeApplicationJar(sources, "first");
    Deployment deployment = Deployment.createDevelopment(directory, INVENTORY, firstJar);
    ImageStore store = deployment.getHostBundle("host-0").getImageStore();
    Digest firstVersion = store.listApplications(deployment.getConfiguredImage()).get(0);

    Digest secondImage = deployment.buildImage(writeApplicationJar(sources, "second"), List.of());
    Digest secondVersion = store.listApplications(secondImage).get(0);
    assertThat(store.listApplications(secondImage)).containsExactly(secondVersion, firstVersion);
    assertThat(deployment.buildImage(null, List.of())).isEqualTo(secondImage);
    assertThat(store.listApplications(deployment.buildImage(firstJar, List.of())))
        .containsExactly(firstVersion, secondVersion);
    assertThatThrownBy(() -> deployment.buildImage(null, List.of(Digest.ZERO)))
        .hasMessageContaining("version=" + Digest.ZERO);
  }

  private static Path writeApplicationJar(Path sources, String name) throws IOException {
    Path jar = sources.resolve(name + ".jar");
    try (JarOutputStream output = new JarOutputStream(Files.newOutputStream(jar))) {
      output.putNextEntry(new ZipEntry("META-INF/services/io.gridcast.api.StateMachine"));
      output.write(name.getBytes(StandardCharsets.UTF_8));
    }
    return jar;
  }
}
