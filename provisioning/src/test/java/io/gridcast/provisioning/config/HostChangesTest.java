package io.gridcast.provisioning.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HostChangesTest {
  private static final String LOOPBACK = "127.0.0.1";
  private static final Inventory STORED = Inventory.createLocal(1, 9000);

  @Test
  void onlyAPortOrAControlAddressChangesTheControlChannel() {
    assertThat(changeFirstHost("127.0.0.2", LOOPBACK, 9000).changesControlChannel(0)).isFalse();
    assertThat(changeFirstHost(LOOPBACK, "127.0.0.2", 9000).changesControlChannel(0)).isTrue();
    assertThat(changeFirstHost(LOOPBACK, LOOPBACK, 9100).changesControlChannel(0)).isTrue();
  }

  @Test
  void addedCellNeedsPortsForItsEmptyShards() {
    addCell(65_525).checkPorts();
    assertThatThrownBy(addCell(65_526)::checkPorts).hasMessageContaining("needs 11 ports");
  }

  private static HostChanges changeFirstHost(String address, String controlAddress, int basePort) {
    List<HostSpec> hosts = new ArrayList<>(STORED.hosts());
    hosts.set(0, new HostSpec("host-0", 0, address, controlAddress, basePort));
    return createChanges(hosts);
  }

  private static HostChanges addCell(int basePort) {
    List<HostSpec> hosts = new ArrayList<>(STORED.hosts());
    for (int host = 7; host < 14; host++) {
      hosts.add(new HostSpec("host-" + host, 1, "h" + host, "c" + host, basePort));
    }
    return createChanges(hosts);
  }

  private static HostChanges createChanges(List<HostSpec> hosts) {
    return new HostChanges(
        STORED, new Inventory(1, 0, 0, 1, 1, STORED.recovery(), STORED.isolation(), hosts));
  }
}
