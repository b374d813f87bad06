package io.gridcast.host;

import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.provisioning.files.FileTrees;
import io.gridcast.provisioning.files.InheritedOwnership;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.config.WormholeKeys;
import io.gridcast.wormhole.tools.AdminClient;
import io.gridcast.wormhole.tools.ConfigWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Keeps the key file that the wormhole reads. It follows the bundle's, which an operator can
 * replace at any time, and adds the previous control key until every host of the cell has the new
 * one. It never returns to an earlier control key, which may have been replaced after a theft.
 */
final class ActiveKeys {
  static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  private static final String DIRECTORY_NAME = "active-keys";

  private final HostBundle bundle;
  private final Consumer<String> log;
  private WormholeKeys active;
  private boolean isLoaded;
  private boolean isBundleObsolete;
  private int rotatedHostMask;
  private String lastProgress = "";

  /** Takes {@code configured} from {@link #selectStartKeys}. */
  ActiveKeys(HostBundle bundle, WormholeKeys configured, Consumer<String> log) throws IOException {
    this.bundle = bundle;
    this.log = log;
    active = Files.exists(getFile(bundle)) ? WormholeKeys.read(getFile(bundle)) : configured;
    adoptKeys(configured);
    isLoaded = true; // The wormhole reads the file at its start.
  }

  /**
   * Returns the keys that the placement names, since clients would reject the views of any other.
   * Between the two copies of a rotation, those are still the active ones.
   */
  static WormholeKeys selectStartKeys(HostBundle bundle) throws IOException {
    Path releasedFile = bundle.directory().resolve(getFile(bundle).getFileName());
    if (Files.exists(releasedFile) && Files.notExists(getFile(bundle))) { // Up to release 0.4.0.
      createDirectory(bundle);
      Files.move(releasedFile, getFile(bundle), StandardCopyOption.ATOMIC_MOVE);
    }
    WormholeKeys keys = WormholeKeys.read(bundle.getKeyFile());
    if (!bundle.getCurrentWormholeKeys().contains(keys.getKey()) && Files.exists(getFile(bundle))) {
      WormholeKeys active = WormholeKeys.read(getFile(bundle));
      keys = bundle.getCurrentWormholeKeys().contains(active.getKey()) ? active : keys;
    }
    bundle.checkKeys(keys);
    return keys;
  }

  /** Throws if the bundle of a host without its wormhole has that wormhole's keys. */
  static void checkAbsent(HostBundle bundle) {
    for (Path path : List.of(bundle.getKeyFile(), bundle.directory().resolve(DIRECTORY_NAME))) {
      if (Files.exists(path)) {
        throw new ConfigurationException(
            "host=%s has a wormhole_address, so path=%s belongs only on that machine; delete it here"
                .formatted(bundle.host().name(), path));
      }
    }
  }

  /**
   * Its name has the cell's id, so that a new deployment inherits no key. The wormhole sees its
   * directory.
   */
  static Path getFile(HostBundle bundle) {
    return bundle
        .directory()
        .resolve(DIRECTORY_NAME)
        .resolve("active-" + bundle.getCellId() + ".key");
  }

  private static void createDirectory(HostBundle bundle) throws IOException {
    Path directory = bundle.directory().resolve(DIRECTORY_NAME);
    if (!Files.isDirectory(directory)) {
      InheritedOwnership.createDirectories(directory);
      FileTrees.syncPath(bundle.directory());
    }
  }

  void updateKeys(AdminClient wormhole) throws IOException {
    try {
      followBundle();
    } catch (IOException | IllegalArgumentException e) {
      // The operator may be half way through copying the files.
      reportProgress("keeps its keys, since " + e.getMessage());
    }
    if (isLoaded && active.controlKeys().size() == 1) {
      return;
    }

    int reportedMask;
    try {
      reportedMask = wormhole.reloadKeys();
    } catch (IOException e) {
      return; // The wormhole is down, and the next poll tries again.
    }
    if (!isLoaded) {
      isLoaded = true; // The mask describes the keys before this call.
      reportProgress(
          "signs with public_key="
              + active.publicKey()
              + (active.controlKeys().size() == 1
                  ? ", and accepts only its newest control key"
                  : ""));
      return;
    }
    rotatedHostMask |= reportedMask;
    List<String> waitingHosts =
        IntStream.range(0, Thresholds.SLOT_COUNT)
            .filter(slot -> (rotatedHostMask & (1 << slot)) == 0)
            .mapToObj(
                slot -> bundle.inventory().getCellHosts(bundle.host().cell()).get(slot).name())
            .toList();
    if (waitingHosts.isEmpty()) {
      writeKeys(List.of(active.controlKeys().get(0)), active.controlKeyVersion(), active);
    } else {
      reportProgress(
          "accepts the previous control key until hosts=" + waitingHosts + " have the new one");
    }
  }

  private void followBundle() throws IOException {
    WormholeKeys configured = WormholeKeys.read(bundle.getKeyFile());
    reportObsoleteControlKey(configured);
    if (!configured.publicKey().equals(active.publicKey()) || hasNewerControlKey(configured)) {
      // Clients accept only the signing key that the cell's placement names, and the host may yet
      // discard the bundle's copy.
      HostBundle current = HostBundle.open(bundle.directory());
      current
          .findStoredPlacement()
          .map(current::withPlacement)
          .orElse(current)
          .checkKeys(configured);
      adoptKeys(configured);
    } else if (Files.notExists(getFile(bundle))) {
      writeKeys(active.controlKeys(), active.controlKeyVersion(), active);
    }
  }

  private void adoptKeys(WormholeKeys configured) throws IOException {
    List<byte[]> keys = active.controlKeys();
    if (hasNewerControlKey(configured)) {
      // If this host's last rotation is unfinished, another host may have only its new key, or only
      // the oldest one. A datagram has room for 3 tags.
      byte[] newKey = configured.controlKeys().get(0);
      keys =
          keys.size() == 1
              ? List.of(newKey, keys.get(0))
              : List.of(newKey, keys.get(0), keys.get(keys.size() - 1));
    }
    writeKeys(
        keys, Math.max(active.controlKeyVersion(), configured.controlKeyVersion()), configured);
  }

  private boolean hasNewerControlKey(WormholeKeys configured) {
    return configured.controlKeyVersion() > active.controlKeyVersion();
  }

  private void reportObsoleteControlKey(WormholeKeys configured) {
    boolean isObsolete =
        !hasNewerControlKey(configured)
            && !Arrays.equals(configured.controlKeys().get(0), active.controlKeys().get(0));
    if (isObsolete && !isBundleObsolete) {
      log.accept(
          "%s ignores the control key in file=%s, since control_version=%s is not above its own %s"
              .formatted(
                  bundle.host().name(),
                  bundle.getKeyFile(),
                  configured.controlKeyVersion(),
                  active.controlKeyVersion()));
    }
    isBundleObsolete = isObsolete;
  }

  private void writeKeys(List<byte[]> controlKeys, long version, WormholeKeys signer)
      throws IOException {
    WormholeKeys keys =
        new WormholeKeys(controlKeys, version, signer.privateKey(), signer.publicKey());
    createDirectory(bundle);
    InheritedOwnership.writeFile(getFile(bundle), ConfigWriter.formatKeys(keys));
    active = keys;
    isLoaded = false;
    rotatedHostMask = 0;
  }

  private void reportProgress(String progress) {
    if (!progress.equals(lastProgress)) {
      lastProgress = progress;
      log.accept(bundle.host().name() + " " + progress);
    }
  }
}
