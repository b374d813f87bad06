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
import io.gridcast.monitoring.status.StopCheck;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.wormhole.admin.LogStatus;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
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
              "<section id=\"site-section\">",
              "<tbody id=\"sites\"><tr><th scope=\"row\">east</th><td class=\"number\">0</td>",
              "<td class=\"number critical\">! 3</td><td>service stops, but no answer is wrong</td>",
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
        assertThat(status.listSiteLosses()).isEmpty();
        assertThat(StopCheck.checkSlots(status, 0, Set.of(4), 2).isSafe()).isFalse();
      }
    }
  }

  @Test
  void browserPlotsLatenciesBesideStallAndNamesOutage() throws Exception {
    AtomicLong nowMillis = new AtomicLong(1_000_000);
    List<HostReport> reports = new ArrayList<>();
    Dashboard dashboard =
        new Dashboard(() -> StatusCollector.mergeReports(reports), nowMillis::get);
    // 0 stands for an interval without a coordinator.
    for (long micros : new long[] {2000, 6_000_000, 2000, 2000, 2000, 2000, 8000, 0, 2000}) {
      reports.clear();
      for (int slot = 0; slot < 7; slot++) {
        reports.add(
            StatusFixtures.createReport(
                StatusFixtures.createBundle(StatusFixtures.createInventory(1, 1), slot, directory),
                micros,
                StatusFixtures.createLog(micros == 0 ? -1 : 0, 7),
                index -> 1));
      }
      nowMillis.addAndGet(10_000);
      dashboard.pollStatus();
    }

    try (ReadOnlyServer server = StatusFixtures.startServer(dashboard.createResources())) {
      String page = renderPage(ListenAddress.toUri(server.getAddress(), "/").toString());
      String path = page.split("id=\"latency-plot\"", -1)[1].split("<path", -1)[1];
      List<Double> heights =
          Pattern.compile(",([\\d.]+)h0")
              .matcher(path)
              .results()
              .map(match -> Double.valueOf(match.group(1)))
              .toList();
      assertThat(heights.get(4) - heights.get(5)).as("pixels from 2 to 8 ms").isGreaterThan(10);
      assertThat(page)
          .contains("at least 8 (outage) in the last minute, 6,000 in the one before; peak 6,000");
    }
  }

  /** Cell 0 serves throughout. In one poll, cell 1 has no coordinator, and cell 2 no answer. */
  @Test
  void browserTellsOneCellsOutageFromAnotherThatWasNotObserved() throws Exception {
    Inventory inventory = StatusFixtures.createInventory(3, 3);
    AtomicLong nowMillis = new AtomicLong(1_000_000);
    List<HostReport> reports = new ArrayList<>();
    Dashboard dashboard =
        new Dashboard(() -> StatusCollector.mergeReports(reports), nowMillis::get);
    for (int poll = 0; poll < 3; poll++) {
      reports.clear();
      for (int index = 0; index < inventory.hosts().size(); index++) {
        HostBundle host = StatusFixtures.createBundle(inventory, index, directory);
        int cell = host.host().cell();
        LogStatus log = StatusFixtures.createLog(poll == 1 && cell == 1 ? -1 : 0, 7);
        reports.add(
            poll == 1 && cell == 2
                ? new HostReport(host, null, null, "timeout")
                : StatusFixtures.createReport(
                    host, poll == 2 && cell == 1 ? 2003 : 0, log, slot -> 1));
      }
      nowMillis.addAndGet(2000);
      dashboard.pollStatus();
    }

    try (ReadOnlyServer server = StatusFixtures.startServer(dashboard.createResources())) {
      String page = renderPage(ListenAddress.toUri(server.getAddress(), "/").toString());
      assertThat(listRows(page, "events"))
          .satisfiesExactlyInAnyOrder(
              row -> assertThat(row).contains(" outage 2s cell 1 "),
              row -> assertThat(row).contains(" unobserved 2s cell 2 "));
      assertThat(page).contains("Late, at least");
      assertThat(listRows(page, "groups"))
          .satisfiesExactly(
              row -> assertThat(row).startsWith("0 cell 0").endsWith(" 0"),
              row -> assertThat(row).startsWith("1 cell 1").endsWith("! 2003"),
              row -> assertThat(row).startsWith("2 cell 2").endsWith(" 0"));
    }
  }

  /** Returns the text of each row in the table body with {@code id}. */
  private static List<String> listRows(String page, String id) {
    String body = page.split("<tbody id=\"" + id + "\">", -1)[1].split("</tbody>", -1)[0];
    return Pattern.compile("</tr>")
        .splitAsStream(body)
        .map(row -> row.replaceAll("\\s*(<[^>]*>)+", " ").strip())
        .toList();
  }

  @Test
  void browserKeepsSelectedTextWhileDurationsChange() throws Exception {
    HostBundle host =
        StatusFixtures.createBundle(
            StatusFixtures.createInventory(StatusFixtures.SUSPECT_GROUP + 1, 1), 0, directory);
    AtomicLong nowMillis = new AtomicLong();
    Map<String, ReadOnlyServer.Resource> resources =
        new HashMap<>(
            new Dashboard(
                    () -> StatusFixtures.createStatus(host, 0), () -> nowMillis.addAndGet(1000))
                .createResources());
    String html =
        new String(resources.get("/").source().createBody(), StandardCharsets.UTF_8)
            .replace("</head>", "<script src=\"select.js\" type=\"module\"></script></head>");
    String script =
        """
        const ranges = [];
        let firstText;
        setInterval(() => {
          const alarms = document.getElementById("alarms");
          if (alarms.textContent === "") return;
          if (ranges.length === 0) {
            firstText = alarms.textContent;
            for (const selector of ["#alarms strong", "#events td:last-child", "#groups th", "#schedule"]) {
              const range = new Range();
              range.selectNodeContents(document.querySelector(selector).firstChild);
              ranges.push([range, range.toString()]);
            }
            getSelection().addRange(ranges[0][0]);
          }
          const keptCount = ranges.filter(([range, text]) => text !== "" && range.toString() === text).length;
          document.body.dataset.result = `changed=${alarms.textContent !== firstText} kept=${keptCount}`;
        }, 100);
        """;
    resources.put("/", createResource("text/html", html));
    resources.put("/select.js", createResource("text/javascript", script));

    try (ReadOnlyServer server = StatusFixtures.startServer(resources)) {
      assertThat(
              renderPage(ListenAddress.toUri(server.getAddress(), "/").toString(), 5000)
                  .lines()
                  .filter(line -> line.contains("data-result")))
          .singleElement()
          .asString()
          .contains("changed=true kept=4");
    }
  }

  private static ReadOnlyServer.Resource createResource(String mediaType, String body) {
    return new ReadOnlyServer.Resource(mediaType, () -> body.getBytes(StandardCharsets.UTF_8));
  }

  private String renderPage(String url) throws Exception {
    return renderPage(url, 1500);
  }

  private String renderPage(String url, int durationMillis) throws Exception {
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
                "--virtual-time-budget=" + durationMillis,
                "--dump-dom",
                url));
    if (System.getProperty("user.name").equals("root")) {
      command.add("--no-sandbox"); // Chromium does not start as root with its sandbox.
    }
    return ExternalProgram.getOutput(directory, new byte[0], command);
  }
}
