package io.gridcast.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.cli.Installation.Outcome;
import io.gridcast.cli.Installation.Run;
import io.gridcast.protocol.transfer.GroupSnapshot;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.bundle.Provisioner;
import io.gridcast.storage.backup.BackupIndex;
import io.gridcast.wormhole.api.HistoryId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/**
 * One cell stands in for the two of a backup: its rosters get the marker of cell 1, and the
 * backup's added group 1 gets another history id. The restore uses a copied bundle.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class LostCellIT {
  @TempDir static Path scratch;
  private static Installation gridcast;
  private static Path fleet;
  private static Path backup;
  private static Run dev;

  @BeforeAll
  static void restoreWithCopiedBundle() throws Exception {
    gridcast = Installation.unpack(scratch);
    fleet = scratch.resolve("cell");
    backup = scratch.resolve("backup");
    dev =
        gridcast.startCommand(
            "dev", "--dir", fleet, "--groups", 1, "--shards", 1, "--rebuild-interval", 0);
    dev.waitUntilReady();
    gridcast.getOutput("group", "add", "--dir", fleet);
    Provisioner.open(Deployment.open(fleet)).announceCell(1);
    gridcast.getOutput("backup", "--dir", fleet, "--out", backup, "--groups", "0,1");
    replaceHistoryIdOfGroup1();
    restoreBackup(
        Files.copy(
            fleet.resolve("clients/administrator-0.bundle"), scratch.resolve("copy.bundle")));
  }

  @AfterAll
  static void stopCell() {
    dev.close();
  }

  @Test
  @Order(1)
  void addsClientAfterRestoreWithCopiedBundle() throws Exception {
    assertClientIsAdded();
  }

  @Test
  @Order(2)
  void addsClientAfterRepeatedRestoreInFleet() throws Exception {
    restoreBackup(fleet);

    assertClientIsAdded();
  }

  @Test
  @Order(3)
  void repeatedRestoreKeepsTheMarkerOfACellThatWasAddedAgain() throws Exception {
    Provisioner.open(Deployment.open(fleet)).announceCell(1);

    restoreBackup(scratch.resolve("copy.bundle"));

    assertThat(gridcast.runCommand("client", "list", "--dir", fleet).errors())
        .contains("lacks cell=1");
  }

  private static void assertClientIsAdded() throws Exception {
    Outcome outcome = gridcast.runCommand("client", "add", "--dir", fleet, "--console", 1);
    assertThat(outcome.exitCode()).as(outcome.toString()).isZero();
  }

  private static void restoreBackup(Path directory) throws Exception {
    gridcast.getOutput("restore", "--dir", directory, "--from", backup, "--accept-unverified");
  }

  private static void replaceHistoryIdOfGroup1() throws IOException {
    Path file = backup.resolve("backup.index");
    BackupIndex index = BackupIndex.decodeFile(Files.readAllBytes(file));
    GroupSnapshot original = index.snapshots().get(1);
    GroupSnapshot changed =
        new GroupSnapshot(
            original.group(),
            original.root(),
            original.lastIndex(),
            original.timestampMicros(),
            new HistoryId(original.historyId().value() ^ 1),
            original.forks(),
            original.authorityKey(),
            original.summary());
    Files.write(file, index.withSnapshots(List.of(changed)).encodeFile());
  }
}
