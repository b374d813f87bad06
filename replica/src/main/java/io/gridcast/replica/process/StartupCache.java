package io.gridcast.replica.process;

import io.gridcast.protocol.crypto.ProviderFiles;
import io.gridcast.replica.process.training.TrainingRun;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;

/**
 * The files with which a host's replicas start quickly and share memory: the native cryptography
 * library, its Java classes without their jar signature, and an archive of loaded classes. They
 * hold code, so replicas must not be able to write them.
 */
public final class StartupCache {
  public static final String ARCHIVE_NAME = "classes.archive";
  static final String PROVIDER_JAR_NAME = "provider.jar";

  private StartupCache() {}

  /** Writes the files that the training run needs. It runs no code of an image. */
  public static void unpackProvider(Path cacheDirectory) throws IOException {
    ProviderFiles.unpack(cacheDirectory, cacheDirectory.resolve(PROVIDER_JAR_NAME));
  }

  /**
   * Returns the arguments of a JVM that runs the application for a few seconds, and writes {@link
   * #ARCHIVE_NAME} in {@code scratchDirectory}. The archive records the paths and modification
   * times of the jars, so they may not move afterwards.
   *
   * @param classPath the jars that replicas will be started with, in the same order
   * @param jvmFlags they override those of a replica
   * @param sampleUpdates updates that exercise the application; it may reject them
   */
  public static List<String> getTrainingArguments(
      Path cacheDirectory,
      String classPath,
      Path imageDirectory,
      Path scratchDirectory,
      List<String> jvmFlags,
      List<byte[]> sampleUpdates) {
    List<String> arguments =
        JvmProfile.getUncachedReplicaArguments(cacheDirectory.toString(), classPath);
    arguments.addAll(jvmFlags);
    arguments.add(
        (JvmProfile.hasAotCache() ? "-XX:AOTCacheOutput=" : "-XX:ArchiveClassesAtExit=")
            + scratchDirectory.resolve(ARCHIVE_NAME));
    arguments.add(TrainingRun.class.getName());
    arguments.add(scratchDirectory.toString());
    arguments.add(imageDirectory.toAbsolutePath().toString());
    sampleUpdates.forEach(update -> arguments.add(HexFormat.of().formatHex(update)));
    return arguments;
  }
}
