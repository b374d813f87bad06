package io.gridcast.host.agent;

import static io.gridcast.wormhole.process.ProcessCell.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.gridcast.base.BootClock;
import io.gridcast.wormhole.api.CellId;
import io.gridcast.wormhole.config.ReplicaEndpoint;
import io.gridcast.wormhole.config.SocketPaths;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplicaDirectoriesTest {
  private static final Executor INODE_CHECKER =
      CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS);

  private AgentConfig config;

  @BeforeEach
  void createConfig(@TempDir Path root) {
    config =
        new AgentConfig(
            new CellId(1),
            0,
            List.of(0),
            new SocketPaths(root, null),
            root.resolve("replicas"),
            root,
            root,
            List.of());
  }

  /** On tmpfs, a lack of inodes is what makes a mkdir fail with ENOSPC. */
  @Test
  void erasesDirectoriesOnAFullDisk() throws Exception {
    Path mountPoint = Files.createDirectories(config.replicasDirectory());
    assumeTrue(
        runProgram("mount", "-t", "tmpfs", "-o", "nr_inodes=16", "tmpfs", mountPoint.toString()),
        "this user cannot mount a tmpfs");
    try {
      ReplicaDirectories directories = new ReplicaDirectories(config, Runnable::run, INODE_CHECKER);
      List<ReplicaEndpoint> endpoints =
          List.of(new ReplicaEndpoint(0, 0), new ReplicaEndpoint(0, 1));
      for (ReplicaEndpoint endpoint : endpoints) {
        directories.createDirectory(endpoint);
      }
      for (ReplicaEndpoint endpoint : endpoints) {
        while (mountPoint.resolve("filler-" + UUID.randomUUID()).toFile().mkdir()) {
          // Takes the remaining inodes.
        }
        directories.eraseDirectory(endpoint);
        assertThat(config.getReplicaDirectory(endpoint)).doesNotExist();
      }
    } finally {
      runProgram("umount", "--lazy", mountPoint.toString());
    }
  }

  @Test
  void diskWithoutInodesHasNoFreeSpace() throws Exception {
    Path mountPoint = Files.createDirectories(config.replicasDirectory());
    assumeTrue(
        runProgram("mount", "-t", "tmpfs", "-o", "nr_inodes=128", "tmpfs", mountPoint.toString()),
        "this user cannot mount a tmpfs");
    try {
      ReplicaDirectories directories = new ReplicaDirectories(config, Runnable::run, INODE_CHECKER);
      ReplicaEndpoint endpoint = new ReplicaEndpoint(0, 0);
      directories.createDirectory(endpoint);
      assertThat(directories.getFreeBytes()).isPositive();

      for (int count = 0; mountPoint.resolve("filler-" + count).toFile().mkdir(); count++) {
        // Takes the remaining inodes.
      }
      directories.createDirectory(endpoint);
      assertThat(directories.getFreeBytes()).isZero();

      for (int index = 0; index < 31; index++) {
        Files.delete(mountPoint.resolve("filler-" + index));
        directories.createDirectory(endpoint);
        assertThat(directories.getFreeBytes()).as("free inodes=%d", index + 1).isZero();
      }
      Files.delete(mountPoint.resolve("filler-31"));
      directories.createDirectory(endpoint);
      assertThat(directories.getFreeBytes()).isPositive();

      Files.createDirectory(mountPoint.resolve("filler-0"));
      directories.createDirectory(endpoint);
      assertThat(directories.getFreeBytes()).isZero();
      long startNanos = BootClock.getNanos();
      Files.delete(mountPoint.resolve("filler-0"));
      waitUntil(() -> directories.getFreeBytes() > 0);
      assertThat(Duration.ofNanos(BootClock.getNanos() - startNanos))
          .as("delay without another start")
          .isLessThan(Duration.ofSeconds(20));
    } finally {
      runProgram("umount", "--lazy", mountPoint.toString());
    }
  }

  /** The status of a link to itself fails with ELOOP, as that of a bad inode does with EIO. */
  @Test
  void unreadableDirectoryCountsAsPresent() throws Exception {
    ReplicaDirectories directories = new ReplicaDirectories(config, Runnable::run, INODE_CHECKER);
    ReplicaEndpoint endpoint = new ReplicaEndpoint(0, 0);
    assertThat(directories.hasDirectory(endpoint)).isFalse();

    Path directory = config.getReplicaDirectory(endpoint);
    Files.createDirectories(directory.getParent());
    Files.createSymbolicLink(directory, directory);

    assertThat(directories.hasDirectory(endpoint)).isTrue();
  }

  @Test
  void failedErasureIsRepeatedWithTheNextOne() throws Exception {
    Queue<Runnable> erasures = new ArrayDeque<>();
    ReplicaDirectories directories = new ReplicaDirectories(config, erasures::add, INODE_CHECKER);
    ReplicaEndpoint endpoint = new ReplicaEndpoint(0, 0);
    Path trash = config.replicasDirectory().resolve("trash");
    directories.createDirectory(endpoint);
    directories.eraseDirectory(endpoint);
    Path hiddenTrash = Files.move(trash, trash.resolveSibling("hidden"));
    Files.createFile(trash); // The tree's path now fails with ENOTDIR.
    erasures.remove().run();
    Files.delete(trash);
    Files.move(hiddenTrash, trash);

    directories.createDirectory(endpoint);
    directories.eraseDirectory(endpoint);
    erasures.forEach(Runnable::run);

    assertThat(trash).isEmptyDirectory();
  }

  private static boolean runProgram(String... command) throws IOException, InterruptedException {
    return new ProcessBuilder(command).start().waitFor() == 0;
  }
}
