package io.gridcast.upgrade;

import io.gridcast.base.Digest;
import io.gridcast.protocol.Placement;
import io.gridcast.provisioning.bundle.ImageStore;
import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.provisioning.config.ShardLayout;
import io.gridcast.wormhole.Image;
import io.gridcast.wormhole.api.ImageManifest;
import io.gridcast.wormhole.api.Thresholds;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The code that answered each group's clients, and the image with which the cell continues. Each
 * group keeps the application that it runs: only a pin ever activates another.
 */
final class ReleasedApplications {
  /** A group's image, and its application before and after the entries that are replayed. */
  record GroupCode(
      ReleasedImage image, Digest firstVersion, Digest lastVersion, boolean ranOnlyBundledGrid) {
    static GroupCode describeVersions(ReleasedImage image, List<Digest> versions)
        throws IOException {
      boolean ranOnlyBundledGrid = true;
      for (Digest version : versions) {
        ranOnlyBundledGrid &= image.isBundledGrid(version);
      }
      return new GroupCode(
          image, versions.get(0), versions.get(versions.size() - 1), ranOnlyBundledGrid);
    }
  }

  private final ReleasedImage bundleImage;
  private final Map<Digest, ReleasedImage> images = new HashMap<>();
  private final Map<Integer, GroupCode> groupCodes = new LinkedHashMap<>();
  private final Map<Digest, Digest> convertedVersions = new LinkedHashMap<>();
  private final Image convertedImage;

  /** Adds the new image to the store, and changes nothing else. */
  ReleasedApplications(ReleasedLog log, ReleasedImage bundleImage, UpgradeOptions options)
      throws IOException {
    this.bundleImage = bundleImage;
    ReleasedImage pinnedImage = openImage(log.pinnedImage());
    Digest pinnedVersion = pinnedImage.listApplications().get(0);
    for (ReleasedLog.Group group : log.groups()) {
      List<Digest> versions =
          group.applications().isEmpty() ? List.of(pinnedVersion) : group.applications();
      groupCodes.put(
          group.id(),
          !group.slotImages().isEmpty()
              ? selectMembersCode(group)
              : GroupCode.describeVersions(pinnedImage, versions));
    }
    List<GroupCode> codes = new ArrayList<>(groupCodes.values());
    codes.sort(Comparator.comparing(code -> !code.lastVersion.equals(pinnedVersion)));
    for (GroupCode code : codes) {
      if (!convertedVersions.containsKey(code.lastVersion)) {
        convertedVersions.put(
            code.lastVersion, code.image.convertApplication(code.lastVersion, options));
      }
    }
    if (!convertedVersions.containsKey(pinnedVersion)) {
      options
          .progress()
          .accept(
              "no group has activated the pinned application=%s; to roll it out, build and pin a new image"
                  .formatted(pinnedVersion));
    }
    ImageStore store = bundleImage.store();
    Digest image =
        store.buildImageOfVersions(convertedVersions.values().stream().distinct().toList());
    convertedImage = new Image(image, ImageManifest.read(store.getImageDirectory(image)));
  }

  GroupCode getCode(int group) {
    return Objects.requireNonNull(groupCodes.get(group));
  }

  Digest getConvertedVersion(int group) {
    return Objects.requireNonNull(convertedVersions.get(getCode(group).lastVersion));
  }

  /** A shard without groups gets the version that a new shard would. */
  Digest getShardVersion(Placement.Shard shard) {
    return shard.groups().isEmpty()
        ? convertedImage.manifest().getTargetApplication()
        : getConvertedVersion(shard.groups().get(0));
  }

  /** A shard has one active version, and only a pin may activate another in any of its groups. */
  void checkCommonVersion(Placement.Shard shard) {
    if (shard.groups().stream().map(this::getConvertedVersion).distinct().count() > 1) {
      throw new ConfigurationException(
          ("%s would hold groups with different applications. Start release %s again, and let the rollout finish,"
                  + " or pin the earlier image and let that rollout finish")
              .formatted(ShardLayout.describeShard(shard), bundleImage.release()));
    }
  }

  Image getConvertedImage() {
    return convertedImage;
  }

  /** Returns why the new cell starts with a halted rollout, or an empty string. */
  String describeUnfinishedRollout() {
    return convertedImage.manifest().applications().size() == 1
        ? ""
        : "the upgrade found groups with different applications; pin image=%s to activate application=%s in all"
            .formatted(convertedImage.digest(), convertedImage.manifest().getTargetApplication());
  }

  /** Release 0.1.0 changed the application slot by slot, and any 3 slots could answer a client. */
  private GroupCode selectMembersCode(ReleasedLog.Group group) throws IOException {
    List<Digest> versions = new ArrayList<>();
    for (Digest image : group.slotImages()) {
      versions.add(openImage(image).listApplications().get(0));
    }
    for (int slot = 0; slot < versions.size(); slot++) {
      Digest version = versions.get(slot);
      if (versions.size() - Collections.frequency(versions, version) < Thresholds.MATCHING_COPIES) {
        return GroupCode.describeVersions(
            openImage(group.slotImages().get(slot)), List.of(version));
      }
    }
    throw new ConfigurationException(
        ("group=%d is in a rollout, and clients may have accepted the answers of either application."
                + " Start release %s again, and let the rollout finish")
            .formatted(group.id(), bundleImage.release()));
  }

  /** Zero stands for the bundle's image. */
  private ReleasedImage openImage(Digest digest) throws IOException {
    ReleasedImage image = digest.equals(Digest.ZERO) ? bundleImage : images.get(digest);
    if (image == null) {
      image = ReleasedImage.openImage(bundleImage.release(), bundleImage.store(), digest);
      images.put(digest, image);
    }
    return image;
  }
}
