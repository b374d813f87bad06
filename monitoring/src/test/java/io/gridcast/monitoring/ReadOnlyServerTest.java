package io.gridcast.monitoring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gridcast.monitoring.http.ListenAddress;
import io.gridcast.monitoring.http.ReadOnlyServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReadOnlyServerTest {
  @ParameterizedTest
  @CsvSource({
    "GET /, 127.0.0.1:7380, 200",
    "GET /, LOCALHOST, 200",
    "GET /, [::1]:80, 200",
    "GET /, ops.example:1, 200",
    "GET /, other.example, 421",
    "GET /, 127.0.0.1.other.example, 421",
    "GET /, localhost.other.example, 421",
    "GET /, '', 421",
    "POST /, localhost, 405",
    "HEAD /, localhost, 405",
    "GET /../pom.xml, localhost, 404"
  })
  void answersOnlyGetOfKnownPathForKnownHost(String request, String host, int expectedCode)
      throws IOException {
    ReadOnlyServer.Resource resource =
        new ReadOnlyServer.Resource("text/plain", () -> "content".getBytes(StandardCharsets.UTF_8));
    try (ReadOnlyServer server = StatusFixtures.startServer(Map.of("/", resource));
        Socket socket =
            new Socket(server.getAddress().getAddress(), server.getAddress().getPort())) {
      socket
          .getOutputStream()
          .write(
              (request + " HTTP/1.1\r\nHost: " + host + "\r\nConnection: close\r\n\r\n")
                  .getBytes(StandardCharsets.UTF_8));
      String response = new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      assertThat(response).startsWith("HTTP/1.1 " + expectedCode).contains("default-src 'none'");
      assertThat(response.endsWith("content")).isEqualTo(expectedCode == 200);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"127.0.0.2", "127.0.0.3"})
  void listensOnEveryLocalAddressOfAName(String address) throws IOException {
    try (ReadOnlyServer server =
            ReadOnlyServer.start(
                ListenAddress.parseAddress("partly-local.test", 0), List.of(), Map.of());
        Socket socket = new Socket(InetAddress.getByName(address), server.getAddress().getPort())) {
      assertThat(socket.isConnected()).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ":80", "a:b", "a:65536", "a/b", "user@a", "::1"})
  void rejectsMalformedAddress(String text) {
    assertThatThrownBy(() -> ListenAddress.parseAddress(text, 1))
        .hasMessageStartingWith("address=" + text + ": expected");
  }
}
