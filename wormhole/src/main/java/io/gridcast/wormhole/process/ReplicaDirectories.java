package io.gridcast.wormhole.process;

import io.gridcast.wormhole.ReplicaLaunch;
import io.gridcast.wormhole.api.DataFile;
import io.gridcast.wormhole.config.WormholeConfig;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/** Moves replicas' directories out of reach, and then to the eraser. */
final class ReplicaDirectories {
  private static final long MIN_FREE_BYTES = 16 << 20;

  private final WormholeConfig config;
  private final Executor eraser;
  private final Path retiredDirectory;
  private final Path trashDirectory;
  private final AtomicInteger waitingTreeCount = new AtomicInteger();

  ReplicaDirectories(WormholeConfig config, Executor eraser) throws IOException {
    this.config = config;
    this.eraser = eraser;
    retiredDirectory = config.replicasDirectory().resolve("previous");
    trashDirectory = config.replicasDirectory().resolve("trash");
    for (Path path : listDirectory(PrivateFiles.createDirectory(trashDirectory), "*")) {
      startErasure(path);
    }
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
                "file="
                    + found
                    + " marks another cell's replicas, not those of cellId="
                    + config.cellId());
  }

  /** Creates the data directory, after a wipe if one is due. Returns the previous directory. */
  Optional<Path> prepareDirectory(ReplicaLaunch launch) throws IOException {
    PrivateFiles.createDirectory(retiredDirectory);
    Path directory = Files.createDirectories(config.getReplicaDirectory(launch.group()));
    if (launch.wipesDirectory()) {
      TreeEraser.grantOwnerAccess(directory);
      Path previous = retiredDirectory.resolve("group-" + launch.group() + "-1");
      if (Files.exists(previous)) {
        discardTree(directory);
      } else {
        erasePreviousDirectory(launch.group());
        Files.move(directory, previous, StandardCopyOption.ATOMIC_MOVE);
      }
      Files.createDirectory(directory);
      DataFile.syncDirectory(retiredDirectory);
    }
    DataFile.syncDirectory(config.replicasDirectory());
    return listPreviousDirectories(launch.group()).stream().findFirst();
  }

  boolean isDiskFull() {
    return config.replicasDirectory().toFile().getUsableSpace() < MIN_FREE_BYTES;
  }

  void erasePreviousDirectory(int group) throws IOException {
    for (Path previous : listPreviousDirectories(group)) {
      discardTree(previous);
    }
  }

  private List<Path> listPreviousDirectories(int group) throws IOException {
    return listDirectory(retiredDirectory, "group-" + group + "-*");
  }

  private void discardTree(Path root) throws IOException {
    Path container =
        Files.createTempDirectory(PrivateFiles.createDirectory(trashDirectory), "erased");
    Files.move(root, container.resolve("data"), StandardCopyOption.ATOMIC_MOVE);
    startErasure(container);
  }

  private void startErasure(Path root) {
    waitingTreeCount.incrementAndGet();
    eraser.execute(
        () -> {
          waitingTreeCount.decrementAndGet();
          TreeEraser.eraseTree(root, waitingTreeCount::get);
        });
  }

  private static List<Path> listDirectory(Path directory, String glob) throws IOException {
    List<Path> paths = new ArrayList<>();
    try (DirectoryStream<Path> stream = Files.newDirectoryStream(directory, glob)) {
      stream.forEach(paths::add);
    }
    return paths;
  }
}
