package io.gridcast.cli.grid;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.gridcast.cli.GridcastCommand;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A process of {@code gridcast serve}, and a client for it. Closing it kills the process. */
public final class ServeProcess implements AutoCloseable {
  private static final HttpClient CLIENT =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  final Path tokenFile;
  final String url;
  private final Process process;

  ServeProcess(Path directory, String identityOption) throws Exception {
    tokenFile = directory.resolve("token");
    Path log = Files.createTempFile(directory, "serve", ".log");
    process =
        createCommand(
                "serve",
                identityOption,
                "--dir=" + directory.resolve("cell"),
                "--listen=127.0.0.1:0",
                "--timeout=60",
                "--token-file=" + tokenFile)
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    FleetIT.waitUntil(() -> !process.isAlive() || Files.readString(log).contains("/v1"));
    Matcher address = Pattern.compile("http://\\S+/v1").matcher(Files.readString(log));
    assertThat(address.find()).as(Files.readString(log)).isTrue();
    url = address.group();
  }

  /** {@code target} is a method and a path. Single quotes in {@code body} stand for double ones. */
  JsonNode sendRequest(int expectedStatus, String target, String body, String... headers)
      throws Exception {
    String[] words = target.split(" ", 2);
    HttpRequest.Builder request =
        createRequest(words[1])
            .method(words[0], HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')));
    for (int index = 0; index < headers.length; index += 2) {
      request.setHeader(headers[index], headers[index + 1]);
    }
    HttpResponse<String> response =
        CLIENT.send(request.build(), HttpResponse.BodyHandlers.ofString());
    assertThat(response.statusCode()).as(target + ": " + response.body()).isEqualTo(expectedStatus);
    return new ObjectMapper().readTree(response.body());
  }

  JsonNode readFirstEvent(String path) throws Exception {
    try (Stream<String> lines =
        CLIENT.send(createRequest(path).build(), HttpResponse.BodyHandlers.ofLines()).body()) {
      return new ObjectMapper()
          .readTree(
              lines.filter(line -> line.startsWith("data:")).findFirst().orElseThrow().substring(5))
          .get(0);
    }
  }

  /** Returns once the response's headers have arrived. */
  HttpResponse<InputStream> openStream(String path) throws Exception {
    return CLIENT.send(createRequest(path).build(), HttpResponse.BodyHandlers.ofInputStream());
  }

  public static ProcessBuilder createCommand(String... arguments) {
    ProcessBuilder builder =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-XX:+UseSerialGC",
            "-cp",
            System.getProperty("java.class.path"),
            GridcastCommand.class.getName());
    builder.command().addAll(List.of(arguments));
    return builder;
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }

  private HttpRequest.Builder createRequest(String path) throws IOException {
    return HttpRequest.newBuilder(URI.create(url + path))
        .header("Authorization", "Bearer " + Files.readString(tokenFile).strip());
  }
}
