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
import io.gridcast.monitoring.status.Incident;
import io.gridcast.monitoring.status.StatusCollector;
import io.gridcast.monitoring.status.StatusTable;
import io.gridcast.monitoring.status.Timeline;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.provisioning.config.Inventory;
import io.gridcast.wormhole.admin.AuditEvent;
import io.gridcast.wormhole.admin.CellStatus;
import io.gridcast.wormhole.admin.CellStatus.AlarmType;
import io.gridcast.wormhole.admin.RebuildKind;
import io.gridcast.wormhole.tools.AuditParser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  @ParameterizedTest
  @CsvSource({"3, 0", "4, 1", "7, 1"})
  void listsWholeOutageAfterDashboardRestart(int silentCount, int outageCount) throws IOException {
    List<HostMonitor> monitors = createHostMonitors();
    for (long millis = 2000; millis <= 40_000; millis += 2000) {
      reportCounters(0, 0, 0, 0, 0, 0, 0);
      for (int slot = 0; slot < 7 && millis >= 4000 && millis < 34_000; slot++) {
        if (millis == 32_000 && silentCount > 3) { // The election.
          reports.set(slot, createReportWithoutCoordinator(slot, 7));
        } else if (slot < silentCount) {
          reports.set(slot, new HostReport(createBundle(slot), 1L, null, "timeout"));
        } else if (silentCount > 3) {
          reports.set(slot, createReportWithoutCoordinator(slot, 7 - silentCount));
        }
      }
      recordHistories(monitors, millis);
    }

    assertThat(listOutageDurations()).isEqualTo(Collections.nCopies(outageCount, 30_000L));
  }

  @Test
  void listsOutageInWhichAllHostsRestarted() throws IOException {
    reportCounters(0, 0, 0, 0, 0, 0, 0);
    recordHistories(createHostMonitors(), 2000);
    recordHistories(createHostMonitors(), 32_000);
    recordHistories(createHostMonitors(), 34_000);

    assertThat(listOutageDurations()).containsExactly(30_000L);
  }

  @Test
  void listsPauseOfAllLaunchersAsUnobserved() throws IOException {
    reportCounters(0, 0, 0, 0, 0, 0, 0);
    List<HostMonitor> monitors = createHostMonitors();
    recordHistories(monitors, 2000);
    recordHistories(monitors, 14_000);

    assertThat(getOverview().get("events").findValuesAsText("kind")).containsExactly("unobserved");
  }

  /** The first incarnations are down, as -1, until they join. */
  @Test
  void listsNothingOfAFirstStartButALaterOutage() throws IOException {
    List<HostMonitor> monitors = createHostMonitors();
    for (int memberCount : new int[] {0, 0, 2, 5, 7}) {
      Arrays.setAll(incarnations, slot -> slot < memberCount ? 1 : -1);
      reportCounters(0, 0, 0, 0, 0, 0, 0);
      for (int slot = 0; slot < 7 && nowMillis == 1_000_000; slot++) {
        reports.set(slot, new HostReport(createBundle(slot), 1L, null, "refused"));
      }
      recordHistories(monitors, nowMillis);
      dashboard.pollStatus();
      nowMillis += 2000;
    }
    assertThat(getOverview().get("events")).isEmpty();

    reports.replaceAll(report -> createReportWithoutCoordinator(report.bundle().getSlot(), 7));
    recordHistories(monitors, nowMillis);
    reportCounters(0, 0, 0, 0, 0, 0, 0);
    recordHistories(monitors, nowMillis + 2000);
    assertThat(listOutageDurations()).containsExactly(2000L);
  }

  @Test
  void listsFailureOfAFirstIncarnationThatWasAMember() throws IOException {
    for (long incarnation : new long[] {1, -1, 2}) {
      incarnations[6] = incarnation;
      reportCounters(0, 0, 0, 0, 0, 0, 0);
      dashboard.pollStatus();
      nowMillis += 2000;
    }

    assertThat(getOverview().get("events").findValuesAsText("kind")).containsExactly("failure");
  }

  @Test
  void marksOutageThatBeganBeforeDashboardStarted() throws IOException {
    reports.add(new HostReport(createBundle(0), null, null, "refused"));
    reports.add(new HostReport(createBundle(1), null, null, "refused"));

    assertThat(getOverview().at("/events/0/start_known").asText()).isEqualTo("false");
  }

  @Test
  void keepsEventsWhileNoWormholeAnswers() throws IOException {
    Files.createDirectories(createBundle(0).getRunDirectory());
    Incident.Key alarm = new Incident.Key("clock_skew", 0, -1, 0);
    new HostHistory(
            List.of(AuditParser.parseLine(formatEvent(1, AuditEvent.Type.EXCLUDED))),
            List.of(new Incident(alarm, "ended", 2000, 3000), new Incident(alarm, "open", 4000, 0)))
        .publishHistory(createBundle(0));
    reports.add(new HostReport(createBundle(0), 1L, null, "timeout"));

    assertThat(getOverview().get("events").findValuesAsText("reason"))
        .containsExactly("ended", "Removed from the view: bad data.");
  }

  @ParameterizedTest
  @CsvSource({"HOST_UNREACHABLE, failure", "NO_COORDINATOR, alarm"})
  void listsNoOutageForOneWormhole(AlarmType type, String expectedKind) throws IOException {
    reportCounters(0, 0, 0, 0, 0, 0, 0);
    reports.set(
        6,
        new HostReport(
            createBundle(6),
            1L,
            reports.get(6).status(),
            "",
            List.of(new CellStatus.Alarm(type, -1, 5, ""))));

    assertThat(getOverview().get("events").findValuesAsText("kind")).containsExactly(expectedKind);
  }

  private List<Long> listOutageDurations() throws IOException {
    return getOverview().get("events").findParents("kind").stream()
        .filter(event -> event.get("kind").asText().equals("outage"))
        .map(event -> event.get("end_ms").asLong() - event.get("time_ms").asLong())
        .toList();
  }

  private HostReport createReportWithoutCoordinator(int slot, int reachableCount) {
    return StatusFixtures.createReport(
        createBundle(slot), 0, StatusFixtures.createLog(-1, reachableCount), index -> 1);
  }

  /** Each one sees only its own wormhole, as on a real host. */
  private List<HostMonitor> createHostMonitors() throws IOException {
    List<HostMonitor> monitors = new ArrayList<>();
    for (int slot : IntStream.range(0, 7).toArray()) {
      Files.createDirectories(createBundle(slot).getRunDirectory());
      monitors.add(
          new HostMonitor(
              createBundle(slot), () -> StatusCollector.mergeReports(List.of(reports.get(slot)))));
    }
    return monitors;
  }

  private static void recordHistories(List<HostMonitor> monitors, long millis) throws IOException {
    for (HostMonitor monitor : monitors) {
      monitor.recordHistory(millis);
    }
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
    return StatusFixtures.createBundle(inventory, slot, directory.resolve("host-" + slot));
  }

  private JsonNode getOverview() throws IOException {
    return new ObjectMapper()
        .readTree(dashboard.createResources().get("/overview.json").source().createBody());
  }
}
