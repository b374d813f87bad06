package io.gridcast.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SharedFlushProbeTest {
  @TempDir Path directory;
  @TempDir Path device;

  @Test
  void refusesAFileSystemThatKeepsDirectWritesInMemory() throws IOException {
    writeSysfsFiles("write through");
    Path memoryDirectory = Files.createTempDirectory(Path.of("/dev/shm"), "gridcast");
    try {
      assertThat(SharedFlushProbe.findFailure(memoryDirectory).orElseThrow()).contains("tmpfs");
      assertThat(SharedFlushProbe.probeFile(memoryDirectory, device).orElseThrow())
          .contains("page cache");
    } finally {
      Files.deleteIfExists(memoryDirectory.resolve("flush-probe"));
      Files.delete(memoryDirectory);
    }
  }

  @Test
  void refusesADeviceThatGetsNoFlushUnlessItHasNoVolatileCache() throws IOException {
    assumeTrue(Files.getFileStore(directory).type().equals("ext4"));

    writeSysfsFiles("write back");
    assertThat(SharedFlushProbe.probeFile(directory, device).orElseThrow())
        .contains("does not flush");

    writeSysfsFiles("write through");
    assertThat(SharedFlushProbe.probeFile(directory, device)).isEmpty();
  }

  private void writeSysfsFiles(String cacheMode) throws IOException {
    Files.writeString(device.resolve("stat"), "0 ".repeat(17));
    Files.writeString(
        Files.createDirectories(device.resolve("queue")).resolve("write_cache"), cacheMode);
  }
}
