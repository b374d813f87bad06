package io.gridcast.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.monitoring.dashboard.Dashboard;
import io.gridcast.monitoring.http.ListenAddress;
import io.gridcast.monitoring.http.ReadOnlyServer;
import io.gridcast.monitoring.metrics.HostMonitor;
import io.gridcast.monitoring.source.RemoteHosts;
import io.gridcast.monitoring.status.DeploymentStatus;
import io.gridcast.monitoring.status.HostReport;
import io.gridcast.monitoring.status.StatusCollector;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.config.Inventory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DashboardTest {
  @TempDir Path directory;

  @Test
  void browserShowsThreeHundredGroupsUnhealthyFirstAndMarkupAsText() throws Exception {
    Inventory inventory = StatusFixtures.createInventory(300, 30);
    List<HostReport> reports = new ArrayList<>();
    for (int index = 0; index < inventory.hosts().size(); index++) {
      HostBundle host = StatusFixtures.createBundle(inventory, index, directory);
      reports.add(
          host.host().cell() == 29
              ? new HostReport(host, null, null, StatusFixtures.MARKUP)
              : StatusFixtures.createReport(host, 0));
    }
    try (ReadOnlyServer server =
        StatusFixtures.startServer(
            new Dashboard(() -> StatusCollector.mergeReports(reports)).createResources())) {
      String page = renderPage(ListenAddress.toUri(server.getAddress(), "/").toString());
      assertThat(
              Pattern.compile("<tr id=\"group-(\\d+)\"")
                  .matcher(page)
                  .results()
                  .map(match -> Integer.parseInt(match.group(1))))
          .hasSize(300)
          .startsWith(
              29,
              59,
              89,
              119,
              149,
              179,
              209,
              239,
              269,
              299,
              StatusFixtures.SUSPECT_GROUP,
              StatusFixtures.REBUILDING_GROUP,
              0);
      assertThat(page)
          .contains(
              "10 unknown · 1 degraded · 1 rebuilding · 288 healthy",
              "<span>&lt;img src=x",
              "slot 0: &lt;img src=x",
              "<strong>silent</strong><span>failed for ",
              ">!150</a>",
              ">?29</a>",
              "What to do: Copy a missing image again.",
              "<td>The replica is silent.</td>",
              "<path class=\"series-0\"",
              "203 of 210 healthy");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"127.0.0.1", "second-is-localhost.test"})
  @Timeout(120)
  void readsRemoteHostAndRejectsAnswerOfAnotherHost(String hostName) throws Exception {
    Inventory inventory = StatusFixtures.createInventory(3, 1);
    HostBundle host = StatusFixtures.createBundle(inventory, 4, directory);
    try (HostMonitor monitor = new HostMonitor(host, () -> StatusFixtures.createStatus(host, 0));
        ReadOnlyServer server = StatusFixtures.startServer(monitor.getResources())) {
      Map<String, String> endpoints = new HashMap<>();
      inventory
          .hosts()
          .forEach(
              spec -> endpoints.put(spec.name(), hostName + ":" + server.getAddress().getPort()));
      try (RemoteHosts remoteHosts = RemoteHosts.start(inventory, endpoints)) {
        while (remoteHosts.get().hosts().stream()
            .anyMatch(report -> report.error().equals("no recent answer"))) {
          Thread.sleep(10);
        }
        DeploymentStatus status = remoteHosts.get();
        assertThat(status.hosts().get(4).status())
            .isEqualTo(StatusFixtures.createReport(host, 0).status());
        assertThat(status.hosts().get(0).error()).endsWith("are not those of host=host-0");
        assertThat(status.groups()).hasSize(3);
      }
    }
  }

  private String renderPage(String url) throws Exception {
    List<String> command =
        new ArrayList<>(
            List.of(
                "chromium",
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--user-data-dir=" + directory.resolve("profile"),
                "--virtual-time-budget=1500",
                "--dump-dom",
                url));
    if (System.getProperty("user.name").equals("root")) {
      command.add("--no-sandbox"); // Chromium does not start as root with its sandbox.
    }
    return ExternalProgram.getOutput(directory, new byte[0], command);
  }
}
