package io.gridcast.bench.report;

import io.gridcast.bench.result.Coverage;
import io.gridcast.bench.result.LatencyHistogram.Percentiles;
import io.gridcast.bench.result.Violation;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.Collectors;

/** The headline figures of a report, for the terminal and the top of report.html. */
public final class TextReport {
  private TextReport() {}

  public static String renderText(Report report) {
    StringBuilder text = new StringBuilder();
    listFigures(report)
        .forEach((name, value) -> text.append(String.format("%-16s %s%n", name, value)));
    for (Report.FaultResult fault : report.faults()) {
      text.append(
          String.format(
              Locale.ROOT,
              "%-16s %s at %.1f s: %d actions on %d of %d targets%n",
              "fault " + fault.index(),
              fault.kind(),
              fault.atS(),
              fault.actions(),
              fault.affectedTargets(),
              fault.targets()));
    }
    report.warnings().forEach(warning -> text.append("warning: " + warning + "\n"));
    for (Violation violation : report.violations()) {
      text.append("violation: " + violation.kind().getKey() + " (" + violation.count() + ")\n");
      violation.evidence().stream().limit(5).forEach(line -> text.append("  " + line + "\n"));
    }
    return text + (report.passed() ? "PASSED" : "FAILED");
  }

  static Map<String, String> listFigures(Report report) {
    Map<String, String> figures = new LinkedHashMap<>();
    figures.put(
        "messages",
        String.format(
            Locale.ROOT,
            "%d sent, %d completed (%.0f/s), %d over %.0f ms",
            report.sent(),
            report.completed(),
            report.throughputPerS(),
            report.late(),
            report.setup().deadlineMs()));
    figures.put("latency", formatPercentiles(report.latencyMs()));
    figures.put(
        "commands",
        formatPercentiles(report.commandLatencyMs()) + "; " + report.lateCommands() + " late");
    figures.put("claims", formatPercentiles(report.claimLatencyMs()));
    addGridFigures(report, figures);
    figures.put("during rebuilds", formatPercentiles(report.rebuildLatencyMs()));
    figures.put("outside rebuilds", formatPercentiles(report.outsideRebuildLatencyMs()));
    figures.put("send lateness", formatPercentiles(report.generators().scheduleLatenessMs()));

    Report.Rebuilds rebuilds = report.rebuilds();
    figures.put(
        "rebuilds",
        String.format(
            Locale.ROOT,
            "%d planned, %d reactive, %d ordered, %d overdue; longest %.2f s; a swap left its slot"
                + " without a voter for up to %.0f ms",
            rebuilds.planned(),
            rebuilds.reactive(),
            rebuilds.ordered(),
            rebuilds.overdue(),
            rebuilds.maxS(),
            rebuilds.maxSwapNoVoterMs()));
    figures.put(
        "exclusions",
        report.exclusions().hostile()
            + " hostile or failed, "
            + report.exclusions().correct()
            + " correct");
    figures.put("cost", describeCost(report));
    figures.put("disks", formatDisks(report));
    Report.ControlChannel channel = report.controlChannel();
    figures.put(
        "longest stalls",
        String.format(
            Locale.ROOT,
            "wormhole log sync %.1f ms, wormhole timer %.1f ms, checkpoint %.1f ms",
            channel.wormholeSyncMaxMs(),
            channel.wormholeLatenessMaxMs(),
            report.checkpointPauseMaxMs()));
    figures.put(
        "machines",
        report.machines().stream()
            .map(
                load ->
                    String.format(Locale.ROOT, "%.1f+%.1f", load.busyCores(), load.stolenCores()))
            .collect(Collectors.joining(", ", "", " cores busy + stolen")));
    figures.put("slow messages", formatStages(report.trace().meanMs()));
    figures.put("late messages", formatStages(report.trace().lateMeanMs()));
    figures.put("batches", formatBatches(report.batches()));
    figures.put("checked", formatCoverage(report));
    return figures;
  }

  private static void addGridFigures(Report report, Map<String, String> figures) {
    if (report.avalancheLatencyMs().count() > 0) {
      figures.put("avalanches", formatPercentiles(report.avalancheLatencyMs()));
    }
    if (report.untimed() > 0) {
      figures.put("untimed", report.untimed() + " messages of partitioned substations");
    }
    Report.Floor floor = report.floor();
    figures.put(
        "floor, 6 hops",
        formatPath(floor.hops6())
            + "; the product's are "
            + floor.p50Ratio()
            + " and "
            + floor.p99Ratio()
            + " times those");
    figures.put("floor, 4 hops", formatPath(floor.hops4()));
    Report.Conditions measured = report.conditions();
    figures.put(
        "conditions",
        String.format(
            Locale.ROOT,
            "median round trips of %.1f ms within a site, %.1f between sites and %.1f to clients; %.2f%% loss to clients; syncs of %.2f ms",
            measured.withinSiteRoundTripMs().p50(),
            measured.siteRoundTripMs().p50(),
            measured.clientRoundTripMs().p50(),
            measured.clientLossPercent(),
            measured.syncMs().p50()));
    List<Report.LatencySample> lateSeconds =
        report.latencyTimeline().stream().filter(sample -> sample.late() > 0).toList();
    if (!lateSeconds.isEmpty()) {
      figures.put(
          "late, by second",
          lateSeconds.stream()
              .sorted(Comparator.comparingLong(Report.LatencySample::late).reversed())
              .limit(12)
              .sorted(Comparator.comparingLong(Report.LatencySample::atS))
              .map(sample -> sample.atS() + ": " + sample.late())
              .collect(Collectors.joining(", ", "", " (the worst of " + lateSeconds.size() + ")")));
    }
  }

  private static String formatPath(Report.FloorPath path) {
    return String.format(
        Locale.ROOT,
        "%d of %d late, p50 %.2f ms, p99 %.2f ms",
        path.late(),
        path.count(),
        path.p50(),
        path.p99());
  }

  private static String formatStages(Map<String, Double> stageMillis) {
    StringJoiner text = new StringJoiner(", ", "mean ms: ", "").setEmptyValue("none traced");
    stageMillis.forEach(
        (stage, millis) -> text.add(String.format(Locale.ROOT, "%s %.1f", stage, millis)));
    return text.toString();
  }

  static String formatCoverage(Report report) {
    Coverage checked = report.checked();
    return String.format(
        Locale.ROOT,
        "%d calls, %d events, %d views, %d replica digests;"
            + " read back %d points and %d of %d records",
        checked.calls(),
        checked.events() + checked.groupEvents(),
        report.viewComparisons(),
        report.digestComparisons(),
        checked.pointsReadBack(),
        checked.recordsReadBack(),
        checked.recordsLoaded());
  }

  static String formatPercentiles(Percentiles latency) {
    return latency.count() == 0
        ? "none"
        : String.format(
            Locale.ROOT,
            "p50 %.2f ms, p99 %.2f ms, p99.9 %.2f ms, max %.2f ms",
            latency.p50(),
            latency.p99(),
            latency.p999(),
            latency.max());
  }

  private static String formatDisks(Report report) {
    return report.disks().stream()
        .map(disk -> String.format(Locale.ROOT, "%.1f/%.1f", disk.readMs(), disk.syncMs()))
        .collect(Collectors.joining(", ", "", " ms to read/sync"));
  }

  private static String formatBatches(Report.Batches batches) {
    return String.format(
        Locale.ROOT,
        "%d proposed, of which %d hedges; %d fetched",
        batches.proposed(),
        batches.hedged(),
        batches.fetched());
  }

  private static String describeCost(Report report) {
    return String.format(
        Locale.ROOT,
        "%.3f ms CPU per message, %.0f MiB per replica, %.0f kB/s control, %.0f kB/s payload,"
            + " %.0f bytes allocated and %.0f written per message",
        report.cpuMsPerMessage(),
        report.replicaPssMib(),
        report.controlBytesPerS() / 1000,
        report.payloadBytesPerS() / 1000,
        report.allocatedBytesPerMessage(),
        report.writtenBytesPerMessage());
  }
}
