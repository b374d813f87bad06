package io.gridcast.upgrade;

import io.gridcast.base.Digest;
import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.storage.DamagedStateException;
import io.gridcast.storage.FileSystemDisk;
import io.gridcast.storage.LsmOptions;
import io.gridcast.storage.lsm.BulkLoader;
import io.gridcast.storage.lsm.ShardManifest;
import io.gridcast.upgrade.tree.StateFile;
import io.gridcast.wormhole.api.Checkpoint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Converts one group on the first of {@code hosts}. */
record GroupUpgrade(
    ReleasedLog.Group group, Replay replay, List<ReleasedHost> hosts, UpgradeOptions options) {
  private static final int FLUSH_BYTES = 12 << 20;

  /** Space for the cell log, the image and the scratch file of a small state. */
  private static final long RESERVED_BYTES = 32 << 20;

  /** The replicas of a diverged group gave different answers, of which a replay would pick one. */
  static void checkDivergence(ReleasedLog.Group group, Release release, Consumer<String> progress) {
    String alarm = "group=%d has the alarm diverged: %s".formatted(group.id(), group.divergence());
    if (group.divergence().startsWith("confirmed_results_may_be_lost,")) {
      progress.accept("warning: " + alarm); // It concerns a checkpoint that has been committed.
    } else if (!group.divergence().isEmpty() && !group.divergence().startsWith("undecided,")) {
      throw new ConfigurationException(
          alarm
              + ". Start release "
              + release
              + " again, and repair the group as its runbook says");
    }
  }

  /**
   * Writes the group's state into {@code directory}, and returns its checkpoint. A failure deletes
   * all staged groups, so that the release has its disk space if it is started again.
   */
  Checkpoint convertGroup(Path directory) throws IOException, InterruptedException {
    try {
      return writeCheckpoint(directory);
    } catch (IOException | RuntimeException e) {
      hosts.get(0).deleteStagedReplicas();
      throw e;
    }
  }

  private Checkpoint writeCheckpoint(Path directory) throws IOException, InterruptedException {
    checkFreeSpace(directory, 0);
    try (ReleasedNodes nodes =
        new ReleasedNodes(
            ReleasedHost.listStateFiles(hosts, group.id()), hosts.get(0).prepareScratchPath())) {
      Digest root = new CheckedReplay(group, replay, hosts).computeRoot(nodes);
      ReleasedState state = new ReleasedState(nodes, root);
      boolean convertsGrid = checkGridConversion(state);
      checkFreeSpace(directory, state.getTreeBytes());
      migrateRows(state, convertsGrid);
      checkFreeSpace(directory, state.getTreeBytes()); // The scratch file has grown.
      try (BulkLoader loader =
          new BulkLoader(FileSystemDisk.openWritable(directory), group.id(), LsmOptions.DEFAULT)) {
        state.visitFlushedRows(loader::addRow);
        ShardManifest manifest =
            new ShardManifest(new TreeMap<>(Map.of(group.id(), loader.finishLoad())), new byte[0]);
        return new Checkpoint(
            group.tail().getLastIndex(),
            manifest.publishFile(FileSystemDisk.openWritable(directory), LsmOptions.DEFAULT));
      }
    } catch (DamagedStateException e) {
      throw new ConfigurationException(
          "%s; add another host's %s of group=%d to its copy"
              .formatted(e.getMessage(), StateFile.FILE_NAME, group.id()));
    }
  }

  /** Rows of 1 KiB leave a quarter of each block of a table unused, which is the worst case. */
  static void checkFreeSpace(Path directory, long stateBytes) throws IOException {
    long requiredBytes = stateBytes + stateBytes / 3 + RESERVED_BYTES;
    long freeBytes = Files.getFileStore(directory).getUsableSpace();
    if (freeBytes < requiredBytes) {
      throw new ConfigurationException(
          ("the disk of directory=%s has freeBytes=%d, below requiredBytes=%d for this group. The upgrade writes a"
                  + " second copy of every group's state. No data has been changed; free some space, and run it again")
              .formatted(directory, freeBytes, requiredBytes));
    }
  }

  private static void migrateRows(ReleasedState state, boolean convertsGrid) {
    StateMigration.migrateState(
        state,
        convertsGrid,
        () -> {
          if (state.getMemtableBytes() >= FLUSH_BYTES) {
            state.flushWrites();
          }
        });
    state.flushWrites();
  }

  /**
   * Returns whether the group gets the running release's grid application. Only an upgrade converts
   * a gateway's rows, so a group that has some cannot get it by a later rollout.
   */
  private boolean checkGridConversion(ReleasedState state) throws IOException {
    ReleasedImage image = replay.code().image();
    Digest version = replay.code().lastVersion();
    if (!image.containsGridClasses(version)) {
      return false;
    }
    boolean isReplaced = image.isBundledGrid(version) || options.gridApplication() != null;
    if (!isReplaced && StateMigration.hasGatewayRows(state)) {
      throw new ConfigurationException(
          ("group=%d has a gateway's data, which only the upgrade can convert, under a modified grid application."
                  + " Build that with the new gridcast-grid.jar, and name the result with --application on every"
                  + " host; if you never modified it, name gridcast-grid.jar itself")
              .formatted(replay.group()));
    }
    return isReplaced;
  }
}
