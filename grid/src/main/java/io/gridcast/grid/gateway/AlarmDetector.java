package io.gridcast.grid.gateway;

import io.gridcast.grid.application.Quotas;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointState;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.Quality;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Decides which values at alarm addresses raise an alarm. It has no clock, and outlives a
 * connection, since a report may follow its inferred alarm on the next one.
 */
final class AlarmDetector {
  /** How long after an interrogated value the buffered report of the same change may arrive. */
  static final long REPORT_DELAY_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** A value and its quality, apart from the flag that the end of a connection sets. */
  private record Reading(double value, Quality quality) {
    Reading {
      quality = quality.withFlag(Quality.Flag.NOT_TOPICAL);
    }
  }

  private final Map<PointId, Reading> lastReadings = new HashMap<>();

  /** The points of which no change report can have been missed since their last reading. */
  private final Set<PointId> monitoredPoints = new HashSet<>();

  /** The times exclude {@code backlogNanos}. */
  private final Map<PointId, Long> inferredAlarmTimes = new HashMap<>();

  private long backlogNanos;

  /** Forgets the readings, which {@link #addStoredPoint} then replaces with the group's. */
  void beginConnection() {
    lastReadings.clear();
    monitoredPoints.clear();
  }

  /**
   * Records a period in which unacknowledged frames may have kept the outstation from reporting.
   */
  void addBacklog(long durationNanos) {
    backlogNanos += durationNanos;
  }

  /**
   * Records that the alarm of the next report of {@code point} is raised, unless its value is new.
   */
  void expectReport(PointId point, long nowNanos) {
    inferredAlarmTimes.put(point, nowNanos - backlogNanos);
  }

  void addStoredPoint(PointState state) {
    lastReadings.put(state.point(), new Reading(state.value(), state.quality()));
  }

  /** Records that change reports may have been missed. */
  void recordDataLoss() {
    monitoredPoints.clear();
  }

  /** Returns false if an interrogation overtook this report and has raised its alarm. */
  boolean evaluateChangeReport(PointUpdate update, long nowNanos) {
    boolean changed = recordReading(update);
    Long inferredNanos = inferredAlarmTimes.remove(update.point());
    return changed
        || inferredNanos == null
        || nowNanos - backlogNanos - inferredNanos > REPORT_DELAY_NANOS;
  }

  /** Returns whether an interrogated or cyclic value reveals a change that was not reported. */
  boolean evaluatePolledValue(PointUpdate update, long nowNanos) {
    // A monitored measurement drifts within its deadband without a report.
    boolean mayDrift = update.type().isMeasurement() && monitoredPoints.contains(update.point());
    boolean alarm = recordReading(update) && !mayDrift;
    if (alarm) {
      expectReport(update.point(), nowNanos);
    }
    return alarm;
  }

  /** Returns whether the point had another reading. */
  private boolean recordReading(PointUpdate update) {
    Reading reading = new Reading(update.value(), update.quality());
    Reading previous = lastReadings.get(update.point());
    if (previous != null || lastReadings.size() < Quotas.MAX_POINTS_PER_SUBSTATION) {
      lastReadings.put(update.point(), reading);
      monitoredPoints.add(update.point());
    }
    return previous != null && !previous.equals(reading);
  }
}
