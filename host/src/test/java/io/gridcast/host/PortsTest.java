package io.gridcast.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.config.Inventory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PortsTest {
  /** The peer's address is from a range for documentation, and is only parsed. */
  @ParameterizedTest
  @ValueSource(strings = {"address", "control_address"})
  void refusesAnOwnNameOnLoopbackIfAPeerIsOnAnotherMachine(String key, @TempDir Path directory)
      throws IOException {
    Inventory local = Inventory.createLocal(1, Ports.findFreeRange(Inventory.getLocalPortCount(1)));
    HostBundle bundle =
        Deployment.createDevelopment(directory, local, null).getHostBundle("host-0");
    Path file = bundle.directory().resolve("inventory.toml");
    String loopbackLine = "\n" + key + " = \"127.0.0.1\"";
    String named =
        Files.readString(file).replaceFirst(loopbackLine, "\n" + key + " = \"localhost\"");
    Files.writeString(file, named);
    Ports.checkHostPorts(HostBundle.open(bundle.directory()), true);

    Files.writeString(file, named.replaceFirst(loopbackLine, "\n" + key + " = \"203.0.113.7\""));

    assertThatThrownBy(() -> Ports.checkHostPorts(HostBundle.open(bundle.directory()), true))
        .hasMessageStartingWith(key + "=localhost of host=host-0 resolves to the loopback address")
        .hasMessageContaining("host=host-1 at 203.0.113.7");
  }

  /** A concurrent probe stands for the copy of a probe's socket in a child that has just forked. */
  @Test
  void probeConflictsWithAListenerButNotWithAnotherProbe() throws IOException {
    InetAddress address = InetAddress.getLoopbackAddress();
    List<Integer> ports = List.of(Ports.findFreeRange(1));

    assertThat(
            IntStream.range(0, 2000)
                .parallel()
                .mapToObj(index -> Ports.findBindFailure(address, ports, true))
                .toList())
        .allMatch(failure -> failure.isEmpty());
    try (ServerSocket listener = new ServerSocket(0, 1, address)) {
      assertThat(Ports.findBindFailure(address, List.of(listener.getLocalPort()), true))
          .isPresent();
    }
  }
}
