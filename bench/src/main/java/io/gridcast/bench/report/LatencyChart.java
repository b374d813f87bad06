package io.gridcast.bench.report;

import io.gridcast.bench.RunClock;
import io.gridcast.bench.report.Report.FaultResult;
import io.gridcast.bench.report.Report.LatencySample;
import io.gridcast.bench.report.Report.RebuildResult;
import io.gridcast.bench.workload.Traffic;
import io.gridcast.wormhole.admin.AuditEvent;
import java.util.List;
import java.util.function.ToDoubleFunction;

/** Plots latency over time on a logarithmic axis, above rows of faults, rebuilds and views. */
final class LatencyChart {
  private static final double TOP = 30;
  private static final double BOTTOM = 290;
  private static final double ROW_HEIGHT = 15;

  private final Report report;
  private final Traffic traffic;
  private final MembershipHistory membership;
  private final SvgPlot plot;
  private final double startSeconds;
  private final int lowestDecade;
  private final int highestDecade;
  private double rowTop = BOTTOM + 12;

  LatencyChart(Report report, Traffic traffic, MembershipHistory membership) {
    this.traffic = traffic;
    this.report = report;
    this.membership = membership;
    List<LatencySample> samples = report.latencyTimeline();
    startSeconds = samples.isEmpty() ? 0 : Math.min(0, samples.get(0).atS());
    plot = new SvgPlot(startSeconds, report.setup().durationS());
    double lowestMillis = samples.stream().mapToDouble(LatencySample::p50).min().orElse(1);
    double highestMillis = samples.stream().mapToDouble(LatencySample::max).max().orElse(1);
    lowestDecade = lowestMillis < 1 ? -1 : 0;
    highestDecade =
        (int)
            Math.ceil(
                Math.log10(Math.max(10, Math.max(highestMillis, report.setup().deadlineMs()))));
  }

  String renderSvg() {
    plot.drawSpan(startSeconds, 0, TOP, BOTTOM - TOP, "#f1f1f1", "warm-up, not measured");
    for (FaultResult fault : report.faults()) {
      fault.effectiveS().stream()
          .limit(1)
          .forEach(
              span ->
                  plot.drawSpan(
                      span.from(), span.from(), TOP, BOTTOM - TOP, "#e7b0b0", fault.kind()));
    }
    for (int decade = lowestDecade; decade <= highestDecade; decade++) {
      double millis = Math.pow(10, decade);
      plot.drawRule(
          toY(millis), "#ddd", (decade < 0 ? "0.1" : Long.toString((long) millis)) + " ms");
    }
    plot.drawRule(toY(report.setup().deadlineMs()), "#c0392b", "deadline");
    drawFloor();
    plot.drawText(SvgPlot.LEFT, 18, "start", "#222", "Latency per second; the warm-up is shaded");
    drawSeries(0, "max", "#d98c00", LatencySample::max);
    drawSeries(1, "p99", "#1f5fbf", LatencySample::p99);
    drawSeries(2, "p50", "#1a8a4a", LatencySample::p50);
    drawLoad();
    for (FaultResult fault : report.faults()) {
      drawMark(fault.atS(), fault.endS(), "#f6dedc", "scheduled");
      fault
          .effectiveS()
          .forEach(
              span ->
                  drawMark(
                      span.from(),
                      span.to(),
                      "#d9706a",
                      "in effect, on " + fault.affectedTargets() + " targets in all"));
      finishRow(fault.kind());
    }
    List.of("planned", "reactive", "ordered").forEach(this::drawRebuilds);
    drawViews();
    return plot.renderSvg(rowTop);
  }

  private void drawSeries(
      int index, String name, String color, ToDoubleFunction<LatencySample> millis) {
    plot.drawSeries(
        report.latencyTimeline(),
        sample -> sample.atS() + 0.5,
        sample -> toY(millis.applyAsDouble(sample)),
        color);
    plot.drawText(SvgPlot.RIGHT - 45.0 * index, 18, "end", color, name);
  }

  private void drawFloor() {
    double millis = report.floor().hops6().p50();
    plot.drawSpan(0, report.setup().durationS(), toY(millis) - 0.5, 1, "#777", millis + " ms");
    plot.drawText(SvgPlot.RIGHT - 45.0 * 3, 18, "end", "#777", "the floor's p50");
  }

  private void drawLoad() {
    report.latencyTimeline().stream()
        .filter(sample -> sample.late() > 0)
        .forEach(
            sample ->
                drawMark(
                    (double) sample.atS(), sample.atS() + 1.0, "#c0392b", sample.late() + " late"));
    finishRow("late messages");
    traffic
        .bursts()
        .forEach(burst -> drawMark(burst.startSeconds(), burst.endSeconds(), "#d98c0080", "burst"));
    traffic
        .avalanches()
        .forEach(
            avalanche ->
                drawMark(avalanche.startSeconds(), avalanche.endSeconds(), "#d98c00", "avalanche"));
    if (!traffic.bursts().isEmpty() || !traffic.avalanches().isEmpty()) {
      finishRow("bursts, avalanches");
    }
  }

  private void drawRebuilds(String kind) {
    List<RebuildResult> rebuilds =
        report.rebuildList().stream().filter(rebuild -> rebuild.kind().equals(kind)).toList();
    for (RebuildResult rebuild : rebuilds) {
      String title = "shard " + rebuild.shard() + " slot " + rebuild.slot();
      drawMark(rebuild.atS(), rebuild.atS() + rebuild.durationS(), "#6a4fb380", title);
    }
    if (!rebuilds.isEmpty()) {
      finishRow(kind + " rebuilds");
    }
  }

  /** Views that fall on one pixel share a mark, which bounds the size of the image. */
  private void drawViews() {
    double secondsPerPixel = (report.setup().durationS() - startSeconds) / SvgPlot.WIDTH;
    double nextSeconds = Double.NEGATIVE_INFINITY;
    for (AuditEvent view : membership.listEvents(AuditEvent.Type.VIEW)) {
      double seconds = RunClock.toSeconds(membership.getRunMicros(view));
      if (seconds >= nextSeconds && plot.containsTime(seconds)) {
        String title =
            "shard "
                + view.shard()
                + " view "
                + view.viewNumber()
                + ": slot "
                + view.slot()
                + " "
                + view.reason();
        drawMark(seconds, seconds, "#333", title);
        nextSeconds = seconds + secondsPerPixel;
      }
    }
    finishRow("views");
  }

  private void drawMark(double fromSeconds, double toSeconds, String color, String title) {
    plot.drawSpan(fromSeconds, toSeconds, rowTop + 2, ROW_HEIGHT - 4, color, title);
  }

  private void finishRow(String label) {
    plot.drawLabel(rowTop + ROW_HEIGHT / 2, label);
    rowTop += ROW_HEIGHT;
  }

  private double toY(double millis) {
    double decades = Math.max(0, Math.log10(millis) - lowestDecade);
    return BOTTOM - (BOTTOM - TOP) * decades / (highestDecade - lowestDecade);
  }
}
