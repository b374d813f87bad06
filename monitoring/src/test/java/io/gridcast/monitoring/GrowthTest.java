package io.gridcast.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.gridcast.monitoring.dashboard.Dashboard;
import io.gridcast.monitoring.http.ReadOnlyServer;
import io.gridcast.monitoring.metrics.HostMonitor;
import io.gridcast.monitoring.source.HostAnswer;
import io.gridcast.monitoring.source.RemoteHosts;
import io.gridcast.monitoring.status.DeploymentStatus;
import io.gridcast.monitoring.status.GroupReport;
import io.gridcast.monitoring.status.HostHistory;
import io.gridcast.monitoring.status.HostReport;
import io.gridcast.monitoring.status.StatusCollector;
import io.gridcast.monitoring.status.StatusJson;
import io.gridcast.protocol.GroupAssignment;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.wormhole.admin.AdminCodec;
import io.gridcast.wormhole.admin.AuditEvent;
import io.gridcast.wormhole.admin.RebuildKind;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The status, the dashboard and the metrics after a group was added or moved. */
class GrowthTest {
  private static final GroupAssignment ADDITION =
      new GroupAssignment(2, 5000, 1, 1, GroupAssignment.Phase.COMPLETE);
  private static final GroupAssignment MOVE =
      new GroupAssignment(1, 5000, 1, 0, GroupAssignment.Phase.COMPLETE);

  private final List<HostReport> reports = new ArrayList<>();
  private Inventory inventory = StatusFixtures.createInventory(2, 1);
  private long nowMillis = 1_000_000;
  private final Dashboard dashboard = new Dashboard(this::getStatus, () -> nowMillis);

  @TempDir Path directory;

  @Test
  void inventoryStatusListsAddedGroupWithoutDirectories() throws Exception {
    HostBundle host = StatusFixtures.assignGroup(createBundle(0), 5000, ADDITION);
    try (HostMonitor monitor = new HostMonitor(host, () -> StatusFixtures.createStatus(host, 0));
        ReadOnlyServer server = StatusFixtures.startServer(monitor.getResources());
        RemoteHosts hosts = startPolling(server)) {
      assertThat(hosts.get().groups()).extracting(GroupReport::getGroup).containsExactly(0, 1, 2);
      assertThat(StatusJson.toJson(hosts.get()).findValues("data_directory"))
          .isNotEmpty()
          .allMatch(JsonNode::isNull);
    }
  }

  @Test
  void inventoryStatusRejectsSameSlotOfAnotherCell() throws Exception {
    inventory = StatusFixtures.createInventory(2, 2);
    HostBundle host = createBundle(7);
    try (HostMonitor monitor = new HostMonitor(host, () -> StatusFixtures.createStatus(host, 0));
        ReadOnlyServer server = StatusFixtures.startServer(monitor.getResources());
        RemoteHosts hosts = startPolling(server)) {
      assertThat(hosts.get().hosts().get(0).error()).endsWith("are not those of host=host-0");
      assertThat(hosts.get().cells()).containsOnlyKeys(1);
    }
  }

  @Test
  void inventoryStatusReadsAnswerWithoutDetails() throws Exception {
    HostReport report = StatusFixtures.createReport(createBundle(0), 0);
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    AdminCodec.writeMessage(
        new DataOutputStream(body),
        new HostAnswer(
            Objects.requireNonNull(report.status()),
            report.shards(),
            report.counters(),
            HostHistory.EMPTY));
    try (ReadOnlyServer server =
            StatusFixtures.startServer(
                Map.of("/status", new ReadOnlyServer.Resource("text/plain", body::toByteArray)));
        RemoteHosts hosts = startPolling(server)) {
      assertThat(hosts.get().groups()).hasSize(2);
    }
  }

  @Test
  void dashboardListsAddedGroupAndEarlierEventsWhileNoWormholeAnswers() throws Exception {
    HostBundle host = StatusFixtures.assignGroup(createBundle(0), 5000, ADDITION);
    reports.add(new HostReport(host, 1L, null, "timeout"));
    writeExclusions(host, 4000, 6000);
    try (HostMonitor monitor = new HostMonitor(host, this::getStatus);
        ReadOnlyServer server = StatusFixtures.startServer(monitor.getResources())) {
      monitor.recordHistory(7000);
      try (RemoteHosts hosts = startPolling(server)) {
        JsonNode overview = getOverview(new Dashboard(hosts));

        assertThat(overview.get("groups").findValuesAsText("group")).containsExactly("0", "1", "2");
        assertThat(overview.get("events").findParents("kind"))
            .filteredOn(event -> event.get("kind").asText().equals("exclusion"))
            .extracting(event -> event.path("groups").toString())
            .containsExactly("[1,2]", "[1]");
      }
    }
  }

  @Test
  void metricsCountExclusionInShardWithoutGroups() throws IOException {
    HostBundle host = StatusFixtures.assignGroup(createBundle(0), 5000, MOVE);
    try (HostMonitor monitor = new HostMonitor(host, () -> StatusFixtures.createStatus(host, 0))) {
      writeExclusions(host, 6000);

      assertThat(
              new String(
                  monitor.getResources().get("/metrics").source().createBody(),
                  StandardCharsets.UTF_8))
          .contains("event=\"excluded\",group=\"\",host=\"host-0\",shard=\"1\"} 1.0");
    }
  }

  @Test
  void lateCountContinuesAfterMoveAndMoveBack() throws IOException {
    assertThat(pollGroupZero(0, 50).at("/groups/0/late_requests").asLong()).isEqualTo(50);
    assertThat(pollGroupZero(1, 3).at("/groups/0/late_requests").asLong()).isEqualTo(53);
    assertThat(pollGroupZero(0, 51).at("/groups/0/late_requests").asLong()).isEqualTo(54);
  }

  @Test
  void rateIsUnknownForIntervalOfMove() throws IOException {
    pollGroupZero(0, 0);
    pollGroupZero(0, 100);
    pollGroupZero(1, 0);

    assertThat(pollGroupZero(1, 100).get("traffic").findValuesAsText("rate"))
        .containsExactly("20.0", "null", "10.0");
  }

  @Test
  void groupsComeFromHostWithCurrentLog() {
    reports.add(
        StatusFixtures.createReport(
            createBundle(0), 0, StatusFixtures.createLog(-1, 1), slot -> 1));
    reports.add(
        StatusFixtures.createReport(
            StatusFixtures.assignGroup(createBundle(1), 5000, ADDITION), 0));

    assertThat(getStatus().groups()).hasSize(3);
  }

  /** Reports group 0 in {@code shard}, 10 s after the last call. */
  private JsonNode pollGroupZero(int shard, long counterValue) throws IOException {
    reports.clear();
    nowMillis += 10_000;
    GroupAssignment move =
        new GroupAssignment(0, nowMillis, 1 - shard, shard, GroupAssignment.Phase.COMPLETE);
    for (int slot = 0; slot < 7; slot++) {
      reports.add(
          StatusFixtures.createReport(
              StatusFixtures.assignGroup(createBundle(slot), nowMillis, move), counterValue));
    }
    return getOverview(dashboard);
  }

  private static void writeExclusions(HostBundle host, long... timesMillis) throws IOException {
    List<String> lines = new ArrayList<>();
    for (long millis : timesMillis) {
      lines.add(
          new AuditEvent(
                  millis,
                  millis * 1000,
                  AuditEvent.Type.EXCLUDED,
                  1,
                  2,
                  3,
                  4,
                  RebuildKind.REACTIVE,
                  "SILENT")
              .formatLine());
    }
    Files.createDirectories(host.getRunDirectory());
    Files.write(Files.createDirectories(host.getLogDirectory()).resolve("audit.log"), lines);
  }

  /** Every host of the inventory gets the answers of {@code server}. */
  private RemoteHosts startPolling(ReadOnlyServer server) throws InterruptedException {
    Map<String, String> endpoints = new HashMap<>();
    inventory
        .hosts()
        .forEach(spec -> endpoints.put(spec.name(), "127.0.0.1:" + server.getAddress().getPort()));
    RemoteHosts hosts = RemoteHosts.start(inventory, endpoints);
    hosts.waitForRecentAnswers();
    return hosts;
  }

  private DeploymentStatus getStatus() {
    return StatusCollector.mergeReports(reports);
  }

  private HostBundle createBundle(int hostIndex) {
    return StatusFixtures.createBundle(inventory, hostIndex, directory);
  }

  private static JsonNode getOverview(Dashboard dashboard) throws IOException {
    return new ObjectMapper()
        .readTree(dashboard.createResources().get("/overview.json").source().createBody());
  }
}
