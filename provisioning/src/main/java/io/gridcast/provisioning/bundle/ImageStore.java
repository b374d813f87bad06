package io.gridcast.provisioning.bundle;

import io.gridcast.base.Digest;
import io.gridcast.grid.extension.ExtensionManifest;
import io.gridcast.protocol.Limits;
import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.provisioning.files.FileTrees;
import io.gridcast.provisioning.files.InheritedOwnership;
import io.gridcast.worker.CodeVersion;
import io.gridcast.worker.ExecutionMode;
import io.gridcast.worker.instrument.ApplicationJars;
import io.gridcast.worker.instrument.Jars;
import io.gridcast.wormhole.Image;
import io.gridcast.wormhole.api.ImageManifest;
import io.gridcast.wormhole.tools.ImageDigest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.jar.JarFile;
import java.util.stream.Stream;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/** A directory of replica images, each in a subdirectory that is named by its digest. */
public record ImageStore(Path directory) {

  /** One class from each jar that a replica needs. Nothing else of the class path is included. */
  private static final Map<String, String> REPLICA_CLASSES =
      Map.of(
          "gridcast-api.jar",
          "io.gridcast.api.StateMachine",
          "gridcast-wormhole-api.jar",
          "io.gridcast.wormhole.api.WormholeCall",
          "gridcast-protocol.jar",
          "io.gridcast.protocol.Request",
          "gridcast-base.jar",
          "io.gridcast.base.Digest",
          "gridcast-storage.jar",
          "io.gridcast.storage.StateStore",
          "gridcast-worker.jar",
          "io.gridcast.worker.ApplicationLoader",
          "gridcast-replica.jar",
          "io.gridcast.replica.ReplicaSettings",
          "histogram.jar",
          "org.HdrHistogram.Histogram",
          "hash4j.jar",
          "com.dynatrace.hash4j.hashing.Hashing",
          "crypto-provider.jar",
          "com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider");

  private static final String GRID_CLASS = "io.gridcast.grid.application.GridStateMachine";

  /** Writes the jar of an application version. */
  public interface JarWriter {
    /** Returns the jar's {@link CodeVersion}. */
    Digest writeJar(Path target) throws IOException;
  }

  public Path getImageDirectory(Digest image) {
    return directory.resolve(image.toString());
  }

  public List<Digest> listImages() throws IOException {
    return FileTrees.listDirectory(directory).stream()
        .map(path -> path.getFileName().toString())
        .filter(name -> name.matches("[0-9a-f]{64}"))
        .map(Digest::parseHex)
        .toList();
  }

  /** Returns the image's application versions, or none if it is absent or of an earlier release. */
  public List<Digest> listApplications(Digest image) throws IOException {
    return findStateVersion(image).equals(Optional.of(Limits.STATE_VERSION))
        ? ImageManifest.read(getImageDirectory(image)).applications()
        : List.of();
  }

  /** Adds an image of the running version, with the grid application if the jar is null. */
  public Digest buildImage(@Nullable Path applicationJar) throws IOException {
    return buildImage(applicationJar, List.of());
  }

  /** Also copies as many of {@code earlierVersions} as fit from the store's other images. */
  public Digest buildImage(@Nullable Path applicationJar, List<Digest> earlierVersions)
      throws IOException {
    if (applicationJar != null) {
      checkApplicationJar(applicationJar);
    }
    Path gridJar = Jars.locateClass(GRID_CLASS);
    if (applicationJar != null && ExtensionJars.isExtension(applicationJar)) {
      return assembleImage(
          target -> ExtensionJars.writeJar(applicationJar, gridJar, target), earlierVersions);
    }
    Path source = applicationJar == null ? gridJar : applicationJar;
    return assembleImage(
        target -> {
          ApplicationJars.writeJar(source, gridJar, target);
          return Digest.compute(Files.readAllBytes(target));
        },
        earlierVersions);
  }

  /** Adds an image of the running version with the instrumented jar that {@code source} writes. */
  public Digest buildImageOfJar(JarWriter source) throws IOException {
    return assembleImage(source, List.of());
  }

  /** Adds an image of the running version with {@code versions} from the store's other images. */
  public Digest buildImageOfVersions(List<Digest> versions) throws IOException {
    return assembleImage(null, versions);
  }

  /** Makes this release use {@code image} where a bundle names {@code releasedImage}. */
  public void recordUpgrade(Digest releasedImage, Digest image) throws IOException {
    InheritedOwnership.writeFile(getUpgradeFile(releasedImage), image + "\n");
  }

  /** Returns the image that an upgrade has recorded for {@code image}, or else {@code image}. */
  Digest resolveUpgrade(Digest image) throws IOException {
    Path file = getUpgradeFile(image);
    return Files.exists(file) ? Digest.parseHex(Files.readString(file).strip()) : image;
  }

  /**
   * Returns the version of the image's replicated state, 0 if it has no manifest, or nothing if it
   * is absent or damaged.
   */
  public Optional<Integer> findStateVersion(Digest image) {
    Path imageDirectory = getImageDirectory(image);
    if (Files.isDirectory(imageDirectory)
        && !Files.exists(imageDirectory.resolve(ImageManifest.FILE_NAME))) {
      return Optional.of(0);
    }
    try {
      return Optional.of(ImageManifest.read(imageDirectory).stateVersion());
    } catch (IOException e) {
      return Optional.empty(); // The check of its digest reports it.
    }
  }

  /** Returns whether the image's replicas would apply a log with another release's rules. */
  public boolean isOfOtherRelease(Digest image) {
    return findStateVersion(image).orElse(Limits.STATE_VERSION) != Limits.STATE_VERSION;
  }

  public void copyImage(Digest image, ImageStore source) throws IOException {
    source.verifyImage(image);
    Path staging = Files.createDirectories(directory).resolve("staging");
    FileTrees.deleteTree(staging);
    FileTrees.copyTree(source.getImageDirectory(image), staging);
    installImage(staging);
    FileTrees.deleteTree(staging);
  }

  /** Deletes the other images, and the caches that are named after them. */
  public void deleteImagesExcept(Set<Digest> images) throws IOException {
    for (Path path : FileTrees.listDirectory(directory)) {
      if (images.stream()
          .map(Digest::toString)
          .noneMatch(path.getFileName().toString()::startsWith)) {
        FileTrees.deleteTree(path);
      }
    }
  }

  public void verifyImage(Digest image) throws IOException {
    Digest actualDigest = ImageDigest.compute(getImageDirectory(image));
    if (!actualDigest.equals(image)) {
      throw new ConfigurationException(
          "image=" + getImageDirectory(image) + " was altered: its digest is " + actualDigest);
    }
  }

  /** Returns {@code image} with its manifest, as a wormhole is given it. It does not verify it. */
  public Image readImage(Digest image) throws IOException {
    return new Image(image, ImageManifest.read(getImageDirectory(image)));
  }

  /** The same for a pin: no wormhole can check that the manifest is that of the digest. */
  public Image readVerifiedImage(Digest image) throws IOException {
    verifyImage(image);
    return readImage(image);
  }

  private Path getUpgradeFile(Digest image) {
    return directory.resolve(image + ".state-" + Limits.STATE_VERSION);
  }

  /**
   * {@code source} is the application to activate, unless that is one of {@code storedVersions}.
   */
  private Digest assembleImage(@Nullable JarWriter source, List<Digest> storedVersions)
      throws IOException {
    Path staging = Files.createTempDirectory(Files.createDirectories(directory), "staging");
    try {
      for (Map.Entry<String, String> jar : REPLICA_CLASSES.entrySet()) {
        copyAsJar(Jars.locateClass(jar.getValue()), staging.resolve(jar.getKey()));
      }

      addApplications(staging, source, storedVersions);
      return installImage(staging);
    } finally {
      FileTrees.deleteTree(staging);
    }
  }

  private void addApplications(
      Path staging, @Nullable JarWriter source, List<Digest> earlierVersions) throws IOException {
    Path unnamedJar = ImageManifest.getApplicationJar(staging, Digest.ZERO);
    Files.createDirectories(unnamedJar.resolveSibling(""));
    Digest target = null;
    if (source != null) {
      CodeVersion.completeJar(unnamedJar, source.writeJar(unnamedJar));
      target = Digest.compute(Files.readAllBytes(unnamedJar));
      Files.move(unnamedJar, ImageManifest.getApplicationJar(staging, target));
    }
    List<Digest> versions =
        Stream.concat(Stream.ofNullable(target), earlierVersions.stream())
            .distinct()
            .limit(ImageManifest.MAX_APPLICATIONS)
            .toList();
    for (Digest version : versions.subList(target == null ? 0 : 1, versions.size())) {
      Files.copy(findApplicationJar(version), ImageManifest.getApplicationJar(staging, version));
    }
    new ImageManifest(Limits.STATE_VERSION, versions).write(staging);
  }

  private Path findApplicationJar(Digest version) throws IOException {
    for (Digest image : listImages()) {
      Path jar = ImageManifest.getApplicationJar(getImageDirectory(image), version);
      // An earlier release added other probes, and did not remove a forged mode entry.
      if (listApplications(image).contains(version)
          && Files.exists(jar)
          && Digest.compute(Files.readAllBytes(jar)).equals(version)) {
        return jar;
      }
    }
    throw new ConfigurationException(
        "no image in directory=" + directory + " has an intact application version=" + version);
  }

  /** Moves {@code staging} into the store, unless an intact copy is there. */
  private Digest installImage(Path staging) throws IOException {
    Digest image = ImageDigest.compute(staging);
    Path target = getImageDirectory(image);
    if (!Files.exists(target) || !ImageDigest.compute(target).equals(image)) {
      FileTrees.makeReadable(staging);
      FileTrees.syncTree(staging);
      FileTrees.deleteTree(target);
      Files.move(staging, target, StandardCopyOption.ATOMIC_MOVE);
      FileTrees.syncPath(directory);
    }
    return image;
  }

  static void checkApplicationJar(Path jar) throws IOException {
    if (!Files.isRegularFile(jar)) {
      throw new ConfigurationException("application=" + jar + " is not a file");
    }
    try (JarFile file = new JarFile(jar.toFile())) {
      if (file.getEntry(ExecutionMode.SERVICE_ENTRY) == null && !ExtensionJars.isExtension(jar)) {
        throw new ConfigurationException(
            "application="
                + jar
                + " has no "
                + ExecutionMode.SERVICE_ENTRY
                + " that names its state machine, and no "
                + ExtensionManifest.ENTRY);
      }
    } catch (ZipException e) {
      throw new ConfigurationException("application=" + jar + " is not a jar: " + e.getMessage());
    }
  }

  /** Build tools and IDEs put directories on the class path. Equal content gives an equal jar. */
  private static void copyAsJar(Path source, Path target) throws IOException {
    if (Files.isDirectory(source)) {
      Jars.writeEntries(Jars.readEntries(source), target);
    } else {
      Files.copy(source, target);
    }
  }
}
