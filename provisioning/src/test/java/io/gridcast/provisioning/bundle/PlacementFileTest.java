package io.gridcast.provisioning.bundle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.protocol.Placement;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.provisioning.config.InventoryFile;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PlacementFileTest {
  private static final Inventory INVENTORY = Inventory.createLocal(4, 9000).withShardsPerCell(2);

  @TempDir Path directory;

  @Test
  void repeatedInitKeepsTheShardsAndRaisesTheVersionOnlyForNewAddresses() throws IOException {
    Deployment.createDevelopment(directory, INVENTORY, null);
    Placement first = openHost().getPlacement();
    assertThat(openHost().inventory().getShardOfGroup(3).groups()).containsExactly(2, 3);

    Deployment.createDevelopment(directory, Inventory.createLocal(4, 9000), null);
    assertThat(openHost().getPlacement()).isEqualTo(first);
    assertThatThrownBy(
            () -> Deployment.createDevelopment(directory, INVENTORY.withShardsPerCell(3), null))
        .hasMessageContaining("shards=2 in cell=0, which cannot change to shards=3");

    Files.delete(directory.resolve("cells/0/placement")); // The host bundles have copies.
    Deployment.createDevelopment(directory, Inventory.createLocal(4, 9500), null);
    assertThat(openHost().getPlacement().shards()).isEqualTo(first.shards());
    assertThat(openHost().getPlacement().version()).isGreaterThan(first.version());
  }

  @Test
  void hostRefusesMissingDamagedOrContradictedPlacement() throws IOException {
    Deployment deployment = Deployment.createDevelopment(directory, INVENTORY, null);
    Path file = openHost().getPlacementFile();
    byte[] content = Files.readAllBytes(file);
    content[content.length - 2] ^= 1;
    for (byte[] damaged : List.of(content, new byte[0])) {
      Files.write(file, damaged);
      assertThatThrownBy(this::openHost).hasMessageContaining("placement is invalid");
    }

    Files.delete(file);
    assertThatThrownBy(openHost()::getPlacement).hasMessageContaining("copy cells/0/placement");
    deployment.writePlacements();
    assertThat(openHost().getPlacement().shards()).hasSize(2);

    for (Inventory edited :
        List.of(INVENTORY.withShardsPerCell(4), Inventory.createLocal(4, 9500))) {
      Files.writeString(file.resolveSibling("inventory.toml"), InventoryFile.format(edited));
      assertThatThrownBy(openHost()::getPlacement)
          .hasMessageContaining("other addresses, groups or shards");
    }
  }

  /** A running host and a copy of the directory both learn the placement before the inventory. */
  @Test
  void newBasePortInThePlacementOverridesTheInventory() throws IOException {
    Deployment deployment = Deployment.createDevelopment(directory, INVENTORY, null);
    Placement first = openHost().getPlacement();
    List<InetSocketAddress> hosts = new ArrayList<>(first.hosts());
    hosts.set(6, InetSocketAddress.createUnresolved(hosts.get(6).getHostString(), 9900));
    new CellPlacements(deployment, 0).writePlacement(first.withHosts(hosts));

    assertThat(openHost().getPlacement().hosts()).isEqualTo(hosts);
    assertThat(openHost().inventory().getHost("host-6").basePort()).isEqualTo(9900);
    assertThat(Deployment.open(directory).getInventory().getCellAddresses(0)).isEqualTo(hosts);
  }

  private HostBundle openHost() throws IOException {
    return HostBundle.open(directory.resolve("hosts/host-2"));
  }
}
