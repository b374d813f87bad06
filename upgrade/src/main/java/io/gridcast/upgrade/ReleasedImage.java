package io.gridcast.upgrade;

import io.gridcast.base.Digest;
import io.gridcast.grid.application.GridStateMachine;
import io.gridcast.provisioning.bundle.ImageStore;
import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.worker.instrument.Jars;
import io.gridcast.wormhole.api.ImageManifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** A replica image of an earlier release. */
record ReleasedImage(Release release, ImageStore store, Digest digest) {
  /** An image of release 0.1.0 has this jar, or else the grid application on its class path. */
  static final String APPLICATION_JAR = "application/application.jar";

  private static final String GRID_JAR = "gridcast-grid.jar";
  private static final String GRID_CLASS = GridStateMachine.class.getName();

  /** Returns nothing if the image is absent, or of the running release. */
  static Optional<ReleasedImage> findImage(ImageStore store, Digest digest) {
    Optional<Integer> version = store.findStateVersion(digest);
    return Stream.of(Release.values())
        .filter(release -> version.equals(Optional.of(release.formatVersion)))
        .findAny()
        .map(release -> new ReleasedImage(release, store, digest));
  }

  /** Returns the image, which must be intact and of {@code release}. */
  static ReleasedImage openImage(Release release, ImageStore store, Digest digest)
      throws IOException {
    ReleasedImage image = new ReleasedImage(release, store, digest);
    if (!findImage(store, digest).equals(Optional.of(image))) {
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
      return store.listApplications(digest);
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

  /**
   * Returns the version that takes the place of {@code version}, which an image in the store then
   * holds. The bundled grid application becomes the running release's, since its clients need that.
   */
  Digest convertApplication(Digest version, Consumer<String> progress) throws IOException {
    Path jar =
        release == Release.V0_1_0
            ? selectFirstReleaseJar()
            : ImageManifest.getApplicationJar(getDirectory(), version);
    Map<String, byte[]> entries = version.equals(Digest.ZERO) ? Map.of() : Jars.readEntries(jar);
    if (version.equals(Digest.ZERO)
        || (release != Release.V0_1_0 && BundledGridJar.matchesEntries(release, entries))) {
      return store.listApplications(store.buildImage(null)).get(0);
    }
    if (entries.containsKey(GRID_CLASS.replace('.', '/') + ".class")) {
      progress.accept(
          ("warning: application=%s contains the grid application of release %s, but is no known build of the bundled"
                  + " jar, so it is kept. It refuses messages of the new grid clients; build it with the new"
                  + " gridcast-grid.jar (if it is unmodified, just run `gridcast image build`), and roll it out")
              .formatted(version, release));
    }
    if (release == Release.V0_1_0) {
      return store.listApplications(store.buildImage(jar)).get(0);
    }
    // An image holds the jar only with its probes, and a second set would count every step twice.
    progress.accept(
        "application=%s keeps the step prices of release %s until you roll its jar out again"
            .formatted(version, release));
    return store.listApplications(store.buildImage(jar)).get(0);
  }
}
