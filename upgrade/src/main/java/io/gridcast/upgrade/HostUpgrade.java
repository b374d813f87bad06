package io.gridcast.upgrade;

import io.gridcast.deployment.bundle.HostBundle;
import io.gridcast.deployment.config.ConfigurationException;
import io.gridcast.deployment.config.HostSpec;
import io.gridcast.deployment.files.FileTrees;
import io.gridcast.replica.storage.DamagedStateException;
import io.gridcast.replica.storage.StateStore;
import io.gridcast.replica.storage.file.NodeFile;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.api.Digest;
import io.gridcast.wormhole.api.HistoryId;
import io.gridcast.wormhole.core.InitialGroup;
import io.gridcast.wormhole.log.Genesis;
import io.gridcast.wormhole.process.Wormhole;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Converts one stopped host. Each host computes the same state from the same logs, so the hosts
 * need no connection. Every step can be repeated after a crash.
 */
final class HostUpgrade {
  private final HostBundle bundle;
  private final ReleasedHost localHost;
  private final List<ReleasedHost> hosts;
  private final Consumer<String> progress;

  HostUpgrade(HostBundle bundle, List<Path> stateDirectories, Consumer<String> progress)
      throws IOException {
    this.bundle = bundle;
    this.progress = line -> progress.accept(bundle.host().name() + ": " + line);
    localHost =
        new ReleasedHost(FileTrees.createPrivateDirectory(bundle.getStateDirectory()).toRealPath());
    Map<String, ReleasedHost> hostsByName =
        new LinkedHashMap<>(Map.of(bundle.host().name(), localHost));
    for (Path directory : stateDirectories) {
      if (!Files.isDirectory(directory.resolve("wormhole"))
          && !FileTrees.listDirectory(directory).isEmpty()) {
        throw new ConfigurationException(
            "directory="
                + directory
                + " is not a host's state directory: it has no subdirectory wormhole");
      }
      ReleasedHost copy = new ReleasedHost(directory.toRealPath());
      if (!hostsByName.containsValue(copy)) {
        String name = findHostName(bundle, directory);
        ReleasedHost earlier = hostsByName.putIfAbsent(name, copy);
        if (earlier != null && !earlier.equals(localHost)) {
          throw new ConfigurationException(
              "directory=%s and directory=%s are both copies of host=%s; name only the latest"
                  .formatted(earlier.stateDirectory(), directory, name));
        }
      }
    }
    hosts = List.copyOf(hostsByName.values());
  }

  /**
   * The release's files name no host, and can be equal on all, so only the path tells them apart.
   */
  private static String findHostName(HostBundle bundle, Path directory) {
    Path path = directory.toAbsolutePath().normalize();
    for (int index = path.getNameCount() - 1; index >= 0; index--) {
      for (HostSpec host : bundle.inventory().getCellHosts(bundle.host().cell())) {
        if (path.getName(index).toString().equals(host.name())) {
          return host.name();
        }
      }
    }
    throw new ConfigurationException(
        "directory=" + directory + " names no host of this cell; give each copy its host's name");
  }

  boolean isComplete() throws IOException {
    return localHost.isArchived() ? localHost.hasNewerLog() : !Upgrade.hasReleasedImage(bundle);
  }

  /** The caller holds the host's lock. */
  void convertHost() throws IOException, InterruptedException {
    Digest bundleImage = localHost.isArchived() ? localHost.readArchivedImage() : bundle.image();
    ReleasedLog log = readLatestLog(bundleImage);
    Path image = verifyImage(selectImage(log, bundleImage));
    // First, so that the release can still start if its application is refused.
    Digest newImage = bundle.getImageStore().buildImage(Upgrade.findApplicationJar(image));
    localHost.archiveLog(bundleImage);
    List<InitialGroup> groups = new ArrayList<>();
    for (ReleasedLog.Group group : log.groups()) {
      groups.add(convertGroup(group, image));
      progress.accept(
          "converted group %d (%d of %d)"
              .formatted(group.id(), groups.size(), log.groups().size()));
    }
    bundle.replaceImage(newImage);
    byte[] state = InitialGroup.encodeCell(log.cellMicros(), groups);
    localHost.deleteLog();
    Wormhole.initializeDataDirectory(
        bundle.getWormholeDataDirectory(),
        bundle.getCellId(),
        bundle.getSlot(),
        new Genesis(HistoryId.UPGRADED, log.cellMicros(), state));
    progress.accept("upgraded to state=" + Digest.compute(state));
  }

  private ReleasedLog readLatestLog(Digest image) throws IOException {
    URL[] jars = {verifyImage(image).resolve(Upgrade.RELEASED_WORMHOLE_JAR).toUri().toURL()};
    List<ReleasedLog> logs = new ArrayList<>();
    try (URLClassLoader release = new URLClassLoader(jars, ClassLoader.getPlatformClassLoader())) {
      for (ReleasedHost host : hosts) {
        ReleasedLog.readLog(release, host.getLogDirectory()).ifPresent(logs::add);
      }
    }
    return ReleasedLog.selectLatest(logs, hosts.size());
  }

  /** During a rollout, the image that most members ran gave the answers that clients accepted. */
  private static Digest selectImage(ReleasedLog log, Digest bundleImage) {
    List<Digest> images =
        log.groups().stream().flatMap(group -> group.memberImages().stream()).toList();
    return images.stream()
        .distinct()
        .max(Comparator.comparingInt(image -> Collections.frequency(images, image)))
        .filter(image -> !image.equals(Digest.ZERO))
        .orElse(bundleImage);
  }

  private Path verifyImage(Digest image) throws IOException {
    bundle.getImageStore().verifyImage(image);
    return bundle.getImageStore().getImageDirectory(image);
  }

  private InitialGroup convertGroup(ReleasedLog.Group group, Path image)
      throws IOException, InterruptedException {
    Map<Digest, byte[]> batches = ReleasedBatches.readBatches(group, hosts);
    Path directory = localHost.archiveReplica(group.id());
    List<Path> stateFiles = new ArrayList<>();
    for (ReleasedHost host : hosts) {
      stateFiles.addAll(host.listReplicaFiles(group.id(), NodeFile.FILE_NAME));
    }
    try (OfflineState state = new OfflineState(directory, stateFiles)) {
      StateStore store = state.restoreRoot(group.checkpoint().root());
      Replay.applyEntries(
          bundle.inventory().isolation(), image, group, batches, store, state::flushIfLarge);
      StateMigration.migrateState(store, state::flushWrites);
      return new InitialGroup(
          group.id(),
          group.view(),
          new Checkpoint(group.checkpoint().index() + group.entries().size(), state.flushWrites()));
    } catch (DamagedStateException e) {
      throw new ConfigurationException(
          "%s; add another host's replicas/group-%d/%s to its copy"
              .formatted(e.getMessage(), group.id(), NodeFile.FILE_NAME));
    }
  }
}
