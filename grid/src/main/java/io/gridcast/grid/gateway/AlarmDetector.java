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

/** Decides which values at alarm addresses raise an alarm, on one connection. It has no clock. */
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

  private final Map<PointId, Long> inferredAlarmTimes = new HashMap<>();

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
    return changed || inferredNanos == null || nowNanos - inferredNanos > REPORT_DELAY_NANOS;
  }

  /** Returns whether an interrogated or cyclic value reveals a change that was not reported. */
  boolean evaluatePolledValue(PointUpdate update, long nowNanos) {
    // A monitored measurement drifts within its deadband without a report.
    boolean mayDrift = update.type().isMeasurement() && monitoredPoints.contains(update.point());
    boolean alarm = recordReading(update) && !mayDrift;
    if (alarm) {
      inferredAlarmTimes.put(update.point(), nowNanos);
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
