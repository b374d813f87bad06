package io.gridcast.wormhole.process;

import io.gridcast.wormhole.api.DataFile;
import io.gridcast.wormhole.config.ReplicaEndpoint;
import io.gridcast.wormhole.config.WormholeConfig;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** Creates replicas' directories, and passes those that are discarded to the eraser. */
final class ReplicaDirectories {

  /** A full disk can postpone the next start, so a failed check repeats by itself. */
  private static final Executor INODE_CHECK_EXECUTOR =
      CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS);

  /** A replica's start and its checkpoints each create several files. */
  private static final int MIN_FREE_INODES = 32;

  final FlushFile flushFile;

  private final WormholeConfig config;
  private final Executor eraser;

  private final Path trashDirectory;

  /** The next erasure's container. It exists beforehand, since a full disk refuses a mkdir. */
  private final Path spareDirectory;

  private final AtomicInteger waitingTreeCount = new AtomicInteger();
  private final Queue<Path> failedErasures = new ConcurrentLinkedQueue<>();

  private final Object inodeCheckLock = new Object();

  /** Whether the disk has refused one of {@link #MIN_FREE_INODES} new files. */
  private volatile boolean lacksInodes;

  private boolean isInodeCheckScheduled;

  ReplicaDirectories(WormholeConfig config, Executor eraser) throws IOException {
    this.config = config;
    this.eraser = eraser;

    trashDirectory = config.replicasDirectory().resolve("trash");
    spareDirectory = config.replicasDirectory().resolve("spare");
    for (Path path : listDirectory(createPrivateDirectory(trashDirectory), "*")) {
      startErasure(path);
    }
    flushFile = new FlushFile(config.replicasDirectory().resolve("flush"), Duration.ofHours(1));
    tryCreateSpareDirectory();
  }

  /** Marks the directory, which may be a disk of its own. Returns why it is not this cell's. */
  static Optional<String> claimForCell(WormholeConfig config) throws IOException {
    Path marker = config.replicasDirectory().resolve("cell-" + config.cellId());
    List<Path> markers = listDirectory(config.replicasDirectory(), "cell-*");
    if (markers.isEmpty()) {
      Files.createFile(marker); // Each replica's start syncs the directory.
    }
    return markers.stream()
        .filter(found -> !found.equals(marker))
        .findFirst()
        .map(
            found ->
                "file=%s marks another cell's replicas, not those of cellId=%s"
                    .formatted(found, config.cellId()));
  }

  /** Creates the endpoint's directory unless it exists. This makes an earlier erasure durable. */
  void createDirectory(ReplicaEndpoint endpoint) throws IOException {
    createPrivateDirectory(config.replicasDirectory());
    checkFreeInodes(false);
    Files.createDirectories(config.getReplicaDirectory(endpoint));
    DataFile.syncDirectory(config.replicasDirectory());
  }

  /** Also true after a read error, since the directory may hold the shard's only copy. */
  boolean hasDirectory(ReplicaEndpoint endpoint) {
    return !Files.notExists(config.getReplicaDirectory(endpoint));
  }

  long getFreeBytes() {
    return lacksInodes ? 0 : config.replicasDirectory().toFile().getUsableSpace();
  }

  /** The JDK cannot count inodes, and the event loop must not wait for a write to the disk. */
  private void checkFreeInodes(boolean isScheduled) {
    synchronized (inodeCheckLock) {
      try {
        createAndDeleteCheckFiles();
        lacksInodes = false;
      } catch (IOException e) {
        lacksInodes = String.valueOf(e.getMessage()).contains("No space left");
      }
      if (isScheduled || !isInodeCheckScheduled) {
        isInodeCheckScheduled = lacksInodes;
        if (lacksInodes) {
          INODE_CHECK_EXECUTOR.execute(() -> checkFreeInodes(true));
        }
      }
    }
  }

  private void createAndDeleteCheckFiles() throws IOException {
    try {
      for (int index = 0; index < MIN_FREE_INODES; index++) {
        Files.write(config.replicasDirectory().resolve("inode-check-" + index), new byte[0]);
      }
    } finally {
      for (int index = 0; index < MIN_FREE_INODES; index++) {
        Files.deleteIfExists(config.replicasDirectory().resolve("inode-check-" + index));
      }
    }
  }

  synchronized void eraseDirectory(ReplicaEndpoint endpoint) throws IOException {
    Path root = config.getReplicaDirectory(endpoint);
    if (Files.notExists(root)) {
      return;
    }
    TreeEraser.grantOwnerAccess(root);
    Path container = createPrivateDirectory(trashDirectory).resolve("erased-" + UUID.randomUUID());
    Files.move(createPrivateDirectory(spareDirectory), container, StandardCopyOption.ATOMIC_MOVE);
    Files.move(root, container.resolve("data"), StandardCopyOption.ATOMIC_MOVE);
    for (int count = failedErasures.size(); count > 0; count--) {
      startErasure(failedErasures.remove());
    }
    startErasure(container);
    tryCreateSpareDirectory();
  }

  private synchronized void tryCreateSpareDirectory() {
    try {
      createPrivateDirectory(spareDirectory);
    } catch (IOException ignored) {
      // The disk is full. The end of an erasure frees space, and tries again.
    }
  }

  private void startErasure(Path root) {
    waitingTreeCount.incrementAndGet();
    eraser.execute(
        () -> {
          waitingTreeCount.decrementAndGet();
          if (!TreeEraser.eraseTree(root, waitingTreeCount::get) && !Files.notExists(root)) {
            failedErasures.add(root);
          }
          tryCreateSpareDirectory();
        });
  }

  private static List<Path> listDirectory(Path directory, String glob) throws IOException {
    List<Path> paths = new ArrayList<>();
    try (DirectoryStream<Path> stream = Files.newDirectoryStream(directory, glob)) {
      stream.forEach(paths::add);
    }
    return paths;
  }

  static Path createPrivateDirectory(Path directory) throws IOException {
    return Files.setPosixFilePermissions(
        Files.createDirectories(directory), PosixFilePermissions.fromString("rwx------"));
  }
}
