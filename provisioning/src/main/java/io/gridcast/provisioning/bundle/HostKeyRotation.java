package io.gridcast.provisioning.bundle;

import io.gridcast.protocol.Placement;
import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.provisioning.config.HostSpec;
import io.gridcast.provisioning.files.InheritedOwnership;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.config.WormholeKeys;
import io.gridcast.wormhole.tools.ConfigWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Replaces the secrets in the administrator's host bundles. The operator copies them, since whoever
 * has the old keys could read a channel that those protect.
 */
public final class HostKeyRotation {
  private HostKeyRotation() {}

  /**
   * Gives the host a new key for its views, unless it has an unpublished one, and returns the files
   * that it needs.
   */
  public static List<Path> rotateWormholeKey(Deployment deployment, String hostName)
      throws IOException {
    HostBundle host = deployment.getWormholeBundle(deployment.getInventory().getHost(hostName));
    WormholeKeys previous = WormholeKeys.read(host.getKeyFile());
    CellPlacements placements = new CellPlacements(deployment, host.host().cell());
    Placement running = placements.fetchPlacement();
    List<Path> files = List.of(host.getKeyFile(), host.getPlacementFile());
    // Keys that are two versions ahead of the cell's would supersede another directory's rotation.
    List<VerificationKey> runningKeys = placements.listWormholeKeys(running);
    VerificationKey storedKey =
        placements.listWormholeKeys(placements.getPlacement()).get(host.getSlot());
    if (!runningKeys.contains(storedKey) && storedKey.equals(previous.publicKey())) {
      placements.copyToHostBundles(); // The unpublished rotation may have been interrupted.
      return files;
    }
    placements.checkKeysArePublished(running);
    Placement placement = placements.getPlacement();
    // A directory that cannot sign must keep its key file.
    Deployment.readAuthority(
        deployment.getDirectory(),
        deployment.getGroupDescriptor(0).withRotatedKeys(placement.keys()));

    WormholeKeys keys =
        ConfigWriter.generateKeys(previous.controlKeys().get(0), previous.controlKeyVersion());
    List<VerificationKey> publicKeys = new ArrayList<>(placements.listWormholeKeys(placement));
    VerificationKey replacedKey = publicKeys.set(host.getSlot(), keys.publicKey());
    InheritedOwnership.writeFile(host.getKeyFile(), ConfigWriter.formatKeys(keys));
    placements.recordReplacedKey(replacedKey);
    placements.writePlacement(placement.withKeys(placement.keys().replaceWormholeKeys(publicKeys)));
    return files;
  }

  /** Gives the cell a new control key, and returns the file that each host needs. */
  public static List<Path> rotateControlKey(Deployment deployment, int cell) throws IOException {
    int cellCount = deployment.getInventory().getCellCount();
    if (cell < 0 || cell >= cellCount) {
      throw new ConfigurationException("cell=" + cell + " is outside 0.." + (cellCount - 1));
    }
    Map<Path, WormholeKeys> files = new LinkedHashMap<>();
    List<byte[]> controlKeys = List.of(ConfigWriter.generateControlKey());
    // The clock orders this rotation after those that an old copy of the directory lacks.
    long version = System.currentTimeMillis();
    for (HostSpec host : deployment.getInventory().getCellHosts(cell)) {
      Path file = deployment.getWormholeBundle(host).getKeyFile();
      WormholeKeys keys = WormholeKeys.read(file);
      files.put(file, keys);
      version = Math.max(version, keys.controlKeyVersion() + 1);
    }
    for (Map.Entry<Path, WormholeKeys> file : files.entrySet()) {
      WormholeKeys keys =
          new WormholeKeys(
              controlKeys, version, file.getValue().privateKey(), file.getValue().publicKey());
      InheritedOwnership.writeFile(file.getKey(), ConfigWriter.formatKeys(keys));
    }
    return List.copyOf(files.keySet());
  }
}
