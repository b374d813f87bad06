package io.gridcast.upgrade;

import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.files.DirectoryLock;
import io.gridcast.provisioning.files.FileTrees;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Converts a directory of an earlier release while its hosts are stopped. */
public final class Upgrade {
  private Upgrade() {}

  /**
   * Converts one host, from its own state directory and copies of the other hosts'.
   *
   * @return false if there was nothing to convert
   */
  public static boolean upgradeHost(
      HostBundle bundle, List<Path> stateDirectories, Consumer<String> progress)
      throws IOException, InterruptedException {
    return upgradeHosts(List.of(bundle), stateDirectories, progress);
  }

  /**
   * Converts a development cell, or the bundles in an administrator's directory.
   *
   * @return false if there was nothing to convert
   */
  public static boolean upgradeDeployment(Deployment deployment, Consumer<String> progress)
      throws IOException, InterruptedException {
    if (!deployment.isDevelopment()) {
      return new FleetUpgrade(deployment, progress).convertBundles();
    }
    List<HostBundle> bundles = deployment.getHostBundles();
    List<Path> stateDirectories = new ArrayList<>();
    for (HostBundle bundle : bundles) {
      stateDirectories.add(bundle.getStateDirectory());
      FileTrees.createPrivateDirectory(bundle.getWormholeDataDirectory());
    }
    return upgradeHosts(bundles, stateDirectories, progress);
  }

  private static boolean upgradeHosts(
      List<HostBundle> bundles, List<Path> stateDirectories, Consumer<String> progress)
      throws IOException, InterruptedException {
    boolean hasConverted = false;
    for (HostBundle bundle : bundles) {
      HostUpgrade upgrade = new HostUpgrade(bundle, stateDirectories, progress);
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
