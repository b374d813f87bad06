package io.gridcast.host;

import io.gridcast.base.Digest;
import io.gridcast.protocol.Limits;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.bundle.ImageStore;
import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.provisioning.config.IsolationSpec;
import io.gridcast.provisioning.files.FileTrees;
import io.gridcast.replica.process.JvmProfile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.zip.CRC32;

/** Prepares images for this machine. A start-up cache suits one JDK, so it is not in the image. */
public final class ImageCaches {
  /** Appended to an image's directory, it names the cache. */
  static final String CACHE_SUFFIX = ".cache";

  private static final String SLOW_START_WARNING = "warning: replicas will start slowly: ";
  private static final String STAMP_NAME = "stamp";
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long RETRY_INTERVAL_NANOS = TimeUnit.HOURS.toNanos(1);

  private record TrainingFailure(String stamp, String reason, long retryNanos) {}

  /** By cache. The 7 hosts of a development cell share their images, and would each try again. */
  private static final Map<Path, TrainingFailure> TRAINING_FAILURES = new HashMap<>();

  /** By image store, for the same reason. */
  private static final Map<ImageStore, Long> NEXT_CHECK_NANOS = new HashMap<>();

  private ImageCaches() {}

  /** Prepares every image of the bundle, since the cell log may pin any of them. */
  static void prepareImages(HostBundle bundle, Consumer<String> log) throws IOException {
    Consumer<String> warn = reason -> log.accept(SLOW_START_WARNING + reason);
    prepareImage(bundle, bundle.image(), log, warn);
    for (Digest image : listStartableImages(bundle.getImageStore())) {
      try {
        if (!image.equals(bundle.image())) {
          prepareImage(bundle, image, log, warn);
        }
      } catch (ConfigurationException e) {
        log.accept("warning: " + e.getMessage());
      }
    }
  }

  /**
   * Verifies and syncs the image, and throws unless a trial group runs on it, as a pin requires.
   */
  public static void prepareImage(HostBundle bundle, Digest image) throws IOException {
    prepareImage(
        bundle,
        image,
        line -> {},
        reason -> {
          throw new ConfigurationException("image=" + image + " does not start: " + reason);
        });
  }

  /** Until {@code isClosed}, builds each cache again that is damaged or suits a replaced JDK. */
  static void repairCaches(HostBundle bundle, BooleanSupplier isClosed, Consumer<String> log) {
    String lastError = "";
    while (!isClosed.getAsBoolean()) {
      try {
        checkCaches(bundle, log);
        lastError = "";
      } catch (IOException | UncheckedIOException e) {
        if (!lastError.equals(e.toString())) {
          log.accept("warning: cannot repair a start-up cache: " + e);
        }
        lastError = e.toString();
      }
      LockSupport.parkNanos(CHECK_INTERVAL_NANOS);
    }
  }

  private static synchronized void checkCaches(HostBundle bundle, Consumer<String> log)
      throws IOException {
    ImageStore store = bundle.getImageStore();
    long nowNanos = System.nanoTime();
    if (nowNanos - NEXT_CHECK_NANOS.getOrDefault(store, nowNanos) < 0) {
      return;
    }
    NEXT_CHECK_NANOS.put(store, nowNanos + CHECK_INTERVAL_NANOS);
    for (Digest image : listStartableImages(store)) {
      Path directory = store.getImageDirectory(image);
      if (!Files.exists(getLockFile(directory))) {
        continue; // It was never prepared, and may still be being copied.
      }
      String stamp = computeStamp(directory, listJvmFlags(bundle));
      if (!hasStamp(directory, stamp) && findFailure(directory, stamp).isEmpty()) {
        try {
          prepareImage(bundle, image, log, reason -> log.accept(SLOW_START_WARNING + reason));
        } catch (ConfigurationException ignored) {
          // The image itself was altered, so the wormhole refuses it and raises an alarm.
        }
      }
    }
  }

  /** An upgraded bundle keeps the earlier releases' images. */
  private static List<Digest> listStartableImages(ImageStore store) throws IOException {
    return store.listImages().stream()
        .filter(image -> store.findStateVersion(image).equals(Optional.of(Limits.STATE_VERSION)))
        .toList();
  }

  /** Builds the cache, unless it is current. The wormhole reads its stamp as proof of the trial. */
  @SuppressWarnings("try") // The lock is only held.
  private static synchronized void prepareImage(
      HostBundle bundle, Digest image, Consumer<String> log, Consumer<String> onTrainingFailure)
      throws IOException {
    ImageStore store = bundle.getImageStore();
    store.verifyImage(image);
    Path directory = store.getImageDirectory(image);

    FileTrees.makeReadable(directory); // A copy to this host may have lost the modes.
    FileTrees.syncTree(directory); // And it may not have reached the disk yet.
    FileTrees.syncPath(directory.resolve(".."));
    Path cache = getCacheDirectory(directory);
    try (FileChannel channel =
            FileChannel.open(
                getLockFile(directory), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        FileLock lock = channel.lock()) {
      String stamp = computeStamp(directory, listJvmFlags(bundle));
      if (hasStamp(directory, stamp)) {
        return;
      }
      Optional<String> failure = findFailure(directory, stamp);
      if (failure.isEmpty()) {
        if (Files.exists(cache.resolve(STAMP_NAME))) {
          log.accept("cache=" + cache + " is damaged or out of date; building it again");
        }
        failure = buildCache(directory, bundle.inventory().isolation(), listJvmFlags(bundle));
      }
      failure.ifPresent(onTrainingFailure);
    }
  }

  /** Returns the cause if the training run fails. Meanwhile replicas start without an archive. */
  private static Optional<String> buildCache(
      Path imageDirectory, IsolationSpec spec, List<String> jvmFlags) throws IOException {
    Path cache = getCacheDirectory(imageDirectory);
    FileTrees.deleteTree(cache);
    try {
      CacheTraining.fillCache(cache, imageDirectory, spec, jvmFlags);
    } catch (IOException e) {
      String reason = String.valueOf(e.getMessage());
      long retryNanos = System.nanoTime() + RETRY_INTERVAL_NANOS;
      TRAINING_FAILURES.put(
          cache, new TrainingFailure(computeStamp(imageDirectory, jvmFlags), reason, retryNanos));
      return Optional.of(reason);
    }
    TRAINING_FAILURES.remove(cache);
    FileTrees.syncTree(cache); // Otherwise the start after a power failure would train again.
    FileTrees.writePrivateFile(cache.resolve(STAMP_NAME), computeStamp(imageDirectory, jvmFlags));
    return Optional.empty();
  }

  private static List<String> listJvmFlags(HostBundle bundle) {
    List<String> flags =
        new ArrayList<>(
            JvmProfile.getTrainingFlags(HostConfigurator.countShardSubstations(bundle)));
    flags.addAll(JvmProfile.getReferenceFlags(ResourceLimits.compute(bundle).getReplicaHeapMib()));
    return flags;
  }

  private static Optional<String> findFailure(Path imageDirectory, String stamp) {
    return Optional.ofNullable(TRAINING_FAILURES.get(getCacheDirectory(imageDirectory)))
        .filter(
            failure ->
                failure.stamp().equals(stamp) && System.nanoTime() - failure.retryNanos() < 0)
        .map(TrainingFailure::reason);
  }

  private static boolean hasStamp(Path imageDirectory, String stamp) {
    try {
      return Files.readString(getCacheDirectory(imageDirectory).resolve(STAMP_NAME)).equals(stamp);
    } catch (IOException e) {
      return false;
    }
  }

  /**
   * Lists what the JVM compares before it uses a class archive, and the cache's checksums, which it
   * does not. The JDK is the installed one, which may be newer than the running one.
   */
  private static String computeStamp(Path imageDirectory, List<String> jvmFlags)
      throws IOException {
    List<Path> inputs = new ArrayList<>(FileTrees.listDirectory(imageDirectory));
    inputs.add(JavaCommands.JAVA_HOME.resolve("lib/modules"));
    StringBuilder stamp = new StringBuilder(jvmFlags + "\n");
    for (Path file : inputs) {
      stamp.append(file + " " + Files.size(file) + " " + Files.getLastModifiedTime(file) + "\n");
    }
    try {
      for (Path path : FileTrees.listTree(getCacheDirectory(imageDirectory))) {
        if (!path.endsWith(STAMP_NAME) && !path.endsWith(CacheTraining.LOG_NAME)) {
          String mode = PosixFilePermissions.toString(Files.getPosixFilePermissions(path));
          long checksum = Files.isRegularFile(path) ? computeChecksum(path) : 0;
          stamp.append(path + " " + mode + " " + checksum + "\n");
        }
      }
    } catch (IOException | UncheckedIOException e) {
      stamp.append("unreadable\n");
    }
    return stamp.toString();
  }

  private static long computeChecksum(Path file) throws IOException {
    CRC32 checksum = new CRC32();
    ByteBuffer buffer = ByteBuffer.allocate(1 << 16);
    try (FileChannel channel = FileChannel.open(file)) {
      while (channel.read(buffer.clear()) >= 0) {
        checksum.update(buffer.flip());
      }
    }
    return checksum.getValue();
  }

  private static Path getCacheDirectory(Path imageDirectory) {
    return Path.of(imageDirectory + CACHE_SUFFIX);
  }

  private static Path getLockFile(Path imageDirectory) {
    return Path.of(imageDirectory + ".lock");
  }
}
