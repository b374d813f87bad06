package io.gridcast.upgrade;

import static io.gridcast.upgrade.ReleaseFixture.OPTIONS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.base.Digest;
import io.gridcast.base.Encoder;
import io.gridcast.host.Host;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.files.FileTrees;
import io.gridcast.worker.instrument.Jars;
import io.gridcast.wormhole.tools.ImageDigest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class HostUpgradeTest {
  @TempDir Path directory;
  private final List<String> notes = new ArrayList<>();

  @Test
  void leavesTheStateUnchangedIfTheApplicationCannotBeInstrumented() throws Exception {
    Path cell = ReleaseFixture.V0_1_0.unpackDirectory(directory, "permits");
    HostBundle bundle = HostBundle.open(cell.resolve("hosts/host-0"));
    Path image = bundle.getImageStore().getImageDirectory(bundle.image());
    Path jar = image.resolve(ReleasedImage.APPLICATION_JAR);
    Map<String, byte[]> entries = new TreeMap<>(Jars.readEntries(jar));
    entries.put("Truncated.class", new byte[3]);
    Jars.writeEntries(entries, jar);
    Digest digest = ImageDigest.compute(image);
    Files.move(image, image.resolveSibling(digest.toString()));
    replaceConfiguredImage(bundle, digest);
    List<Path> expectedPaths = FileTrees.listTree(bundle.getStateDirectory());

    assertThatThrownBy(() -> Upgrade.upgradeDeployment(Deployment.open(cell), OPTIONS))
        .hasMessageContaining("cannot instrument");
    assertThat(FileTrees.listTree(bundle.getStateDirectory())).hasSameElementsAs(expectedPaths);
  }

  @ParameterizedTest
  @EnumSource
  void countsEachHostOnce(ReleaseFixture fixture) throws Exception {
    Path cell = fixture.unpackDirectory(directory, "permits");
    Deployment.open(cell).writePlacements();
    Path hosts = cell.resolve("hosts");
    HostBundle bundle = HostBundle.open(hosts.resolve("host-0"));
    List<Path> copies = new ArrayList<>();
    for (int host = 0; host < 5; host++) {
      copies.add(directory.resolve("host-" + host));
      FileTrees.copyTree(hosts.resolve("host-" + host + "/state"), copies.get(host));
    }

    assertThatThrownBy(() -> Upgrade.upgradeHost(bundle, copies, OPTIONS))
        .hasMessageContaining("intactLogCount=5 in hostCount=5");
    copies.add(hosts.resolve("host-1/state"));
    assertThatThrownBy(() -> new HostUpgrade(bundle, copies, OPTIONS))
        .hasMessageContaining("are both copies of host=host-1");
    copies.set(5, Files.move(copies.get(5), directory.resolve("unnamed")));
    assertThatThrownBy(() -> new HostUpgrade(bundle, copies, OPTIONS))
        .hasMessageContaining("names no host");
  }

  @ParameterizedTest
  @EnumSource
  void refusesTheStateOfAnotherCell(ReleaseFixture fixture) throws Exception {
    Path cell = fixture.unpackInto(directory, "grid", "permits").resolve("grid");
    Path log = cell.resolve("hosts/host-6/state/wormhole");
    FileTrees.deleteTree(log);
    Files.move(directory.resolve("permits/hosts/host-6/state/wormhole"), log);

    assertThatThrownBy(() -> upgradeFirstHost(cell)).hasMessageContaining("different cells");
    assertThat(cell.resolve("hosts/host-0/state/replicas/group-0/batches-0")).exists();
  }

  /** {@code rsync -a} copies a link to another disk as it is, so it names the local cell log. */
  @ParameterizedTest
  @EnumSource
  void refusesACopyWhoseCellLogIsALinkToAnotherHosts(ReleaseFixture fixture) throws Exception {
    Path cell = fixture.unpackDirectory(directory, "permits");
    Path link = cell.resolve("hosts/host-3/state/wormhole");
    Path disk = Files.move(link, directory.resolve("disk"));
    Files.createSymbolicLink(link, cell.resolve("hosts/host-0/state/wormhole"));

    assertThatThrownBy(() -> upgradeFirstHost(cell))
        .hasMessageContainingAll(link.toString(), "symbolic link");

    Files.delete(link);
    Files.createSymbolicLink(link, disk);
    assertThat(upgradeFirstHost(cell)).as("a link to the host's own cell log").isNotEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void convertsTheLiveLogsIfTheReleaseHasServedSinceAnInterruptedUpgrade(ReleaseFixture fixture)
      throws Exception {
    String expectedState =
        upgradeFirstHost(fixture.unpackDirectory(directory.resolve("control"), "permits"));
    Path cell = fixture.unpackDirectory(directory.resolve("postponed"), "permits");
    for (HostBundle bundle : Deployment.open(cell).getHostBundles()) {
      Path segment = bundle.getWormholeDataDirectory().resolve("segment-0");
      byte[] latest = Files.readAllBytes(segment);
      Files.write(segment, Arrays.copyOf(latest, 4096));
      new ReleasedHost(fixture.getRelease(), bundle.getStateDirectory(), bundle.getSlot())
          .archiveLog(bundle.image());
      Files.write(segment, latest);
    }

    assertThat(upgradeFirstHost(cell)).isEqualTo(expectedState);
    deleteSegments(cell);
    assertThat(upgradeFirstHost(cell)).as("a repetition from the archive").isEqualTo(expectedState);
  }

  /** {@code hasNewHostFile}: the new release's {@code init} has rewritten the bundle since. */
  @ParameterizedTest
  @CsvSource({
    "V0_1_0, false",
    "V0_1_0, true",
    "V0_2_0, false",
    "V0_2_0, true",
    "V0_3_0, false",
    "V0_3_0, true"
  })
  void convertsARestoredBackupOfTheReleasesState(ReleaseFixture fixture, boolean hasNewHostFile)
      throws Exception {
    Path cell = fixture.unpackDirectory(directory, "permits");
    Path host = cell.resolve("hosts/host-0");
    FileTrees.copyTree(host.resolve("state"), directory.resolve("backup"));
    String expectedState = upgradeFirstHost(cell);
    HostBundle upgraded = HostBundle.open(host);
    if (hasNewHostFile) {
      replaceConfiguredImage(upgraded, upgraded.image());
    }
    FileTrees.deleteTree(host.resolve("state"));
    Files.move(directory.resolve("backup"), host.resolve("state"));

    assertThat(upgradeFirstHost(cell)).isNotEmpty().isEqualTo(expectedState);
    assertThat(HostBundle.open(host).image()).isEqualTo(upgraded.image());
    assertThat(upgradeFirstHost(cell)).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void keepsTheConfigurationThatTheReleaseNeedsForARestoredBackup(ReleaseFixture fixture)
      throws Exception {
    Path cell = fixture.unpackDirectory(directory, "permits");
    Path host = cell.resolve("hosts/host-0");
    String expectedHostFile = Files.readString(host.resolve("host.toml"));
    String expectedInventory = Files.readString(host.resolve("inventory.toml"));

    upgradeFirstHost(cell);

    HostBundle.open(host).checkRelease();
    assertThat(host.resolve("host.toml")).hasContent(expectedHostFile);
    assertThat(host.resolve("inventory.toml")).hasContent(expectedInventory);
  }

  @Test
  void keepsTheReleasesFilesUntilEveryGroupIsConverted() throws Exception {
    Path cell = ReleaseFixture.V0_2_0.unpackDirectory(directory, "rollout");
    for (HostBundle bundle : Deployment.open(cell).getHostBundles()) {
      Files.delete(bundle.getReplicasDirectory().resolve("group-1/batches-0"));
    }
    List<Path> expectedPaths = FileTrees.listTree(cell.resolve("hosts/host-0"));

    assertThatThrownBy(() -> upgradeFirstHost(cell)).hasMessageContaining("group=1 has committed");

    assertThat(notes).anyMatch(note -> note.contains("replayed group 0"));
    assertThat(FileTrees.listTree(cell.resolve("hosts/host-0"))).containsAll(expectedPaths);
    assertThat(cell.resolve("hosts/host-0/state/replicas/0.2.0/staging")).doesNotExist();
  }

  @Test
  void refusesAStateThatExceedsTheFreeSpace() throws Exception {
    long stateBytes = Files.getFileStore(directory).getTotalSpace();

    assertThatThrownBy(() -> ShardConverter.checkFreeSpace(directory, stateBytes))
        .hasMessageContainingAll("freeBytes=", "requiredBytes=", "No data has been changed");
  }

  @Test
  void doesNotReturnToTheArchiveOnceTheNewReleaseHasServed() throws Exception {
    Path cell = ReleaseFixture.V0_2_0.unpackDirectory(directory, "permits");
    upgradeFirstHost(cell);
    Files.write(cell.resolve("hosts/host-0/state/replicas/watermark"), new byte[] {1});
    deleteSegments(cell);

    assertThat(upgradeFirstHost(cell)).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"V0_2_0", "V0_3_0"})
  void refusesLogsThatAreOlderThanTheReplicas(ReleaseFixture fixture) throws Exception {
    Path cell = fixture.unpackDirectory(directory, "permits");
    for (HostBundle bundle : Deployment.open(cell).getHostBundles()) {
      Path segment = bundle.getWormholeDataDirectory().resolve("segment-0");
      byte[] content = Files.readAllBytes(segment);
      Arrays.fill(content, 8 * 4096, content.length, (byte) 0);
      Files.write(segment, content);
    }

    assertThatThrownBy(() -> upgradeFirstHost(cell))
        .hasMessageContaining("have applied records that no cell log holds");
  }

  @ParameterizedTest
  @EnumSource
  void newReleaseRefusesABundleThatWasNotUpgraded(ReleaseFixture fixture) throws Exception {
    HostBundle bundle =
        HostBundle.open(fixture.unpackInto(directory).resolve("fleet/hosts/north-1"));

    assertThatThrownBy(() -> Host.formatHost(bundle)).hasMessageContaining("`gridcast upgrade`");
  }

  @ParameterizedTest
  @EnumSource
  void newReleaseRefusesACellLogThatWasNotUpgraded(ReleaseFixture fixture) throws Exception {
    HostBundle bundle = ReleasedCell.unpackCell(fixture, directory, "permits").bundle();

    assertThatThrownBy(() -> Upgrade.checkUpgraded(bundle))
        .hasMessageContainingAll("release " + fixture.getRelease(), "`gridcast upgrade`");
  }

  /** The watermark lags by 200 ms, but each host records its last synced record at once. */
  @Test
  void refusesLogsThatLackWhatAQuorumHadSynced() throws Exception {
    ReleasedCell cell = ReleasedCell.unpackCell(ReleaseFixture.V0_3_0, directory, "permits");
    byte[] position =
        new Encoder(24).put(cell.readLog().historyId()).putLong(99).putLong(1).toBytes();
    for (int slot = 0; slot < 4; slot++) {
      assertThat(cell.readLog().groups()).as("rolledBackCount=%d", slot).hasSize(1);
      Path file = cell.hosts().get(slot).stateDirectory().resolve("replicas/watermark");
      Encoder content =
          new Encoder(600).putFixedBytes(Arrays.copyOf(Files.readAllBytes(file), 513));
      Files.write(file, content.putFixedBytes(position).put(Digest.compute(position)).toBytes());
    }

    assertThatThrownBy(cell::readLog).hasMessageContaining("records that no cell log holds");
  }

  /** Release 0.3.0 left {@code host.toml} as it was, and recorded the image that it ran. */
  @Test
  void convertsAHostThatAnEarlierUpgradeHasConverted() throws Exception {
    Path cell = ReleaseFixture.V0_3_0.unpackDirectory(directory.resolve("later"), "permits");
    HostBundle bundle = HostBundle.open(cell.resolve("hosts/host-0"));
    ReleasedImage earlierImage =
        ReleasedCell.unpackCell(ReleaseFixture.V0_2_0, directory.resolve("earlier"), "permits")
            .image();
    bundle.getImageStore().copyImage(earlierImage.digest(), earlierImage.store());
    replaceConfiguredImage(bundle, earlierImage.digest());
    Files.writeString(
        cell.resolve("images/" + earlierImage.digest() + ".state-4"), bundle.image() + "\n");

    assertThat(upgradeFirstHost(cell)).isNotEmpty();

    HostBundle.open(bundle.directory()).checkRelease();
    assertThat(upgradeFirstHost(cell)).isEmpty();
  }

  /** Group 0 runs on endpoint 1, and the repeated upgrade replaces a staged directory. */
  @Test
  void undoRestoresTheReleasesFilesUntilTheFirstStart() throws Exception {
    Path cell = ReleaseFixture.V0_3_0.unpackDirectory(directory, "rollout");
    List<HostBundle> bundles = List.of(HostBundle.open(cell.resolve("hosts/host-0")));
    Path state = bundles.get(0).getStateDirectory();
    Map<Path, Digest> expectedFiles = hashLiveFiles(state);
    String expectedState = upgradeFirstHost(cell);
    deleteSegments(cell);
    upgradeFirstHost(cell);

    Upgrade.undoUpgrade(bundles, notes::add);
    Upgrade.undoUpgrade(bundles, notes::add);

    assertThat(hashLiveFiles(state)).isEqualTo(expectedFiles);
    assertThat(upgradeFirstHost(cell)).isEqualTo(expectedState);
    Files.write(state.resolve("replicas/watermark"), new byte[] {1});
    assertThatThrownBy(() -> Upgrade.undoUpgrade(bundles, notes::add))
        .hasMessageContaining("cannot be undone");
  }

  private static Map<Path, Digest> hashLiveFiles(Path stateDirectory) throws Exception {
    Map<Path, Digest> digests = new TreeMap<>();
    for (Path file : FileTrees.listTree(stateDirectory)) {
      if (Files.isRegularFile(file) && !file.toString().matches(".*/(0.3.0/.*|lock)")) {
        digests.put(file, Digest.compute(Files.readAllBytes(file)));
      }
    }
    return digests;
  }

  /** Returns the printed digest of the new state, or an empty string if nothing was converted. */
  private String upgradeFirstHost(Path cell) throws Exception {
    List<HostBundle> bundles = Deployment.open(cell).writePlacements().getHostBundles();
    List<Path> copies = bundles.stream().map(HostBundle::getStateDirectory).toList();
    return Upgrade.upgradeHost(bundles.get(0), copies, OPTIONS.withProgress(notes::add))
        ? notes.get(notes.size() - 1).replaceFirst(".* state=", "")
        : "";
  }

  private static void replaceConfiguredImage(HostBundle bundle, Digest image) throws Exception {
    Path file = bundle.directory().resolve("host.toml");
    Files.writeString(
        file,
        Files.readString(file).replace(bundle.readConfiguredImage().toString(), image.toString()));
  }

  private static void deleteSegments(Path cell) throws Exception {
    Files.delete(cell.resolve("hosts/host-0/state/wormhole/segment-0"));
  }
}
