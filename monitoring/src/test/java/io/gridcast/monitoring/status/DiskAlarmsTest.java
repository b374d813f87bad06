package io.gridcast.monitoring.status;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.gridcast.base.Digest;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.wormhole.admin.CellStatus.AlarmType;
import io.gridcast.wormhole.api.VerificationKey;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiskAlarmsTest {
  @ParameterizedTest
  @CsvSource({
    "1500, 0, 150",
    "256000, 8, 2048",
    "1000000, 4096, 16384",
    "1000000, 8000000000000, 100000"
  })
  void thresholdCoversRebuildsWithinATenthOfTheFileSystem(
      long totalMib, long stateMib, long expectedMib) {
    assertThat(DiskAlarms.computeMinFreeBytes(totalMib << 20, stateMib << 20))
        .isEqualTo(expectedMib << 20);
  }

  @Test
  void reportsFullDiskWhileWormholeIsDown(@TempDir Path directory) throws Exception {
    mountFileSystem(directory, "size=1m");
    try {
      HostBundle bundle = createBundle(directory);
      assertThat(StatusCollector.collectStatus(List.of(bundle)).getAlarms()).isEmpty();

      Files.write(directory.resolve("filler"), new byte[1 << 20]);

      assertThat(StatusCollector.collectStatus(List.of(bundle)).getAlarms())
          .extracting(alarm -> alarm.alarm().type())
          .containsExactly(AlarmType.DISK_LOW);
    } finally {
      runProgram("umount", directory.toString());
    }
  }

  /** An {@code inodeCount} of 0 is no limit. */
  @ParameterizedTest
  @CsvSource({"100, 92, 1", "100, 50, 0", "0, 92, 0"})
  void reportsDiskWithFewFreeInodes(
      int inodeCount, int fileCount, int expectedAlarmCount, @TempDir Path directory)
      throws Exception {
    mountFileSystem(directory, "size=1m,nr_inodes=" + inodeCount);
    try {
      HostBundle bundle = createBundle(directory);
      for (int index = 0; index < fileCount; index++) {
        Files.createFile(directory.resolve("filler-" + index));
      }

      assertThat(StatusCollector.collectStatus(List.of(bundle)).getAlarms())
          .hasSize(expectedAlarmCount)
          .allMatch(alarm -> alarm.alarm().type() == AlarmType.DISK_LOW);
    } finally {
      runProgram("umount", directory.toString());
    }
  }

  private static void mountFileSystem(Path directory, String options) throws Exception {
    assumeTrue(
        runProgram("mount", "-t", "tmpfs", "-o", options, "none", directory.toString()) == 0,
        "mounting a file system needs root");
  }

  private static HostBundle createBundle(Path directory) throws Exception {
    Inventory inventory = Inventory.createLocal(1, 7400);
    HostBundle bundle =
        new HostBundle(
            directory,
            inventory,
            inventory.hosts().get(0),
            Digest.ZERO,
            VerificationKey.NONE,
            List.of());
    Files.createDirectories(bundle.getWormholeDataDirectory());
    return bundle;
  }

  private static int runProgram(String... command) throws Exception {
    return new ProcessBuilder(command).start().waitFor();
  }
}
