package io.gridcast.provisioning.bundle;

import io.gridcast.base.Digest;
import io.gridcast.protocol.transfer.StateSummary;
import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.provisioning.files.InheritedOwnership;
import io.gridcast.worker.CodeVersion;
import io.gridcast.worker.ExecutionMode;
import io.gridcast.wormhole.api.ImageManifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides with which image an empty cell starts. Only a cell log records a pin, so a bundle's image
 * may lack the extension that the deployment runs.
 */
public final class InitialImages {
  /** Marks a cell's directory and bundles if {@code init} could not select their image. */
  private static final String UNKNOWN_IMAGE_MARKER = "image-unknown";

  private InitialImages() {}

  /**
   * Returns the newest image of {@code deployment} that runs the one application of its groups, or
   * null if that leaves the choice to {@code format}.
   *
   * @param applications those of the groups' state summaries
   * @throws ConfigurationException if the directory has no image with one of them
   */
  public static @Nullable Digest selectImage(Deployment deployment, Set<Digest> applications)
      throws IOException {
    ImageStore store = new ImageStore(deployment.getDirectory().resolve("images"));
    Digest latestImage = deployment.getLatestImage();
    Map<Digest, Integer> versionCounts = new HashMap<>();
    for (Digest application : applications) {
      versionCounts.clear();
      for (Digest image : store.listImages()) {
        List<Digest> versions = store.listApplications(image);
        if (!versions.isEmpty()
            && identifyApplication(store.getImageDirectory(image), versions.get(0))
                .equals(application)) {
          versionCounts.put(image, image.equals(latestImage) ? Integer.MAX_VALUE : versions.size());
        }
      }
      if (versionCounts.isEmpty()) {
        throw new ConfigurationException(
            ("groups run application=%s, of which directory=%s has no image for the new cell; use the copy"
                    + " that has built it, or build it again with `gridcast image build` and pass --offline")
                .formatted(
                    new StateSummary(0, application, 0).formatApplication(),
                    deployment.getDirectory()));
      }
    }
    // Several are active during a rollout, and release 0.4.0 does not report its extension.
    if (applications.size() != 1 || applications.contains(StateSummary.GRID_APPLICATION)) {
      return null;
    }
    return versionCounts.keySet().stream()
        .max(Comparator.<Digest>comparingInt(versionCounts::get).thenComparing(Digest::toString))
        .orElseThrow();
  }

  /** Throws if an image with another application than that of {@code bundle} may be pinned. */
  public static void checkImageIsNewest(HostBundle bundle) throws IOException {
    ImageStore store = bundle.getImageStore();
    List<Digest> versions = store.listApplications(bundle.image());
    List<Digest> otherImages = new ArrayList<>();
    for (Digest image : listPossibleSuccessors(store, bundle.image())) {
      if (!versions.isEmpty() && !store.listApplications(image).get(0).equals(versions.get(0))) {
        otherImages.add(image);
      }
    }
    if (!otherImages.isEmpty()) {
      throw new ConfigurationException(
          ("directory=%s names image=%s, but its images=%s have another application or extension;"
                  + " name the one that was pinned last with --image")
              .formatted(bundle.directory(), bundle.image(), otherImages));
    }
    if (isImageUnknown(bundle.directory())) {
      throw new ConfigurationException(
          ("`gridcast init` could not tell which image the other cells run; name the one that was pinned last with"
                  + " --image, and copy it into %s if that lacks it. If none was ever pinned, pass --image %s")
              .formatted(store.directory(), bundle.image()));
    }
  }

  static boolean isImageUnknown(Path directory) {
    return Files.exists(directory.resolve(UNKNOWN_IMAGE_MARKER));
  }

  /** Records in {@code directory} whether {@code format} must be told the image. */
  static void setImageUnknown(Path directory, boolean isUnknown) throws IOException {
    Path marker = directory.resolve(UNKNOWN_IMAGE_MARKER);
    if (isUnknown) {
      InheritedOwnership.writeFile(marker, "");
    } else {
      Files.deleteIfExists(marker);
    }
  }

  /**
   * Returns the images that do not precede {@code first}, including itself. An image has the
   * versions of all that were built before it.
   */
  static List<Digest> listPossibleSuccessors(ImageStore store, Digest first) throws IOException {
    List<Digest> firstVersions = store.listApplications(first);
    List<Digest> images = new ArrayList<>();
    for (Digest image : store.listImages()) {
      List<Digest> versions = store.listApplications(image);
      if (!versions.isEmpty()
          && (versions.size() >= firstVersions.size() || !firstVersions.containsAll(versions))) {
        images.add(image);
      }
    }
    return images;
  }

  private static Digest identifyApplication(Path imageDirectory, Digest version)
      throws IOException {
    Path jar = ImageManifest.getApplicationJar(imageDirectory, version);
    Digest codeVersion = CodeVersion.read(jar, version);
    ExecutionMode mode = ExecutionMode.readMode(jar);
    return mode == ExecutionMode.VERIFIED
        ? codeVersion
        : StateSummary.identifyGrid(mode == ExecutionMode.EXTENDED ? codeVersion : null);
  }
}
