package io.gridcast.deployment.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.gridcast.deployment.bundle.Deployment;
import io.gridcast.deployment.bundle.HostBundle;
import io.gridcast.deployment.config.Inventory;
import io.gridcast.replica.process.StartupCache;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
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
        Deployment.createDevelopment(directory, Inventory.createLocal(1, 9000), null)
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

  private static void recordUser(ProcessHandle process) {
    try {
      TRAINING_USER_IDS.add(
          Files.getAttribute(Path.of("/proc/" + process.pid(), "task"), "unix:uid"));
    } catch (IOException ignored) {
      // The process has exited.
    }
  }
}
