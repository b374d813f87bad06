package io.gridcast.gateway;

import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointUpdate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The alarms that one connection has inferred from a stored value which it read while its lease may
 * have been replaced. That value may be a successor's, and newer than the polled one.
 */
final class UnfencedAlarms {
  /** The points whose last reading is such a stored value. {@link ReadingLoader} bounds them. */
  private final Set<PointId> unfencedPoints = new HashSet<>();

  private final Map<PointId, PointUpdate> alarms = new HashMap<>();

  void recordUnfencedRead(PointId point) {
    unfencedPoints.add(point);
  }

  void recordPolledValue(PointUpdate update) {
    if (unfencedPoints.remove(update.point()) && update.alarm()) {
      alarms.put(update.point(), update);
    }
  }

  /** A report that raises no alarm confirms an equal inferred one, which is raised in its place. */
  void recordReport(PointUpdate update, boolean raisesAlarm) {
    unfencedPoints.remove(update.point());
    PointUpdate alarm = alarms.get(update.point());
    if (!raisesAlarm && alarm != null && new Reading(alarm).matchesReading(new Reading(update))) {
      alarms.remove(update.point());
    }
  }

  boolean isEmpty() {
    return alarms.isEmpty();
  }

  /** Omits each such alarm once, since a later polled change of its point can be equal. */
  List<LateAlarmPublisher.Report> excludeAlarms(List<LateAlarmPublisher.Report> reports) {
    List<LateAlarmPublisher.Report> remaining = new ArrayList<>(reports);
    alarms.values().forEach(alarm -> remaining.remove(new LateAlarmPublisher.Report(alarm, 0)));
    return remaining;
  }
}
