package io.gridcast.upgrade;

import io.gridcast.base.Digest;
import io.gridcast.provisioning.bundle.ImageStore;
import io.gridcast.provisioning.files.InheritedOwnership;
import io.gridcast.upgrade.jar.ReleasedJars;
import io.gridcast.worker.instrument.Jars;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;

/** The deployment's copy of the operator's jar, from which later images are built by default. */
final class KeptApplicationJar {
  private KeptApplicationJar() {}

  static Path getFile(Path deploymentDirectory) {
    return deploymentDirectory.resolve("application.jar");
  }

  /** Replaces the copy if it refers to classes that the running release has moved. */
  static void convertJar(Path deploymentDirectory, UpgradeOptions options) throws IOException {
    Path jar = getFile(deploymentDirectory);
    Map<String, byte[]> entries = Files.exists(jar) ? Jars.readEntries(jar) : Map.of();
    if (!ReleasedJars.refersToMovedClass(entries)) {
      return;
    }
    Path replacement = options.gridApplication();
    if (holdsOnlyBundledGrid(new ImageStore(deploymentDirectory.resolve("images")))) {
      entries = Jars.readEntries(BundledGridJar.locatePresentJar());
    } else if (replacement != null && BundledGridJar.containsGridClasses(entries)) {
      entries = ReleasedImage.readReplacement(replacement);
    }
    Path backup = jar.resolveSibling("application-before-upgrade.jar");
    InheritedOwnership.writeFile(backup, Files.readAllBytes(jar));
    Path convertedJar = Files.createTempFile("gridcast-application", ".jar");
    try {
      Jars.writeEntries(ReleasedJars.relocateReferences(entries), convertedJar);
      InheritedOwnership.writeFile(jar, Files.readAllBytes(convertedJar));
    } finally {
      Files.delete(convertedJar);
    }
    options
        .progress()
        .accept("converted file=%s for this release; the original is %s".formatted(jar, backup));
  }

  /** Then the operator named the bundled jar, whose groups get the new one and its rows. */
  private static boolean holdsOnlyBundledGrid(ImageStore store) throws IOException {
    boolean hasReleasedImage = false;
    for (Digest digest : store.listImages()) {
      Optional<ReleasedImage> image = ReleasedImage.findImage(store, digest);
      if (image.isPresent() && !image.get().isBundledGrid(image.get().listApplications().get(0))) {
        return false;
      }
      hasReleasedImage |= image.isPresent();
    }
    return hasReleasedImage;
  }
}
