package io.gridcast.upgrade;

import io.gridcast.base.Digest;
import io.gridcast.protocol.Placement;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.storage.DamagedStateException;
import io.gridcast.storage.Disk;
import io.gridcast.storage.FileSystemDisk;
import io.gridcast.storage.LsmOptions;
import io.gridcast.storage.lsm.OfflineShard;
import io.gridcast.storage.lsm.ShardManifest;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.core.InitialShard;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Brings each shard of release 0.4.0 to a checkpoint at its last entry. The groups' rows and files
 * stay as they are, so no state is copied.
 *
 * @param hosts this host first
 */
record ShardUpgrade(
    HostBundle bundle,
    List<ReleasedHost> hosts,
    ReleasedLog log,
    ReleasedApplications applications) {
  /** Stages each shard's directory. A failure deletes all that was staged. */
  List<InitialShard> convertShards(Consumer<String> progress)
      throws IOException, InterruptedException {
    List<Integer> ids = log.groups().stream().map(ReleasedLog.Group::id).toList();
    try {
      return List.copyOf(
          GroupTasks.runTasks(ids, "converted shard", progress, this::convertShard).values());
    } catch (IOException | RuntimeException e) {
      hosts.get(0).deleteStagedReplicas();
      throw e;
    }
  }

  private InitialShard convertShard(int id) throws IOException, InterruptedException {
    ReleasedLog.Group shard = log.getGroup(id);
    Placement.Shard layout = bundle.getPlacement().getShard(id);
    Path directory = hosts.get(0).stageShard(layout);
    long lastIndex = shard.tail().getLastIndex();
    Digest version = applications.getConvertedVersion(id);
    Digest root = Digest.ZERO;
    if (lastIndex > 0) {
      List<Path> sources = listSourceDirectories(id);
      importCheckpoint(shard, directory, sources);
      ReleasedApplications.GroupCode code = applications.getCode(id);
      ShardReplay.Result result;
      try (ShardReplay replay = new ShardReplay(bundle, code.image(), shard, indexBatches(shard))) {
        result = replay.applyEntries(log, code.firstVersion(), directory, sources);
      }
      byte[] metadata =
          ShardMetadata.convertMetadata(
              result.manifest().metadata(),
              result.lastMicros(),
              shard,
              code.lastVersion(),
              version);
      root =
          new ShardManifest(result.manifest().groupRoots(), metadata)
              .publishFile(FileSystemDisk.openWritable(directory), LsmOptions.DEFAULT);
    }
    return new InitialShard(
        id,
        shard.view(),
        new Checkpoint(lastIndex, root),
        version,
        shard.forks(),
        log.epochMicros(),
        shard.truncatedAtMicros());
  }

  private List<Path> listSourceDirectories(int id) throws IOException {
    List<Path> directories = new ArrayList<>();
    for (ReleasedHost host : hosts) {
      host.listReplicaFiles(id, "state-").stream()
          .map(Path::getParent)
          .distinct()
          .forEach(directories::add);
    }
    return directories;
  }

  /** This host's replica may have been behind, damaged or hostile. */
  private static void importCheckpoint(
      ReleasedLog.Group shard, Path directory, List<Path> sources) {
    List<Disk> disks = sources.stream().map(FileSystemDisk::openReadOnly).toList();
    try {
      OfflineShard.importCheckpoint(
              FileSystemDisk.openWritable(directory),
              shard.tail().start().root(),
              disks,
              LsmOptions.DEFAULT)
          .close();
    } catch (DamagedStateException e) {
      throw new ConfigurationException(
          "%s; add another host's files replicas/shard-%d*/state-* to its copy"
              .formatted(e.getMessage(), shard.id()));
    }
  }

  private Map<Digest, List<ReleasedBatches.Location>> indexBatches(ReleasedLog.Group shard)
      throws IOException {
    Map<Digest, List<ReleasedBatches.Location>> index =
        ReleasedBatches.indexBatches(shard.id(), hosts);
    int missingCount = 0;
    for (Digest digest : shard.tail().listBatches()) {
      missingCount += ReleasedBatches.findBatch(index, digest) == null ? 1 : 0;
    }
    if (missingCount > 0) {
      throw new ConfigurationException(
          "shard=%d has committed batchCount=%d that none of the state directories holds; name a copy of every host"
              .formatted(shard.id(), missingCount));
    }
    return index;
  }
}
