package io.gridcast.provisioning.bundle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.base.Digest;
import io.gridcast.protocol.Limits;
import io.gridcast.worker.CodeVersion;
import io.gridcast.worker.ExecutionMode;
import io.gridcast.worker.instrument.ApplicationJars;
import io.gridcast.worker.instrument.Jars;
import io.gridcast.wormhole.api.ImageManifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ImageStoreTest {
  @Test
  void takesNoDirectVersionFromAnEarlierReleasesImage(@TempDir Path directory) throws IOException {
    ImageStore store = new ImageStore(directory);
    Digest image = store.buildImage(null);
    List<Digest> versions = store.listApplications(image);
    Path jar = ImageManifest.getApplicationJar(store.getImageDirectory(image), versions.get(0));
    assertThat(ExecutionMode.readMode(jar)).isEqualTo(ExecutionMode.DIRECT);

    new ImageManifest(Limits.STATE_VERSION - 1, versions).write(store.getImageDirectory(image));

    assertThatThrownBy(() -> store.buildImageOfVersions(versions))
        .hasMessageContaining("version=" + versions.get(0));
  }

  @Test
  void keepsTheIdentityOfAVersionsCode(@TempDir Path directory) throws IOException {
    ImageStore store = new ImageStore(directory.resolve("images"));
    Digest image = store.buildImage(null);
    Digest version = store.listApplications(image).get(0);
    Path gridJar = Jars.locateClass("io.gridcast.grid.application.GridStateMachine");
    Path releasedJar = directory.resolve("released.jar");
    ApplicationJars.writeJar(gridJar, gridJar, releasedJar);
    Digest releasedVersion = Digest.compute(Files.readAllBytes(releasedJar));

    Path jar = ImageManifest.getApplicationJar(store.getImageDirectory(image), version);

    assertThat(CodeVersion.read(jar, version)).isEqualTo(releasedVersion).isNotEqualTo(version);
    assertThat(CodeVersion.read(releasedJar, releasedVersion)).isEqualTo(releasedVersion);
  }
}
