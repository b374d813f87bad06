package io.gridcast.upgrade;

import io.gridcast.base.Digest;
import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.storage.DamagedStateException;
import io.gridcast.storage.file.NodeFile;
import io.gridcast.wormhole.api.Checkpoint;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/** Converts one group on the first of {@code hosts}. */
record GroupUpgrade(
    ReleasedLog.Group group, Replay replay, List<ReleasedHost> hosts, UpgradeOptions options) {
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

  /** Writes the group's state into {@code directory}, and returns its checkpoint. */
  Checkpoint convertGroup(Path directory) throws IOException, InterruptedException {
    try (ReleasedNodes nodes =
        new ReleasedNodes(
            ReleasedHost.listStateFiles(hosts, group.id()), hosts.get(0).prepareScratchPath())) {
      Digest root = new CheckedReplay(group, replay, hosts).computeRoot(nodes);
      boolean convertsGrid = checkGridConversion(new ReleasedState(nodes, root));
      try (OfflineState state = new OfflineState(directory, nodes)) {
        StateMigration.migrateState(
            state.restoreRoot(root, group.tail().start().root()), convertsGrid, state::flushWrites);
        return new Checkpoint(group.tail().getLastIndex(), state.flushWrites());
      }
    } catch (DamagedStateException e) {
      throw new ConfigurationException(
          "%s; add another host's %s of group=%d to its copy"
              .formatted(e.getMessage(), NodeFile.FILE_NAME, group.id()));
    }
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
