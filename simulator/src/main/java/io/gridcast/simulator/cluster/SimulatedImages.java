package io.gridcast.simulator.cluster;

import io.gridcast.base.Digest;
import io.gridcast.protocol.Limits;
import io.gridcast.wormhole.Image;
import io.gridcast.wormhole.api.ImageManifest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** The images of a cell. Every application version computes other results than the others. */
public final class SimulatedImages {
  /**
   * The version that stays direct in a cell with verified ones, so that rollouts change the mode.
   */
  public static final int DIRECT_VERSION_NUMBER = 3;

  /** Few, so that some pins lack a version that a log still needs. */
  private static final int RETAINED_VERSION_COUNT = 3;

  private final Map<Digest, Image> images = new HashMap<>();
  private final Set<Digest> faultyImages = new HashSet<>();
  private final List<Digest> versions = new ArrayList<>();
  private final Image configuredImage = buildImage(0, false);

  public static Digest getVersion(int number) {
    return new Digest(number + 1L, 0, 0, 0);
  }

  /**
   * Adds an image that activates version {@code number}, and also holds the versions built last.
   *
   * @param isFaulty whether its replicas exit at their start, though it passes the hosts' checks
   */
  public Image buildImage(int number, boolean isFaulty) {
    versions.remove(getVersion(number));
    versions.add(0, getVersion(number));
    Image image = addImage(RETAINED_VERSION_COUNT);
    if (isFaulty) {
      faultyImages.add(image.digest());
    }
    return image;
  }

  /** Adds an image of the version built last, as {@code --keep} for each other version would. */
  public Image buildImageWithAllVersions() {
    return addImage(versions.size());
  }

  private Image addImage(int versionCount) {
    Image image =
        new Image(
            new Digest(0, images.size() + 1L, 0, 0),
            new ImageManifest(
                Limits.STATE_VERSION, versions.stream().limit(versionCount).toList()));
    images.put(image.digest(), image);
    return image;
  }

  Image getConfiguredImage() {
    return configuredImage;
  }

  Image getImage(Digest digest) {
    return Objects.requireNonNull(images.get(digest));
  }

  boolean isFaulty(Digest digest) {
    return faultyImages.contains(digest);
  }
}
