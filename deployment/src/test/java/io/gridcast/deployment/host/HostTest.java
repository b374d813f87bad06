package io.gridcast.deployment.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.deployment.bundle.Deployment;
import io.gridcast.deployment.bundle.HostBundle;
import io.gridcast.deployment.config.Inventory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HostTest {
  @TempDir Path directory;

  @Test
  void formatsANewExt4FileSystemExactlyOnce() throws IOException {
    HostBundle bundle =
        Deployment.createDevelopment(directory, Inventory.createLocal(1, 9000), null)
            .getHostBundle("host-0");
    Files.createDirectories(bundle.getWormholeDataDirectory().resolve("lost+found"));

    Host.formatHost(bundle);

    assertThat(Host.hasCellLog(bundle)).isTrue();
    assertThatThrownBy(() -> Host.formatHost(bundle)).hasMessageContaining("is not empty");
  }
}
