package io.gridcast.upgrade;

import static java.util.Objects.requireNonNull;

import io.gridcast.base.Digest;
import io.gridcast.protocol.GroupLimits;
import io.gridcast.protocol.Placement;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.replica.delivery.ShardLogState;
import io.gridcast.storage.FileSystemDisk;
import io.gridcast.storage.LsmOptions;
import io.gridcast.storage.lsm.ShardManifest;
import io.gridcast.upgrade.GroupUpgrade.MigratedRows;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Writes a checkpoint of each of a host's shards into its staging directory. */
record ShardConverter(HostBundle bundle, List<ReleasedHost> hosts, UpgradeOptions options) {
  /** Space for the cell log and the manifests. */
  private static final long RESERVED_BYTES = 32 << 20;

  /**
   * Returns each shard's root. A failure deletes all that was staged, so that the release has its
   * disk space if it is started again.
   */
  Map<Integer, Digest> convertShards(
      ReleasedLog log, ReleasedApplications applications, ReleasedJvm jvm)
      throws IOException, InterruptedException {
    Map<Integer, GroupUpgrade> upgrades = new TreeMap<>();
    try {
      for (ReleasedLog.Group group : log.groups()) {
        Replay replay =
            new Replay(
                bundle.inventory().isolation(), jvm, applications.getCode(group.id()), group.id());
        upgrades.put(group.id(), new GroupUpgrade(group, replay, hosts));
      }
      ShardStart start = ShardStart.computeStart(log);
      // The refusals of this phase come before any state is copied.
      Map<Integer, MigratedRows> rows =
          GroupTasks.runTasks(
              upgrades.keySet(),
              "replayed group",
              options.progress(),
              group ->
                  requireNonNull(upgrades.get(group))
                      .migrateRows(start.createOrigin(log.getGroup(group)), options));
      return writeShards(upgrades, rows);
    } catch (IOException | RuntimeException e) {
      hosts.get(0).deleteStagedReplicas();
      throw e;
    } finally {
      for (GroupUpgrade upgrade : upgrades.values()) {
        upgrade.close();
      }
    }
  }

  /** Rows of 1 KiB leave a quarter of each block of a table unused, which is the worst case. */
  static void checkFreeSpace(Path directory, long stateBytes) throws IOException {
    long requiredBytes = stateBytes + stateBytes / 3 + RESERVED_BYTES;
    long freeBytes = Files.getFileStore(directory).getUsableSpace();
    if (freeBytes < requiredBytes) {
      throw new ConfigurationException(
          ("the disk of directory=%s has freeBytes=%d, below requiredBytes=%d. The upgrade writes a"
                  + " second copy of every group's state. No data has been changed; free some space, and run it again")
              .formatted(directory, freeBytes, requiredBytes));
    }
  }

  /**
   * A shard has one set of limits until 4 hosts have declared theirs. Lower ones than a group had
   * would drop its retained events.
   */
  static GroupLimits mergeLimits(GroupLimits first, GroupLimits second) {
    return new GroupLimits(
        Math.max(first.stateMib(), second.stateMib()),
        Math.max(first.streamMib(), second.streamMib()),
        Math.max(first.retentionSeconds(), second.retentionSeconds()));
  }

  private Map<Integer, Digest> writeShards(
      Map<Integer, GroupUpgrade> upgrades, Map<Integer, MigratedRows> rows)
      throws IOException, InterruptedException {
    checkFreeSpace(
        bundle.getReplicasDirectory(),
        rows.values().stream().mapToLong(MigratedRows::treeBytes).sum());
    Map<Integer, Path> groupDirectories = new TreeMap<>();
    Map<Integer, Path> shardDirectories = new TreeMap<>();
    for (Placement.Shard shard : bundle.getShards()) {
      Path directory = hosts.get(0).stageReplica(shard);
      shardDirectories.put(shard.id(), directory);
      shard.groups().forEach(group -> groupDirectories.put(group, directory));
    }
    Map<Integer, Digest> groupRoots =
        GroupTasks.runTasks(
            upgrades.keySet(),
            "converted group",
            options.progress(),
            group ->
                requireNonNull(upgrades.get(group))
                    .writeFiles(
                        requireNonNull(rows.get(group)),
                        requireNonNull(groupDirectories.get(group))));
    Map<Integer, Digest> shardRoots = new TreeMap<>();
    for (Placement.Shard shard : bundle.getShards()) {
      SortedMap<Integer, Digest> roots = new TreeMap<>(groupRoots);
      roots.keySet().retainAll(shard.groups());
      GroupLimits limits =
          shard.groups().stream()
              .map(group -> requireNonNull(rows.get(group)).limits())
              .reduce(ShardConverter::mergeLimits)
              .orElse(GroupLimits.DEFAULT); // A move has emptied the shard.
      Path directory = requireNonNull(shardDirectories.get(shard.id()));
      shardRoots.put(
          shard.id(),
          new ShardManifest(roots, ShardLogState.encodeInitial(limits))
              .publishFile(FileSystemDisk.openWritable(directory), LsmOptions.DEFAULT));
    }
    return shardRoots;
  }
}
