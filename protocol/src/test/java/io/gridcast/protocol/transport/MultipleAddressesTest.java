package io.gridcast.protocol.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.protocol.link.Link;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The names are in config/test-hosts. */
class MultipleAddressesTest {
  @AutoClose private final TestEndpoint server = new TestEndpoint(TransportLimits.DEFAULT);
  @AutoClose private final TestEndpoint client = new TestEndpoint(TransportLimits.DEFAULT);

  @Test
  void listensOnEveryLocalAddressOfAName() throws Exception {
    int port = startListener("partly-local.test");

    assertReachesServer("127.0.0.2", port);
    assertReachesServer("127.0.0.3", port);
  }

  @Test
  void dialsTheNextAddressAfterARefusal() throws Exception {
    assertReachesServer("two-addresses.test", startListener("127.0.0.3"));
  }

  @Test
  void dialsTheNextAddressIfTheFirstIsSilent() throws Exception {
    int port = startListener("127.0.0.3");
    try (ServerSocket silent = new ServerSocket(port, 1, InetAddress.getByName("127.0.0.2"))) {
      assertReachesServer("two-addresses.test", silent.getLocalPort());
    }
  }

  private int startListener(String host) throws IOException {
    return server
        .createNetwork(List.of())
        .listen(InetSocketAddress.createUnresolved(host, 0), new RecordingListener(true))
        .getPort();
  }

  private void assertReachesServer(String host, int port) throws InterruptedException {
    RecordingListener listener = new RecordingListener(true);
    client.connect(InetSocketAddress.createUnresolved(host, port), listener);
    Link link = RecordingListener.takeNext(listener.openedLinks);
    assertThat(link.getRemoteKey()).isEqualTo(server.identity.getKey());
  }
}
