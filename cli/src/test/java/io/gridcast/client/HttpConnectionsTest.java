package io.gridcast.client;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import org.junit.jupiter.api.Test;

/** Connections to the HTTP service that send no valid request. */
class HttpConnectionsTest extends FleetFixture {
  @Test
  void connectionsWithoutTheTokenDoNotKeepOutItsHolder() throws IOException {
    HttpURLConnection request = createRequest("openapi.json");
    for (int count = 0; count < 1024; count++) {
      sendText(request, "GET /v1/groups HTTP/1.1\r\n");
    }

    assertThatCode(() -> request.getInputStream().close()).doesNotThrowAnyException();
  }

  @Test
  void malformedChunkIsNotAnUnknownOutcome() throws IOException {
    Socket socket =
        sendText(
            createRequest("groups"),
            "POST /v1/substations/1/commands HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer "
                + Files.readString(directory.resolve("token")).strip()
                + "\r\nTransfer-Encoding: chunked\r\n\r\n1\r\n{\r\nzz\r\n");

    assertThat(new String(socket.getInputStream().readNBytes(12), US_ASCII)).endsWith(" 400");
  }

  private Socket sendText(HttpURLConnection target, String text) throws IOException {
    Socket socket =
        addResource(new Socket(InetAddress.getLoopbackAddress(), target.getURL().getPort()));
    socket.getOutputStream().write(text.getBytes(US_ASCII));
    return socket;
  }
}
