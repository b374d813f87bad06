package io.gridcast.upgrade;

import io.gridcast.base.Digest;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.provisioning.config.HostSpec;
import io.gridcast.provisioning.files.FileTrees;
import io.gridcast.storage.DamagedStateException;
import io.gridcast.storage.StateStore;
import io.gridcast.storage.file.NodeFile;
import io.gridcast.wormhole.Image;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.core.InitialGroup;
import io.gridcast.wormhole.log.Genesis;
import io.gridcast.wormhole.process.Wormhole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Converts one stopped host. Each host computes the same state from the same logs, so the hosts
 * need no connection. Every step can be repeated after a crash.
 */
final class HostUpgrade {
  private final HostBundle bundle;

  /** The state directories by slot, this host's first. */
  private final Map<Integer, Path> directories = new LinkedHashMap<>();

  private final Consumer<String> progress;

  HostUpgrade(HostBundle bundle, List<Path> stateDirectories, Consumer<String> progress)
      throws IOException {
    this.bundle = bundle;
    this.progress = line -> progress.accept(bundle.host().name() + ": " + line);
    Path localDirectory = FileTrees.createPrivateDirectory(bundle.getStateDirectory()).toRealPath();
    directories.put(bundle.getSlot(), localDirectory);
    for (Path directory : stateDirectories) {
      if (!Files.isDirectory(directory.resolve("wormhole"))
          && !FileTrees.listDirectory(directory).isEmpty()) {
        throw new ConfigurationException(
            "directory="
                + directory
                + " is not a host's state directory: it has no subdirectory wormhole");
      }
      Path copy = directory.toRealPath();
      if (!directories.containsValue(copy)) {
        HostSpec host = findHost(bundle, directory);
        Path earlier = directories.putIfAbsent(bundle.inventory().getSlot(host), copy);
        if (earlier != null && !earlier.equals(localDirectory)) {
          throw new ConfigurationException(
              "directory=%s and directory=%s are both copies of host=%s; name only the latest"
                  .formatted(earlier, directory, host.name()));
        }
      }
    }
    checkDistinctLogs(directories.values());
  }

  /** A copied link resolves on this host, so one cell log would count as those of several hosts. */
  private static void checkDistinctLogs(Collection<Path> stateDirectories) throws IOException {
    Map<Path, Path> logsByRealPath = new HashMap<>();
    for (Path directory : stateDirectories) {
      Path log = directory.resolve("wormhole");
      Path otherLog = Files.exists(log) ? logsByRealPath.put(log.toRealPath(), log) : null;
      if (otherLog != null) {
        throw new ConfigurationException(
            ("directory=%s and directory=%s are the same cell log; in each copy, replace the symbolic link"
                    + " with the files of that host's state/wormhole/")
                .formatted(otherLog, log));
      }
    }
  }

  /** The files of release 0.1.0 name no host, so only the path tells the copies apart. */
  private static HostSpec findHost(HostBundle bundle, Path directory) {
    Path path = directory.toAbsolutePath().normalize();
    for (int index = path.getNameCount() - 1; index >= 0; index--) {
      for (HostSpec host : bundle.inventory().getCellHosts(bundle.host().cell())) {
        if (path.getName(index).toString().equals(host.name())) {
          return host;
        }
      }
    }
    throw new ConfigurationException(
        "directory=" + directory + " names no host of this cell; give each copy its host's name");
  }

  /**
   * Returns the release whose data the host holds, or nothing if it needs no upgrade. The live cell
   * log decides, since the release may have served again after an interrupted upgrade.
   */
  Optional<Release> findRelease() throws IOException {
    Optional<Release> bundleRelease =
        ReleasedImage.findImage(bundle.getImageStore(), bundle.image()).map(ReleasedImage::release);
    Optional<Release> newestRelease = Optional.empty();
    for (Release release : Release.values()) {
      ReleasedHost localHost = listHosts(release).get(0);
      if (localHost.hasLiveLog()) {
        return Optional.of(release);
      } else if (localHost.isArchived() || bundleRelease.equals(Optional.of(release))) {
        newestRelease = Optional.of(release);
      }
    }
    return newestRelease.isPresent() && listHosts(newestRelease.get()).get(0).isSuperseded()
        ? Optional.empty()
        : newestRelease;
  }

  /** The caller holds the host's lock. The release can start until every group is converted. */
  void convertHost(Release release) throws IOException, InterruptedException {
    List<ReleasedHost> hosts = listHosts(release);
    ReleasedHost localHost = hosts.get(0);
    ReleasedImage bundleImage =
        ReleasedImage.openImage(release, bundle.getImageStore(), selectBundleImage(localHost));
    ReleasedLog log;
    try (ReleasedLogReader reader = new ReleasedLogReader(bundleImage, bundle.getCellId())) {
      log = reader.readLatestLog(hosts);
    }
    ReleasedApplications applications = new ReleasedApplications(log, bundleImage, progress);
    List<String> javaOptions =
        ReleasedJavaOptions.readOptions(bundle, release, System.getenv(), progress);
    if (!javaOptions.isEmpty()) {
      progress.accept("applying the last entries with the replicas' options=" + javaOptions);
    }
    localHost.archiveLog(bundleImage.digest());
    List<InitialGroup> groups = new ArrayList<>();
    List<Path> stagedDirectories = new ArrayList<>();
    for (ReleasedLog.Group group : log.groups()) {
      Path directory = localHost.stageReplica(group.id());
      stagedDirectories.add(directory);
      groups.add(
          new InitialGroup(
              group.id(),
              group.view(),
              convertGroup(group, applications.getCode(group.id()), javaOptions, hosts, directory),
              applications.getConvertedVersion(group.id())));
      progress.accept(
          "converted group %d (%d of %d)"
              .formatted(group.id(), groups.size(), log.groups().size()));
    }
    Image image = applications.getConvertedImage();
    String rolloutFailure = applications.describeUnfinishedRollout();
    if (!rolloutFailure.isEmpty()) {
      progress.accept("warning: " + rolloutFailure);
    }
    byte[] state = InitialGroup.encodeCell(log.cellMicros(), groups, image, rolloutFailure);
    localHost.installReplicas(stagedDirectories);
    // The bundle's own files stay valid for the release, in case a backup of its state is restored.
    bundle.getImageStore().recordUpgrade(bundleImage.digest(), image.digest());
    // A cell that has never started has no history to continue.
    Genesis genesis =
        log.cellMicros() == 0 ? null : new Genesis(log.historyId(), log.cellMicros(), state);
    Wormhole.initializeDataDirectory(
        bundle.getWormholeDataDirectory(), bundle.getCellId(), bundle.getSlot(), genesis);
    progress.accept("upgraded to image=" + image.digest() + " state=" + Digest.compute(state));
  }

  /**
   * Returns the image that the bundle named under the release. {@code init} may have changed it.
   */
  private Digest selectBundleImage(ReleasedHost localHost) throws IOException {
    Digest configuredImage = bundle.readConfiguredImage();
    if (isImageOfRelease(configuredImage, localHost.release())) {
      return configuredImage;
    }
    if (localHost.isArchived()) {
      return localHost.readArchivedImage();
    }
    List<Digest> candidates = new ArrayList<>();
    for (Digest image : bundle.listUpgradedImages()) {
      if (isImageOfRelease(image, localHost.release())) {
        candidates.add(image);
      }
    }
    if (candidates.size() == 1) {
      return candidates.get(0);
    }
    if (bundle.getImageStore().findStateVersion(configuredImage).isPresent()) {
      throw new ConfigurationException(
          ("directory=%s has state of release %s, but its host.toml names image=%s of another release;"
                  + " restore the host.toml and the images that release %2$s used")
              .formatted(bundle.directory(), localHost.release(), configuredImage));
    }
    return configuredImage;
  }

  private boolean isImageOfRelease(Digest digest, Release release) throws IOException {
    return ReleasedImage.findImage(bundle.getImageStore(), digest)
        .filter(image -> image.release() == release)
        .isPresent();
  }

  private List<ReleasedHost> listHosts(Release release) {
    return directories.entrySet().stream()
        .map(entry -> new ReleasedHost(release, entry.getValue(), entry.getKey()))
        .toList();
  }

  /** Writes the group's state into {@code directory}, and returns its checkpoint. */
  private Checkpoint convertGroup(
      ReleasedLog.Group group,
      ReleasedApplications.GroupCode code,
      List<String> javaOptions,
      List<ReleasedHost> hosts,
      Path directory)
      throws IOException, InterruptedException {
    Map<Digest, byte[]> batches = ReleasedBatches.readBatches(group, hosts);
    List<Path> stateFiles = new ArrayList<>();
    for (ReleasedHost host : hosts) {
      stateFiles.addAll(host.listReplicaFiles(group.id(), NodeFile.FILE_NAME));
    }
    try (OfflineState state = new OfflineState(directory, stateFiles)) {
      StateStore store = state.restoreRoot(group.checkpoint().root());
      Replay.applyEntries(
          bundle.inventory().isolation(),
          javaOptions,
          code,
          group,
          batches,
          store,
          state::flushWrites);
      StateMigration.migrateState(store, state::flushWrites);
      return new Checkpoint(
          group.checkpoint().index() + group.entries().size(), state.flushWrites());
    } catch (DamagedStateException e) {
      throw new ConfigurationException(
          "%s; add another host's %s of group=%d to its copy"
              .formatted(e.getMessage(), NodeFile.FILE_NAME, group.id()));
    }
  }
}
