package io.gridcast.gateway;

import io.gridcast.gateway.iec104.TimeTag;
import io.gridcast.grid.application.Quotas;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointUpdate;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Finds the points of one connection whose published value may not be the present one. */
final class StaleValueDetector {
  /** A replay's intermediate values differ from the present one, so only its last one counts. */
  private static final long REPLAY_END_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** How much the delay from a live report's time tag to its arrival may vary. */
  private static final long MAX_JITTER_MICROS = TimeUnit.SECONDS.toMicros(1);

  private static final long MIN_CLOCK_OBSERVATION_MICROS = 2 * MAX_JITTER_MICROS;

  private final ZoneId zone;
  private final Set<PointId> summerTimePoints;
  private final Map<PointId, PointUpdate> publishedUpdates = new HashMap<>();
  private final Map<PointId, Long> lastReportMicros = new HashMap<>();

  /** The points whose last report was dropped as a replay, and differs from the published value. */
  private final Set<PointId> contradictedPoints = new HashSet<>();

  private long lastReplayNanos;

  /** The time tag minus the arrival time of the last outdated reports. */
  private long outdatedOffsetMicros = Long.MAX_VALUE / 2;

  private long offsetObservedAtMicros;

  /**
   * @param summerTimePoints those whose time tags have had the summer-time bit on earlier
   *     connections, to which this one adds its own
   */
  StaleValueDetector(ZoneId zone, Set<PointId> summerTimePoints) {
    this.zone = zone;
    this.summerTimePoints = summerTimePoints;
  }

  /**
   * Records that a clear summer-time bit of {@code point} means standard time. Other points may
   * have time tags from a device that never sets the bit.
   */
  void recordSummerTimeBit(PointId point) {
    if (summerTimePoints.size() < Quotas.MAX_POINTS_PER_SUBSTATION) {
      summerTimePoints.add(point);
    }
  }

  /** Records the stored value of a point, which an earlier process may have published. */
  void addStoredReport(PointUpdate update, long nowNanos) {
    if (TimeTag.impliesSummerTimeBit(update, zone)) {
      recordSummerTimeBit(update.point());
    }
    recordReportTime(update, nowNanos);
  }

  /**
   * Records a report's time tag, and returns whether it precedes that of an earlier report, other
   * than by a step of the outstation's clock.
   */
  boolean recordReportTime(PointUpdate update, long nowNanos) {
    long timeMicros =
        summerTimePoints.contains(update.point())
            ? update.sourceTimeMicros()
            : TimeTag.computeEarliestMicros(update, zone);
    if (timeMicros == 0) {
      return false;
    }
    long lagMicros = lastReportMicros.getOrDefault(update.point(), 0L) - timeMicros;
    boolean followsClockStep =
        lagMicros > MIN_CLOCK_OBSERVATION_MICROS
            && detectClockStep(timeMicros, TimeUnit.NANOSECONDS.toMicros(nowNanos));
    if (lagMicros > 0 && !followsClockStep) {
      return true;
    }
    putBounded(lastReportMicros, update.point(), timeMicros);
    return false;
  }

  /** Returns whether this connection has published another reading of the point. */
  boolean recordPublication(PointUpdate update) {
    boolean isChange = isChange(update);
    putBounded(publishedUpdates, update.point(), update);
    contradictedPoints.remove(update.point());
    return isChange;
  }

  /** Records a report that is dropped as a replay. */
  void recordReplay(PointUpdate update, long nowNanos) {
    lastReplayNanos = nowNanos;
    if (isChange(update)) {
      contradictedPoints.add(update.point());
    } else {
      contradictedPoints.remove(update.point());
    }
  }

  /** Returns, once, the published updates that a replay which has ended contradicts. */
  List<PointUpdate> takeContradictedUpdates(long nowNanos) {
    List<PointUpdate> updates = new ArrayList<>();
    if (nowNanos - lastReplayNanos >= REPLAY_END_TIMEOUT_NANOS) {
      contradictedPoints.stream().map(publishedUpdates::get).forEach(updates::add);
      contradictedPoints.clear();
    }
    return updates;
  }

  /**
   * Returns whether the outdated time tags advance in real time. Those of a clock that was set back
   * do, and those of a replay do not.
   */
  private boolean detectClockStep(long timeMicros, long nowMicros) {
    long offsetMicros = timeMicros - nowMicros;
    if (Math.abs(offsetMicros - outdatedOffsetMicros) > MAX_JITTER_MICROS) {
      outdatedOffsetMicros = offsetMicros;
      offsetObservedAtMicros = nowMicros;
    }
    return nowMicros - offsetObservedAtMicros >= MIN_CLOCK_OBSERVATION_MICROS;
  }

  private boolean isChange(PointUpdate update) {
    PointUpdate published = publishedUpdates.get(update.point());
    return published != null && !new Reading(published).matchesReading(new Reading(update));
  }

  private static <V> void putBounded(Map<PointId, V> values, PointId point, V value) {
    if (values.size() < Quotas.MAX_POINTS_PER_SUBSTATION || values.containsKey(point)) {
      values.put(point, value);
    }
  }
}
