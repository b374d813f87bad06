package io.gridcast.provisioning.bundle;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gridcast.base.Digest;
import io.gridcast.base.Encoder;
import io.gridcast.grid.application.ExtendedGridStateMachine;
import io.gridcast.grid.extension.ExtensionManifest;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.worker.ExecutionMode;
import io.gridcast.worker.instrument.JarInstrumenter;
import io.gridcast.worker.instrument.Jars;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.zip.ZipFile;

/** Combines an extension's jar and the release's grid jar into an application version. */
public final class ExtensionJars {
  private ExtensionJars() {}

  static boolean isExtension(Path jar) throws IOException {
    try (ZipFile file = new ZipFile(jar.toFile())) {
      return file.getEntry(ExtensionManifest.ENTRY) != null;
    }
  }

  /**
   * Refuses a {@code jar} that could not read the state. {@code keptJar} is absent for the grid.
   */
  static void checkReplacement(Path jar, Path keptJar) throws IOException {
    ImageStore.checkApplicationJar(jar);
    boolean hasGridState = !Files.exists(keptJar) || isExtension(keptJar);
    if (hasGridState != isExtension(jar)) {
      String format =
          hasGridState
              ? "application=%s cannot replace the grid application, whose state directory=%s holds;"
                  + " an extension needs "
                  + ExtensionManifest.ENTRY
              : "application=%s extends the grid application, which directory=%s does not run";
      throw new ConfigurationException(format.formatted(jar, keptJar.getParent()));
    }
  }

  /**
   * Of {@code extensionJar}, only the manifest enters the part that the replica loads. Returns a
   * digest of its entries, which no build of Gridcast changes.
   */
  static Digest writeJar(Path extensionJar, Path gridJar, Path target) throws IOException {
    Map<String, byte[]> verifiedEntries = Jars.readEntries(extensionJar);
    Encoder content = new Encoder(1024);
    verifiedEntries.forEach(
        (name, bytes) -> content.putBytes(name.getBytes(UTF_8)).put(Digest.compute(bytes)));
    verifiedEntries.put(ExtensionManifest.ENTRY, readManifest(extensionJar, verifiedEntries));
    combineParts(extensionJar, verifiedEntries, Map.of(), gridJar, target);
    return Digest.compute(content.toBytes());
  }

  /**
   * Writes the version that has the extension of {@code versionJar}, and the classes of {@code
   * gridJar}.
   */
  public static void replaceGridClasses(Path versionJar, Path gridJar, Path target)
      throws IOException {
    Map<String, byte[]> entries = Jars.readEntries(versionJar);
    Map<String, byte[]> extensionEntries = new TreeMap<>();
    entries.forEach(
        (name, bytes) -> {
          if (name.startsWith(ExecutionMode.VERIFIED_PREFIX)) {
            extensionEntries.put(name.substring(ExecutionMode.VERIFIED_PREFIX.length()), bytes);
          }
        });
    extensionEntries.keySet().removeAll(entries.keySet());
    Map<String, byte[]> manifest = new TreeMap<>();
    manifest.put(
        ExtensionManifest.ENTRY, Objects.requireNonNull(entries.get(ExtensionManifest.ENTRY)));
    combineParts(versionJar, manifest, extensionEntries, gridJar, target);
  }

  /**
   * {@code verifiedEntries} have the manifest, and get the probes that {@code instrumentedEntries}
   * have.
   */
  private static void combineParts(
      Path extensionJar,
      Map<String, byte[]> verifiedEntries,
      Map<String, byte[]> instrumentedEntries,
      Path gridJar,
      Path target)
      throws IOException {
    Map<String, byte[]> entries = Jars.readEntries(gridJar);
    entries.put(
        ExtensionManifest.ENTRY,
        Objects.requireNonNull(verifiedEntries.get(ExtensionManifest.ENTRY)));
    verifiedEntries.putAll(entries);
    verifiedEntries.put(
        ExecutionMode.WARM_UP_ENTRY,
        new PointUpdate(PointId.ofNumber(0), 1).withAlarm(true).encode());
    registerService(verifiedEntries, ExtendedGridStateMachine.VerifiedPart.class);
    JarInstrumenter.instrumentEntries(extensionJar, verifiedEntries);
    instrumentedEntries.forEach(verifiedEntries::putIfAbsent);

    registerService(entries, ExtendedGridStateMachine.DirectPart.class);
    entries.put(ExecutionMode.DIRECT_ENTRY, new byte[0]);
    verifiedEntries.forEach(
        (name, bytes) -> entries.put(ExecutionMode.VERIFIED_PREFIX + name, bytes));
    Jars.writeEntries(entries, target);
  }

  private static byte[] readManifest(Path jar, Map<String, byte[]> entries) {
    byte[] content = entries.getOrDefault(ExtensionManifest.ENTRY, new byte[0]);
    String className;
    try {
      className = ExtensionManifest.parse(content).getClassName();
    } catch (IllegalArgumentException e) {
      throw new ConfigurationException("application=" + jar + ": " + e.getMessage());
    }
    if (!entries.containsKey(className.replace('.', '/') + ".class")) {
      throw new ConfigurationException(
          "application="
              + jar
              + " lacks class="
              + className
              + " of its "
              + ExtensionManifest.ENTRY);
    }
    return content;
  }

  private static void registerService(Map<String, byte[]> entries, Class<?> type) {
    entries.put(ExecutionMode.SERVICE_ENTRY, (type.getName() + "\n").getBytes(UTF_8));
  }
}
