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
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
