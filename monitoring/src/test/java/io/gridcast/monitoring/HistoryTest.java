package io.gridcast.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.gridcast.monitoring.dashboard.Dashboard;
import io.gridcast.monitoring.metrics.HostMonitor;
import io.gridcast.monitoring.source.StatusSource;
import io.gridcast.monitoring.status.AlarmAdvice;
import io.gridcast.monitoring.status.DeploymentStatus;
import io.gridcast.monitoring.status.HostHistory;
import io.gridcast.monitoring.status.HostReport;
import io.gridcast.monitoring.status.StatusCollector;
import io.gridcast.monitoring.status.StatusTable;
import io.gridcast.monitoring.status.Timeline;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.wormhole.admin.AuditEvent;
import io.gridcast.wormhole.admin.CellStatus.AlarmType;
import io.gridcast.wormhole.admin.RebuildKind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The events, durations and plotted points in the dashboard's document. */
class HistoryTest {
  private final List<HostReport> reports = new ArrayList<>();
  private final long[] incarnations = {1, 1, 1, 1, 1, 1, 1};
  private final StatusSource source =
      new StatusSource() {
        @Override
        public DeploymentStatus get() {
          return StatusCollector.mergeReports(reports);
        }

        @Override
        public HostHistory getHistory(HostBundle host) {
          return HostHistory.readHistory(host);
        }
      };
  private long nowMillis = 1_000_000;
  private final Dashboard dashboard = new Dashboard(source, () -> nowMillis);
  private Inventory inventory = StatusFixtures.createInventory(1, 1);

  @TempDir Path directory;

  @Test
  void hasDistinctAdviceForEachAlarmType() {
    assertThat(Stream.of(AlarmType.values()).map(AlarmAdvice::getAdvice))
        .doesNotHaveDuplicates()
        .allMatch(advice -> advice.problem().endsWith(".") && advice.action().endsWith("."));
  }

  @Test
  void twoHostileReplicasDoNotChangePlottedPoints() throws IOException {
    long count = 0;
    for (long forged : new long[] {0, Long.MAX_VALUE, Long.MIN_VALUE, 1L << 39, 0, 0}) {
      count += 50;
      reportCounters(forged, forged, count, count, count, count, count);
      dashboard.pollStatus();
      nowMillis += 10_000;
    }

    JsonNode traffic = getOverview().get("traffic");
    assertThat(traffic.findValuesAsText("rate"))
        .containsExactly("5.0", "5.0", "5.0", "5.0", "5.0", "0.0");
    assertThat(traffic.findValuesAsText("late")).containsExactly("50", "50", "50", "50", "50", "0");
    assertThat(traffic.findValuesAsText("p99_us"))
        .containsExactly("100", "150", "200", "250", "300", "300");
  }

  @Test
  void rebuildBesideTwoHostileReplicasDoesNotChangeRate() throws IOException {
    reportCounters(0, 0, 0, 1000, 2000, 3000, 4000);
    dashboard.pollStatus();
    nowMillis += 10_000;
    incarnations[2]++;
    reportCounters(9000, 9000, 8000, 1050, 2050, 3050, 4050);

    assertThat(getOverview().at("/traffic/0/rate").asDouble()).isEqualTo(5);
  }

  @Test
  void listsExclusionAndRebuildFromBeforeHostStartedOnce() throws IOException {
    reportCounters(0, 0, 0);
    Files.createDirectories(createBundle(0).getLogDirectory());
    Files.write(
        createBundle(0).getLogDirectory().resolve("audit.log"),
        List.of(
            formatEvent(1, AuditEvent.Type.EXCLUDED),
            formatEvent(2, AuditEvent.Type.REBUILD_STARTED),
            formatEvent(3, AuditEvent.Type.VIEW),
            formatEvent(9, AuditEvent.Type.REBUILD_FINISHED)));
    try (HostMonitor monitor = createMonitor()) {
      monitor.recordHistory(10_000);
    }

    JsonNode events = getOverview().get("events");
    assertThat(events.findValuesAsText("reason"))
        .containsExactly("Replaces a suspect: bad data.", "Removed from the view: bad data.");
    assertThat(events.findValuesAsText("time_ms")).containsExactly("2000", "1000");
    assertThat(events.at("/0/end_ms").asLong()).isEqualTo(9000);
  }

  @Test
  void listsBoundedNumberOfOutagesFromBeforeDashboardStarted() throws IOException {
    try (HostMonitor monitor = createMonitor()) {
      for (long millis = 1000; millis <= 60_000; millis += 1000) {
        reports.clear();
        reports.add(
            StatusFixtures.createReport(
                createBundle(0), 0, StatusFixtures.createLog(-1, 7), slot -> 1));
        monitor.recordHistory(millis);
        reportCounters(0, 0);
        monitor.recordHistory(millis + 500);
      }
    }

    JsonNode events = getOverview().get("events");
    assertThat(events.findValuesAsText("kind")).hasSize(50).containsOnly("outage");
    assertThat(events.at("/0/time_ms").asLong()).isEqualTo(60_000);
    assertThat(events.at("/0/end_ms").asLong()).isEqualTo(60_500);
  }

  @Test
  void datesAlarmAndFailedSlotFromHostsFirstObservation() throws IOException {
    inventory = StatusFixtures.createInventory(StatusFixtures.SUSPECT_GROUP + 1, 1);
    reportCounters(0);
    try (HostMonitor monitor = createMonitor()) {
      monitor.recordHistory(nowMillis - 42_000);
      monitor.recordHistory(nowMillis - 2000);
    }

    JsonNode overview = getOverview();
    assertThat(overview.at("/alarms/0/since_ms").asLong()).isEqualTo(nowMillis - 42_000);
    assertThat(overview.at("/groups/0/slots").findValuesAsText("failed_s"))
        .containsExactly("42", "42");
    Timeline timeline =
        new Timeline(source.getHistory(createBundle(0)).incidents().stream(), nowMillis);
    assertThat(String.join("\n", StatusTable.formatLines(source.get(), timeline)))
        .contains("42s(silent)", "For 42s: A host's replica image is missing or altered. Copy");
  }

  @Test
  void plotsLateRequestsWhoseReportsFallIntoDifferentIntervals() throws IOException {
    reportCounters(0, 0, 0, 0, 0, 0, 0);
    dashboard.pollStatus();
    nowMillis += 10_000;
    reportCounters(0, 0, 0, 0, 0, 4, 4);
    dashboard.pollStatus();
    nowMillis += 10_000;
    reportCounters(0, 0, 0, 0, 4, 4);

    assertThat(getOverview().get("traffic").findValuesAsText("late")).containsExactly("0", "4");
  }

  @Test
  void hostWithUnresponsiveWormholeRecordsNoOutageOfCell() throws IOException {
    reports.add(new HostReport(createBundle(0), 1L, null, "timeout"));
    try (HostMonitor monitor = createMonitor()) {
      monitor.recordHistory(1000);
    }
    reportCounters(0, 0, 0, 0, 0, 0, 0);

    assertThat(getOverview().get("events")).isEmpty();
  }

  private static String formatEvent(long seconds, AuditEvent.Type type) {
    return new AuditEvent(
            seconds, seconds * 1_000_000, type, 0, 3, 1, seconds, RebuildKind.REACTIVE, "BAD_DATA")
        .formatLine();
  }

  private HostMonitor createMonitor() throws IOException {
    Files.createDirectories(createBundle(0).getRunDirectory());
    return new HostMonitor(createBundle(0), source);
  }

  private void reportCounters(long... values) {
    reports.clear();
    for (int slot = 0; slot < values.length; slot++) {
      reports.add(
          StatusFixtures.createReport(
              createBundle(slot),
              values[slot],
              StatusFixtures.createLog(0, 7),
              index -> incarnations[index]));
    }
  }

  private HostBundle createBundle(int slot) {
    return StatusFixtures.createBundle(inventory, slot, directory);
  }

  private JsonNode getOverview() throws IOException {
    return new ObjectMapper()
        .readTree(dashboard.createResources().get("/overview.json").source().createBody());
  }
}
