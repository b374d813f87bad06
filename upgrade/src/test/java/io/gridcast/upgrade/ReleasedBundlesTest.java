package io.gridcast.upgrade;

import static io.gridcast.upgrade.ReleaseFixture.OPTIONS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.api.ClientId;
import io.gridcast.base.Digest;
import io.gridcast.protocol.RosterEntry;
import io.gridcast.protocol.RosterUpdate;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.bundle.ImageStore;
import io.gridcast.provisioning.bundle.Provisioner;
import io.gridcast.provisioning.bundle.RosterStore;
import io.gridcast.provisioning.config.InventoryFile;
import io.gridcast.provisioning.files.FileTrees;
import io.gridcast.worker.instrument.Jars;
import io.gridcast.wormhole.tools.ImageDigest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReleasedBundlesTest {
  @TempDir Path directory;

  @ParameterizedTest
  @EnumSource
  void opensTheAdministratorsDirectory(ReleaseFixture fixture) throws Exception {
    Path fleet = fixture.unpackDirectory(directory, "fleet");

    Deployment deployment = Deployment.open(fleet);

    assertThat(deployment.getInventory().groupCount()).isEqualTo(2);
    assertThat(deployment.getHostBundle("north-1").wormholeKeys()).hasSize(7);
    new ImageStore(fleet.resolve("images"))
        .verifyImage(deployment.getHostBundle("north-1").image());
  }

  @ParameterizedTest
  @EnumSource
  void buildsAnImageInTheAdministratorsDirectory(ReleaseFixture fixture) throws Exception {
    Deployment deployment = Deployment.open(fixture.unpackDirectory(directory, "fleet"));
    Digest image = deployment.buildImage(null, List.of());
    assertThat(deployment.getHostBundle("north-1").getImageStore().listApplications(image))
        .as("the versions, none of which has a release's probes")
        .hasSize(1);
  }

  @ParameterizedTest
  @EnumSource
  void derivesRostersFromBundlesAndRevocations(ReleaseFixture fixture) throws Exception {
    Deployment deployment = Deployment.open(fixture.unpackDirectory(directory, "grid"));
    ReleasedRosters.writeRosters(deployment);
    ClientId revokedClient = ClientId.ofSubstation(4);
    long generation = deployment.getClientRegistry().getMinimumGeneration(revokedClient);
    assertThat(generation).isPositive();
    List<RosterUpdate> updates =
        RosterStore.open(deployment.getHostBundle("host-3"), 0).readUpdates();
    assertThat(updates)
        .flatExtracting(RosterUpdate::getEntries)
        .contains(
            new RosterEntry(ClientId.ofSubstation(2), 0, true),
            new RosterEntry(revokedClient, generation, false),
            RosterEntry.AUTHORITY);
    if (fixture == ReleaseFixture.V0_1_0) { // Later releases have already signed that entry.
      assertThat(updates).flatExtracting(RosterUpdate::getEntries).endsWith(RosterEntry.AUTHORITY);
    }
  }

  @ParameterizedTest
  @EnumSource
  void upgradeGivesTheHostBundlesACurrentImageAndKeepsTheirKeys(ReleaseFixture fixture)
      throws Exception {
    Path fleet = fixture.unpackDirectory(directory, "fleet");
    HostBundle released = Deployment.open(fleet).getHostBundle("north-7");

    assertThat(Upgrade.upgradeDeployment(Deployment.open(fleet), OPTIONS)).isTrue();

    HostBundle upgraded = Deployment.open(fleet).getHostBundle("north-7");
    assertThat(upgraded.getImageStore().listApplications(upgraded.image())).hasSize(1);
    upgraded.checkRelease();
    assertThat(upgraded.wormholeKeys()).isEqualTo(released.wormholeKeys());
    assertThat(Upgrade.upgradeDeployment(Deployment.open(fleet), OPTIONS)).isFalse();
  }

  @Test
  void signedRostersOfTheReleaseStayAuthentic() throws Exception {
    Path cell = ReleaseFixture.V0_2_0.unpackDirectory(directory, "grid");

    assertThat(listEntries(cell, "host-3", 0))
        .contains(new RosterEntry(ClientId.ofSubstation(4), 1, false), RosterEntry.AUTHORITY);
  }

  @ParameterizedTest
  @EnumSource
  void upgradeChangesNoFileThatTheReleaseOfAnotherCellReads(ReleaseFixture fixture)
      throws Exception {
    Path fleet = fixture.unpackDirectory(directory, "fleet");
    Map<Path, byte[]> expectedContents = new HashMap<>();
    for (Path path : FileTrees.listTree(fleet)) {
      if (Files.isRegularFile(path) && !path.toString().endsWith(".jar")) {
        expectedContents.put(path, Files.readAllBytes(path));
      }
    }

    Upgrade.upgradeDeployment(Deployment.open(fleet), OPTIONS);

    expectedContents.forEach((path, content) -> assertThat(path).hasBinaryContent(content));
  }

  @ParameterizedTest
  @EnumSource
  void bundlesGetTheHostsImageWhicheverJarWasBuiltLast(ReleaseFixture fixture) throws Exception {
    Deployment hosts =
        Deployment.open(fixture.unpackDirectory(directory.resolve("hosts"), "permits"))
            .writePlacements();
    List<Path> copies = hosts.getHostBundles().stream().map(HostBundle::getStateDirectory).toList();
    Upgrade.upgradeHost(hosts.getHostBundle("host-0"), copies, OPTIONS);
    Digest expectedImage = HostBundle.open(hosts.getHostBundle("host-0").directory()).image();
    Path fleet = fixture.unpackDirectory(directory.resolve("administrator"), "permits");
    Files.delete(fleet.resolve("development"));
    Files.delete(fleet.resolve("hosts/host-1/images"));
    FileTrees.copyTree(fleet.resolve("images"), fleet.resolve("hosts/host-1/images"));
    Map<String, byte[]> entries = new TreeMap<>(Jars.readEntries(fleet.resolve("application.jar")));
    entries.put("never-pinned.txt", new byte[1]);
    Jars.writeEntries(entries, fleet.resolve("application.jar"));

    Upgrade.upgradeDeployment(Deployment.open(fleet), OPTIONS);

    HostBundle replacement = HostBundle.open(fleet.resolve("hosts/host-1"));
    assertThat(replacement.image()).isEqualTo(expectedImage);
    replacement.getImageStore().verifyImage(expectedImage);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void imageBuildInheritsOnlyTheSoleApplicationOfTheFirstRelease(boolean hasSecondBuild)
      throws Exception {
    Path fleet = ReleaseFixture.V0_1_0.unpackDirectory(directory, "permits");
    Files.delete(fleet.resolve("development"));
    ImageStore store = new ImageStore(fleet.resolve("images"));
    Path keptJar = fleet.resolve("application.jar");
    Path firstJar = Files.copy(keptJar, directory.resolve("first.jar"));
    if (hasSecondBuild) {
      Map<String, byte[]> entries = new TreeMap<>(Jars.readEntries(keptJar));
      entries.put("never-pinned.txt", new byte[1]);
      Jars.writeEntries(entries, keptJar);
      Path staging = directory.resolve("staging");
      FileTrees.copyTree(store.getImageDirectory(store.listImages().get(0)), staging);
      Jars.writeEntries(entries, staging.resolve(ReleasedImage.APPLICATION_JAR));
      Files.move(staging, store.getImageDirectory(ImageDigest.compute(staging)));
    }
    assertThatThrownBy(() -> Deployment.open(fleet).buildImage(null, List.of()))
        .as("before the upgrade")
        .hasMessageContaining("--application");

    Upgrade.upgradeDeployment(Deployment.open(fleet), OPTIONS);

    Deployment upgraded = Deployment.open(fleet);
    Digest firstImage = upgraded.getHostBundle("host-0").image();
    if (hasSecondBuild) {
      assertThatThrownBy(() -> upgraded.buildImage(null, List.of()))
          .hasMessageContaining("--application");
      assertThat(store.listApplications(upgraded.buildImage(firstJar, List.of())))
          .as("either version may be active")
          .hasSize(2)
          .startsWith(store.listApplications(firstImage).get(0));
    } else {
      assertThat(upgraded.buildImage(null, List.of())).isEqualTo(firstImage);
    }
  }

  /** The second release's own upgrade left such clients out of the rosters that it wrote. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rostersListClientsWhoseBundlesWereMoved(boolean hasIncompleteRosters) throws Exception {
    Path fleet = ReleaseFixture.V0_1_0.unpackDirectory(directory, "fleet");
    Files.delete(fleet.resolve("clients/substation-1.bundle"));
    Files.delete(fleet.resolve("clients/console-0.bundle"));
    if (hasIncompleteRosters) {
      String inventory = Files.readString(fleet.resolve("deployment.toml"));
      Files.writeString(
          fleet.resolve("deployment.toml"),
          inventory.replaceAll("(?m)^(substations|consoles) = .*", "$1 = 0"));
      Deployment.open(fleet).writeRosters();
      Files.writeString(fleet.resolve("deployment.toml"), inventory);
    }

    Upgrade.upgradeDeployment(Deployment.open(fleet), OPTIONS);

    assertThat(listEntries(fleet, "north-1", 1))
        .contains(
            new RosterEntry(ClientId.ofSubstation(1), 0, true),
            new RosterEntry(ClientId.ofConsole(0), 0, true));
  }

  @Test
  void rostersKeepRevocationsWhoseBundlesWereDeleted() throws Exception {
    Path fleet = ReleaseFixture.V0_1_0.unpackDirectory(directory, "fleet");
    List<ClientId> clients =
        List.of(ClientId.ofConsole(0), ClientId.ofConsole(7), ClientId.ofSubstation(9));
    for (ClientId client : clients) {
      Deployment.open(fleet).getClientRegistry().recordRevocation(client, 2);
    }
    Files.delete(fleet.resolve("clients/console-0.bundle"));

    Upgrade.upgradeDeployment(Deployment.open(fleet), OPTIONS);

    assertThat(listEntries(fleet, "north-1", 1))
        .filteredOn(entry -> entry.generation() == 2)
        .extracting(RosterEntry::client)
        .containsExactlyInAnyOrderElementsOf(clients);
  }

  @Test
  void upgradeDoesNotProvisionAClientThatTheRostersRevoke() throws Exception {
    Path cell = ReleaseFixture.V0_2_0.unpackDirectory(directory, "grid");
    Files.delete(cell.resolve("clients/substation-4.bundle"));

    ReleasedRosters.writeRosters(Deployment.open(cell));

    assertThat(listEntries(cell, "host-3", 0))
        .doesNotContain(new RosterEntry(ClientId.ofSubstation(4), 1, true));
  }

  @Test
  void upgradeAssumesNoGroupsForRevokedConsoleWithoutBundle() throws Exception {
    Path fleet = ReleaseFixture.V0_1_0.unpackDirectory(directory, "fleet");
    ClientId console = ClientId.ofConsole(150);
    Deployment.open(fleet).getClientRegistry().recordRevocation(console, 1);

    Upgrade.upgradeDeployment(Deployment.open(fleet), OPTIONS);

    Provisioner provisioner = Provisioner.open(Deployment.open(fleet));
    assertThat(provisioner.listLatestGroups(console)).isEmpty();
    assertThatThrownBy(() -> provisioner.listDefaultGroups(console))
        .hasMessageContaining("--groups");
    assertThat(provisioner.listDefaultGroups(ClientId.ofConsole(151))).isNotEmpty();
  }

  @Test
  void upgradeDoesNotProvisionRevokedSubstationWithoutBundle() throws Exception {
    Path cell = ReleaseFixture.V0_1_0.unpackDirectory(directory, "grid");
    Files.delete(cell.resolve("clients/substation-4.bundle"));

    ReleasedRosters.writeRosters(Deployment.open(cell));

    assertThat(listEntries(cell, "host-3", 0))
        .doesNotContain(new RosterEntry(ClientId.ofSubstation(4), 1, true));
  }

  /** The release may have issued it another bundle, which was moved to the substation. */
  @Test
  void removalFromTheInventoryRevokesSuchASubstationAgain() throws Exception {
    Path fleet = ReleaseFixture.V0_1_0.unpackDirectory(directory, "fleet");
    ClientId substation = ClientId.ofSubstation(2);
    Deployment.open(fleet).getClientRegistry().recordRevocation(substation, 1);
    Files.delete(fleet.resolve("clients/substation-2.bundle"));
    Upgrade.upgradeDeployment(Deployment.open(fleet), OPTIONS);
    Path inventory =
        Files.writeString(
            directory.resolve("inventory.toml"),
            Files.readString(fleet.resolve("deployment.toml"))
                .replace("substations = 3", "substations = 2"));

    Deployment deployment = Deployment.create(fleet, InventoryFile.read(inventory), null);

    assertThat(deployment.getClientRegistry().getMinimumGeneration(substation)).isGreaterThan(1);
  }

  private static List<RosterEntry> listEntries(Path deployment, String host, int group)
      throws Exception {
    return RosterStore.open(Deployment.open(deployment).getHostBundle(host), group)
        .readUpdates()
        .stream()
        .flatMap(update -> update.getEntries().stream())
        .toList();
  }
}
