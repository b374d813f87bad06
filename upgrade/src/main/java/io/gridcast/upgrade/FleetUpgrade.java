package io.gridcast.upgrade;

import io.gridcast.base.Digest;
import io.gridcast.host.DiskQuotas;
import io.gridcast.host.ResourceLimits;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.bundle.ImageStore;
import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.provisioning.config.Inventory;
import java.io.IOException;
import java.nio.file.Files;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * Converts an administrator's directory. It only adds files, so a host bundle serves both the
 * release that its cell still runs and the new one.
 */
final class FleetUpgrade {
  private final Deployment deployment;
  private final ImageStore store;
  private final UpgradeOptions options;

  /** By each application version of an earlier release, the image that its hosts convert to. */
  private final Map<Digest, Digest> convertedImages = new LinkedHashMap<>();

  FleetUpgrade(Deployment deployment, UpgradeOptions options) {
    this.deployment = deployment;
    this.options = options;
    store = new ImageStore(deployment.getDirectory().resolve("images"));
  }

  /**
   * The directory does not know which application a cell runs, so each bundle gets an image of
   * each.
   *
   * @return whether a bundle lacked an image
   */
  boolean convertBundles() throws IOException {
    if (hasImageWithoutShards()) {
      ReleasedRosters.writeRosters(deployment);
    }
    for (Digest digest : store.listImages()) {
      Optional<ReleasedImage> image = ReleasedImage.findImage(store, digest);
      try {
        if (image.isPresent()) {
          convertApplications(image.get());
        }
      } catch (ConfigurationException e) { // It may be a build that was abandoned.
        options.progress().accept("warning: skipping image=" + digest + ": " + e.getMessage());
      }
    }
    boolean hasChanged = false;
    for (HostBundle bundle : deployment.getHostBundles()) {
      ImageStore bundleStore = bundle.getImageStore();
      for (Digest image : convertedImages.values()) {
        if (!Files.exists(bundleStore.getImageDirectory(image))) {
          bundleStore.copyImage(image, store);
          hasChanged = true;
        }
      }
      Optional<ReleasedImage> configured =
          ReleasedImage.findImage(
              bundleStore, ReleasedImage.resolveEarlierUpgrade(bundleStore, bundle.image()));
      if (configured.isPresent()) {
        convertApplications(configured.get());
        Digest version = configured.get().listApplications().get(0);
        bundleStore.recordUpgrade(
            bundle.image(), Objects.requireNonNull(convertedImages.get(version)));
        hasChanged = true;
      }
    }
    return hasChanged;
  }

  /** Returns whether a bundle has yet to get what the first release with shards requires. */
  boolean hasImageWithoutShards() throws IOException {
    for (HostBundle bundle : deployment.getHostBundles()) {
      ImageStore bundleStore = bundle.getImageStore();
      Digest image = ReleasedImage.resolveEarlierUpgrade(bundleStore, bundle.readConfiguredImage());
      if (ReleasedImage.findImage(bundleStore, image)
          .filter(found -> !found.release().hasShards())
          .isPresent()) {
        return true;
      }
    }
    return false;
  }

  /** Names what the hosts will refuse, while their cells still run. */
  void reportHostRequirements() throws IOException {
    Inventory inventory = deployment.getInventory();
    for (int cell = 0; cell < inventory.getCellCount(); cell++) {
      HostBundle bundle = deployment.getHostBundle(inventory.getCellHosts(cell).get(0).name());
      options
          .progress()
          .accept(
              "if the hosts of cell=%d have a disk quota, it must be raised to %s"
                  .formatted(cell, DiskQuotas.formatRequiredQuota(ResourceLimits.compute(bundle))));
      try {
        bundle.checkHooks();
      } catch (ConfigurationException e) { // The release needs its hooks until the cell stops.
        options
            .progress()
            .accept(
                "warning: each host of cell=%d will refuse its upgrade: %s, once the cell has stopped"
                    .formatted(cell, e.getMessage()));
      }
    }
    options
        .progress()
        .accept(
            "copy placement and roster from %s to each host's bundle"
                .formatted(deployment.getDirectory().resolve("hosts/NAME")));
  }

  private void convertApplications(ReleasedImage image) throws IOException {
    for (Digest version : image.listApplications()) {
      if (!convertedImages.containsKey(version)) {
        image.store().verifyImage(image.digest());
        Digest converted = image.convertApplication(version, options);
        convertedImages.put(version, image.store().buildImageOfVersions(List.of(converted)));
      }
    }
  }
}
