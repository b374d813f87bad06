package io.gridcast.provisioning.bundle;

import io.gridcast.provisioning.config.HostSpec;
import io.gridcast.provisioning.config.Inventory;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Where the administrator's directory keeps the bundles of hosts and of separate wormholes. */
final class BundleDirectories {
  static final String WORMHOLES_NAME = "wormholes";

  private BundleDirectories() {}

  static Path getHostDirectory(Path deployment, String name) {
    return deployment.resolve("hosts").resolve(name);
  }

  static Path getWormholeDirectory(Path deployment, String name) {
    return deployment.resolve(WORMHOLES_NAME).resolve(name);
  }

  /** Returns the bundle that has the keys of the host's wormhole. */
  static Path getKeyDirectory(Path deployment, HostSpec host) {
    return host.hasSeparateWormhole()
        ? getWormholeDirectory(deployment, host.name())
        : getHostDirectory(deployment, host.name());
  }

  /** Returns one directory for each machine of {@code cell}. */
  static List<Path> listDirectories(Path deployment, Inventory inventory, int cell) {
    return inventory.getCellHosts(cell).stream()
        .flatMap(
            host ->
                Stream.of(
                    getHostDirectory(deployment, host.name()), getKeyDirectory(deployment, host)))
        .distinct()
        .toList();
  }
}
