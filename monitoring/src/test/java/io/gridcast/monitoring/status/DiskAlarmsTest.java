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
    assumeTrue(
        runProgram("mount", "-t", "tmpfs", "-o", "size=1m", "none", directory.toString()) == 0,
        "mounting a file system needs root");
    try {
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
      assertThat(StatusCollector.collectStatus(List.of(bundle)).getAlarms()).isEmpty();

      Files.write(directory.resolve("filler"), new byte[1 << 20]);

      assertThat(StatusCollector.collectStatus(List.of(bundle)).getAlarms())
          .extracting(alarm -> alarm.alarm().type())
          .containsExactly(AlarmType.DISK_LOW);
    } finally {
      runProgram("umount", directory.toString());
    }
  }

  private static int runProgram(String... command) throws Exception {
    return new ProcessBuilder(command).start().waitFor();
  }
}
