package io.gridcast.provisioning.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.api.ClientId;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InventoryFileTest {
  private static final Path SAMPLE = Path.of("../packaging/inventory.toml");

  @TempDir Path directory;

  @Test
  void readsWhatItFormats() throws IOException {
    Inventory sample = InventoryFile.read(SAMPLE);
    assertThat(readText(InventoryFile.format(sample))).isEqualTo(sample);
    Inventory inventory =
        sample
            .withHosts(
                sample.hosts().stream()
                    .map(host -> host.withWormhole("", host.controlAddress()))
                    .toList())
            .withRecovery(
                new RecoverySpec(
                    90.5, 7, 32, 600, 1000, 3, List.of("a \"b\"", "c\\d"), List.of("é")));
    assertThat(readText(InventoryFile.format(inventory))).isEqualTo(inventory);
  }

  @ParameterizedTest
  @CsvSource({
    "198.18.1.1, wormhole-1, expected an IP address",
    "198.18.1.1, 192.0.2.2, north-2 runs replicas at this address",
    "198.18.1.1, 198.18.2.1, north-2 has the same address and overlapping ports",
    "state_mib = 5120, replica_wrapper = ['guest'], it excludes replica_wrapper"
  })
  void refusesAWormholeAddressThatIsNotSeparate(
      String text, String replacement, String expectedMessage) {
    assertThatThrownBy(() -> readText(Files.readString(SAMPLE).replace(text, replacement)))
        .hasMessageContainingAll("host[0].wormhole_address", expectedMessage);
  }

  @Test
  void keepsShardsAndDerivesTheDeadlineOnlyFromAGivenInterval() throws IOException {
    String text = InventoryFile.format(InventoryFile.read(SAMPLE).withShardsPerCell(7));

    assertThat(readText(text).listShards()).hasSize(7);
    assertThat(readText(text).recovery().getRebuildDeadline()).hasSeconds(120);
    assertThat(
            readText(text.replace("170\nrebuild_deadline_s = 120", "180"))
                .recovery()
                .getRebuildDeadline())
        .hasSeconds(60);
    assertThatThrownBy(() -> readText(text.replace("shards = 7", "shards = 31")))
        .hasMessageContaining("shards = 31: expected at most the 30 groups");
  }

  @Test
  void assignsGroupsPortsAndClientsAcrossCells() throws IOException {
    StringBuilder text =
        new StringBuilder("groups = 5\nbase_port = 9000\ngroups_per_console = 2\n");
    for (int host = 0; host < 14; host++) {
      text.append("[[host]]\naddress = 'h" + host + "'\ncontrol_address = 'c" + host + "'\n");
    }
    Inventory inventory = readText(text.toString());
    assertThat(inventory.getCellGroups(1)).containsExactly(1, 3);
    assertThat(inventory.getReplicaAddresses(3).get(2))
        .isEqualTo(InetSocketAddress.createUnresolved("h9", 9003));
    assertThat(inventory.getClientGroups(ClientId.ofSubstation(12))).containsExactly(2);
    assertThat(inventory.getClientGroups(ClientId.ofConsole(2))).containsExactly(4, 0);
  }

  @ParameterizedTest
  @CsvSource({"60, 7400, 16383", "500, 1024, 16383", "500, 55000, 65535", "500, 58529, 65535"})
  void givesEveryEndpointOfALocalCellItsOwnPorts(int groupCount, int basePort, int maxPort) {
    List<Integer> ports = new ArrayList<>();
    for (HostSpec host : Inventory.createLocal(groupCount, basePort).hosts()) {
      ports.add(host.basePort());
      ports.addAll(host.listReplicaPorts(groupCount));
    }
    assertThat(Set.copyOf(ports)).hasSize(7 + 28 * groupCount);
    assertThat(Collections.max(ports)).isLessThanOrEqualTo(maxPort);
  }

  @Test
  void derivesTimersFromRoundTrip() throws IOException {
    Inventory inventory = readText("round_trip_ms = 20\n" + Files.readString(SAMPLE));
    assertThat(inventory.getHedgeDelayNanos()).isGreaterThan(20_000_000);
    assertThat(inventory.getCoreSettings(inventory.hosts().get(0)).electionTimeout())
        .isEqualTo(Duration.ofMillis(60));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "groups = 30|groups = 0|groups = 0: expected an integer from 1",
        "groups = 30|groups = 501|groups = 501: expected 1 to 500 groups for each of the 1 cells",
        "consoles =|console =|console = 15: unknown key",
        "192.0.2.3|192.0.2.256|host[2].address = \"192.0.2.256\"",
        "192.0.2.3|192.0.2.3:7400|without a port",
        "192.0.2.3|0.0.0.0|host[2].address = \"0.0.0.0\"",
        "192.0.2.3|192.0.2.1|north-1 has the same address and overlapping ports",
        "198.51.100.3|198.51.100.2|north-2 has the same control address and port",
        "north-3|NORTH-1|another host has the name north-1",
        "north-3|../north|host[2].name = \"../north\"",
        "name = \"north-7\"|cell = 1|cell=0 has 6 hosts; expected 7",
        "name = \"north-7\"|base_port = 65500|the last port=65560 exceeds 65535"
      })
  void rejectsInvalidInventory(String original, String replacement, String expectedMessage)
      throws IOException {
    String text = Files.readString(SAMPLE).replace(original, replacement);
    assertThatThrownBy(() -> readText(text))
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContainingAll("inventory.toml", expectedMessage);
  }

  private Inventory readText(String text) throws IOException {
    return InventoryFile.read(Files.writeString(directory.resolve("inventory.toml"), text));
  }
}
