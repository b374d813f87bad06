package io.gridcast.gateway.simulation;

import io.gridcast.gateway.simulation.Findings.Oracle;
import io.gridcast.grid.message.AlarmEntry;
import io.gridcast.grid.message.PointId;
import io.gridcast.grid.message.PointState;
import io.gridcast.grid.message.Quality;
import java.util.HashMap;
import java.util.Map;

/** Checks the order of the reported points' values, and their entries in the alarm list. */
final class OrderOracle {
  private final Simulation simulation;
  private final Findings findings;
  private final boolean hasMonotonicTags;
  private final Map<Integer, Long> maxStoredTagMicros = new HashMap<>();

  OrderOracle(Simulation simulation, boolean hasMonotonicTags) {
    this.simulation = simulation;
    this.findings = simulation.findings;
    this.hasMonotonicTags = hasMonotonicTags;
  }

  void checkPoints() {
    for (int address : simulation.reportedAddresses) {
      PointId point = PointId.ofNumber(address);
      PointState state = simulation.group.readPoint(point).orElse(null);
      if (state != null) {
        checkOrder(address, state);
        checkEntry(address, state, simulation.group.readAlarm(point).orElse(null));
      }
    }
  }

  private void checkOrder(int address, PointState state) {
    long tagMicros = state.sourceTimeMicros();
    if (hasMonotonicTags && tagMicros != 0) {
      long maxTagMicros = maxStoredTagMicros.merge(address, tagMicros, Math::max);
      findings.checkCondition(
          tagMicros == maxTagMicros, Oracle.OLDER_VALUE, state, "follows the tag", maxTagMicros);
    }
  }

  private void checkEntry(int address, PointState state, AlarmEntry entry) {
    long alarmCount = simulation.alarmOracle.getAlarmCount(address);
    findings.checkCondition(
        alarmCount == (entry == null ? 0 : entry.lastOccurrence().number()),
        Oracle.FALSE_ALARM_ENTRY,
        entry,
        "does not count alarmCount",
        alarmCount);
    if (entry == null) {
      return;
    }

    boolean isSingle = address != SimulatedSubstation.BREAKER; // Both its positions are normal.
    boolean hasKnownTrip =
        hasMonotonicTags
            && simulation.alarmOracle.hasRaisedLastChange(address)
            && simulation.substation.outstation.getPoint(address).value() != 0;
    if (isSingle && (state.value() != 0 || hasKnownTrip)) {
      findings.checkCondition(entry.isActive(), Oracle.FALSE_ALARM_ENTRY, entry, "at", state);
    } else if (!isSingle || state.quality().equals(Quality.GOOD)) {
      findings.checkCondition(!entry.isActive(), Oracle.FALSE_ALARM_ENTRY, entry, "at", state);
    }
  }
}
