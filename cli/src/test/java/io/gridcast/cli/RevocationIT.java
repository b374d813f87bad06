package io.gridcast.cli;

import static org.assertj.core.api.Assertions.assertThat;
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
import io.gridcast.client.SendOptions;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.TagSet;
import io.gridcast.protocol.Credential;
import io.gridcast.protocol.crypto.Identity;
import io.gridcast.provisioning.bundle.CellPlacements;
import io.gridcast.provisioning.bundle.ClientRegistry;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.bundle.Provisioner;
import io.gridcast.provisioning.files.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Adds and revokes consoles of a real cell with 2 groups. */
class RevocationIT {
  @TempDir static Path scratch;
  private static Installation gridcast;
  private static Path directory;
  private static Run dev;

  @BeforeAll
  static void startCell() throws Exception {
    gridcast = Installation.unpack(scratch);
    directory = scratch.resolve("cell");
    dev = gridcast.startCommand("dev", "--dir", directory, "--groups", 2, "--rebuild-interval", 0);
    dev.waitUntilReady();
    for (int substation = 0; substation < 2; substation++) {
      gridcast.getOutput("publish", "--dir", directory, "--substation", substation, "point", 1);
    }
    runClientCommand(directory, "add", 9); // Creates the administrator's bundle.
  }

  @AfterAll
  static void stopCell() {
    dev.close();
  }

  @ParameterizedTest
  @CsvSource({"revoke,10", "add,11"})
  void outdatedCopyOfTheDirectoryRevokesTheNewestBundleInEveryGroup(String verb, int console)
      throws Exception {
    runClientCommand(directory, "add", console, "--groups", 0);
    Path backup = copyAdministratorFiles("backup-" + console);
    runClientCommand(directory, "add", console, "--groups", 1);
    runClientCommand(directory, "add", console);
    Path stolen =
        Files.copy(getBundleFile(directory, console), scratch.resolve("stolen" + console));
    assertThat(listUsableGroups(stolen, console)).containsExactly(0, 1);

    assertThat(runClientCommand(backup, verb, console).exitCode()).isZero();

    assertThat(listUsableGroups(stolen, console)).isEmpty();
    assertThat(listUsableGroups(getBundleFile(backup, console), console))
        .isEqualTo(verb.equals("add") ? List.of(0, 1) : List.of());
  }

  @Test
  void revokedConsoleIsAddedAgainToItsOwnGroups() throws Exception {
    runClientCommand(directory, "add", 12, "--groups", 1);
    runClientCommand(directory, "revoke", 12);
    assertThat(directory.resolve("clients/console-12.withdrawn")).doesNotExist();
    runClientCommand(directory, "add", 12);

    assertThat(ClientBundle.read(getBundleFile(directory, 12)).groups())
        .extracting(GroupAccess::getGroup)
        .containsExactly(1);
    assertThat(listUsableGroups(getBundleFile(directory, 12), 12)).containsExactly(1);
  }

  @Test
  void addingAGroupRevokesNoBundleThatWasMovedAway() throws Exception {
    runClientCommand(directory, "add", 13, "--groups", 0);
    Path moved = Files.move(getBundleFile(directory, 13), scratch.resolve("moved"));

    for (int group : List.of(1, 20)) {
      assertThat(runClientCommand(directory, "add", 13, "--groups", group).exitCode()).isEqualTo(2);
    }

    assertThat(listUsableGroups(moved, 13)).containsExactly(0);
  }

  @Test
  void replacementKeepsFailingWhileOneGroupIsUnreachableAndThenKeepsAllGroups() throws Exception {
    runClientCommand(directory, "add", 14, "--groups", "0,1");
    Path stolen = Files.copy(getBundleFile(directory, 14), scratch.resolve("stolen14"));
    Path copy = copyAdministratorFiles("copy-14");
    Path administrator = copy.resolve("clients/administrator-0.bundle");
    ClientBundle original = makeGroup1Unreachable(administrator);

    for (int attempt = 0; attempt < 3; attempt++) {
      assertThat(runClientCommand(copy, "add", 14).exitCode()).isEqualTo(2);
    }
    assertThat(listUsableGroups(stolen, 14)).containsExactly(1);
    original.write(administrator);
    assertThat(runClientCommand(copy, "add", 14).exitCode()).isZero();

    assertThat(listUsableGroups(stolen, 14)).isEmpty();
    assertThat(listUsableGroups(getBundleFile(copy, 14), 14)).containsExactly(0, 1);
  }

  @Test
  void groupThatWasWithdrawnAloneStaysWithdrawnAndAffectsNoOther() throws Exception {
    runClientCommand(directory, "add", 15, "--groups", "0,1");
    Path copy = copyAdministratorFiles("copy-15");
    long generation =
        ClientBundle.read(getBundleFile(copy, 15)).getGroup(1).credential().generation();
    try (ClientRuntime runtime = ClientRuntime.start()) {
      runtime
          .connect(ClientBundle.read(copy.resolve("clients/administrator-0.bundle")), 1)
          .revoke(ClientId.ofConsole(15), generation + 1)
          .join();
    }
    Path moved = Files.move(getBundleFile(copy, 15), scratch.resolve("moved15"));

    assertThat(runClientCommand(copy, "add", 15, "--groups", 1).exitCode()).isEqualTo(2);
    runClientCommand(copy, "add", 16, "--groups", 0); // It sends the whole roster.
    assertThat(listUsableGroups(moved, 15)).containsExactly(0);

    runClientCommand(copy, "revoke", 15);
    runClientCommand(copy, "add", 15);
    assertThat(listUsableGroups(getBundleFile(copy, 15), 15)).containsExactly(0);
  }

  @Test
  void outdatedCopyRevokesAGroupThatWasAddedOffline() throws Exception {
    Path offline = copyAdministratorFiles("offline-17");
    runClientCommand(directory, "add", 17, "--groups", 0);
    Path backup = copyAdministratorFiles("backup-17");
    assertThat(runClientCommand(backup, "add", 17, "--groups", 1, "--offline").errors())
        .contains("omit --offline");
    assertThat(runClientCommand(offline, "add", 17, "--groups", 1, "--offline").exitCode())
        .isZero();

    assertThat(runClientCommand(backup, "revoke", 17).exitCode()).isZero();

    assertThat(listUsableGroups(getBundleFile(offline, 17), 17)).isEmpty();
  }

  @Test
  void bundleThatAnOutdatedCopyIssuesOfflineSupersedesTheEarlierOne() throws Exception {
    Path backup = copyAdministratorFiles("backup-18");
    runClientCommand(directory, "add", 18, "--groups", 1);
    makeGroup1Unreachable(backup.resolve("clients/administrator-0.bundle"));

    assertThat(runClientCommand(backup, "add", 18, "--groups", 1, "--offline").exitCode()).isZero();

    assertThat(listUsableGroups(getBundleFile(backup, 18), 18)).containsExactly(1);
    assertThat(listUsableGroups(getBundleFile(directory, 18), 18)).isEmpty();
  }

  @Test
  void outdatedCopySupersedesAnUnusedBundleThatWasIssuedOffline() throws Exception {
    Path backup = copyAdministratorFiles("backup-21");
    Path offline = copyAdministratorFiles("offline-21");
    makeGroup1Unreachable(offline.resolve("clients/administrator-0.bundle"));
    assertThat(runClientCommand(offline, "add", 21, "--groups", 1, "--offline").exitCode())
        .isZero();

    assertThat(runClientCommand(backup, "add", 21, "--groups", 1).exitCode()).isZero();

    assertThat(listUsableGroups(getBundleFile(offline, 21), 21)).isEmpty();
    assertThat(listUsableGroups(getBundleFile(backup, 21), 21)).containsExactly(1);
  }

  @Test
  void rosterThatIsCopiedToOneRunningHostTakesEffect() throws Exception {
    runClientCommand(directory, "add", 19, "--groups", "0,1");
    Deployment offline = Deployment.open(copyAdministratorFiles("offline-19"));
    ClientRegistry registry = offline.getClientRegistry();
    ClientId client = ClientId.ofConsole(19);
    registry.recordRevocation(client, registry.getMinimumGeneration(client) + 1);
    offline.writeRosters();

    for (int group = 0; group < 2; group++) {
      Path roster = Path.of("roster/group-" + group);
      for (Path file : FileTrees.listDirectory(offline.getDirectory().resolve(roster))) {
        Path target = directory.resolve("hosts/host-3").resolve(roster).resolve(file.getFileName());
        Files.copy(file, target, StandardCopyOption.REPLACE_EXISTING);
      }
    }

    Installation.waitUntil(
        "the revocation", () -> listUsableGroups(getBundleFile(directory, 19), 19).isEmpty());
  }

  @Test
  void addingAGroupOfflineFromABackupSucceedsOnlyWithAUsableBundle() throws Exception {
    runClientCommand(directory, "add", 22, "--groups", 0);
    Path backup = copyAdministratorFiles("backup-22");
    runClientCommand(directory, "add", 22);
    makeGroupsUnreachable(backup.resolve("clients/administrator-0.bundle"), 0, 1);

    int exitCode = runClientCommand(backup, "add", 22, "--groups", "0,1").exitCode();

    assertThat(listUsableGroups(getBundleFile(backup, 22), 22))
        .as("usable groups after exitCode=%d", exitCode)
        .isEqualTo(exitCode == 0 ? List.of(0, 1) : List.of());
  }

  @Test
  void delayedRotationUndoesNoRevocation() throws Exception {
    runInProcess(directory, "add --console 30 --groups 0");
    Path copy = copyAdministratorFiles("copy-30");

    Outcome rotation =
        delayClientCommand(copy, "rotate", 30, "rotateClients", "revoke --console 30");

    assertThat(listUsableGroups(getBundleFile(copy, 30), 30)).isEmpty();
    assertThat(rotation.errors()).contains("the generation of console-30 has changed");
  }

  @Test
  void delayedRevocationCoversARotationOrFails() throws Exception {
    runInProcess(directory, "add --console 31 --groups 0");
    Path copy = copyAdministratorFiles("copy-31");

    Outcome revocation =
        delayClientCommand(copy, "revoke", 31, "sendRosters", "rotate --console 31");

    assertThat(revocation.errors()).contains("may still be valid, so repeat the command");
    runInProcess(copy, "revoke --console 31");
    assertThat(listUsableGroups(getBundleFile(directory, 31), 31)).isEmpty();
  }

  @Test
  void delayedReplacementKeepsAConsoleReadOnly() throws Exception {
    runInProcess(directory, "add --console 32 --groups 0");
    Path copy = copyAdministratorFiles("copy-32");

    Outcome replacement =
        delayClientCommand(copy, "add", 32, "revokeCredentials", "add --console 32 --read-only");

    assertThat(replacement.exitCode()).as(replacement.toString()).isZero();
    assertThat(ClientBundle.read(getBundleFile(copy, 32)).getGroup(0).credential().isReadOnly())
        .isTrue();
  }

  @Test
  void repeatOfAKilledReplacementKeepsAllGroups() throws Exception {
    runInProcess(directory, "add --console 35 --groups 0,1");
    Object[] arguments = {"client", "add", "--dir", directory, "--console", 35, "--groups", 0};
    CommandKiller.suspendCommand(
            gridcast, new Breakpoint(Provisioner.class, "recordReadOnly", 1), arguments)
        .close();

    runInProcess(directory, "add --console 35 --groups 0");

    assertThat(ClientBundle.read(getBundleFile(directory, 35)).groups())
        .extracting(GroupAccess::getGroup)
        .containsExactly(0, 1);
  }

  @Test
  void rotationOfAllClientsRefusesToOmitOneWithAPendingRevocation() throws Exception {
    runInProcess(directory, "add --console 36 --groups 0");
    Path copy = copyAdministratorFiles("copy-36");
    Object[] arguments = {"client", "revoke", "--dir", copy, "--console", 36};
    CommandKiller.suspendCommand(
            gridcast, new Breakpoint(Provisioner.class, "sendRosters", 1), arguments)
        .close();
    // Neither of these revokes the key.
    runInProcess(directory, "add --console 36 --groups 1");
    runInProcess(directory, "rotate --console 36");

    CommandRun rotation = new CommandRun("client rotate --all", "--dir", copy.toString());

    assertThat(rotation.expectExitCode(2).getErrors())
        .contains("no bundle was issued", "console-36");
  }

  @Test
  void replacementInAnotherCopyEndsAPendingRevocation() throws Exception {
    Path copy = supersedeInterruptedReplacement(37);
    Provisioner provisioner = Provisioner.connect(Deployment.open(copy));

    provisioner.fetchEntries(ClientId.ofConsole(37));

    assertThat(provisioner.isRevocationPending(ClientId.ofConsole(37))).isFalse();
    runInProcess(copy, "rotate --console 37");
  }

  @Test
  void delayedFirstBundleKeepsAConsoleReadOnly() throws Exception {
    Path copy = copyAdministratorFiles("copy-33");

    Outcome addition =
        delayClientCommand(
            copy, "add", 33, "supersedeUnknownBundles", "add --console 33 --read-only");

    assertThat(addition.exitCode()).as(addition.toString()).isZero();
    assertThat(ClientBundle.read(getBundleFile(copy, 33)).groups())
        .allMatch(access -> access.credential().isReadOnly());
  }

  @Test
  void delayedAdditionReportsNoBundleThatAnotherHasRevoked() throws Exception {
    Path copy = copyAdministratorFiles("copy-34");

    Outcome addition = delayClientCommand(copy, "add", 34, "recordReadOnly", "add --console 34");

    assertThat(addition.errors()).contains("another administrator has changed console-34");
    assertThat(addition.exitCode()).isEqualTo(2);
  }

  /** The default group of each substation is 0. */
  @ParameterizedTest
  @CsvSource({"40,0,1,supersedeUnknownBundles,2", "42,1,0,publishPlacement,0"})
  void simultaneousAdditionsLeaveASubstationInOneGroup(
      int substation, int delayedGroup, int otherGroup, String methodName, int expectedExitCode)
      throws Exception {
    Path copy = copyAdministratorFiles("copy-" + substation);
    runInProcess(copy, "list");
    Object[] arguments = {
      "client", "add", "--dir", copy, "--substation", substation, "--groups", delayedGroup
    };
    Breakpoint breakpoint =
        new Breakpoint(delayedGroup == 0 ? Provisioner.class : CellPlacements.class, methodName, 1);
    Outcome outcome;
    try (SuspendedCommand delayed = CommandKiller.suspendCommand(gridcast, breakpoint, arguments)) {
      runInProcess(directory, "add --substation " + substation + " --groups " + otherGroup);
      outcome = delayed.resumeUntilExit();
    }

    ClientId client = ClientId.ofSubstation(substation);
    ClientBundle administrator =
        Deployment.open(directory).getClientBundle(Provisioner.ADMINISTRATOR);
    try (ClientRuntime runtime = ClientRuntime.start()) {
      assertThat(List.of(0, 1))
          .filteredOn(
              group ->
                  runtime
                      .connect(administrator, group)
                      .listRosterEntries(SendOptions.DEFAULT)
                      .join()
                      .stream()
                      .anyMatch(entry -> entry.client().equals(client) && entry.isProvisioned()))
          .containsExactly(1);
      ClientBundle console =
          Deployment.open(directory).issueClientBundle(ClientId.ofConsole(substation), List.of(0));
      TagSet tag = new TagSet(substation, PointId.ofNumber(1), "crew", "");
      assertThatThrownBy(() -> runtime.connect(console, 0).update(tag.encode()).join())
          .hasMessageContaining(client + " is not provisioned");
    }
    assertThat(outcome.errors()).contains("the bundle of " + client + " for group=0 is revoked");
    assertThat(outcome.exitCode()).as(outcome.toString()).isEqualTo(expectedExitCode);
  }

  /** Runs {@code otherCommand} in the cell's directory before a method of {@link Provisioner}. */
  private static Outcome delayClientCommand(
      Path path, String verb, int console, String methodName, String otherCommand)
      throws Exception {
    Object[] arguments = {"client", verb, "--dir", path, "--console", console};
    try (SuspendedCommand delayed =
        CommandKiller.suspendCommand(
            gridcast, new Breakpoint(Provisioner.class, methodName, 1), arguments)) {
      runInProcess(directory, otherCommand);
      return delayed.resumeUntilExit();
    }
  }

  /** Returns a copy whose {@code add} stopped after its revocation, and was repeated elsewhere. */
  private static Path supersedeInterruptedReplacement(int console) throws Exception {
    runInProcess(directory, "add --console " + console + " --groups 0");
    Path copy = copyAdministratorFiles("copy-" + console);
    Provisioner.connect(Deployment.open(copy)).revokeCredentials(ClientId.ofConsole(console));
    runInProcess(directory, "add --console " + console);
    return copy;
  }

  private static void runInProcess(Path path, String command) throws Exception {
    new CommandRun("client " + command, "--dir", path.toString()).expectExitCode(0);
  }

  private static ClientBundle makeGroup1Unreachable(Path administrator) throws IOException {
    return makeGroupsUnreachable(administrator, 1);
  }

  /** Returns the bundle as it was. */
  private static ClientBundle makeGroupsUnreachable(Path administrator, int... groups)
      throws IOException {
    ClientBundle original = ClientBundle.read(administrator);
    List<GroupAccess> accesses =
        new ArrayList<>(List.of(original.getGroup(0), original.getGroup(1)));
    for (int group : groups) {
      // No replica accepts a credential that another key has signed.
      Credential valid = original.getGroup(group).credential();
      Credential invalid =
          Credential.issue(Identity.generate(), group, valid.client(), 0, valid.key());
      accesses.set(group, new GroupAccess(invalid, original.getGroup(group).descriptor()));
    }
    new ClientBundle(
            original.privateKey(), original.groupCount(), original.hedgeDelayNanos(), accesses)
        .write(administrator);
    return original;
  }

  private static Outcome runClientCommand(Path path, String verb, int console, Object... options)
      throws Exception {
    List<Object> arguments =
        new ArrayList<>(List.of("client", verb, "--dir", path, "--console", console));
    arguments.addAll(List.of(options));
    return gridcast.runCommand(arguments.toArray());
  }

  /** Substation S is in group S. */
  private static List<Integer> listUsableGroups(Path bundle, int console) throws Exception {
    List<Integer> groups = new ArrayList<>();
    for (int group = 0; group < 2; group++) {
      Outcome outcome =
          gridcast.runCommand(
              "command", "--bundle", bundle, "--console", console, "--substation", group, 1, "on");
      if (outcome.exitCode() == 0) {
        groups.add(group);
      }
    }
    return groups;
  }

  private static Path getBundleFile(Path path, int console) {
    return path.resolve("clients/console-" + console + ".bundle");
  }

  private static Path copyAdministratorFiles(String name) throws IOException {
    Path copy = scratch.resolve(name);
    List<String> entries =
        new ArrayList<>(List.of("deployment.toml", "authority.key", "clients", "roster"));
    for (int host = 0; host < 7; host++) {
      Files.createDirectories(copy.resolve("hosts/host-" + host));
      entries.add("hosts/host-" + host + "/host.toml");
    }
    for (String entry : entries) {
      FileTrees.copyTree(directory.resolve(entry), copy.resolve(entry));
    }
    return copy;
  }
}
