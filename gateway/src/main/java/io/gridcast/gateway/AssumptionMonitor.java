package io.gridcast.gateway;

import static io.gridcast.gateway.BacklogDetector.MAX_REPORT_DELAY_NANOS;

import io.gridcast.grid.message.Evidence;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.Quality;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Reports evidence that the outstation violates an assumption on which labels and quality rest. */
final class AssumptionMonitor {
  static final String VIOLATION_PREFIX = "the outstation probably violates an assumption: ";

  /** The clocks of the gateway and the outstation differ in rate by less than its reciprocal. */
  private static final int DRIFT_DIVISOR = 1000;

  private static final int MAX_TRACKED_POINT_COUNT = 4096;

  private final GatewayContext context;
  private final Heartbeats heartbeats;
  private final long startNanos;

  /** The status reports since the request of the running interrogation. */
  private final Map<PointId, PointUpdate> reports = new HashMap<>();

  /** When an interrogated value contradicted the point's report. A report may still explain it. */
  private final Map<PointId, Long> contradictionNanos = new HashMap<>();

  // The report with the least delay, which relates the outstation's clock to the local one.
  private long referenceTagMicros;
  private long referenceNanos;

  AssumptionMonitor(GatewayContext context, Heartbeats heartbeats) {
    this.context = context;
    this.heartbeats = heartbeats;
    startNanos = context.getNanos();
  }

  void recordInterrogationRequest() {
    reports.clear();
  }

  void checkValue(Evidence evidence, PointUpdate update) {
    if (evidence == Evidence.REPORT) {
      contradictionNanos.remove(update.point());
      reports.remove(update.point());
      if (!update.type().isMeasurement() && reports.size() < MAX_TRACKED_POINT_COUNT) {
        reports.put(update.point(), update);
      }
      checkTimeTag(update);
    } else if (evidence == Evidence.INTERROGATION) {
      PointUpdate report = reports.remove(update.point());
      if (report != null
          && report.type() == update.type()
          && report.value() != update.value()
          && contradictionNanos.size() < MAX_TRACKED_POINT_COUNT) {
        contradictionNanos.put(update.point(), context.getNanos());
      }
    }
  }

  /** Call it at a heartbeat. Returns whether an interrogated value is probably out of date. */
  boolean checkContradictions() {
    List<PointId> points =
        contradictionNanos.entrySet().stream()
            .filter(
                entry -> entry.getValue() + MAX_REPORT_DELAY_NANOS < heartbeats.getLastSendNanos())
            .map(Map.Entry::getKey)
            .toList();
    points.forEach(contradictionNanos::remove);
    if (points.isEmpty() || !heartbeats.isSettled()) {
      return false;
    }
    reportViolation(
        points.get(0),
        "was interrogated with an older value than its last report; interrogating again");
    return true;
  }

  private void checkTimeTag(PointUpdate report) {
    long tagMicros = report.sourceTimeMicros();
    if (tagMicros == 0 || report.quality().hasFlag(Quality.Flag.AMBIGUOUS_TIME)) {
      return;
    }
    heartbeats.recordTimeTag(tagMicros);
    long nowNanos = context.getNanos();
    long latestChangeNanos =
        referenceNanos
            + TimeUnit.MICROSECONDS.toNanos(tagMicros - referenceTagMicros)
            + (nowNanos - referenceNanos) / DRIFT_DIVISOR;
    boolean isOverdue =
        referenceTagMicros != 0
            && heartbeats.isSettled()
            && latestChangeNanos + MAX_REPORT_DELAY_NANOS < heartbeats.getLastSendNanos();
    if (isOverdue) {
      reportViolation(
          report.point(),
          (latestChangeNanos < startNanos
                  ? "was replayed after the connection had settled"
                  : "was withheld while the window was open")
              + ", unless its time tag is wrong");
    }
    // After a violation too, so that a clock that was set back is reported once.
    if (referenceTagMicros == 0 || latestChangeNanos >= nowNanos || isOverdue) {
      referenceTagMicros = tagMicros;
      referenceNanos = nowNanos;
    }
  }

  private void reportViolation(PointId point, String finding) {
    context.log().writeLimitedLine(finding, VIOLATION_PREFIX + "point=" + point + " " + finding);
  }
}
