package io.gridcast.monitoring.status;

import io.gridcast.wormhole.api.Thresholds;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Derives a cell's outages from the periods in which its hosts were offline, and its unobserved
 * periods from those in which they were paused. A single host cannot tell an outage from its own
 * isolation.
 */
final class CellOutages {
  private static final int MAX_OFFLINE_COUNT = Thresholds.SLOT_COUNT - Thresholds.QUORUM;
  private static final Map<String, String> REASONS_BY_TYPE =
      Map.of(
          Incident.OUTAGE, "Fewer than 4 hosts were seen to follow a coordinator.",
          Incident.UNOBSERVED,
              "The launchers of 4 or more hosts were paused. The cell may have served.");

  private CellOutages() {}

  /** The {@code incidents} of one key must not overlap. */
  static List<Incident> listOutages(List<Incident> incidents) {
    Map<Incident.Key, Map<Long, Integer>> deltasByKey = new HashMap<>();
    for (Incident incident : incidents) {
      if (incident.isHostRecord()) {
        boolean isOffline = incident.key().type().equals(Incident.HOST_OFFLINE);
        Incident.Key key =
            Incident.Key.createForCell(
                isOffline ? Incident.OUTAGE : Incident.UNOBSERVED, incident.key().cell());
        Map<Long, Integer> deltas = deltasByKey.computeIfAbsent(key, unused -> new TreeMap<>());
        deltas.merge(incident.startMillis(), 1, Integer::sum);
        if (!incident.isActive()) {
          deltas.merge(incident.endMillis(), -1, Integer::sum);
        }
      }
    }
    List<Incident> outages = new ArrayList<>();
    deltasByKey.forEach((key, deltas) -> addOutages(key, deltas, outages));
    return outages;
  }

  private static void addOutages(
      Incident.Key key, Map<Long, Integer> deltas, List<Incident> outages) {
    String reason = Objects.requireNonNull(REASONS_BY_TYPE.get(key.type()));
    int offlineCount = 0;
    for (Map.Entry<Long, Integer> delta : deltas.entrySet()) {
      boolean hadQuorum = offlineCount <= MAX_OFFLINE_COUNT;
      offlineCount += delta.getValue();
      if (hadQuorum && offlineCount > MAX_OFFLINE_COUNT) {
        outages.add(new Incident(key, reason, delta.getKey(), 0));
      } else if (!hadQuorum && offlineCount <= MAX_OFFLINE_COUNT) {
        outages.add(outages.remove(outages.size() - 1).withEnd(delta.getKey()));
      }
    }
  }
}
