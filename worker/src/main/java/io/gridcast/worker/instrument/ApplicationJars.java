package io.gridcast.worker.instrument;

import io.gridcast.base.Digest;
import io.gridcast.worker.ExecutionMode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;

/** Writes the jars that an image stores, and so decides each one's {@link ExecutionMode}. */
public final class ApplicationJars {
  private ApplicationJars() {}

  /**
   * Marks {@code source} as direct if its entries equal those of {@code trustedJar}, and otherwise
   * instruments it. Both are jars or directories of classes. Equal content gives an equal {@code
   * target}.
   */
  public static void writeJar(Path source, Path trustedJar, Path target) throws IOException {
    Map<String, byte[]> entries = Jars.readEntries(source);
    entries.remove(ExecutionMode.DIRECT_ENTRY);
    if (computeDigests(entries).equals(computeDigests(Jars.readEntries(trustedJar)))) {
      entries.put(ExecutionMode.DIRECT_ENTRY, new byte[0]);
      Jars.writeEntries(entries, target);
    } else {
      JarInstrumenter.instrumentJar(source, target);
    }
  }

  private static Map<String, Digest> computeDigests(Map<String, byte[]> entries) {
    return entries.entrySet().stream()
        .collect(Collectors.toMap(Map.Entry::getKey, entry -> Digest.compute(entry.getValue())));
  }
}
