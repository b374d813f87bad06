package io.gridcast.replica.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.base.Digest;
import io.gridcast.wormhole.api.ImageManifest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ImageApplicationsTest {
  private static final Semaphore INSTANCES = new Semaphore(0);

  public static final class CountedApplication extends ApplicationLoaderTest.EchoApplication {
    public CountedApplication() {
      INSTANCES.release();
    }
  }

  @Test
  void loadsEarlierVersionsAheadAndReportsAFaultyOneAtItsUse(@TempDir Path image) throws Exception {
    Digest missing = new Digest(2, 0, 0, 0);
    Digest earlier = new Digest(3, 0, 0, 0);
    Files.createDirectories(image.resolve("applications"));
    for (Digest version : List.of(Digest.ZERO, earlier)) {
      ApplicationLoaderTest.writeServiceJar(
          ImageManifest.getApplicationJar(image, version), CountedApplication.class.getName());
    }
    new ImageManifest(1, List.of(Digest.ZERO, missing, earlier)).write(image);

    ImageApplications applications = new ImageApplications(image);

    assertThat(INSTANCES.tryAcquire(2, 30, TimeUnit.SECONDS)).isTrue();
    applications.findDirectApplication(earlier);
    assertThat(INSTANCES.availablePermits()).isZero();
    assertThatThrownBy(() -> applications.findDirectApplication(missing))
        .rootCause()
        .hasMessageEndingWith("is not a file");
  }
}
