package io.gridcast.upgrade;

import static io.gridcast.upgrade.ReleaseFixture.OPTIONS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.base.Digest;
import io.gridcast.protocol.GroupAssignment;
import io.gridcast.protocol.GroupLimits;
import io.gridcast.protocol.GroupOrigin;
import io.gridcast.protocol.Placement;
import io.gridcast.protocol.crypto.Identity;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.bundle.PlacementFile;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.provisioning.config.InventoryFile;
import io.gridcast.provisioning.files.FileTrees;
import io.gridcast.replica.delivery.ShardLogState;
import io.gridcast.replica.process.RosterExporter;
import io.gridcast.storage.FileSystemDisk;
import io.gridcast.storage.LsmOptions;
import io.gridcast.storage.lsm.OfflineShard;
import io.gridcast.storage.lsm.ShardManifest;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.api.Fork;
import io.gridcast.wormhole.api.HistoryId;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.api.View;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the upgrade requires and keeps when it puts several groups into one shard. */
class ShardConverterTest {
  @TempDir Path directory;
  private final List<String> notes = new ArrayList<>();

  @Test
  void shardsStartAboveEveryGroupAndEachGroupContinuesItsOwnNumbers() {
    ReleasedLog.Group busyGroup = createGroup(900, 5, 1, 1, 1, 8, 1, 1, 1);
    ReleasedLog.Group rebuiltGroup = createGroup(70, 60, 3, 3, 3, 3, 3, 3, 4);

    ShardStart start =
        ShardStart.computeStart(
            new ReleasedLog(
                HistoryId.UPGRADED, 2000, Digest.ZERO, List.of(busyGroup, rebuiltGroup), 0));

    assertThat(start)
        .isEqualTo(new ShardStart(900, createGroup(0, 60, 3, 3, 3, 8, 3, 3, 4).view(), 2000));
    assertThat(61 + start.createOrigin(busyGroup).viewOffset()).isEqualTo(6);
    GroupOrigin origin = start.createOrigin(rebuiltGroup);
    assertThat(901 + origin.indexOffset()).isEqualTo(71);
    assertThat(origin.listForks(List.of(new Fork(900, 3000))))
        .as("the forks after the shard's first cold start")
        .containsExactly(new Fork(10, 1000), new Fork(70, 2000), new Fork(70, 3000));
  }

  @Test
  void shardStartsWithTheHighestLimitsOfItsGroups() {
    assertThat(ShardConverter.mergeLimits(new GroupLimits(100, 64, 9), new GroupLimits(50, 128, 7)))
        .isEqualTo(new GroupLimits(100, 128, 9));
  }

  @Test
  void convertsAGroupThatNeverStartedAndKeepsTheOthersRoster() throws Exception {
    Path cell = ReleaseFixture.V0_3_0.unpackDirectory(directory, "permits");
    for (String name : List.of("deployment.toml", "hosts/host-0/inventory.toml")) {
      Files.writeString(cell.resolve(name), InventoryFile.format(Inventory.createLocal(2, 7400)));
    }
    byte[] expectedRoster =
        Files.readAllBytes(cell.resolve("hosts/host-0/state/replicas/group-0/applied.roster"));
    Deployment.open(cell).writePlacements(1);

    upgradeFirstHost(cell);

    Path replica = HostBundle.open(cell.resolve("hosts/host-0")).getReplicaDirectory(0, 0);
    assertThat(replica)
        .isDirectoryContaining("glob:**/state-0-*")
        .isDirectoryContaining("glob:**/state-1-*");
    assertThat(replica.resolve(RosterExporter.getFileName(0))).hasBinaryContent(expectedRoster);
    assertThat(readManifest(replica).metadata())
        .isEqualTo(ShardLogState.encodeInitial(GroupLimits.DEFAULT));
  }

  @ParameterizedTest
  @EnumSource
  void convertsACellWhosePlacementHasAnEmptyShardAndAnAddedGroup(GroupAssignment.Phase phase)
      throws Exception {
    Path cell = ReleaseFixture.V0_3_0.unpackDirectory(directory, "permits");
    for (String name : List.of("deployment.toml", "hosts/host-0/inventory.toml")) {
      Files.writeString(cell.resolve(name), InventoryFile.format(Inventory.createLocal(2, 7400)));
    }
    Placement placement =
        Deployment.open(cell)
            .writePlacements(2)
            .getHostBundle("host-0")
            .getPlacement()
            .withAssignment(new GroupAssignment(2, 2, 0, 0, GroupAssignment.Phase.COMPLETE))
            .withAssignment(new GroupAssignment(1, 3, 1, 0, phase))
            .signVersion(
                Identity.parsePrivateKey(Files.readString(cell.resolve("authority.key"))), 3);
    for (String name : List.of("cells/0", "hosts/host-0")) {
      PlacementFile.writePlacement(cell.resolve(name), placement);
    }

    upgradeFirstHost(cell);

    HostBundle host = HostBundle.open(cell.resolve("hosts/host-0"));
    for (Placement.Shard shard : placement.shards()) {
      assertThat(readManifest(host.getReplicaDirectory(shard.id(), 0)).groupRoots().keySet())
          .containsExactlyElementsOf(shard.groups());
    }
  }

  @Test
  void refusesAPlacementThatLacksAStoredGroup() throws Exception {
    Path cell = ReleaseFixture.V0_3_0.unpackDirectory(directory, "rollout");
    for (String name : List.of("deployment.toml", "hosts/host-0/inventory.toml")) {
      replaceText(cell.resolve(name), "(?m)^groups = 2$", "groups = 1");
    }
    Deployment.open(cell).writePlacements();

    assertRefusesWithoutChange(cell, "the cell log has group=1");
  }

  @Test
  void refusesAHostWithoutPlacementAndAShardWithDifferentApplications() throws Exception {
    Path cell = ReleaseFixture.V0_3_0.unpackDirectory(directory, "rollout");
    assertRefusesWithoutChange(cell, "placement is missing", "`gridcast upgrade`");

    Deployment.open(cell).writePlacements(1);
    assertRefusesWithoutChange(cell, "groups=[0, 1]", "let the rollout finish");
  }

  @ParameterizedTest
  @ValueSource(strings = {"reimage_command", "replica_wrapper"})
  void warnsTheAdministratorOfAHookForGroupsAndRefusesItOnTheHost(String key) throws Exception {
    Path cell = ReleaseFixture.V0_3_0.unpackDirectory(directory, "permits");
    Files.delete(cell.resolve("development"));
    for (String name : List.of("deployment.toml", "hosts/host-0/inventory.toml")) {
      replaceText(cell.resolve(name), key + " = .*", key + " = [\"vm\", \"{group}-{endpoint}\"]");
    }

    Upgrade.upgradeDeployment(Deployment.open(cell), OPTIONS.withProgress(notes::add));

    assertThat(notes)
        .anyMatch(note -> note.contains(key + " has {group}"))
        .anyMatch(note -> note.contains("bhard="));
    assertRefusesWithoutChange(cell, key + " has {group}", "{shard}");
  }

  @Test
  void administratorChoosesTheShardCountOnce() throws Exception {
    Path fleet = ReleaseFixture.V0_3_0.unpackDirectory(directory, "fleet");

    Upgrade.upgradeDeployment(Deployment.open(fleet), OPTIONS.withShardCount(1));

    assertThat(Upgrade.upgradeDeployment(Deployment.open(fleet), OPTIONS)).isFalse();
    assertThatThrownBy(
            () -> Upgrade.upgradeDeployment(Deployment.open(fleet), OPTIONS.withShardCount(2)))
        .hasMessageContaining("has a placement with shardCount=1");
    assertThat(HostBundle.open(fleet.resolve("hosts/north-7")).getPlacement().shards())
        .extracting(Placement.Shard::groups)
        .containsExactly(List.of(0, 1));
  }

  private static void assertRefusesWithoutChange(Path cell, String... expectedTexts)
      throws Exception {
    Path state = cell.resolve("hosts/host-0/state");
    List<Path> expectedPaths = FileTrees.listTree(state);
    assertThatThrownBy(() -> upgradeFirstHost(cell)).hasMessageContainingAll(expectedTexts);
    assertThat(FileTrees.listTree(state)).hasSameElementsAs(expectedPaths);
  }

  private static void upgradeFirstHost(Path cell) throws Exception {
    List<Path> copies =
        Deployment.open(cell).getHostBundles().stream().map(HostBundle::getStateDirectory).toList();
    Upgrade.upgradeHost(HostBundle.open(cell.resolve("hosts/host-0")), copies, OPTIONS);
  }

  private static ShardManifest readManifest(Path replica) throws Exception {
    String prefix = "state-shard-";
    Digest root =
        FileTrees.listDirectory(replica).stream()
            .map(file -> file.getFileName().toString())
            .filter(name -> name.startsWith(prefix))
            .map(name -> Digest.parseHex(name.substring(prefix.length())))
            .findAny()
            .orElseThrow();
    try (OfflineShard shard =
        OfflineShard.importCheckpoint(
            FileSystemDisk.openWritable(replica), root, List.of(), LsmOptions.DEFAULT)) {
      return shard.getManifest();
    }
  }

  private static void replaceText(Path file, String pattern, String replacement) throws Exception {
    assertThat(file).content().containsPattern(pattern);
    Files.writeString(file, Files.readString(file).replaceAll(pattern, replacement));
  }

  private static ReleasedLog.Group createGroup(
      long lastIndex, long viewNumber, long... incarnations) {
    List<Member> members =
        LongStream.of(incarnations)
            .mapToObj(
                incarnation -> new Member(Member.State.DOWN, incarnation, VerificationKey.NONE))
            .toList();
    return new ReleasedLog.Group(
        0,
        new View(viewNumber, members),
        new ReleasedLog.Range(new Checkpoint(lastIndex, Digest.ZERO), List.of()),
        null,
        List.of(),
        List.of(),
        "",
        List.of(new Fork(10, 1000)),
        0);
  }
}
