package io.gridcast.replica.process;

import io.gridcast.protocol.crypto.ProviderFiles;
import io.gridcast.replica.process.training.TrainingRun;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * The files with which a host's replicas start quickly and share memory: the native cryptography
 * library, its Java classes without their jar signature, and an archive of loaded classes. They
 * hold code, so replicas must not be able to write them.
 */
public final class StartupCache {
  static final String ARCHIVE_NAME = "classes.archive";
  static final String PROVIDER_JAR_NAME = "provider.jar";

  private static final long TRAINING_TIMEOUT_SECONDS = 60;

  private StartupCache() {}

  /**
   * Fills {@code cacheDirectory} for the running JDK, in a few seconds. The archive records the
   * paths and modification times of the jars, so neither they nor the directory may move
   * afterwards.
   *
   * @param classPath the jars that replicas will be started with, in the same order
   * @param sampleUpdates updates that exercise the application; it may reject them
   * @throws IOException if the training run fails; replicas then still work, without an archive
   */
  public static void prepare(
      Path cacheDirectory, String classPath, Path imageDirectory, List<byte[]> sampleUpdates)
      throws IOException {
    Files.createDirectories(cacheDirectory);
    Path archive = cacheDirectory.resolve(ARCHIVE_NAME);
    Files.deleteIfExists(archive);
    ProviderFiles.unpack(cacheDirectory, cacheDirectory.resolve(PROVIDER_JAR_NAME));
    Path partialArchive = cacheDirectory.resolve(ARCHIVE_NAME + ".partial");
    Path scratchDirectory = Files.createTempDirectory("gridcast-training");
    try {
      List<String> arguments =
          JvmProfile.getUncachedReplicaArguments(cacheDirectory.toString(), classPath);
      arguments.add(
          (JvmProfile.hasAotCache() ? "-XX:AOTCacheOutput=" : "-XX:ArchiveClassesAtExit=")
              + partialArchive);
      arguments.add(TrainingRun.class.getName());
      arguments.add(scratchDirectory.toString());
      arguments.add(imageDirectory.toAbsolutePath().toString());
      sampleUpdates.forEach(update -> arguments.add(HexFormat.of().formatHex(update)));
      runJava(arguments, cacheDirectory.resolve("training.log"));
      Files.move(partialArchive, archive, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      deleteRecursively(scratchDirectory);
    }
  }

  private static void runJava(List<String> arguments, Path logFile) throws IOException {
    List<String> command = new ArrayList<>(arguments);
    command.add(0, Path.of(System.getProperty("java.home"), "bin", "java").toString());
    Process process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start();
    try {
      if (!process.waitFor(TRAINING_TIMEOUT_SECONDS, TimeUnit.SECONDS)
          || process.exitValue() != 0) {
        throw new IOException("the training run of the class archive failed; see " + logFile);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted during the training run");
    } finally {
      process.descendants().forEach(ProcessHandle::destroyForcibly);
      process.destroyForcibly();
    }
  }

  private static void deleteRecursively(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    }
  }
}
