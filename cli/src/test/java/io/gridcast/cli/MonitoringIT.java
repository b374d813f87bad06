package io.gridcast.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.gridcast.host.Ports;
import io.gridcast.provisioning.bundle.Deployment;
import io.gridcast.provisioning.config.Inventory;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MonitoringIT {
  @Test
  void rebuildAppearsInMetricsAuditLogAndDashboard(@TempDir Path directory) throws Exception {
    Installation installation = Installation.unpack(directory);
    Path cell = directory.resolve("cell");
    int basePort = Ports.findFreeRange(Inventory.getLocalPortCount(1));
    try (Installation.Run dev =
        installation.startCommand(
            "dev", "--dir", cell, "--base-port", basePort, "--rebuild-interval", 0)) {
      dev.waitUntilReady();
      checkServerIsUnprivileged(dev, basePort).destroyForcibly();
      Installation.waitUntil(
          "the server's restart",
          () ->
              Files.readString(dev.errorFile()).contains("restarting the HTTP server")
                  && findListener(dev, basePort).isPresent());
      installation.getOutput("rebuild", "--dir", cell, "--group", 0, "--slot", 3);

      Installation.waitUntil(
          "the rebuild's metric",
          () ->
              fetchText("http://127.0.0.1:" + basePort + "/metrics")
                  .contains(
                      "event=\"rebuild_finished\",group=\"0\",host=\"host-0\",shard=\"0\"} 1.0"));
      assertThat(
              installation
                  .getOutput("audit", "--dir", cell, "--json", "--event", "rebuild_finished")
                  .lines())
          .singleElement()
          .asString()
          .contains("\"slot\":3", "\"rebuild\":\"ordered\"");

      try (Installation.Run dashboard =
          installation.startCommand(
              "dashboard",
              "--inventory",
              cell.resolve("deployment.toml"),
              "--listen",
              "127.0.0.1:0")) {
        Installation.waitUntil(
            "the dashboard's URL", () -> Files.readString(dashboard.outputFile()).endsWith("\n"));
        String url = Files.readString(dashboard.outputFile()).strip() + "overview.json";
        Installation.waitUntil(
            "the rebuild on the dashboard",
            () ->
                new ObjectMapper().readTree(fetchText(url)).at("/groups/0/slots/3/rebuilds").asInt()
                    == 1);
        checkPausedObserversListNoOutage(installation, dev, dashboard, url);
      }
    }
  }

  /** The cell serves throughout. The hosts' own record of the pause reaches the dashboard last. */
  private static void checkPausedObserversListNoOutage(
      Installation installation, Installation.Run dev, Installation.Run dashboard, String url)
      throws Exception {
    String script = "kill -STOP $0; sleep 7; kill -CONT $0";
    installation.runProgram("sh", "-c", script, dashboard.process().pid());
    assertThat(fetchText(url)).doesNotContain("no recent answer", "\"kind\":\"unobserved\"");

    installation.runProgram("sh", "-c", script, dev.process().pid());
    Installation.waitUntil("the hosts' record", () -> fetchText(url).contains("were paused"));
    assertThat(fetchText(url)).doesNotContain("were seen to follow");
  }

  @Test
  void servesMetricsAndRestartsServerAfterStateIsDeleted(@TempDir Path directory) throws Exception {
    Installation installation = Installation.unpack(directory);
    Path cell = directory.resolve("cell");
    int basePort = Ports.findFreeRange(Inventory.getLocalPortCount(1));
    try (Installation.Run dev =
        installation.startCommand(
            "dev", "--dir", cell, "--base-port", basePort, "--rebuild-interval", 0)) {
      dev.waitUntilReady();
      Path state = Deployment.open(cell).getHostBundles().get(0).getStateDirectory();
      // The exit code is ignored, since the running host creates files during the deletion.
      new ProcessBuilder("rm", "-rf", state.toString()).start().waitFor();

      ProcessHandle server = checkServerIsUnprivileged(dev, basePort);
      server.destroyForcibly();
      Installation.waitUntil(
          "the server's restart",
          () -> findListener(dev, basePort).filter(found -> !found.equals(server)).isPresent());
      checkServerIsUnprivileged(dev, basePort);
    }
  }

  /** Returns the process that listens on {@code port}. */
  static ProcessHandle checkServerIsUnprivileged(Installation.Run run, int port)
      throws IOException {
    ProcessHandle server = findListener(run, port).orElseThrow();
    assertThat(server.pid()).as("the server's pid").isNotEqualTo(run.process().pid());
    if (!Files.readString(run.errorFile()).contains("the replica sandbox")) {
      assertThat(Path.of("/proc/" + server.pid(), "status"))
          .content()
          .contains("CapBnd:\t0000000000000000")
          .doesNotContain("Uid:\t0\t");
    }
    assertThat(fetchText("http://127.0.0.1:" + port + "/metrics")).contains("gridcast_");
    return server;
  }

  private static Optional<ProcessHandle> findListener(Installation.Run run, int port)
      throws IOException {
    Process query = new ProcessBuilder("ss", "-Hltnp", "sport = :" + port).start();
    String sockets = new String(query.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    return Stream.concat(Stream.of(run.process().toHandle()), run.process().descendants())
        .filter(process -> sockets.contains("pid=" + process.pid() + ","))
        .findFirst();
  }

  static String fetchText(String url) throws IOException {
    try (InputStream input =
        URI.create(url).toURL().openConnection(Proxy.NO_PROXY).getInputStream()) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8);
    }
  }
}
