package io.gridcast.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gridcast.grid.extension.ExtensionManifest;
import io.gridcast.grid.extension.GridExtension;
import io.gridcast.worker.instrument.Jars;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Map;

/** Packages an extension that is a single class of the tests. */
final class ExtensionJars {
  private ExtensionJars() {}

  /** {@code settings} are the manifest's lines other than {@code class}. */
  static Path writeJar(Path jar, Class<? extends GridExtension> extension, String settings)
      throws IOException {
    String classFile = extension.getName().replace('.', '/') + ".class";
    String manifest = settings + "\nclass=" + extension.getName();
    try (InputStream input = extension.getResourceAsStream("/" + classFile)) {
      Jars.writeEntries(
          Map.of(
              classFile, input.readAllBytes(), ExtensionManifest.ENTRY, manifest.getBytes(UTF_8)),
          jar);
    }
    return jar;
  }
}
