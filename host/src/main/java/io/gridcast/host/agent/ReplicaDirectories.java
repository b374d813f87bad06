package io.gridcast.host.agent;

import io.gridcast.provisioning.files.FileTrees;
import io.gridcast.wormhole.api.CellId;
import io.gridcast.wormhole.api.DataFile;
import io.gridcast.wormhole.config.ReplicaEndpoint;
import io.gridcast.wormhole.process.CellMarker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/** Creates replicas' directories, and passes those that are discarded to the eraser. */
final class ReplicaDirectories {
  /** A replica's start and its checkpoints each create several files. */
  private static final int MIN_FREE_INODES = 32;

  private final AgentConfig config;
  private final Executor eraser;

  /**
   * Runs a task after a delay. A full disk can postpone the next start, so a failed check repeats.
   */
  private final Executor inodeChecker;

  private final Path trashDirectory;

  /** The next erasure's container. It exists beforehand, since a full disk refuses a mkdir. */
  private final Path spareDirectory;

  private final AtomicInteger waitingTreeCount = new AtomicInteger();
  private final Queue<Path> failedErasures = new ConcurrentLinkedQueue<>();

  private final Object inodeCheckLock = new Object();

  /** Whether the disk has refused one of {@link #MIN_FREE_INODES} new files. */
  private volatile boolean lacksInodes;

  private boolean isInodeCheckScheduled;

  ReplicaDirectories(AgentConfig config, Executor eraser, Executor inodeChecker)
      throws IOException {
    this.config = config;
    this.eraser = eraser;
    this.inodeChecker = inodeChecker;

    trashDirectory = config.replicasDirectory().resolve("trash");
    spareDirectory = config.replicasDirectory().resolve("spare");
    for (Path path : FileTrees.listDirectory(FileTrees.createPrivateDirectory(trashDirectory))) {
      startErasure(path);
    }
    tryCreateSpareDirectory();
  }

  CellId claimForCell() throws IOException {
    return CellMarker.claimDirectory(config.replicasDirectory(), config.cellId());
  }

  /** Creates the endpoint's directory unless it exists. This makes an earlier erasure durable. */
  void createDirectory(ReplicaEndpoint endpoint) throws IOException {
    FileTrees.createPrivateDirectory(config.replicasDirectory());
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

  /** The JDK cannot count inodes, and a report must not wait for a write to the disk. */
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
          inodeChecker.execute(() -> checkFreeInodes(true));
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
    Path container =
        FileTrees.createPrivateDirectory(trashDirectory).resolve("erased-" + UUID.randomUUID());
    Files.move(
        FileTrees.createPrivateDirectory(spareDirectory),
        container,
        StandardCopyOption.ATOMIC_MOVE);
    Files.move(root, container.resolve("data"), StandardCopyOption.ATOMIC_MOVE);
    for (int count = failedErasures.size(); count > 0; count--) {
      startErasure(failedErasures.remove());
    }
    startErasure(container);
    tryCreateSpareDirectory();
  }

  private synchronized void tryCreateSpareDirectory() {
    try {
      FileTrees.createPrivateDirectory(spareDirectory);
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
}
