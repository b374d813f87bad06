package io.gridcast.upgrade;

import io.gridcast.base.Digest;
import io.gridcast.provisioning.bundle.ExtensionJars;
import io.gridcast.provisioning.bundle.ImageStore;
import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.upgrade.jar.ReleasedJars;
import io.gridcast.worker.CodeVersion;
import io.gridcast.worker.ExecutionMode;
import io.gridcast.worker.instrument.Jars;
import io.gridcast.wormhole.api.ImageManifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** A replica image of an earlier release. */
record ReleasedImage(Release release, ImageStore store, Digest digest) {
  /** An image of release 0.1.0 has this jar, or else the grid application on its class path. */
  static final String APPLICATION_JAR = "application/application.jar";

  /** Only an image of release 0.1.0, which has no manifest, holds the wormhole. */
  static final String WORMHOLE_JAR = "gridcast-wormhole.jar";

  private static final String GRID_JAR = "gridcast-grid.jar";

  /** Returns nothing if the image is absent, or of the running release. */
  static Optional<ReleasedImage> findImage(ImageStore store, Digest digest) {
    Optional<Integer> version =
        Files.exists(store.getImageDirectory(digest).resolve(WORMHOLE_JAR))
            ? Optional.of(Release.V0_1_0.formatVersion)
            : store.findStateVersion(digest);
    return Stream.of(Release.values())
        .filter(release -> version.equals(Optional.of(release.formatVersion)))
        .findAny()
        .map(release -> new ReleasedImage(release, store, digest));
  }

  static boolean isOfRelease(Release release, ImageStore store, Digest digest) {
    return findImage(store, digest).filter(image -> image.release == release).isPresent();
  }

  /**
   * Returns the image that the latest earlier release ran where a bundle names {@code
   * configuredImage}.
   */
  static Digest resolveEarlierUpgrade(ImageStore store, Digest configuredImage) throws IOException {
    List<Digest> images = listEarlierUpgrades(store, configuredImage);
    return images.get(images.size() - 1);
  }

  /** Returns {@code configuredImage}, and the images by which earlier releases have replaced it. */
  static List<Digest> listEarlierUpgrades(ImageStore store, Digest configuredImage)
      throws IOException {
    List<Digest> images = new ArrayList<>(List.of(configuredImage));
    for (Release release : Release.values()) {
      Path file = store.directory().resolve(configuredImage + ".state-" + release.formatVersion);
      if (Files.exists(file)) {
        images.add(Digest.parseHex(Files.readString(file).strip()));
      }
    }
    return images;
  }

  /** Returns the image, which must be intact and of {@code release}. */
  static ReleasedImage openImage(Release release, ImageStore store, Digest digest)
      throws IOException {
    ReleasedImage image = new ReleasedImage(release, store, digest);
    if (!isOfRelease(release, store, digest)) {
      throw new ConfigurationException(
          "directory=%s holds no image of release %s; copy that image from another host"
              .formatted(image.getDirectory(), release));
    }
    store.verifyImage(digest);
    return image;
  }

  Path getDirectory() {
    return store.getImageDirectory(digest);
  }

  /**
   * Returns the versions, the one to activate first. Zero is release 0.1.0's unmodified grid
   * application.
   */
  List<Digest> listApplications() throws IOException {
    if (release != Release.V0_1_0) {
      return ImageManifest.read(getDirectory()).applications();
    }
    Path jar = selectFirstReleaseJar();
    boolean isBundled =
        jar.endsWith(GRID_JAR) && BundledGridJar.matchesEntries(release, Jars.readEntries(jar));
    return List.of(isBundled ? Digest.ZERO : Digest.compute(Files.readAllBytes(jar)));
  }

  private Path selectFirstReleaseJar() {
    Path jar = getDirectory().resolve(APPLICATION_JAR);
    return Files.exists(jar) ? jar : getDirectory().resolve(GRID_JAR);
  }

  Path getApplicationJar(Digest version) {
    return ImageManifest.getApplicationJar(getDirectory(), version);
  }

  boolean isBundledGrid(Digest version) throws IOException {
    if (release.hasShards()) {
      return ExecutionMode.readMode(getApplicationJar(version)) == ExecutionMode.DIRECT;
    }
    return release == Release.V0_1_0
        ? version.equals(Digest.ZERO)
        : BundledGridJar.matchesEntries(release, readEntries(version));
  }

  boolean containsGridClasses(Digest version) throws IOException {
    return BundledGridJar.containsGridClasses(readEntries(version));
  }

  /**
   * Returns the version that takes the place of {@code version}, which an image in the store then
   * holds. The bundled grid application becomes the running release's, since its clients need that.
   */
  Digest convertApplication(Digest version, UpgradeOptions options) throws IOException {
    if (isBundledGrid(version)) {
      return store.listApplications(store.buildImage(null)).get(0);
    }
    if (release.hasShards()
        && ExecutionMode.readMode(getApplicationJar(version)) == ExecutionMode.EXTENDED) {
      return storeVersion(
          version,
          target ->
              ExtensionJars.replaceGridClasses(
                  getApplicationJar(version), BundledGridJar.locatePresentJar(), target));
    }
    Path replacement = options.gridApplication();
    if (containsGridClasses(version)) {
      if (replacement != null) {
        return storeApplication(readReplacement(replacement));
      }
      options
          .progress()
          .accept(
              ("warning: application=%s contains the grid application of release %s, but is no known build of the bundled"
                      + " jar, so it is kept. It refuses messages of the new grid clients; build it with the new"
                      + " gridcast-grid-application.jar, and name the result with --application or roll it out")
                  .formatted(version, release));
    }
    if (release.hasShards()) { // Its instrumentation is the present one.
      return storeVersion(version, target -> Files.copy(getApplicationJar(version), target));
    }
    Map<String, byte[]> entries = readEntries(version);
    return storeApplication(
        ReleasedJars.relocateReferences(
            release == Release.V0_1_0 ? entries : ReleasedJars.removeInstrumentation(entries)));
  }

  static Map<String, byte[]> readReplacement(Path jar) throws IOException {
    Map<String, byte[]> entries = Jars.readEntries(jar);
    if (!BundledGridJar.containsGridClasses(entries) || ReleasedJars.refersToMovedClass(entries)) {
      throw new ConfigurationException(
          "application="
              + jar
              + " must contain the classes of this release's gridcast-grid-application.jar");
    }
    return entries;
  }

  private interface JarConverter {
    void writeJar(Path target) throws IOException;
  }

  /** The result keeps the digest by which backups name the code of {@code version}. */
  private Digest storeVersion(Digest version, JarConverter converter) throws IOException {
    Digest image =
        store.buildImageOfJar(
            target -> {
              converter.writeJar(target);
              return CodeVersion.read(getApplicationJar(version), version);
            });
    return store.listApplications(image).get(0);
  }

  private Digest storeApplication(Map<String, byte[]> entries) throws IOException {
    Path jar = Files.createTempFile("gridcast-application", ".jar");
    try {
      Jars.writeEntries(entries, jar);
      return store.listApplications(store.buildImage(jar)).get(0);
    } finally {
      Files.delete(jar);
    }
  }

  private Map<String, byte[]> readEntries(Digest version) throws IOException {
    return Jars.readEntries(
        release == Release.V0_1_0 ? selectFirstReleaseJar() : getApplicationJar(version));
  }
}
