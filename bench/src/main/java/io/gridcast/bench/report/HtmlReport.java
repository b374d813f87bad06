package io.gridcast.bench.report;

import io.gridcast.bench.report.Report.FaultResult;
import io.gridcast.bench.report.Report.ResourceSample;
import io.gridcast.bench.result.Violation;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;

/** Renders report.html: one file with no script and no external resource. */
final class HtmlReport {
  private static final String HEAD =
      """
      <!doctype html>
      <html lang="en">
      <meta charset="utf-8">
      <meta name="viewport" content="width=device-width, initial-scale=1">
      <style>
      body { font: 15px/1.45 sans-serif; color: #222; max-width: 1100px; margin: 2em auto; padding: 0 1em }
      table { border-collapse: collapse; width: 100% }
      td, th { border-bottom: 1px solid #ddd; padding: 4px 10px; text-align: left; vertical-align: top }
      td:not(:last-child) { white-space: nowrap }
      .wide { overflow-x: auto }
      h2 { font-size: 1.15em; margin-top: 1.8em }
      .passed { color: #1a7a42 } .failed { color: #c0392b }
      </style>
      """;

  private final StringBuilder page = new StringBuilder(HEAD);

  private HtmlReport() {}

  static String renderPage(Report report, String latencyChart, List<Table> breakdown) {
    HtmlReport html = new HtmlReport();
    String name = SvgPlot.escapeText(report.workload());
    String verdict = report.passed() ? "passed" : "failed";
    html.page.append("<title>" + name + ": " + verdict + "</title>\n");
    html.page.append("<h1>" + name + ": <span class=" + verdict + ">" + verdict + "</span></h1>\n");
    html.page.append("<p>" + SvgPlot.escapeText(explainVerdict(report)) + "</p>\n");
    html.page.append(latencyChart);
    html.appendTable(
        "Expectations",
        List.of("key", "bound", "this run", "result"),
        report.expectations().stream()
            .<List<?>>map(
                expectation ->
                    List.of(
                        expectation.key(),
                        expectation.bound(),
                        expectation.actual(),
                        expectation.met() ? "met" : "missed"))
            .toList());
    html.appendFindings(report);
    html.appendTable(
        "Summary",
        List.of(),
        TextReport.listFigures(report).entrySet().stream()
            .<List<?>>map(figure -> List.of(figure.getKey(), figure.getValue()))
            .toList());
    html.appendTable(
        "Faults",
        List.of("kind", "scheduled (s)", "in effect (s)", "targets affected", "actions", "result"),
        report.faults().stream().map(HtmlReport::describeFault).toList());
    breakdown.forEach(
        table -> html.appendTable(table.title(), table.headings(), List.copyOf(table.rows())));
    html.appendTable(
        "First late messages",
        List.of("time (s)", "group", "id", "kind", "status", "latency (ms)"),
        report.firstLateMessages().stream()
            .<List<?>>map(
                late ->
                    List.of(
                        late.atS(),
                        late.group(),
                        late.id(),
                        late.kind(),
                        late.status(),
                        late.latencyMs()))
            .toList());
    html.page.append("<h2>Resources of all replicas and wormholes</h2>\n");
    html.appendResourceChart(report, "resident memory (MiB)", ResourceSample::residentMib);
    html.appendResourceChart(report, "threads", sample -> (double) sample.threads());
    html.appendResourceChart(report, "file descriptors", sample -> (double) sample.descriptors());
    html.appendResourceChart(report, "disk (MiB)", ResourceSample::diskMib);
    return html.page.toString();
  }

  private static String explainVerdict(Report report) {
    List<String> missed =
        report.expectations().stream()
            .filter(expectation -> !expectation.met())
            .map(Report.Expectation::key)
            .toList();
    List<String> broken =
        report.violations().stream()
            .map(Violation::kind)
            .filter(kind -> kind != Violation.Kind.EXPECTATION)
            .map(Violation.Kind::getKey)
            .toList();
    String bounds =
        missed.isEmpty()
            ? "It met all " + report.expectations().size() + " bounds of the workload. "
            : "It missed " + String.join(", ", missed) + ". ";
    boolean limitsLate =
        report.expectations().stream()
            .anyMatch(expectation -> expectation.key().equals("max_late"));
    String lateness =
        report.late()
            + " of "
            + report.sent()
            + " messages were late, "
            + report.lateCommands()
            + " of them commands"
            + (limitsLate ? ". " : "; the workload does not limit late messages. ");
    return bounds
        + lateness
        + (broken.isEmpty()
            ? "No answer was wrong, and every fault took effect"
            : "It found " + String.join(", ", broken))
        + ". Checked: "
        + TextReport.formatCoverage(report)
        + ".";
  }

  private void appendFindings(Report report) {
    List<List<?>> rows = new ArrayList<>();
    for (Violation violation : report.violations()) {
      String title = violation.kind().getKey() + " (" + violation.count() + ")";
      violation.evidence().forEach(line -> rows.add(List.of(title, line)));
    }
    report.warnings().forEach(warning -> rows.add(List.of("warning", warning)));
    appendTable("Violations and warnings", List.of(), rows);
  }

  private static List<?> describeFault(FaultResult fault) {
    List<String> facts = new ArrayList<>(fault.evidence().stream().limit(1).toList());
    if (fault.lastViewMs() != null) {
      facts.add("last new view after " + Math.round(fault.lastViewMs()) + " ms");
    }
    if (fault.memberSeconds() != null) {
      facts.add("attackers were members for " + Math.round(fault.memberSeconds()) + " s");
    }
    if (fault.exclusionDelayMs() != null && fault.exclusionDelayMs().count() > 0) {
      facts.add("median time to exclusion " + Math.round(fault.exclusionDelayMs().p50()) + " ms");
    }
    if (fault.rejected() != null) {
      facts.add("rejected " + fault.rejected());
    }
    return List.of(
        fault.kind(),
        fault.atS() + "\u2013" + fault.endS(),
        fault.effectiveS().isEmpty()
            ? "never"
            : String.format(
                Locale.ROOT,
                "%.1f\u2013%.1f",
                fault.effectiveS().get(0).from(),
                fault.effectiveS().get(fault.effectiveS().size() - 1).to()),
        fault.affectedTargets() + " of " + fault.targets(),
        fault.actions(),
        String.join("; ", facts));
  }

  private void appendTable(String title, List<String> headings, List<List<?>> rows) {
    if (!rows.isEmpty()) {
      page.append("<h2>" + title + "</h2>\n<div class=wide><table>\n");
      appendRow("th", headings);
      rows.forEach(row -> appendRow("td", row));
      page.append("</table></div>\n");
    }
  }

  private void appendRow(String tag, List<?> cells) {
    page.append("<tr>");
    cells.forEach(
        cell ->
            page.append("<" + tag + ">" + SvgPlot.escapeText(cell.toString()) + "</" + tag + ">"));
    page.append("</tr>\n");
  }

  private void appendResourceChart(
      Report report, String title, ToDoubleFunction<ResourceSample> quantity) {
    List<ResourceSample> samples = report.resourceTimeline();
    if (samples.isEmpty()) {
      return;
    }
    double top = 26;
    double bottom = 96;
    double maximum = Math.max(1, samples.stream().mapToDouble(quantity).max().orElse(0));
    SvgPlot plot =
        new SvgPlot((double) samples.get(0).atS(), (double) samples.get(samples.size() - 1).atS());
    plot.drawText(SvgPlot.LEFT, 16, "start", "#222", title);
    plot.drawRule(top, "#ddd", Long.toString(Math.round(maximum)));
    plot.drawRule(bottom, "#ddd", "0");
    plot.drawSeries(
        samples,
        sample -> (double) sample.atS(),
        sample -> bottom - (bottom - top) * quantity.applyAsDouble(sample) / maximum,
        "#1f5fbf");
    page.append(plot.renderSvg(bottom));
  }
}
