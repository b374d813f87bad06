package io.gridcast.deployment.host;

import io.gridcast.deployment.bundle.HostBundle;
import io.gridcast.deployment.bundle.ImageStore;
import io.gridcast.deployment.config.ConfigurationException;
import io.gridcast.deployment.files.FileTrees;
import io.gridcast.wormhole.api.Digest;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Prepares images for this machine. A start-up cache suits one JDK, so it is not in the image. */
public final class ImageCaches {
  /** Appended to an image's directory, it names the cache. */
  static final String CACHE_SUFFIX = ".cache";

  /** By stamp. The 7 hosts of a development cell share their images, and would each try again. */
  private static final Map<String, String> TRAINING_FAILURES = new HashMap<>();

  private ImageCaches() {}

  /** Prepares every image of the bundle, since the cell log may pin any of them. */
  static void prepareImages(HostBundle bundle, Consumer<String> log) throws IOException {
    Consumer<String> warn = reason -> log.accept("warning: replicas will start slowly: " + reason);
    prepareImage(bundle, bundle.image(), warn);
    for (Digest image : bundle.getImageStore().listImages()) {
      try {
        if (!image.equals(bundle.image())) {
          prepareImage(bundle, image, warn);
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
        reason -> {
          throw new ConfigurationException("image=" + image + " does not start: " + reason);
        });
  }

  /** Builds the cache, unless it is current. The wormhole reads its stamp as proof of the trial. */
  @SuppressWarnings("try") // The lock is only held.
  private static synchronized void prepareImage(
      HostBundle bundle, Digest image, Consumer<String> onTrainingFailure) throws IOException {
    ImageStore store = bundle.getImageStore();
    store.verifyImage(image);
    Path directory = store.getImageDirectory(image);
    FileTrees.makeReadable(directory); // A copy to this host may have lost the modes.
    FileTrees.syncTree(directory); // And it may not have reached the disk yet.
    FileTrees.syncPath(directory.resolve(".."));
    Path cache = Path.of(directory + CACHE_SUFFIX);
    Path stampFile = cache.resolve("stamp");
    try (FileChannel channel =
            FileChannel.open(
                Path.of(directory + ".lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        FileLock lock = channel.lock()) {
      String stamp = computeStamp(directory);
      if (Files.exists(stampFile) && Files.readString(stampFile).equals(stamp)) {
        return;
      }
      if (TRAINING_FAILURES.containsKey(stamp)) {
        onTrainingFailure.accept(TRAINING_FAILURES.get(stamp));
        return;
      }
      FileTrees.deleteTree(cache);
      try {
        CacheTraining.fillCache(cache, directory, bundle.inventory().isolation());
      } catch (IOException e) {
        TRAINING_FAILURES.put(stamp, e.getMessage());
        onTrainingFailure.accept(e.getMessage());
        return;
      }
      // After a power failure, a stamp must not vouch for a truncated library or archive.
      FileTrees.syncTree(cache);
      FileTrees.writePrivateFile(stampFile, stamp);
    }
  }

  /** Lists what the JVM compares before it uses a class archive. */
  private static String computeStamp(Path imageDirectory) throws IOException {
    StringBuilder stamp =
        new StringBuilder(JavaCommands.JAVA_HOME + " " + Runtime.version() + "\n");
    for (Path file : FileTrees.listDirectory(imageDirectory)) {
      stamp.append(file).append(' ').append(Files.getLastModifiedTime(file)).append('\n');
    }
    return stamp.toString();
  }
}
