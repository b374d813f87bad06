package io.gridcast.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A host never returns to a placement from before a move. */
class HostPlacementTest {
  @TempDir Path directory;

  @Test
  void keepsTheMoveAgainstAnOldBundleAndAnOldDirectory() throws IOException {
    HostBundle bundle =
        Deployment.createDevelopment(directory, Inventory.createLocal(2, 7400), null)
            .getHostBundles()
            .get(0);
    Identity authority =
        Identity.parsePrivateKey(Files.readString(directory.resolve("authority.key")));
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
}
