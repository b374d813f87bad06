package io.gridcast.upgrade;

import io.gridcast.base.Digest;
import io.gridcast.protocol.GroupLimits;
import io.gridcast.protocol.GroupOrigin;
import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.storage.DamagedStateException;
import io.gridcast.storage.FileSystemDisk;
import io.gridcast.storage.LsmOptions;
import io.gridcast.storage.lsm.BulkLoader;
import io.gridcast.upgrade.tree.StateFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/** Converts one group on the first of its hosts. One thread uses it at a time. */
final class GroupUpgrade implements Closeable {
  private static final int FLUSH_BYTES = 12 << 20;

  /**
   * The group's rows in the current format, in a tree of the earlier release.
   *
   * @param limits those that the group's replicas had agreed on
   */
  record MigratedRows(Digest treeRoot, long treeBytes, GroupLimits limits) {}

  private final ReleasedLog.Group group;
  private final Replay replay;
  private final List<ReleasedHost> hosts;
  private final ReleasedNodes nodes;

  GroupUpgrade(ReleasedLog.Group group, Replay replay, List<ReleasedHost> hosts)
      throws IOException {
    this.group = group;
    this.replay = replay;
    this.hosts = hosts;
    nodes =
        new ReleasedNodes(
            ReleasedHost.listStateFiles(hosts, group.id()),
            hosts.get(0).prepareScratchPath(group.id()));
  }

  /** The replicas of a diverged group gave different answers, of which a replay would pick one. */
  static void checkDivergence(ReleasedLog.Group group, Release release, Consumer<String> progress) {
    String alarm =
        "%s=%d has the alarm diverged: %s"
            .formatted(release.hasShards() ? "shard" : "group", group.id(), group.divergence());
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

  /** Applies the group's last entries, and converts the rows whose format has changed. */
  MigratedRows migrateRows(GroupOrigin origin, UpgradeOptions options)
      throws IOException, InterruptedException {
    try {
      Digest root =
          new CheckedReplay(group, replay, hosts, options.acceptsReplay()).computeRoot(nodes);
      ReleasedState state = new ReleasedState(nodes, root);
      GroupLimits limits = StateMigration.readLimits(state);
      StateMigration.migrateState(
          state,
          origin,
          checkGridConversion(state, options),
          () -> {
            if (state.getMemtableBytes() >= FLUSH_BYTES) {
              state.flushWrites();
            }
          });
      return new MigratedRows(state.flushWrites(), state.getTreeBytes(), limits);
    } catch (DamagedStateException e) {
      throw createMissingNodeRefusal(e);
    }
  }

  /** Writes the group's files into its shard's {@code directory}, and returns the group's root. */
  Digest writeFiles(MigratedRows rows, Path directory) {
    try (BulkLoader loader =
        new BulkLoader(FileSystemDisk.openWritable(directory), group.id(), LsmOptions.DEFAULT)) {
      new ReleasedState(nodes, rows.treeRoot()).visitFlushedRows(loader::addRow);
      return loader.finishLoad();
    } catch (DamagedStateException e) {
      throw createMissingNodeRefusal(e);
    }
  }

  @Override
  public void close() throws IOException {
    nodes.close();
  }

  private ConfigurationException createMissingNodeRefusal(DamagedStateException cause) {
    return new ConfigurationException(
        "%s; add another host's %s of group=%d to its copy"
            .formatted(cause.getMessage(), StateFile.FILE_NAME, group.id()));
  }

  /**
   * Returns whether the group gets the running release's grid application. Only an upgrade converts
   * a gateway's rows, so a group that has some cannot get it by a later rollout.
   */
  private boolean checkGridConversion(ReleasedState state, UpgradeOptions options)
      throws IOException {
    ReleasedImage image = replay.code().image();
    Digest version = replay.code().lastVersion();
    if (!image.containsGridClasses(version)) {
      return false;
    }
    boolean isReplaced = image.isBundledGrid(version) || options.gridApplication() != null;
    if (!isReplaced && StateMigration.hasGatewayRows(state)) {
      throw new ConfigurationException(
          ("group=%d has a gateway's data, which only the upgrade can convert, under a modified grid application."
                  + " Build that with the new gridcast-grid-application.jar, and name the result with --application on every"
                  + " host; if you never modified it, name gridcast-grid-application.jar itself")
              .formatted(replay.group()));
    }
    return isReplaced;
  }
}
