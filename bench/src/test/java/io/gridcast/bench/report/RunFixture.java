package io.gridcast.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.gridcast.bench.RunClock;
import io.gridcast.bench.result.Coverage;
import io.gridcast.bench.result.FloorSummary;
import io.gridcast.bench.result.GeneratorSummary;
import io.gridcast.bench.result.GroupSummary;
import io.gridcast.bench.result.HostJournal;
import io.gridcast.bench.result.HostRecord;
import io.gridcast.bench.result.IncarnationId;
import io.gridcast.bench.result.Json;
import io.gridcast.bench.result.LatencyHistogram;
import io.gridcast.bench.result.MachineTime;
import io.gridcast.bench.result.MessageCounts;
import io.gridcast.bench.result.RunResults;
import io.gridcast.bench.result.SlowMessage;
import io.gridcast.bench.result.StreamViews;
import io.gridcast.bench.result.Violation;
import io.gridcast.bench.result.Violation.Kind;
import io.gridcast.bench.workload.Workload;
import io.gridcast.bench.workload.WorkloadReader;
import io.gridcast.wormhole.admin.AuditEvent;
import io.gridcast.wormhole.admin.RebuildKind;
import io.gridcast.wormhole.api.Thresholds;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Writes result files as hosts and generators do, and merges them. */
abstract class RunFixture {
  static final long ORIGIN_MICROS = 1_000_000_000;
  static final long LAST_LOG_INDEX = 100;
  static final String SILENT_FAULT = "fault = [{kind = \"silent\", at_s = 1, replicas = [2]}]\n";

  @TempDir Path directory;

  final List<List<HostRecord>> hosts = new ArrayList<>();
  final LatencyHistogram latency = new LatencyHistogram();
  final Map<Long, LatencyHistogram> latencyByView = new HashMap<>();
  long lateCount;
  List<SlowMessage> sample = List.of();
  Map<String, MachineTime.ThreadTime> generatorThreads = Map.of();
  long lateCommandCount;
  int durationSeconds = 10;
  StreamViews streamViews = StreamViews.NONE;

  @BeforeEach
  void createCorrectRun() {
    latency.recordMicros(2000);
    for (int host = 0; host < Thresholds.SLOT_COUNT; host++) {
      hosts.add(new ArrayList<>());
      hosts.get(host).add(new HostRecord.Usage(0, 5000, 5000, 5000, 5000, 5000, 0, 0, 0));
      hosts.get(host).add(new HostRecord.Allocation(1000L * host, 2));
      hosts.get(host).add(new HostRecord.Usage(1, 3, 1, 2800, 100, 200, 0, 0, 0));
      hosts
          .get(host)
          .add(new HostRecord.Applied(new IncarnationId(0, host, 1), LAST_LOG_INDEX, 42, true));
      hosts.get(host).add(new HostRecord.End(11_000_000));
    }
    addAudit(-5, AuditEvent.Type.VIEW, 1, 14, RebuildKind.NONE, "MEMBER");
  }

  Report buildReport(String extraText, Kind... expectedKinds) throws IOException {
    for (int host = 0; host < hosts.size(); host++) {
      try (HostJournal journal =
          new HostJournal(directory, host, new RunClock(ORIGIN_MICROS), false)) {
        hosts.get(host).forEach(journal::append);
      }
    }
    GroupSummary group =
        new GroupSummary(
            0,
            new MessageCounts(14, 14, lateCount, 0, 0),
            latency,
            latency,
            lateCommandCount,
            latency,
            new LatencyHistogram(),
            0,
            Map.of(),
            latencyByView,
            List.of(),
            List.of(),
            sample,
            LAST_LOG_INDEX,
            streamViews,
            Coverage.ZERO);
    LatencyHistogram floor = new LatencyHistogram();
    floor.recordMicros(2000);
    new GeneratorSummary(
            Json.FORMAT_VERSION,
            0,
            ORIGIN_MICROS,
            List.of(group),
            Map.of(0L, latency),
            latency,
            100,
            0,
            new FloorSummary(floor, 0, floor, 0, 4, floor),
            new MachineTime(1, 1, 0, 0, 2, 0, 0, generatorThreads),
            Map.of("loads the state", 3.0),
            List.of(),
            List.of())
        .write(directory);
    Workload workload =
        WorkloadReader.parse(
            "test",
            "duration_s = "
                + durationSeconds
                + "\ngroups = 1\nsubstations = 1\nconsoles = 1\nrate_per_s = 83\n"
                + extraText,
            new WorkloadReader.Overrides(null, false, null, !sample.isEmpty()));
    Report report =
        ReportBuilder.writeReport(
            "<b>.toml", workload, RunResults.read(directory), 1, Set.of(), directory);
    assertThat(report.violations()).map(Violation::kind).containsExactlyInAnyOrder(expectedKinds);
    assertThat(report.passed()).isEqualTo(expectedKinds.length == 0);
    return report;
  }

  static String createFault(String kind, String option) {
    return "fault = [{kind = \"%s\", at_s = 1, replicas = [2], %s}]\n".formatted(kind, option);
  }

  void addSilentStrike(long actionCount) {
    addStrike(2, 1, 1, 10, actionCount, 0);
  }

  void addStrike(
      int slot,
      long incarnation,
      int startSecond,
      int endSecond,
      long actionCount,
      int idleSeconds) {
    addStrike(0, slot, incarnation, startSecond, endSecond, actionCount, idleSeconds);
  }

  void addStrike(
      int faultIndex,
      int slot,
      long incarnation,
      int startSecond,
      int endSecond,
      long actionCount,
      int idleSeconds) {
    hosts
        .get(slot)
        .add(
            new HostRecord.Strike(
                faultIndex,
                "group 0 slot " + slot,
                List.of(new IncarnationId(0, slot, incarnation)),
                RunClock.toMicros(startSecond),
                RunClock.toMicros(endSecond),
                actionCount,
                0,
                RunClock.toMicros(idleSeconds),
                ""));
  }

  /** The successor in slot 2 starts at 3 s, takes the slot at 6 s and is a member at 7 s. */
  void addSwap(String reason) {
    RebuildKind kind = RebuildKind.PLANNED;
    addAudit(3, AuditEvent.Type.REBUILD_STARTED, 1, 14, kind, "NONE");
    addAudit(4, AuditEvent.Type.SUCCESSOR, 2, 15, kind, "JOINING");
    addAudit(6, AuditEvent.Type.VIEW, 2, 16, kind, reason);
    addAudit(7, AuditEvent.Type.VIEW, 2, 17, kind, "MEMBER");
    addAudit(7, AuditEvent.Type.REBUILD_FINISHED, 2, 17, kind, "NONE");
  }

  /** Slot 2 leaves the view at 3 s and is a member again at 5 s. */
  void addRebuild(RebuildKind kind) {
    addRebuild(kind, 1, 3);
  }

  void addRebuild(RebuildKind kind, long incarnation, long second) {
    long view = 12 + 3 * incarnation;
    addAudit(second, AuditEvent.Type.VIEW, incarnation, view, kind, "DOWN:REBUILD");
    if (kind == RebuildKind.REACTIVE) {
      addAudit(second, AuditEvent.Type.EXCLUDED, incarnation, view, kind, "SILENT");
    }
    addAudit(second, AuditEvent.Type.REBUILD_STARTED, incarnation, view, kind, "NONE");
    addAudit(second + 1, AuditEvent.Type.VIEW, incarnation + 1, view + 1, kind, "JOINING");
    addAudit(second + 2, AuditEvent.Type.VIEW, incarnation + 1, view + 2, kind, "MEMBER");
    addAudit(second + 2, AuditEvent.Type.REBUILD_FINISHED, incarnation + 1, view + 2, kind, "NONE");
  }

  void addAudit(
      long second,
      AuditEvent.Type type,
      long incarnation,
      long view,
      RebuildKind kind,
      String reason) {
    hosts.forEach(
        records -> records.add(createAudit(second, type, incarnation, view, kind, reason)));
  }

  static HostRecord createAudit(
      long second,
      AuditEvent.Type type,
      long incarnation,
      long view,
      RebuildKind kind,
      String reason) {
    long timestampMicros = ORIGIN_MICROS + second * RunClock.MICROS_PER_SECOND;
    return new HostRecord.Audit(
        new AuditEvent(view, timestampMicros, type, 0, 2, incarnation, view, kind, reason)
            .formatLine());
  }
}
