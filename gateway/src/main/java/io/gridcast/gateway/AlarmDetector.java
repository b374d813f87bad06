package io.gridcast.gateway;

import io.gridcast.gateway.ChangeReport.Verdict;
import io.gridcast.grid.application.Quotas;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointUpdate;
import io.gridcast.grid.message.StoredReading;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides which values at alarm addresses raise an alarm, on one connection. One change can arrive
 * as a polled value, as a report without a time tag and as a report with one. Times are on a {@link
 * BacklogClock}.
 */
final class AlarmDetector {
  /** How long after the first notice of a change another notice of it may arrive. */
  static final long REPORT_DELAY_NANOS = TimeUnit.SECONDS.toNanos(30);

  private static final int MAX_UNTAGGED_ALARMS = 16;

  private record RaisedAlarm(Reading reading, long raisedAtNanos) {
    boolean isRepeatedBy(Reading other, long nowNanos) {
      return reading.matchesReading(other) && nowNanos - raisedAtNanos <= REPORT_DELAY_NANOS;
    }
  }

  private static final class PointHistory {
    /** The alarms of reports without a time tag, whose double transmission may follow. */
    final Deque<RaisedAlarm> untaggedAlarms = new ArrayDeque<>(1);

    @Nullable Reading lastReading;
    @Nullable RaisedAlarm inferredAlarm;

    /** Until then, the double transmission of an alarm that the queue lacks may follow. */
    long unpairedUntilNanos = Long.MIN_VALUE;

    /** Whether no change report can have been missed since {@code lastReading}. */
    boolean isMonitored;

    /** Whether {@code lastReading} is that of a possible repeat. */
    boolean mayBeReplayed;

    /** Whether {@code lastReading} was polled. */
    boolean isPolled;

    /** Removes the oldest untagged alarm if it has {@code reading}, and returns whether it has. */
    boolean takeUntaggedAlarm(Reading reading, long nowNanos) {
      boolean isMatch =
          !untaggedAlarms.isEmpty() && untaggedAlarms.element().isRepeatedBy(reading, nowNanos);
      if (isMatch) {
        untaggedAlarms.remove();
      }
      return isMatch;
    }

    void discardUntaggedAlarms() {
      if (!untaggedAlarms.isEmpty()) {
        unpairedUntilNanos = untaggedAlarms.getLast().raisedAtNanos() + REPORT_DELAY_NANOS;
        untaggedAlarms.clear();
      }
    }
  }

  private final Map<PointId, PointHistory> histories = new HashMap<>();

  void addStoredPoint(StoredReading stored, long nowNanos) {
    PointHistory history = getHistory(stored.update().point());
    Reading reading = Reading.createStoredReading(stored.update());
    history.lastReading = reading;
    Double inferredValue = stored.inferredValue();
    history.inferredAlarm =
        inferredValue == null
            ? null
            : new RaisedAlarm(new Reading(inferredValue, reading.quality(), true), nowNanos);
  }

  /** Records that change reports may have been missed. */
  void recordDataLoss() {
    histories.values().forEach(history -> history.isMonitored = false);
  }

  /** Records that a change report of {@code point} may have been taken for a replay. */
  void recordDataLoss(PointId point) {
    getHistory(point).isMonitored = false;
  }

  /** Returns whether the point has another reading than {@code update}. */
  boolean isChange(PointUpdate update) {
    Reading lastReading = getHistory(update.point()).lastReading;
    return lastReading != null && !lastReading.matchesReading(new Reading(update));
  }

  /**
   * Returns whether {@code update} repeats a status that was polled after the point's last report.
   * Any other point may be an event, which reports the same value each time, or may have drifted.
   */
  boolean isUnchangedStatus(PointUpdate update) {
    return getHistory(update.point()).isPolled
        && !update.type().isMeasurement()
        && !isChange(update);
  }

  /**
   * Returns whether a polled value or the first of two transmissions has raised this alarm.
   *
   * @param isOutdated whether its time tag precedes that of the point's last report
   */
  Verdict evaluateChangeReport(ChangeReport report, boolean isOutdated, long nowNanos) {
    PointHistory history = getHistory(report.update().point());
    Reading reading = new Reading(report.update());
    Verdict verdict =
        report.hasTimeTag() && nowNanos <= history.unpairedUntilNanos
            ? Verdict.POSSIBLE_REPEAT
            : Verdict.NEW;
    if (history.inferredAlarm != null && history.inferredAlarm.isRepeatedBy(reading, nowNanos)) {
      history.inferredAlarm = null;
      // After other reports, the point may also have returned to this value, and a time tag
      // does not rule that out, since the clock may have been set back.
      verdict = isChange(report.update()) ? Verdict.POSSIBLE_REPEAT : Verdict.REPEAT;
    }
    Deque<RaisedAlarm> untaggedAlarms = history.untaggedAlarms;
    untaggedAlarms.removeIf(alarm -> nowNanos - alarm.raisedAtNanos() > REPORT_DELAY_NANOS);
    if (!report.hasTimeTag()) {
      if (untaggedAlarms.size() < MAX_UNTAGGED_ALARMS) {
        untaggedAlarms.add(new RaisedAlarm(reading, nowNanos));
      } else {
        history.unpairedUntilNanos = nowNanos + REPORT_DELAY_NANOS;
      }
    } else if (history.takeUntaggedAlarm(reading, nowNanos)) {
      // An outstation may also tag only some reports, so the point may have returned to this value.
      verdict = isChange(report.update()) ? Verdict.POSSIBLE_REPEAT : Verdict.REPEAT;
    } else {
      if (verdict == Verdict.NEW
          && untaggedAlarms.stream().anyMatch(alarm -> alarm.isRepeatedBy(reading, nowNanos))) {
        verdict = Verdict.POSSIBLE_REPEAT;
      }
      history.discardUntaggedAlarms();
    }
    if (!isOutdated || verdict != Verdict.REPEAT) {
      history.lastReading = reading;
      history.isMonitored = true;
      history.isPolled = false;
    }
    return verdict;
  }

  void setMayBeReplayed(PointId point, boolean mayBeReplayed) {
    getHistory(point).mayBeReplayed = mayBeReplayed;
  }

  /** Returns whether a polled change may only undo a replay, and so repeat an earlier alarm. */
  boolean mayBeReplayed(PointId point) {
    return getHistory(point).mayBeReplayed;
  }

  /**
   * Returns whether a polled value has raised this reading's alarm, whose report is still missing.
   * The reports of earlier changes may have replaced the reading since.
   */
  boolean isInferred(PointUpdate update, long nowNanos) {
    RaisedAlarm alarm = getHistory(update.point()).inferredAlarm;
    return alarm != null && alarm.isRepeatedBy(new Reading(update), nowNanos);
  }

  /** Records a report that is dropped as a replay, though its first transmission may not be. */
  void recordReplay(ChangeReport report, long nowNanos) {
    if (report.hasTimeTag()) {
      getHistory(report.update().point()).takeUntaggedAlarm(new Reading(report.update()), nowNanos);
    }
  }

  /** Returns whether an interrogated or cyclic value reveals a change that was not reported. */
  boolean evaluatePolledValue(PointUpdate update, long nowNanos) {
    PointHistory history = getHistory(update.point());
    // A monitored measurement drifts within its deadband without a report.
    boolean mayDrift = update.type().isMeasurement() && history.isMonitored;
    boolean alarm = isChange(update) && !mayDrift;
    Reading reading = new Reading(update);
    history.lastReading = reading;
    history.isMonitored = true;
    history.isPolled = true;
    history.mayBeReplayed = false;
    if (alarm) {
      history.inferredAlarm = new RaisedAlarm(reading, nowNanos);
      history.discardUntaggedAlarms();
    }
    return alarm;
  }

  private PointHistory getHistory(PointId point) {
    return histories.size() < Quotas.MAX_POINTS_PER_SUBSTATION
        ? histories.computeIfAbsent(point, unused -> new PointHistory())
        : histories.getOrDefault(point, new PointHistory());
  }
}
