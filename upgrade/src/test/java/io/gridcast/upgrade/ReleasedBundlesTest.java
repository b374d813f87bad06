package io.gridcast.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.api.ClientId;
import io.gridcast.deployment.bundle.Deployment;
import io.gridcast.deployment.bundle.HostBundle;
import io.gridcast.deployment.bundle.ImageStore;
import io.gridcast.deployment.bundle.RosterStore;
import io.gridcast.protocol.RosterEntry;
import io.gridcast.protocol.RosterUpdate;
import io.gridcast.wormhole.api.Digest;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReleasedBundlesTest {
  @TempDir Path directory;

  @Test
  void opensTheAdministratorsDirectory() throws Exception {
    Path fleet = ReleaseFixture.unpackInto(directory).resolve("fleet");

    Deployment deployment = Deployment.open(fleet);

    assertThat(deployment.getInventory().groupCount()).isEqualTo(2);
    assertThat(deployment.getHostBundle("north-1").wormholeKeys()).hasSize(7);
    new ImageStore(fleet.resolve("images"))
        .verifyImage(deployment.getHostBundle("north-1").image());
  }

  @Test
  void buildsAnImageInTheAdministratorsDirectory() throws Exception {
    Deployment deployment = Deployment.open(ReleaseFixture.unpackInto(directory).resolve("fleet"));
    Digest image = deployment.buildImage(null, List.of());
    assertThat(deployment.getHostBundle("north-1").getImageStore().listApplications(image))
        .hasSize(1);
  }

  @Test
  void derivesRostersFromBundlesAndRevocations() throws Exception {
    Deployment deployment = Deployment.open(ReleaseFixture.unpackInto(directory).resolve("grid"));
    deployment.writeRosters();
    assertThat(RosterStore.open(deployment.getHostBundle("host-3"), 0).readUpdates())
        .flatExtracting(RosterUpdate::getEntries)
        .contains(
            new RosterEntry(ClientId.ofSubstation(2), 0, true),
            new RosterEntry(ClientId.ofSubstation(4), 1, false))
        .endsWith(RosterEntry.AUTHORITY);
  }

  @Test
  void upgradeGivesTheHostBundlesACurrentImageAndKeepsTheirKeys() throws Exception {
    Path fleet = ReleaseFixture.unpackInto(directory).resolve("fleet");
    HostBundle released = Deployment.open(fleet).getHostBundle("north-7");

    assertThat(Upgrade.upgradeDeployment(Deployment.open(fleet), line -> {})).isTrue();

    HostBundle upgraded = Deployment.open(fleet).getHostBundle("north-7");
    assertThat(upgraded.getImageStore().listApplications(upgraded.image())).hasSize(1);
    assertThat(upgraded.wormholeKeys()).isEqualTo(released.wormholeKeys());
    assertThat(Upgrade.upgradeDeployment(Deployment.open(fleet), line -> {})).isFalse();
  }
}
