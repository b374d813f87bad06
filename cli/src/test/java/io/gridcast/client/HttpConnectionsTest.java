package io.gridcast.client;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.gridcast.cli.grid.ServeProcess;
import io.gridcast.grid.client.FleetCursor;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The HTTP service's limits on connections and streams. */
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
  void connectionsWithoutTheTokenDoNotUseUpALowDescriptorLimit() throws Exception {
    ProcessBuilder builder =
        ServeProcess.createCommand(
            "serve",
            "--bundle=" + writeBundle(bundle),
            "--listen=127.0.0.1:0",
            "--token-file=" + directory.resolve("token"));
    builder.command().addAll(0, List.of("sh", "-c", "ulimit -n 512 && exec \"$@\"", "sh"));
    Process serve = builder.start();
    addResource(() -> serve.destroyForcibly().waitFor());
    String line =
        serve.errorReader().lines().filter(text -> text.contains("/v1")).findFirst().orElseThrow();
    HttpURLConnection request =
        createRequest(URI.create(line.substring(line.indexOf("http://")) + "/openapi.json"));
    for (int count = 0; count < 600; count++) {
      sendText(request, "GET /v1/groups HTTP/1.1\r\n");
    }

    assertThatCode(() -> request.getInputStream().close()).doesNotThrowAnyException();
  }

  /** An EventSource never reconnects after another status than 200, and forgets an unsent id. */
  @Test
  void resumingReaderAtTheStreamLimitIsToldToReconnect() throws IOException {
    String lastId = FleetCursor.START.toString();
    for (int count = 0; count < 16; count++) {
      HttpURLConnection stream = createRequest("events");
      addResource(stream::disconnect);
      assertThat(stream.getResponseCode()).isEqualTo(200);
    }
    HttpURLConnection resuming = createRequest("events");
    resuming.setRequestProperty("Last-Event-ID", lastId);
    HttpURLConnection newcomer = createRequest("events");

    assertThat(resuming.getResponseCode()).isEqualTo(200);
    assertThat(resuming.getContentType()).isEqualTo("text/event-stream");
    assertThat(new String(resuming.getInputStream().readAllBytes(), US_ASCII))
        .endsWith("retry: 1000\nid: " + lastId + "\n\n");
    assertThat(newcomer.getResponseCode()).isEqualTo(429);
    assertThat(newcomer.getHeaderField("Retry-After")).isEqualTo("1");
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
