package io.gridcast.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.replica.process.StartupCache;
import io.gridcast.wormhole.tools.ImageDigest;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ImageCachesTest {
  private static final Set<Object> TRAINING_USER_IDS = new HashSet<>();

  @TempDir static Path directory;
  private static HostBundle bundle;
  private static Path cache;

  @BeforeAll
  static void prepareImage() throws Exception {
    bundle =
        Deployment.createDevelopment(
                directory,
                Inventory.createLocal(1, Ports.findFreeRange(Inventory.getLocalPortCount(1))),
                null)
            .getHostBundle("host-0");
    cache =
        Path.of(
            bundle.getImageStore().getImageDirectory(bundle.image()) + ImageCaches.CACHE_SUFFIX);
    FutureTask<Boolean> preparation =
        new FutureTask<>(
            () -> {
              ImageCaches.prepareImage(bundle, bundle.image());
              return true;
            });
    new Thread(preparation).start();
    while (!preparation.isDone()) {
      ProcessHandle.current()
          .descendants()
          .filter(process -> process.info().command().orElse("").endsWith("/java"))
          .filter(process -> process.info().commandLine().orElse("").contains(cache.toString()))
          .forEach(ImageCachesTest::recordUser);
      Thread.sleep(50);
    }
    preparation.get();
  }

  @Test
  void trainsTheArchiveWithoutRoot() throws IOException {
    assumeTrue(Sandbox.findFailure().isEmpty(), "this machine lacks the sandbox");
    assertThat(TRAINING_USER_IDS).isNotEmpty().doesNotContain(0);
    assertThat(cache.resolve(StartupCache.ARCHIVE_NAME)).isNotEmptyFile();
  }

  @Test
  void rebuildsADamagedCacheAtAHostsStartAndUnderARunningHost() throws IOException {
    Path library = cache.resolve("libamazonCorrettoCryptoProvider.so");
    byte[] expectedLibrary = Files.readAllBytes(library);
    zeroBlocks(library);

    try (Host host = Host.open(bundle, LaunchOptions.DEFAULT, Isolation.createDisabled())) {
      assertThat(Arrays.mismatch(Files.readAllBytes(library), expectedLibrary)).isEqualTo(-1);

      Path archive = cache.resolve(StartupCache.ARCHIVE_NAME);
      File stamp = cache.resolve("stamp").toFile();
      long stampMillis = stamp.lastModified();
      zeroBlocks(archive);
      ChildProcesses.waitUntil(() -> stamp.lastModified() > stampMillis, Duration.ofMinutes(2));
      assertThat(Arrays.copyOf(Files.readAllBytes(archive), 8)).isNotEqualTo(new byte[8]);

      long rebuiltMillis = stamp.lastModified();
      ImageCaches.prepareImage(host.getBundle(), bundle.image());
      assertThat(stamp.lastModified()).as("an intact cache is kept").isEqualTo(rebuiltMillis);
    }
  }

  @Test
  void doesNotTrainAnImageOfAnEarlierRelease() throws IOException {
    Path staging = Files.createDirectory(directory.resolve("released"));
    Files.createFile(staging.resolve("gridcast-wormhole.jar"));
    Files.move(staging, bundle.getImageStore().getImageDirectory(ImageDigest.compute(staging)));
    List<String> warnings = new ArrayList<>();
    ImageCaches.prepareImages(bundle, warnings::add);
    assertThat(warnings).isEmpty();
  }

  /** Keeps the size and the modification time, as a failing disk does. */
  private static void zeroBlocks(Path file) throws IOException {
    FileTime modificationTime = Files.getLastModifiedTime(file);
    Files.write(file, new byte[8192], StandardOpenOption.WRITE);
    Files.setLastModifiedTime(file, modificationTime);
  }

  private static void recordUser(ProcessHandle process) {
    try {
      TRAINING_USER_IDS.add(
          Files.getAttribute(Path.of("/proc/" + process.pid(), "task"), "unix:uid"));
    } catch (IOException ignored) {
      // The process has exited.
    }
  }
}
