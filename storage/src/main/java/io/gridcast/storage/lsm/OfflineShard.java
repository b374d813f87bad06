package io.gridcast.storage.lsm;

import io.gridcast.base.Digest;
import io.gridcast.storage.Disk;
import io.gridcast.storage.LsmOptions;
import io.gridcast.storage.blockfile.FileCatalog;
import io.gridcast.storage.blockfile.PackDirectory;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;

/** A shard's checkpoint in a directory that no replica uses, on the calling thread. */
public final class OfflineShard implements AutoCloseable {
  private final ShardManifest manifest;
  private final Map<Integer, OfflineCheckpoint> groups = new TreeMap<>();
  private final Function<Integer, OfflineCheckpoint> groupImporter;

  private OfflineShard(
      ShardManifest manifest, Disk target, List<Disk> sources, LsmOptions options) {
    this.manifest = manifest;
    groupImporter =
        group ->
            OfflineCheckpoint.importCheckpoint(
                target, group, manifest.getGroupRoot(group), sources, options);
  }

  /** Does for every group of {@code root} what {@link OfflineCheckpoint#importCheckpoint} does. */
  public static OfflineShard importCheckpoint(
      Disk target, Digest root, List<Disk> sources, LsmOptions options) {
    ShardManifest manifest;
    try (FileCatalog catalog = FileCatalog.createShardCatalog(new PackDirectory(target, options))) {
      OfflineCheckpoint.importFile(catalog, root, sources);
      manifest = Objects.requireNonNull(ShardManifest.findManifest(catalog, root));
    }
    OfflineShard shard = new OfflineShard(manifest, target, sources, options);
    try {
      manifest.groupRoots().keySet().forEach(shard::getGroupCheckpoint);
      return shard;
    } catch (RuntimeException e) {
      shard.close();
      throw e;
    }
  }

  public ShardManifest getManifest() {
    return manifest;
  }

  /** Returns the rows of {@code group}, which can be read until this checkpoint is closed. */
  public Snapshot openState(int group) {
    return getGroupCheckpoint(group).openState();
  }

  @Override
  public void close() {
    groups.values().forEach(OfflineCheckpoint::close);
  }

  private OfflineCheckpoint getGroupCheckpoint(int group) {
    return groups.computeIfAbsent(group, groupImporter);
  }
}
