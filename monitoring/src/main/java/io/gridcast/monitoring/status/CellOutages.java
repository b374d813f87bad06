package io.gridcast.monitoring.status;

import io.gridcast.wormhole.api.Thresholds;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Derives a cell's outages from the periods in which its hosts were offline. A single host cannot
 * tell an outage from its own isolation.
 */
final class CellOutages {
  private static final int MAX_OFFLINE_COUNT = Thresholds.SLOT_COUNT - Thresholds.QUORUM;
  private static final String REASON = "Fewer than 4 hosts were seen to follow a coordinator.";

  private CellOutages() {}

  /** The {@code incidents} of one key must not overlap. */
  static List<Incident> listOutages(List<Incident> incidents) {
    Map<Integer, Map<Long, Integer>> deltasByCell = new HashMap<>();
    for (Incident incident : incidents) {
      if (incident.isHostOffline()) {
        Map<Long, Integer> deltas =
            deltasByCell.computeIfAbsent(incident.key().cell(), cell -> new TreeMap<>());
        deltas.merge(incident.startMillis(), 1, Integer::sum);
        if (!incident.isActive()) {
          deltas.merge(incident.endMillis(), -1, Integer::sum);
        }
      }
    }
    List<Incident> outages = new ArrayList<>();
    deltasByCell.forEach((cell, deltas) -> addOutages(cell, deltas, outages));
    return outages;
  }

  private static void addOutages(int cell, Map<Long, Integer> deltas, List<Incident> outages) {
    int offlineCount = 0;
    for (Map.Entry<Long, Integer> delta : deltas.entrySet()) {
      boolean hadQuorum = offlineCount <= MAX_OFFLINE_COUNT;
      offlineCount += delta.getValue();
      if (hadQuorum && offlineCount > MAX_OFFLINE_COUNT) {
        outages.add(new Incident(Incident.Key.createForOutage(cell), REASON, delta.getKey(), 0));
      } else if (!hadQuorum && offlineCount <= MAX_OFFLINE_COUNT) {
        outages.add(outages.remove(outages.size() - 1).withEnd(delta.getKey()));
      }
    }
  }
}
