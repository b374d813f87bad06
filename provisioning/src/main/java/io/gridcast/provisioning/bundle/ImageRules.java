package io.gridcast.provisioning.bundle;

import io.gridcast.base.Digest;
import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.worker.VersionRules;
import io.gridcast.worker.instrument.Jars;
import io.gridcast.worker.instrument.WrappedRowCalls;
import io.gridcast.wormhole.api.ImageManifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/** Keeps replicas from running a version whose {@link VersionRules} their code lacks. */
public final class ImageRules {
  /** Holds the latest revision of the image's replica code. Release 0.4.0 wrote no such file. */
  static final String FILE_NAME = "rules";

  private ImageRules() {}

  /** Adds the running release's rules to the jar of a new version. */
  static void addRules(Path jar, Digest codeVersion) throws IOException {
    Map<String, byte[]> entries = Jars.readEntries(jar);
    WrappedRowCalls.replaceCalls(entries);
    entries.put(
        VersionRules.ENTRY, new VersionRules(VersionRules.LATEST_REVISION, codeVersion).encode());
    Jars.writeEntries(entries, jar);
  }

  static void writeRevision(Path imageDirectory) throws IOException {
    Files.writeString(imageDirectory.resolve(FILE_NAME), VersionRules.LATEST_REVISION + "\n");
  }

  /** Refuses an image into which an earlier release has copied a later release's version. */
  public static void checkVersions(Path imageDirectory) throws IOException {
    Path file = imageDirectory.resolve(FILE_NAME);
    int revision =
        Files.exists(file)
            ? Integer.parseInt(Files.readString(file).strip())
            : VersionRules.FIRST_REVISION;
    for (Digest version : ImageManifest.read(imageDirectory).applications()) {
      Path jar = ImageManifest.getApplicationJar(imageDirectory, version);
      if (VersionRules.readRules(jar, version).revision() > revision) {
        throw new ConfigurationException(
            ("image=%s has an earlier release's replicas, which cannot run its application"
                    + " version=%s; build the image with this release")
                .formatted(imageDirectory, version));
      }
    }
  }
}
