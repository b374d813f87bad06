package io.gridcast.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.api.ClientId;
import io.gridcast.cli.CommandKiller.Breakpoint;
import io.gridcast.cli.CommandKiller.SuspendedCommand;
import io.gridcast.cli.Installation.Outcome;
import io.gridcast.cli.Installation.Run;
import io.gridcast.cli.grid.CommandRun;
import io.gridcast.client.ClientBundle;
import io.gridcast.client.ClientRuntime;
import io.gridcast.client.GroupAccess;
import io.gridcast.client.RejectedException;
import io.gridcast.client.RevokedException;
import io.gridcast.client.internal.admin.PlacementExchange;
import io.gridcast.protocol.GroupAssignment;
import io.gridcast.protocol.Placement;
import io.gridcast.protocol.SubstationAssignment;
import io.gridcast.protocol.crypto.Identity;
import io.gridcast.protocol.transfer.GroupSnapshot;
import io.gridcast.provisioning.backup.Backup;
import io.gridcast.provisioning.bundle.CellPlacements;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.bundle.GroupAddition;
import io.gridcast.provisioning.bundle.Provisioner;
import io.gridcast.provisioning.files.FileTrees;
import io.gridcast.provisioning.growth.GroupMover;
import io.gridcast.wormhole.api.VerificationKey;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs the administrator's commands from copies of the directory that precede an added group, a
 * move, and the changes of each test. It also kills them midway, and repeats them.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class OutdatedDirectoryIT {
  @TempDir static Path scratch;
  private static Installation gridcast;
  private static Path fleet;
  private static Path originalFleet;
  private static Run dev;

  @BeforeAll
  static void startCell() throws Exception {
    gridcast = Installation.unpack(scratch);
    fleet = scratch.resolve("cell");
    dev =
        gridcast.startCommand(
            "dev", "--dir", fleet, "--groups", 2, "--shards", 2, "--rebuild-interval", 0);
    dev.waitUntilReady();
    runCommand(0, fleet, "client list");
    originalFleet = copyDirectory(fleet);
    runCommand(0, fleet, "group add");
    gridcast.getOutput("group", "move", "--dir", fleet, "--group", 0, "--shard", 1);
  }

  @AfterAll
  static void stopCell() {
    dev.close();
  }

  @Test
  void backupCoversAddedGroupOrFails() throws Exception {
    Path copy = copyDirectory(originalFleet);
    Path backup = scratch.resolve("backup");

    runCommand(2, copy.resolve("clients/administrator-0.bundle"), "backup --out " + backup)
        .waitForNotice("lacks groups=[2]");

    assertThat(runCommand(0, copy, "backup --out " + backup).getLines())
        .singleElement()
        .asString()
        .startsWith("backed up groups=3");
    assertThat(runCommand(2, copyDirectory(originalFleet), "restore --from " + backup).getErrors())
        .as("the refusal of a restore into groups that were written")
        .contains("the group has data")
        .doesNotContain("group add");
  }

  @Test
  void backupFollowsGroupThatMovesMeanwhile() throws Exception {
    ClientBundle administrator = Deployment.open(fleet).getClientBundle(Provisioner.ADMINISTRATOR);
    assertThat(fetchPlacement().getShard(1).groups()).contains(1);
    AtomicBoolean hasMoved = new AtomicBoolean();
    List<String> lines = new CopyOnWriteArrayList<>();
    // The first line is about shard=0, after the backup has found group=1 in shard=1.
    Consumer<String> log =
        line -> {
          lines.add(line);
          if (!hasMoved.getAndSet(true)) {
            assertThatCode(
                    () -> GroupMover.moveGroup(Deployment.open(fleet), 1, 0, false, note -> {}))
                .doesNotThrowAnyException();
          }
        };

    Backup backup =
        Backup.writeBackup(administrator, Set.of(1, 2), scratch.resolve("moving-backup"), log);

    assertThat(lines).containsOnlyOnce("a group has moved; continuing with the new placement");
    assertThat(fetchPlacement().getShard(0).groups()).contains(1);
    assertThat(backup.index().snapshots()).map(GroupSnapshot::group).containsExactly(1, 2);
  }

  @Test
  void revocationReachesAddedGroup() throws Exception {
    runCommand(0, fleet, "client add --console 1 --groups 0,2");
    ClientBundle stolen = readBundle(fleet, "console-1");

    runCommand(0, copyDirectory(originalFleet), "client revoke --console 1");

    assertThat(listUsableGroups(stolen)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"add,100", "rotate,101"})
  void substationKeepsItsAddedGroup(String verb, int substation) throws Exception {
    runCommand(0, fleet, "client add --groups 2 --substation " + substation);
    Path copy = copyDirectory(originalFleet);

    runCommand(0, copy, "client " + verb + " --substation " + substation);

    assertThat(listUsableGroups(readBundle(copy, "substation-" + substation))).containsExactly(2);
    assertThat(listUsableGroups(readBundle(fleet, "substation-" + substation))).isEmpty();
  }

  @Test
  void listRevokesTheKeyBeforeARotationInTheRemainingGroups() throws Exception {
    runCommand(0, fleet, "client add --console 2 --groups 0,1,2");
    ClientBundle earlier = readBundle(fleet, "console-2");
    runCommand(0, fleet, "client rotate --console 2");
    ClientBundle rotated = readBundle(fleet, "console-2");
    runCommand(0, copyDirectory(originalFleet), "client list");
    assertThat(listUsableGroups(earlier)).containsExactly(0, 1, 2);
    assertThat(isAccepted(rotated, 0)).isTrue();

    runCommand(0, copyDirectory(originalFleet), "client list");

    assertThat(listUsableGroups(earlier)).isEmpty();
    assertThat(listUsableGroups(rotated)).containsExactly(0, 1, 2);
  }

  @ParameterizedTest
  @CsvSource({"add,3", "rotate,4"})
  void consoleKeepsItsLatestReadOnlySetting(String verb, int console) throws Exception {
    String command = "client " + verb + " --console " + console;
    runCommand(0, fleet, "client add --read-only --groups 1 --console " + console);
    Path copy = copyDirectory(originalFleet);

    runCommand(0, copy, command);
    assertThat(readBundle(copy, "console-" + console).getGroup(1).credential().isReadOnly())
        .isTrue();

    runCommand(0, fleet, "client add --no-read-only --console " + console);
    runCommand(0, copy, command);
    assertThat(readBundle(copy, "console-" + console).getGroup(1).credential().isReadOnly())
        .isFalse();
  }

  @Test
  void repeatedAdditionOfGroupsKeepsTheKey() throws Exception {
    runCommand(0, fleet, "client add --console 5 --groups 0");
    ClientBundle inService = readBundle(fleet, "console-5");

    runCommand(0, fleet, "client add --console 5 --groups 1");
    runCommand(2, fleet, "client add --console 5 --groups 1").waitForNotice("omit --groups");
    // The state after a command that has failed before the groups confirmed it.
    new GroupAddition(Deployment.open(fleet).getClientRegistry(), ClientId.ofConsole(5), List.of(1))
        .writeFile(/* isConfirmed= */ false);
    runCommand(0, fleet, "client add --console 5 --groups 1");

    assertThat(listUsableGroups(inService)).containsExactly(0);
    assertThat(listUsableGroups(readBundle(fleet, "console-5"))).containsExactly(0, 1);
  }

  /** After a restore with new keys, the groups have the console and the directory has no bundle. */
  @ParameterizedTest
  @CsvSource({"true,7", "false,8"})
  void addingAConsoleAgainWithItsGroupsReplacesTheKey(boolean hasBundle, int console)
      throws Exception {
    String command = "client add --groups 0,1 --console " + console;
    runCommand(0, fleet, command);
    ClientBundle stolen = readBundle(fleet, "console-" + console);
    Path directory = hasBundle ? fleet : copyDirectory(originalFleet);

    runCommand(0, directory, command);

    assertThat(listUsableGroups(stolen)).isEmpty();
    assertThat(listUsableGroups(readBundle(directory, "console-" + console))).containsExactly(0, 1);
  }

  @Test
  void rotatingConsoleGainsGroups() throws Exception {
    runCommand(0, fleet, "client add --console 6 --groups 0");
    ClientBundle earlier = readBundle(fleet, "console-6");
    runCommand(0, fleet, "client rotate --console 6");
    String rotatedKey = readBundle(fleet, "console-6").privateKey();

    runCommand(0, fleet, "client add --console 6 --groups 1");

    assertThat(listUsableGroups(earlier)).isEmpty();
    assertThat(readBundle(fleet, "console-6").privateKey()).isEqualTo(rotatedKey);
    assertThat(listUsableGroups(readBundle(fleet, "console-6"))).containsExactly(0, 1);
  }

  @Test
  void repeatedAdditionOfASubstationSendsItsAssignment() throws Exception {
    Path copy = copyDirectory(originalFleet);
    SubstationAssignment assignment = new SubstationAssignment(102, 2);
    UnsentPlacement.writePlacement(copy, placement -> placement.withSubstation(assignment));

    runCommand(0, copy, "client add --substation 102 --groups 2");

    assertThat(fetchPlacement().substations()).contains(assignment);
  }

  @Test
  void interruptedAuthorityRotationStopsNewBundles() throws Exception {
    Path copy = copyDirectory(originalFleet);
    runCommand(0, copy, "client add --substation 8");
    Files.writeString(copy.resolve("authority.key.next"), Identity.generate().formatPrivateKey());

    for (String command :
        List.of("client add --substation 9", "client rotate --all", "group add")) {
      runCommand(2, copy, command).waitForNotice("was interrupted");
    }
    runCommand(0, copy, "client revoke --substation 8");
  }

  @Test
  void noCommandPublishesAWormholeKeyBeforeItsHostHasIt() throws Exception {
    Path copy = copyDirectory(originalFleet);
    List<VerificationKey> keys =
        new ArrayList<>(Deployment.open(copy).getGroupDescriptor(0).wormholeKeys());
    keys.set(0, Identity.generate().getKey());
    UnsentPlacement.writePlacement(
        copy, placement -> placement.withKeys(placement.keys().replaceWormholeKeys(keys)));

    runCommand(2, copy, "group add").waitForNotice("key rotate --host");
    assertThatThrownBy(() -> GroupMover.moveGroup(Deployment.open(copy), 0, 0, false, line -> {}))
        .hasMessageContaining("key rotate --host");

    assertThat(fetchPlacement().keys().wormholeKeys()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"add,20,3", "rotate,21,2", "revoke,22,2"})
  void killedKeyChangeCanBeRepeated(String verb, int console, int renameNumber) throws Exception {
    runCommand(0, fleet, "client add --groups 0,2 --console " + console);
    ClientBundle earlier = readBundle(fleet, "console-" + console);

    killAndRepeat(renameNumber, fleet, "client " + verb + " --console " + console);

    assertThat(listUsableGroups(readBundle(fleet, "console-" + console)))
        .isEqualTo(verb.equals("revoke") ? List.of() : List.of(0, 2));
    assertThat(listUsableGroups(earlier)).isEmpty();
  }

  @Test
  void killedAdditionOfGroupsCanBeRepeated() throws Exception {
    runCommand(0, fleet, "client add --console 23 --groups 0");
    ClientBundle inService = readBundle(fleet, "console-23");

    killAndRepeat(4, fleet, "client add --console 23 --groups 1");

    assertThat(listUsableGroups(inService)).containsExactly(0);
    assertThat(listUsableGroups(readBundle(fleet, "console-23"))).containsExactly(0, 1);
  }

  @Test
  void killedBackupAndListCanBeRepeated() throws Exception {
    Path copy = copyDirectory(originalFleet);
    Path backup = scratch.resolve("killed-backup");

    killAndRepeat(2, copy, "client list");
    killAndRepeat(4, copy, "backup --out " + backup);

    runCommand(2, copy, "restore --from " + backup).waitForNotice("the group has data");
  }

  @Test
  void copyLearnsOfARevocation() throws Exception {
    runCommand(0, fleet, "client add --substation 24");
    ClientBundle revoked = readBundle(fleet, "substation-24");
    Path copy = copyDirectory(fleet);
    runCommand(0, fleet, "client revoke --substation 24");

    runCommand(2, copyDirectory(copy), "client rotate --substation 24").waitForNotice("is revoked");
    assertThat(runCommand(0, copyDirectory(copy), "client list").getLines())
        .anyMatch(line -> line.matches("substation-24 +revoked.*"));
    runCommand(0, copy, "client add --substation 24");

    assertThat(listUsableGroups(revoked)).isEmpty();
    assertThat(listUsableGroups(readBundle(copy, "substation-24"))).containsExactly(0);
  }

  /** It follows the tests that count the groups. */
  @Test
  @Order(Integer.MAX_VALUE - 2)
  void nextCommandSendsAnUnsentGroupAndAnUnsentAddress() throws Exception {
    Path copy = copyDirectory(originalFleet);
    UnsentPlacement.writePlacement(
        copy,
        placement ->
            placement.withAssignment(
                new GroupAssignment(
                    3, placement.version() + 1, 0, 0, GroupAssignment.Phase.COMPLETE)));
    runCommand(0, copy, "client list");
    assertThat(fetchPlacement().findShardOfGroup(3)).isNotNull();

    List<InetSocketAddress> hosts = new ArrayList<>(fetchPlacement().hosts());
    hosts.set(6, InetSocketAddress.createUnresolved("127.0.0.2", hosts.get(6).getPort()));
    UnsentPlacement.writePlacement(copy, placement -> placement.withHosts(hosts));
    runCommand(0, copy, "client list");
    assertThat(fetchPlacement().hosts()).isEqualTo(hosts);
  }

  @Test
  @Order(Integer.MAX_VALUE - 1)
  void repeatSendsTheGroupOfAKilledAddition() throws Exception {
    Path copy = copyDirectory(originalFleet);
    int group = countGroups(fetchPlacement());
    suspendAddition(copy).close();
    assertThat(Deployment.open(copy).getInventory().groupCount()).isEqualTo(group + 1);
    assertThat(countGroups(fetchPlacement())).isEqualTo(group);

    assertThat(runCommand(0, copy, "group add").getLines())
        .singleElement()
        .asString()
        .startsWith("added group=" + (group + 1));

    assertThat(isAccepted(readBundle(copy, "administrator-0"), group)).isTrue();
  }

  /** The assignment of the second command has the higher id, and supersedes the other. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  @Order(Integer.MAX_VALUE - 1)
  void onlyOneOfTwoSimultaneousAdditionsReportsTheGroup(boolean resumesInOrder) throws Exception {
    int group = countGroups(fetchPlacement());
    try (SuspendedCommand first = suspendAddition(copyDirectory(originalFleet));
        SuspendedCommand second = suspendAddition(copyDirectory(originalFleet))) {
      Outcome earlier = (resumesInOrder ? first : second).resumeUntilExit();
      Outcome later = (resumesInOrder ? second : first).resumeUntilExit();

      assertThat(earlier.output()).as(earlier.errors()).contains("added group=" + group);
      assertThat(later.output()).doesNotContain("added group=");
      assertThat(later.errors()).contains("another command has added groups=[" + group + "]");
      assertThat(later.exitCode()).isEqualTo(2);
    }
  }

  /** It runs last, since it invalidates {@link #originalFleet}. */
  @Test
  @Order(Integer.MAX_VALUE)
  void copyWithoutTheNewAuthorityKeyIssuesNoBundle() throws Exception {
    runCommand(0, fleet, "client add --substation 7");
    runCommand(0, fleet, "key rotate --authority");
    Placement placement = fetchPlacement(fleet);

    for (String command :
        List.of(
            "client add --substation 7",
            "client rotate --substation 7",
            "client revoke --substation 7",
            "client list",
            "group add",
            "key rotate --authority",
            "key rotate --authority --finish --force",
            "backup --out " + scratch.resolve("refused-backup"))) {
      runCommand(2, copyDirectory(originalFleet), command).waitForNotice("was rotated");
    }
    Object[] move = {
      "group", "move", "--dir", copyDirectory(originalFleet), "--group", 0, "--shard", 0
    };
    assertThat(gridcast.runCommand(move).errors()).contains("was rotated");
    assertThat(fetchPlacement(fleet).version()).isEqualTo(placement.version());
  }

  /** Returns a {@code group add} that has checked and stored its placement, and not offered it. */
  private static SuspendedCommand suspendAddition(Path directory) throws Exception {
    Breakpoint signature = new Breakpoint(Placement.class, "signVersion", 1);
    return CommandKiller.suspendCommand(gridcast, signature, "group", "add", "--dir", directory)
        .resumeUntil(new Breakpoint(PlacementExchange.class, "poll", 1));
  }

  private static int countGroups(Placement placement) {
    return placement.shards().stream().mapToInt(shard -> shard.groups().size()).sum();
  }

  private static void killAndRepeat(int renameNumber, Path directory, String command)
      throws Exception {
    CommandKiller.killAtRename(
        gridcast, renameNumber, (Object[]) (command + " --dir " + directory).split(" ", -1));
    runCommand(0, directory, command);
  }

  private static CommandRun runCommand(int expectedExitCode, Path directory, String command)
      throws Exception {
    return new CommandRun(command, "--dir", directory.toString()).expectExitCode(expectedExitCode);
  }

  private static Placement fetchPlacement() throws IOException {
    return fetchPlacement(originalFleet);
  }

  private static Placement fetchPlacement(Path directory) throws IOException {
    return new CellPlacements(Deployment.open(copyDirectory(directory)), 0).fetchPlacement();
  }

  private static ClientBundle readBundle(Path directory, String client) throws IOException {
    return ClientBundle.read(directory.resolve("clients/" + client + ".bundle"));
  }

  private static List<Integer> listUsableGroups(ClientBundle bundle) {
    return bundle.groups().stream()
        .map(GroupAccess::getGroup)
        .filter(group -> isAccepted(bundle, group))
        .toList();
  }

  private static boolean isAccepted(ClientBundle bundle, int group) {
    try (ClientRuntime runtime = ClientRuntime.start()) {
      runtime.connect(bundle, group).update(new byte[1]).join();
      return true;
    } catch (CompletionException e) {
      // The application rejects the payload, but only after the credential has passed.
      assertThat(e.getCause()).isInstanceOfAny(RevokedException.class, RejectedException.class);
      return e.getCause() instanceof RejectedException;
    }
  }

  /** Omits the hosts' bundles, which the cell is using. */
  private static Path copyDirectory(Path source) throws IOException {
    Path copy = Files.createTempDirectory(scratch, "copy");
    for (String name : List.of("deployment.toml", "authority.key", "cells", "clients", "roster")) {
      FileTrees.copyTree(source.resolve(name), copy.resolve(name));
    }
    return copy;
  }
}
