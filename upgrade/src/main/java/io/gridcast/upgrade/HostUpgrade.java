package io.gridcast.upgrade;

import io.gridcast.base.Digest;
import io.gridcast.host.DiskQuotas;
import io.gridcast.protocol.Placement;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.bundle.ImageStore;
import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.provisioning.config.HostSpec;
import io.gridcast.provisioning.files.FileTrees;
import io.gridcast.wormhole.Image;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.core.InitialShard;
import io.gridcast.wormhole.log.Genesis;
import io.gridcast.wormhole.process.DataDirectories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Converts one stopped host. Each host computes the same state from the same logs, so the hosts
 * need no connection. Every step can be repeated after a crash.
 */
final class HostUpgrade {
  private final HostBundle bundle;

  /** The state directories by slot, this host's first. */
  private final Map<Integer, Path> directories = new LinkedHashMap<>();

  private final Consumer<String> progress;
  private final UpgradeOptions options;

  HostUpgrade(HostBundle bundle, List<Path> stateDirectories, UpgradeOptions options)
      throws IOException {
    this.bundle = bundle;
    progress = line -> options.progress().accept(bundle.host().name() + ": " + line);
    this.options = options.withProgress(progress);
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
    ImageStore store = bundle.getImageStore();
    Optional<Release> bundleRelease =
        ReleasedImage.findImage(store, ReleasedImage.resolveEarlierUpgrade(store, bundle.image()))
            .map(ReleasedImage::release);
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
    List<Placement.Shard> shards = bundle.getPlacement().shards();
    bundle.checkHooks();
    DiskQuotas.checkQuotas(bundle);
    List<ReleasedHost> hosts = listHosts(release);
    ReleasedHost localHost = hosts.get(0);
    ReleasedImage bundleImage =
        ReleasedImage.openImage(release, bundle.getImageStore(), selectBundleImage(localHost));
    ReleasedLog log;
    try (ReleasedLogReader reader = new ReleasedLogReader(bundleImage, bundle.getCellId())) {
      log =
          reader
              .readLatestLog(hosts)
              .withGroups(
                  release.hasShards()
                      ? shards.stream().map(Placement.Shard::id).toList()
                      : bundle.getGroups());
    }
    log.groups().forEach(group -> GroupUpgrade.checkDivergence(group, release, progress));
    ReleasedApplications applications = new ReleasedApplications(log, bundleImage, options);
    List<InitialShard> initialShards =
        release.hasShards()
            ? convertShards(log, applications, bundleImage)
            : convertGroups(log, applications, bundleImage);
    Image image = applications.getConvertedImage();
    String rolloutFailure = applications.describeUnfinishedRollout();
    if (!rolloutFailure.isEmpty()) {
      progress.accept("warning: " + rolloutFailure);
    }
    byte[] state = InitialShard.encodeCell(log.cellMicros(), initialShards, image, rolloutFailure);
    localHost.installReplicas(shards);
    // The bundle's own files stay valid for the release, in case a backup of its state is restored.
    bundleImage.store().recordUpgrade(bundleImage.digest(), image.digest());
    if (ReleasedImage.listEarlierUpgrades(bundleImage.store(), bundle.readConfiguredImage())
        .contains(bundleImage.digest())) {
      bundleImage.store().recordUpgrade(bundle.readConfiguredImage(), image.digest());
    }
    // A cell that has never started has no history to continue.
    Genesis genesis =
        log.cellMicros() == 0 ? null : new Genesis(log.historyId(), log.cellMicros(), state);
    DataDirectories.initializeDataDirectory(
        bundle.getWormholeDataDirectory(), bundle.getCellId(), bundle.getSlot(), genesis);
    progress.accept("upgraded to image=" + image.digest() + " state=" + Digest.compute(state));
  }

  private List<InitialShard> convertShards(
      ReleasedLog log, ReleasedApplications applications, ReleasedImage bundleImage)
      throws IOException, InterruptedException {
    List<ReleasedHost> hosts = listHosts(bundleImage.release());
    hosts.get(0).deleteStagedReplicas();
    hosts.get(0).archiveLog(bundleImage.digest());
    return new ShardUpgrade(bundle, hosts, log, applications).convertShards(progress);
  }

  /** Merges the groups of a release without shards. */
  private List<InitialShard> convertGroups(
      ReleasedLog log, ReleasedApplications applications, ReleasedImage bundleImage)
      throws IOException, InterruptedException {
    Release release = bundleImage.release();
    List<Placement.Shard> shards = bundle.getPlacement().shards();
    List<ReleasedHost> hosts = listHosts(release);
    ReleasedHost localHost = hosts.get(0);
    shards.forEach(applications::checkCommonVersion);
    ReleasedJvm jvm = ReleasedJvm.readJvm(bundle, bundleImage, options.environment());
    progress.accept(
        "applying the last entries of release %s with JDK=%s and options=%s"
            .formatted(release, jvm.javaHome(), jvm.options()));
    if (jvm.options().stream().anyMatch(option -> option.contains("{group}"))) {
      progress.accept(
          "warning: replace {group} with {shard} in the service's " + ReleasedJvm.OPTIONS_VARIABLE);
    }
    localHost.deleteStagedReplicas();
    localHost.archiveLog(bundleImage.digest());
    Map<Integer, Digest> roots =
        new ShardConverter(bundle, hosts, options).convertShards(log, applications, jvm);
    ShardStart start = ShardStart.computeStart(log);
    List<InitialShard> initialShards = new ArrayList<>();
    for (Placement.Shard shard : shards) {
      initialShards.add(
          new InitialShard(
              shard.id(),
              start.lastView(),
              new Checkpoint(start.lastIndex(), Objects.requireNonNull(roots.get(shard.id()))),
              applications.getShardVersion(shard)));
    }
    return initialShards;
  }

  /** The caller holds the host's lock. */
  void undoUpgrade() throws IOException {
    Optional<ReleasedHost> archivedHost =
        Stream.of(Release.values())
            .map(release -> listHosts(release).get(0))
            .filter(ReleasedHost::isArchived)
            .reduce((older, newer) -> newer);
    if (archivedHost.isPresent() && archivedHost.get().canUndoUpgrade()) {
      archivedHost.get().undoUpgrade();
    }
    Release release =
        findRelease()
            .orElseThrow(
                () ->
                    new ConfigurationException(
                        "directory=%s has been started under this release, so its upgrade cannot be undone"
                            .formatted(bundle.directory())));
    progress.accept("holds the data of release " + release);
  }

  /**
   * Returns the image that the bundle named under the release. {@code init} may have changed it.
   */
  private Digest selectBundleImage(ReleasedHost localHost) throws IOException {
    Digest configuredImage = bundle.readConfiguredImage();
    ImageStore store = bundle.getImageStore();
    for (Digest image : ReleasedImage.listEarlierUpgrades(store, configuredImage)) {
      if (ReleasedImage.isOfRelease(localHost.release(), store, image)) {
        return image;
      }
    }
    if (localHost.isArchived()) {
      return localHost.readArchivedImage();
    }
    List<Digest> candidates = new ArrayList<>();
    for (Digest image : bundle.listUpgradedImages()) {
      if (ReleasedImage.isOfRelease(localHost.release(), store, image)) {
        candidates.add(image);
      }
    }
    if (candidates.size() == 1) {
      return candidates.get(0);
    }
    if (store.findStateVersion(configuredImage).isPresent()) {
      throw new ConfigurationException(
          ("directory=%s has state of release %s, but its host.toml names image=%s of another release;"
                  + " restore the host.toml and the images that release %2$s used")
              .formatted(bundle.directory(), localHost.release(), configuredImage));
    }
    return configuredImage;
  }

  private List<ReleasedHost> listHosts(Release release) {
    return directories.entrySet().stream()
        .map(entry -> new ReleasedHost(release, entry.getValue(), entry.getKey()))
        .toList();
  }
}
