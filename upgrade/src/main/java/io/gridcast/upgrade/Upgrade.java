package io.gridcast.upgrade;

import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.provisioning.files.DirectoryLock;
import io.gridcast.provisioning.files.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** Converts a directory of an earlier release while its hosts are stopped. */
public final class Upgrade {
  private Upgrade() {}

  /** Refuses a host with an earlier release's cell log, which a wormhole could take for damage. */
  public static void checkUpgraded(HostBundle bundle) {
    for (Release release : Release.values()) {
      try {
        if (new ReleasedHost(release, bundle.getStateDirectory(), bundle.getSlot()).hasLiveLog()) {
          throw new ConfigurationException(
              "directory=%s holds data of release %s; convert it with `gridcast upgrade`"
                  .formatted(bundle.getStateDirectory(), release));
        }
      } catch (IOException ignored) {
        // The wormhole recovers from an unreadable block, and checks the version of the others.
      }
    }
  }

  /**
   * Converts one host, from its own state directory and copies of the other hosts'.
   *
   * @return false if there was nothing to convert
   */
  public static boolean upgradeHost(
      HostBundle bundle, List<Path> stateDirectories, UpgradeOptions options)
      throws IOException, InterruptedException {
    return upgradeHosts(List.of(bundle), stateDirectories, options);
  }

  /**
   * Converts a development cell, or the bundles in an administrator's directory.
   *
   * @return false if there was nothing to convert
   */
  public static boolean upgradeDeployment(Deployment deployment, UpgradeOptions options)
      throws IOException, InterruptedException {
    boolean hasConverted =
        deployment.isDevelopment()
            ? upgradeDevelopment(deployment, options)
            : upgradeFleet(deployment, options);
    KeptApplicationJar.convertJar(deployment.getDirectory(), options);
    return hasConverted;
  }

  /** Returns converted hosts to their earlier release, unless the running one has started there. */
  public static void undoUpgrade(List<HostBundle> bundles, Consumer<String> progress)
      throws IOException {
    for (HostBundle bundle : bundles) {
      DirectoryLock lock =
          DirectoryLock.acquire(FileTrees.createPrivateDirectory(bundle.getStateDirectory()));
      try (lock) {
        new HostUpgrade(bundle, List.of(), new UpgradeOptions(Map.of(), null, progress))
            .undoUpgrade();
      }
    }
  }

  private static boolean upgradeFleet(Deployment deployment, UpgradeOptions options)
      throws IOException {
    FleetUpgrade upgrade =
        new FleetUpgrade(PlacementUpgrade.writePlacements(deployment, options), options);
    boolean hasConverted =
        upgrade.convertBundles() || deployment.getInventory().placements().isEmpty();
    if (hasConverted && upgrade.hasImageWithoutShards()) {
      upgrade.reportHostRequirements();
    }
    return hasConverted;
  }

  private static boolean upgradeDevelopment(Deployment deployment, UpgradeOptions options)
      throws IOException, InterruptedException {
    List<HostBundle> bundles = deployment.getHostBundles();
    if (hasReleasedHost(bundles, options)) {
      bundles.get(0).checkHooks();
      bundles = PlacementUpgrade.writePlacements(deployment, options).getHostBundles();
    }
    List<Path> stateDirectories = new ArrayList<>();
    for (HostBundle bundle : bundles) {
      stateDirectories.add(bundle.getStateDirectory());
      FileTrees.createPrivateDirectory(bundle.getWormholeDataDirectory());
    }
    // Without a jar of its own, `dev` goes on to roll out the bundled grid application.
    return upgradeHosts(
        bundles,
        stateDirectories,
        Files.exists(KeptApplicationJar.getFile(deployment.getDirectory()))
            ? options
            : options.withGridApplication(BundledGridJar.locatePresentJar()));
  }

  private static boolean hasReleasedHost(List<HostBundle> bundles, UpgradeOptions options)
      throws IOException {
    for (HostBundle bundle : bundles) {
      if (new HostUpgrade(bundle, List.of(), options).findRelease().isPresent()) {
        return true;
      }
    }
    return false;
  }

  private static boolean upgradeHosts(
      List<HostBundle> bundles, List<Path> stateDirectories, UpgradeOptions options)
      throws IOException, InterruptedException {
    boolean hasConverted = false;
    for (HostBundle bundle : bundles) {
      HostUpgrade upgrade = new HostUpgrade(bundle, stateDirectories, options);
      Optional<Release> release = upgrade.findRelease();
      if (release.isPresent()) {
        DirectoryLock lock = DirectoryLock.acquire(bundle.getStateDirectory());
        try (lock) {
          upgrade.convertHost(release.get());
        }
        hasConverted = true;
      }
    }
    return hasConverted;
  }
}
