package io.gridcast.deployment.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PortsTest {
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
