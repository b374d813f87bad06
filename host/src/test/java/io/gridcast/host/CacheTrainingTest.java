package io.gridcast.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CacheTrainingTest {
  @Test
  void boundsTheArchiveAndTheLogAndKillsTheRun(@TempDir Path directory) throws IOException {
    String script = "head -c 3M /dev/zero >&2; head -c 257M /dev/zero; exec sleep 100";
    Process process = new ProcessBuilder("sh", "-c", script).start();
    Path archive = directory.resolve("archive");
    Path logFile = directory.resolve("log");

    assertThatThrownBy(
            () -> CacheTraining.collectOutput(process, archive, logFile, Duration.ofMinutes(1)))
        .hasMessageContaining("exceeds maxBytes=268435456");

    assertThat(archive).hasSize(256 << 20);
    assertThat(logFile).hasSize(1 << 20);
    assertThat(process.isAlive()).isFalse();
  }

  @Test
  void keepsTheLogOfAFailedRunOutsideTheCache(@TempDir Path directory) throws IOException {
    Path cache = Files.createDirectory(directory.resolve("image.cache"));
    Files.writeString(cache.resolve(CacheTraining.LOG_NAME), "cause");
    Path copy = directory.resolve("image.cache-failed-training.log");

    assertThat(CacheTraining.preserveLog(cache)).isEqualTo("; see " + copy);
    assertThat(copy).hasContent("cause");
  }

  @Test
  void namesTheTimeoutThatEndedTheRun(@TempDir Path directory) throws IOException {
    Process process = new ProcessBuilder("sleep", "100").start();
    Path archive = directory.resolve("archive");
    Path logFile = directory.resolve("log");

    assertThatThrownBy(
            () -> CacheTraining.collectOutput(process, archive, logFile, Duration.ofSeconds(1)))
        .hasMessageContaining("killed after timeoutSeconds=1");
  }
}
