package io.gridcast.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.provisioning.files.BlockDevices;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The kernel's files are faked, so the results do not depend on this machine's disks. */
class SyncDurabilityTest {
  private static final String WRITE_BACK = "write back";
  private static final String WRITE_THROUGH = "write through";
  private static final Path MEMORY_DIRECTORY = Path.of("/dev/shm");

  @TempDir private Path root;

  @Test
  void refusesTmpfs() {
    assertThat(new SyncDurability(Path.of("/")).findFailure(MEMORY_DIRECTORY).orElseThrow())
        .contains("type=tmpfs");
  }

  @ParameterizedTest
  @CsvSource({
    "write back, barrier, 412, ''",
    "write back, nobarrier, 412, is mounted with nobarrier",
    "write back, barrier, <none>, were not seen to flush",
    "write through, nobarrier, <none>, ''"
  })
  void ext4MustFlushAWriteCache(
      String cacheMode, String option, String journalTask, String expectedFailure)
      throws IOException {
    Path partition = createDisk("sda", cacheMode).resolve("sda1");
    writeFile(partition.resolve("partition"), "1");
    linkDevice(partition);
    writeFile(root.resolve("proc/fs/ext4/sda1/options"), "rw\n" + option);
    writeFile(root.resolve("sys/fs/ext4/sda1/journal_task"), journalTask);

    assertFailure(expectedFailure);
  }

  @Test
  void probeWritesNothingSoThatAHostWithAFullDiskStarts() throws IOException {
    linkDevice(createDisk("sda", WRITE_BACK));
    writeFile(root.resolve("proc/fs/ext4/sda/options"), "barrier");
    writeFile(root.resolve("sys/fs/ext4/sda/journal_task"), "<none>");
    Files.setLastModifiedTime(root, FileTime.fromMillis(0));

    assertFailure("were not seen to flush");

    assertThat(Files.getLastModifiedTime(root).toMillis()).isZero();
  }

  @Test
  void refusesUnknownFileSystemOnBlockDevice() throws IOException {
    linkDevice(createDisk("sda", WRITE_BACK));
    assertFailure("is not ext4 or XFS");
  }

  @ParameterizedTest
  @CsvSource({
    "queue/fua, 0, ''",
    "queue/fua, 1, has a write cache",
    "cache_type, write back, has a write cache",
    "device/scsi_disk/0/cache_type, write back, has a write cache",
    "device/scsi_disk/0/cache_type, write through, ''"
  })
  void writeThroughMustNotHideACache(String attribute, String value, String expectedFailure)
      throws IOException {
    writeFile(mountXfs(createDisk("sda", WRITE_THROUGH)).resolve(attribute), value);
    assertFailure(expectedFailure);
  }

  @ParameterizedTest
  @CsvSource({
    "write back, write back, ''",
    "write back, write through, ''",
    "write through, write through, ''",
    "write through, write back, device=dm-0 has a write cache"
  })
  void mappedDeviceMustPassFlushesOn(String upperMode, String lowerMode, String expectedFailure)
      throws IOException {
    Path mapped = mountXfs(createDisk("dm-0", upperMode));
    Files.delete(mapped.resolve("device"));
    Files.createSymbolicLink(
        Files.createDirectory(mapped.resolve("slaves")).resolve("sda"),
        createDisk("sda", lowerMode));

    assertFailure(expectedFailure);
  }

  @Test
  void refusesDiskInMemory() throws IOException {
    Files.delete(mountXfs(createDisk("zram0", WRITE_THROUGH)).resolve("device"));
    assertFailure("device=zram0 is virtual");
  }

  @Test
  void loopDeviceIsAsDurableAsItsFile() throws IOException {
    Path loop = mountXfs(createDisk("loop0", WRITE_BACK));
    Path file = Files.createTempFile(MEMORY_DIRECTORY, "image", "");
    try {
      writeFile(loop.resolve("loop/backing_file"), file.toString());
      assertFailure("type=tmpfs");
    } finally {
      Files.delete(file);
    }
    assertFailure("NoSuchFileException");
  }

  private void assertFailure(String expectedFailure) {
    String failure = new SyncDurability(root).findFailure(root).orElse("");
    assertThat(failure).contains(expectedFailure);
    assertThat(failure.isEmpty()).as(failure).isEqualTo(expectedFailure.isEmpty());
  }

  private Path createDisk(String name, String cacheMode) throws IOException {
    Path disk = root.resolve("sys/devices").resolve(name);
    writeFile(disk.resolve("queue/write_cache"), cacheMode);
    writeFile(disk.resolve("stat"), "0 ".repeat(17));
    Files.createDirectory(disk.resolve("device"));
    return disk;
  }

  private Path mountXfs(Path device) throws IOException {
    linkDevice(device);
    Files.createDirectories(root.resolve("sys/fs/xfs").resolve(device.getFileName()));
    return device;
  }

  private void linkDevice(Path device) throws IOException {
    Path directory = Files.createDirectories(root.resolve("sys/dev/block"));
    Files.createSymbolicLink(directory.resolve(BlockDevices.getDeviceNumber(root)), device);
  }

  private static void writeFile(Path file, String line) throws IOException {
    Files.createDirectories(file.getParent());
    Files.writeString(file, line + "\n");
  }
}
