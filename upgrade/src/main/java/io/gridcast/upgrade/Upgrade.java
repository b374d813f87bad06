package io.gridcast.upgrade;

import io.gridcast.deployment.bundle.Deployment;
import io.gridcast.deployment.bundle.HostBundle;
import io.gridcast.deployment.files.DirectoryLock;
import io.gridcast.deployment.files.FileTrees;
import io.gridcast.wormhole.api.Digest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Converts a directory of release 0.1.0 while its hosts are stopped. */
public final class Upgrade {
  /** Later images hold only the wormhole's interface. */
  static final String RELEASED_WORMHOLE_JAR = "gridcast-wormhole.jar";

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
    List<HostBundle> bundles = deployment.getHostBundles();
    if (deployment.isDevelopment()) {
      List<Path> stateDirectories = new ArrayList<>();
      for (HostBundle bundle : bundles) {
        stateDirectories.add(bundle.getStateDirectory());
        FileTrees.createPrivateDirectory(bundle.getWormholeDataDirectory());
      }
      return upgradeHosts(bundles, stateDirectories, progress);
    }
    if (!hasReleasedImage(bundles.get(bundles.size() - 1))) {
      return false;
    }
    deployment.writeRosters();
    Digest image = deployment.buildImage(null, List.of());
    for (HostBundle bundle : bundles) {
      bundle.replaceImage(image);
    }
    return true;
  }

  static boolean hasReleasedImage(HostBundle bundle) throws IOException {
    return Files.exists(
        bundle.getImageStore().getImageDirectory(bundle.image()).resolve(RELEASED_WORMHOLE_JAR));
  }

  static @Nullable Path findApplicationJar(Path releasedImage) {
    Path jar = releasedImage.resolve("application/application.jar");
    return Files.exists(jar) ? jar : null;
  }

  private static boolean upgradeHosts(
      List<HostBundle> bundles, List<Path> stateDirectories, Consumer<String> progress)
      throws IOException, InterruptedException {
    boolean hasConverted = false;
    for (HostBundle bundle : bundles) {
      HostUpgrade upgrade = new HostUpgrade(bundle, stateDirectories, progress);
      if (!upgrade.isComplete()) {
        DirectoryLock lock = DirectoryLock.acquire(bundle.getStateDirectory());
        try (lock) {
          upgrade.convertHost();
        }
        hasConverted = true;
      }
    }
    return hasConverted;
  }
}
