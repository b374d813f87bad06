package io.gridcast.wormhole.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A hard link keeps the old inode allocated, so its link count shows whether it was replaced. */
class FlushFileTest {
  @Test
  void usesANewInodeAtTheStartAndAfterEachInterval(@TempDir Path directory) throws Exception {
    Path path = Files.createFile(directory.resolve("flush"));
    Path earlierBoot = Files.createLink(directory.resolve("earlier-boot"), path);
    FlushFile file = new FlushFile(path, Duration.ofMillis(1));
    assertThat(Files.isSameFile(path, earlierBoot)).isFalse();

    Path first = Files.createLink(directory.resolve("first"), path);
    Thread renewer = new Thread(file);
    renewer.start();
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(60);
    while (Files.getAttribute(first, "unix:nlink").equals(2) && System.nanoTime() < deadlineNanos) {
      file.flushDevice();
    }
    renewer.interrupt();
    renewer.join();

    assertThat(Files.getAttribute(first, "unix:nlink")).isEqualTo(1);
    file.flushDevice();
  }

  @Test
  void keepsTheOldFileUntilANewOneCanBeCreated(@TempDir Path directory) throws Exception {
    Path path = Files.createFile(directory.resolve("flush"));
    Path earlierBoot = Files.createLink(directory.resolve("earlier-boot"), path);
    // It makes the creation fail, as a full XFS does.
    Path obstacle = Files.createDirectories(directory.resolve("flush.tmp/obstacle"));
    FlushFile file = new FlushFile(path, Duration.ofDays(1));
    file.flushDevice();
    assertThat(Files.isSameFile(path, earlierBoot)).isTrue();

    Files.delete(obstacle);
    Thread renewer = new Thread(file);
    renewer.start();
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(60);
    while (Files.isSameFile(path, earlierBoot) && System.nanoTime() < deadlineNanos) {
      file.flushDevice();
    }
    renewer.interrupt();
    renewer.join();

    assertThat(Files.isSameFile(path, earlierBoot)).isFalse();
  }
}
