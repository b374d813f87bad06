package io.gridcast.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.monitoring.status.PlacementHistory;
import io.gridcast.protocol.GroupAssignment;
import io.gridcast.protocol.Placement;
import io.gridcast.protocol.crypto.Identity;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.bundle.PlacementFile;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.config.WormholeKeys;
import io.gridcast.wormhole.tools.AdminClient;
import io.gridcast.wormhole.tools.ConfigWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A host never returns to a placement from before a move. */
class HostPlacementTest {
  private HostBundle bundle;
  private Identity authority;

  @BeforeEach
  void createDeployment(@TempDir Path directory) throws IOException {
    bundle =
        Deployment.createDevelopment(directory, Inventory.createLocal(2, 7400), null)
            .getHostBundles()
            .get(0);
    authority = Identity.parsePrivateKey(Files.readString(directory.resolve("authority.key")));
  }

  @Test
  void keepsTheMoveAgainstAnOldBundleAndAnOldDirectory() throws IOException {
    Placement initial = bundle.getPlacement();
    Placement moved =
        initial
            .withAssignment(new GroupAssignment(0, 2, 0, 1, GroupAssignment.Phase.COMPLETE))
            .signVersion(authority, 2);
    Files.createDirectories(bundle.getReplicaDirectory(0, 0));
    HostPlacement running = new HostPlacement(HostPlacement.selectPlacement(bundle), line -> {});
    PlacementFile.writePlacement(bundle.directory(), moved);
    running.pollFiles();
    assertThat(bundle.withStoredPlacement().getPlacement()).isEqualTo(moved);
    assertThat(ResourceLimits.compute(running.getBundle()).groupCount()).isEqualTo(2);

    PlacementFile.writePlacement(bundle.directory(), initial);
    assertThat(HostPlacement.selectPlacement(HostBundle.open(bundle.directory())).getPlacement())
        .isEqualTo(moved);

    PlacementFile.writePlacement(bundle.directory(), initial.signVersion(authority, 3));
    running.pollFiles();
    assertThat(running.getBundle().getPlacement()).isEqualTo(moved);
    assertThatThrownBy(() -> HostPlacement.selectPlacement(HostBundle.open(bundle.directory())))
        .hasMessageContaining("other shards than the stored data");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsItsKeyAndTheMoveAgainstAnOutdatedRotation(boolean isRunning) throws IOException {
    Placement initial = bundle.getPlacement();
    Placement moved =
        initial
            .withAssignment(new GroupAssignment(0, 3, 0, 1, GroupAssignment.Phase.COMPLETE))
            .signVersion(authority, 3);
    Files.createDirectories(bundle.getReplicaDirectory(0, 0));
    List<String> lines = new ArrayList<>();
    HostPlacement running = new HostPlacement(HostPlacement.selectPlacement(bundle), lines::add);
    WormholeKeys oldKeys = WormholeKeys.read(bundle.getKeyFile());
    ActiveKeys activeKeys = new ActiveKeys(bundle, oldKeys, line -> {});
    PlacementFile.writePlacement(bundle.directory(), moved);
    running.pollFiles();

    WormholeKeys newKeys = ConfigWriter.generateKeys(oldKeys.controlKeys().get(0), 0);
    List<VerificationKey> publicKeys = new ArrayList<>(bundle.wormholeKeys());
    publicKeys.set(0, newKeys.publicKey());
    Files.writeString(bundle.getKeyFile(), ConfigWriter.formatKeys(newKeys));
    PlacementFile.writePlacement(
        bundle.directory(),
        initial.withKeys(initial.keys().replaceWormholeKeys(publicKeys)).signVersion(authority, 2));
    Files.setLastModifiedTime(bundle.getPlacementFile(), FileTime.fromMillis(1000));
    if (isRunning) {
      activeKeys.updateKeys(
          new AdminClient(bundle.directory().resolve("no-socket"), Duration.ofSeconds(1)));
      running.pollFiles();
      assertThat(WormholeKeys.read(ActiveKeys.getFile(bundle)).getKey())
          .isEqualTo(oldKeys.getKey());
      assertThat(lines).anyMatch(line -> line.contains("repeat that command"));
    }

    HostBundle restarted = HostPlacement.selectPlacement(HostBundle.open(bundle.directory()));
    assertThat(restarted.getPlacement()).isEqualTo(moved);
    assertThat(ActiveKeys.selectStartKeys(restarted).getKey()).isEqualTo(oldKeys.getKey());
  }

  @Test
  void recordsEachMoveOfAGroup() throws IOException {
    Files.createDirectories(bundle.getStateDirectory());
    HostPlacement running = new HostPlacement(HostPlacement.selectPlacement(bundle), line -> {});
    for (int source = 0; source < 2; source++) {
      long version = 100L * (source + 1);
      PlacementFile.writePlacement(
          bundle.directory(),
          running
              .getBundle()
              .getPlacement()
              .withAssignment(
                  new GroupAssignment(
                      0, version, source, 1 - source, GroupAssignment.Phase.COMPLETE))
              .signVersion(authority, version));
      Files.setLastModifiedTime(bundle.getPlacementFile(), FileTime.fromMillis(version * 1000));
      running.pollFiles();
    }

    PlacementHistory history = PlacementHistory.readHistory(bundle.withStoredPlacement());
    assertThat(history.listGroups(0, 50)).containsExactly(0);
    assertThat(history.listGroups(0, 150)).isEmpty();
  }
}
