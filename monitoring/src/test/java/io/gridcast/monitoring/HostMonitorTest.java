package io.gridcast.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.monitoring.audit.AuditFormat;
import io.gridcast.monitoring.metrics.HostMonitor;
import io.gridcast.monitoring.status.AuditReader;
import io.gridcast.monitoring.status.HostReport;
import io.gridcast.monitoring.status.StatusCollector;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.wormhole.admin.AuditEvent;
import io.gridcast.wormhole.admin.CellStatus.Alarm;
import io.gridcast.wormhole.admin.CellStatus.AlarmType;
import io.gridcast.wormhole.admin.RebuildKind;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HostMonitorTest {
  private static final Path RULES_DIRECTORY = Path.of("../packaging/prometheus");
  private static final AuditEvent EXCLUSION =
      new AuditEvent(
          5, 1_000_000, AuditEvent.Type.EXCLUDED, 0, 2, 3, 4, RebuildKind.REACTIVE, "SILENT");
  private static final String LINE = EXCLUSION.formatLine() + "\n";

  @TempDir Path directory;
  private HostBundle host;
  private Path auditFile;

  @BeforeEach
  void createHost() throws IOException {
    host = StatusFixtures.createBundle(StatusFixtures.createInventory(1, 1), 0, directory);
    auditFile = Files.createDirectories(host.getLogDirectory()).resolve("audit.log");
  }

  @Test
  void countsEachNewAuditEventOnceAcrossRotationAndPartialLines() throws IOException {
    String series =
        "gridcast_audit_events_total{cell=\"0\",event=\"excluded\",group=\"0\",host=\"host-0\",shard=\"0\"} ";
    appendText(LINE);
    try (HostMonitor monitor = createMonitor(0)) {
      appendText(LINE.substring(0, 20));
      assertThat(scrapeMetrics(monitor)).contains(series + "0.0\n");
      appendText(LINE.substring(20) + "damaged\n");
      Files.move(auditFile, Path.of(auditFile + ".1"));
      assertThat(scrapeMetrics(monitor)).contains(series + "1.0\n");
      appendText(LINE);
      assertThat(scrapeMetrics(monitor)).contains(series + "2.0\n");
      assertThat(scrapeMetrics(monitor)).contains(series + "2.0\n");
    }
    try (AuditReader reader = new AuditReader(host.getLogDirectory())) {
      assertThat(reader.readNewEvents()).containsExactly(EXCLUSION, EXCLUSION, EXCLUSION);
      assertThat(reader.getMalformedLineCount()).isOne();
    }
  }

  @Test
  void formatsAuditEventWithItsReason() {
    assertThat(AuditFormat.formatText(EXCLUSION, host.getShards().get(0)).split(" +", -1))
        .containsExactly(
            "1970-01-01T00:00:01.000Z", "0", "2", "3", "4", "excluded", "reactive", "silent", "0");
    assertThat(AuditFormat.formatJson(EXCLUSION, 0, 0))
        .contains("\"event\":\"excluded\"", "\"reason\":\"silent\"");
  }

  @Test
  void exportsEveryMetricOfTheRulesDespiteNegativeReplicaCounters() throws IOException {
    List<String> names =
        Pattern.compile("gridcast_[a-z_]*[a-z]\\b")
            .matcher(Files.readString(RULES_DIRECTORY.resolve("alerts.yml")))
            .results()
            .map(MatchResult::group)
            .map(name -> "\n" + name + "{")
            .toList();
    try (HostMonitor monitor = createMonitor(Long.MIN_VALUE)) {
      assertThat(names).isNotEmpty();
      assertThat(scrapeMetrics(monitor)).contains(names);
    }
  }

  @Test
  void exportsStalledGroupAsUnavailableAndWithoutLatency() throws IOException {
    host =
        StatusFixtures.createBundle(
            StatusFixtures.createInventory(StatusFixtures.STALLED_GROUP + 1, 1), 0, directory);
    String latencySeries = "latency_seconds{cell=\"0\",group=\"%s\"";
    String series =
        "gridcast_group_available{cell=\"0\",group=\"%s\",host=\"host-0\",shard=\"%<s\"} %s";
    try (HostMonitor monitor = createMonitor(0)) {
      assertThat(scrapeMetrics(monitor))
          .contains(
              series.formatted(StatusFixtures.STALLED_GROUP, "0.0"), series.formatted(0, "1.0"))
          .contains(latencySeries.formatted(0))
          .doesNotContain(latencySeries.formatted(StatusFixtures.STALLED_GROUP));
    }
  }

  @Test
  void exportsDiskAlarmWhileTheWormholeIsDown() throws IOException {
    List<Alarm> alarms = List.of(new Alarm(AlarmType.DISK_LOW, -1, 0, "freeMib=0"));
    List<HostReport> reports = List.of(new HostReport(host, null, null, "refused", alarms));
    try (HostMonitor monitor = new HostMonitor(host, () -> StatusCollector.mergeReports(reports))) {
      assertThat(scrapeMetrics(monitor))
          .contains(
              "gridcast_wormhole_up{cell=\"0\",host=\"host-0\"} 0.0",
              "gridcast_alarms{cell=\"0\",host=\"host-0\",type=\"disk_low\"} 1.0")
          .doesNotContain("type=\"fork\"");
    }
  }

  @Test
  void promtoolAcceptsMetricsAndRules() throws Exception {
    try (HostMonitor monitor = createMonitor(1)) {
      ExternalProgram.getOutput(
          directory,
          scrapeMetrics(monitor).getBytes(StandardCharsets.UTF_8),
          List.of("promtool", "check", "metrics"));
    }
    assertThat(
            ExternalProgram.getOutput(
                directory,
                new byte[0],
                List.of(
                    "promtool",
                    "test",
                    "rules",
                    RULES_DIRECTORY.resolve("alerts-test.yml").toString())))
        .contains("SUCCESS");
  }

  private HostMonitor createMonitor(long counterValue) throws IOException {
    return new HostMonitor(host, () -> StatusFixtures.createStatus(host, counterValue));
  }

  private void appendText(String text) throws IOException {
    Files.writeString(auditFile, text, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
  }

  private static String scrapeMetrics(HostMonitor monitor) throws IOException {
    return new String(
        monitor.getResources().get("/metrics").source().createBody(), StandardCharsets.UTF_8);
  }
}
