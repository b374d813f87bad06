package io.gridcast.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.api.ClientId;
import io.gridcast.cli.CommandKiller.Breakpoint;
import io.gridcast.cli.Installation.Outcome;
import io.gridcast.cli.Installation.Run;
import io.gridcast.cli.grid.CommandRun;
import io.gridcast.client.ClientBundle;
import io.gridcast.client.ClientRuntime;
import io.gridcast.client.GroupClient;
import io.gridcast.client.RevokedException;
import io.gridcast.client.SendOptions;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.TagSet;
import io.gridcast.host.Ports;
import io.gridcast.protocol.RosterEntry;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.provisioning.files.FileTrees;
import io.gridcast.storage.backup.ShardRestore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Backs 2 groups of one shard up, and restores them into 2 shards with new keys. */
class BackupIT {
  /** It is in group 1, and its default is group 0. */
  private static final int ASSIGNED_SUBSTATION = 100;

  @TempDir Path scratch;
  private Installation gridcast;
  private Path backup;

  @BeforeEach
  void install() throws Exception {
    gridcast = Installation.unpack(scratch);
    backup = scratch.resolve("backup");
  }

  @Test
  void restoresConfirmedValuesUnderNewKeysAndAnotherPlacement() throws Exception {
    Path oldCell = scratch.resolve("old");
    String digest;
    try (Run dev = startCell(oldCell, 1)) {
      dev.waitUntilReady();
      digest = writeBackup(oldCell);
    }
    Path cell = scratch.resolve("new");
    try (Run dev = startCell(cell, 2)) {
      dev.waitUntilReady();
      assertRefused("use another path", "backup", "--dir", cell, "--out", backup);
      assertRefused("expected 00", "restore", "--dir", cell, "--from", backup, "--digest", "00");
      assertRefused("may be forged", "restore", "--dir", cell, "--from", backup);
      Object[] restore = {"restore", "--dir", cell, "--from", backup, "--digest", digest};
      flipFirstBitOfGroup1();
      assertRefused("is damaged: file=state-1-", restore);
      flipFirstBitOfGroup1();
      assignSubstationAfterRefusal(cell, restore);
      CommandKiller.suspendCommand(
              gridcast, new Breakpoint(ShardRestore.class, "findFile", 1), restore)
          .close();

      assertThat(gridcast.getOutput(restore)).startsWith("restored groups=2 already_restored=0");

      assertThat(readPoint(cell, 0)).isEqualTo(10);
      assertThat(readPoint(cell, 1)).isEqualTo(12);
      assertThat(readPoint(cell, ASSIGNED_SUBSTATION)).isEqualTo(13);
      assertDefaultGroupRefusesTag(cell);
      assertRefused("at most 25 Mvar", "command", "--dir", cell, "--substation", 1, "SVC.QSET", 26);
      gridcast.getOutput("publish", "--dir", cell, "--substation", 0, "point", 20);
      assertThat(gridcast.getOutput(restore)).startsWith("restored groups=0 already_restored=2");
      assertThat(readPoint(cell, 0)).isEqualTo(20);
      gridcast.getOutput("backup", "--dir", cell, "--out", backup);
    }
  }

  /** The substation first has a bundle for its default group, as if the inventory included it. */
  private void assignSubstationAfterRefusal(Path cell, Object[] restore) throws Exception {
    runClientCommand(cell, "add --substation " + ASSIGNED_SUBSTATION);
    ClientBundle earlier =
        Deployment.open(cell).getClientBundle(ClientId.ofSubstation(ASSIGNED_SUBSTATION));
    assertRefused("--substation " + ASSIGNED_SUBSTATION + " --groups 1", restore);

    runClientCommand(cell, "add --groups 1 --substation " + ASSIGNED_SUBSTATION);

    try (ClientRuntime runtime = ClientRuntime.start()) {
      assertThatThrownBy(() -> runtime.connect(earlier, 0).query(new byte[1]).join())
          .hasCauseInstanceOf(RevokedException.class);
    }
  }

  private static void assertDefaultGroupRefusesTag(Path cell) throws IOException {
    ClientBundle console =
        Deployment.open(cell).issueClientBundle(ClientId.ofConsole(9), List.of(0));
    TagSet tag = new TagSet(ASSIGNED_SUBSTATION, PointId.ofNumber(1), "crew", "");
    try (ClientRuntime runtime = ClientRuntime.start()) {
      assertThatThrownBy(() -> runtime.connect(console, 0).update(tag.encode()).join())
          .hasMessageContaining("substation-" + ASSIGNED_SUBSTATION + " is not provisioned");
    }
  }

  private static void runClientCommand(Path cell, String command) throws Exception {
    new CommandRun("client " + command, "--dir", cell.toString()).expectExitCode(0);
  }

  /** Its backup is the one that the administrator continues, and that is restored. */
  private void checkReadOnlyKey(Path cell) throws Exception {
    Path issued = cell.resolve("clients/administrator-1.bundle");
    runClientCommand(cell, "add --backup");
    Path file = Files.copy(issued, scratch.resolve("backup.bundle"));
    runOnBackup("backup --out", file, 0);
    assertThat(runOnBackup("restore --from", cell, 2)).contains("may be forged");
    assertThat(runOnBackup("restore --from", file, 2)).contains("is for administrator-1");

    try (ClientRuntime runtime = ClientRuntime.start()) {
      GroupClient client = runtime.connect(ClientBundle.read(file), 1);
      RosterEntry revocation = new RosterEntry(ClientId.ofSubstation(1), 1L << 50, false);
      assertThatThrownBy(() -> client.updateRoster(List.of(revocation), SendOptions.DEFAULT).join())
          .hasMessageContaining("read-only");
    }

    runClientCommand(cell, "rotate --backup");
    assertThat(ClientBundle.read(issued).groups())
        .allMatch(access -> access.credential().isReadOnly());
    runOnBackup("backup --out", issued, 0);
    assertThat(runOnBackup("backup --out", file, 2)).contains("revoked");
    runClientCommand(cell, "revoke --backup");
    assertThat(runOnBackup("backup --out", issued, 2)).contains("revoked");
  }

  /** Returns the errors of {@code command}, whose last option takes the backup's path. */
  private String runOnBackup(String command, Path directory, int exitCode) throws Exception {
    return new CommandRun(command, backup.toString(), "--dir", directory.toString())
        .expectExitCode(exitCode)
        .getErrors();
  }

  /** Returns the digest. */
  private String writeBackup(Path cell) throws Exception {
    gridcast.getOutput("publish", "--dir", cell, "--substation", 0, "point", 10);
    gridcast.getOutput("publish", "--dir", cell, "--substation", 1, "point", 11);
    runClientCommand(cell, "add --groups 1 --substation " + ASSIGNED_SUBSTATION);
    gridcast.getOutput("publish", "--dir", cell, "--substation", ASSIGNED_SUBSTATION, "point", 13);
    assertRefused(
        "holds its data", "client", "add", "--dir", cell, "--substation", 0, "--groups", 1);
    gridcast.getOutput(
        "point",
        "import",
        "--dir",
        cell,
        "--substation",
        1,
        Path.of("../examples/points.csv").toAbsolutePath());
    gridcast.getOutput("client", "revoke", "--dir", cell, "--substation", 0);
    assertRefused("neither a backup nor an empty", "backup", "--dir", cell, "--out", cell);
    checkReadOnlyKey(cell);
    gridcast.getOutput("backup", "--dir", cell, "--out", backup);
    gridcast.getOutput("publish", "--dir", cell, "--substation", 1, "point", 12);
    Path bundle = cell.resolve("clients/administrator-0.bundle");
    String output = gridcast.getOutput("backup", "--dir", bundle, "--out", backup, "--groups", 1);

    for (Path file : FileTrees.listTree(backup)) {
      if (!file.endsWith("lock")) {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
            .endsWith("------");
      }
    }
    assertRefused("the group has data", "restore", "--dir", cell, "--from", backup);
    if (FileTrees.isRoot()) { // Only root can mount a volume.
      backUpToAFullDisk(cell);
    }
    return output.substring(output.lastIndexOf('=') + 1);
  }

  /** The volume holds the lock, the index and 3 more pages, which is too little. */
  private void backUpToAFullDisk(Path cell) throws Exception {
    Path volume = Files.createDirectory(scratch.resolve("volume"));
    runProgram("mount", "-t", "tmpfs", "-o", "size=20k", "tmpfs", volume.toString());
    try {
      Outcome outcome = gridcast.runCommand("backup", "--dir", cell, "--out", volume);

      assertThat(outcome.errors()).contains("No space left on device").doesNotContain("\tat ");
      assertThat(volume.toFile().list()).containsExactlyInAnyOrder("lock", "backup.index");
    } finally {
      runProgram("umount", volume.toString());
    }
  }

  private static void runProgram(String... command) throws Exception {
    assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
  }

  private Run startCell(Path cell, int shardCount) throws IOException {
    int basePort = Ports.findFreeRange(Inventory.getLocalPortCount(2));
    return gridcast.startCommand(
        "dev", "--dir", cell, "--groups", 2, "--shards", shardCount, "--base-port", basePort);
  }

  private double readPoint(Path cell, int substation) throws Exception {
    return Double.parseDouble(
        gridcast.getOutput("read", "--dir", cell, "--substation", substation, "point"));
  }

  private void flipFirstBitOfGroup1() throws IOException {
    Path file =
        FileTrees.listDirectory(backup).stream()
            .filter(path -> path.toString().contains("/state-1-"))
            .findFirst()
            .orElseThrow();
    byte[] content = Files.readAllBytes(file);
    content[0] ^= 1;
    Files.write(file, content);
  }

  private void assertRefused(String reason, Object... arguments) throws Exception {
    Outcome outcome = gridcast.runCommand(arguments);
    assertThat(outcome.exitCode()).as(outcome.toString()).isEqualTo(2);
    assertThat(outcome.errors()).contains(reason);
  }
}
