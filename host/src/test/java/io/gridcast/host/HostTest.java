package io.gridcast.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.config.ConfigurationException;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.provisioning.files.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HostTest {
  @TempDir Path directory;

  private Deployment deployment;
  private HostBundle bundle;

  @BeforeEach
  void createDeployment() throws IOException {
    int basePort = Ports.findFreeRange(Inventory.getLocalPortCount(1));
    deployment = Deployment.createDevelopment(directory, Inventory.createLocal(1, basePort), null);
    bundle = deployment.getHostBundle("host-0");
  }

  @Test
  void refusesAPlacementThatContradictsItsData(@TempDir Path cell) throws IOException {
    Inventory inventory =
        Inventory.createLocal(2, Ports.findFreeRange(Inventory.getLocalPortCount(2)));
    Host.formatHost(Deployment.createDevelopment(cell, inventory, null).getHostBundle("host-0"));
    for (Path path : FileTrees.listTree(cell)) {
      if (path.endsWith("placement")) {
        Files.delete(path); // As in a backup of the administrator's directory from before shards.
      }
    }
    HostBundle changed =
        Deployment.createDevelopment(cell, inventory.withShardsPerCell(1), null)
            .getHostBundle("host-0");

    assertThatThrownBy(
            () -> Host.open(changed, LaunchOptions.DEFAULT, Isolation.createDisabled()).close())
        .hasMessageContaining("has other shards than the stored data");
  }

  @Test
  void syncsEveryDirectoryAboveTheNewCellLog() throws IOException {
    Path events = directory.resolve("syncs.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      Host.formatHost(bundle);
      recording.dump(events);
    }

    assertThat(RecordingFile.readAllEvents(events))
        .extracting(event -> Path.of(event.getString("path")).normalize())
        .contains(
            bundle.getWormholeDataDirectory(), bundle.getStateDirectory(), bundle.directory());
  }

  @Test
  void repeatsFormatThatCrashInterrupted() throws IOException {
    Path data = Files.createDirectories(bundle.getWormholeDataDirectory());
    Files.createFile(data.resolve("lock"));
    Files.createFile(data.resolve("segment-0"));
    Files.write(data.resolve("segment-0.tmp"), new byte[100]);

    Host.formatHost(bundle);

    assertThat(Host.hasCellLog(bundle)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesAnotherHostsKeyFile(boolean keepsPublicKey) throws IOException {
    String text = Files.readString(deployment.getHostBundle("host-3").getKeyFile());
    String otherKey = bundle.wormholeKeys().get(3).toString();
    Files.writeString(
        bundle.getKeyFile(),
        keepsPublicKey ? text.replace(otherKey, bundle.wormholeKeys().get(0).toString()) : text);

    assertThatThrownBy(
            () -> Host.open(bundle, LaunchOptions.DEFAULT, Isolation.createDisabled()).close())
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContaining(keepsPublicKey ? "does not match" : "belongs to host=host-3");
  }

  @Test
  void formatsANewExt4FileSystemExactlyOnce() throws IOException {
    Files.createDirectories(bundle.getWormholeDataDirectory().resolve("lost+found"));

    Host.formatHost(bundle);

    assertThat(Host.hasCellLog(bundle)).isTrue();
    assertThatThrownBy(() -> Host.formatHost(bundle)).hasMessageContaining("is not empty");
  }

  @Test
  void refusesToFormatBesideAReplicasData() throws IOException {
    Files.writeString(
        Files.createDirectories(bundle.getReplicaDirectory(0, 1)).resolve("batches-0"), "data");

    assertThatThrownBy(() -> Host.formatHost(bundle)).hasMessageContaining("would erase it");
    assertThat(Host.hasCellLog(bundle)).isFalse();
  }
}
