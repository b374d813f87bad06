package io.gridcast.grid.gateway;

import io.gridcast.grid.application.Quotas;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointUpdate;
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

  private final Map<PointId, PointUpdate> publishedUpdates = new HashMap<>();
  private final Map<PointId, Long> lastReportMicros = new HashMap<>();
  private final Set<PointId> outdatedPoints = new HashSet<>();

  /** The points whose last report was dropped as a replay, and differs from the published value. */
  private final Set<PointId> contradictedPoints = new HashSet<>();

  private long lastReplayNanos;

  /** Records a report's time tag, and returns whether it precedes that of an earlier report. */
  boolean recordReportTime(PointUpdate update) {
    long timeMicros = update.sourceTimeMicros();
    if (timeMicros == 0) {
      return false;
    }
    if (timeMicros < lastReportMicros.getOrDefault(update.point(), 0L)) {
      outdatedPoints.add(update.point());
      return true;
    }
    putBounded(lastReportMicros, update.point(), timeMicros);
    return false;
  }

  /** Forgets the time tags that reports have preceded, since the clock may have been set back. */
  void recordInterrogation() {
    outdatedPoints.forEach(lastReportMicros::remove);
    outdatedPoints.clear();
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

  private boolean isChange(PointUpdate update) {
    PointUpdate published = publishedUpdates.get(update.point());
    return published != null && !new Reading(published).equals(new Reading(update));
  }

  private static <V> void putBounded(Map<PointId, V> values, PointId point, V value) {
    if (values.size() < Quotas.MAX_POINTS_PER_SUBSTATION || values.containsKey(point)) {
      values.put(point, value);
    }
  }
}
