package io.gridcast.monitoring.status;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The incidents of several observers, with overlapping periods of one condition merged. */
public final class Timeline {
  private final List<Incident> earlier = new ArrayList<>();
  private final Map<Incident.Key, Incident> latest = new LinkedHashMap<>();
  private final long nowMillis;

  public Timeline(Stream<Incident> observations, long nowMillis) {
    this.nowMillis = nowMillis;
    List<Incident> incidents = observations.toList();
    addIncidents(incidents.stream().filter(Incident::isHostRecord));
    List<Incident> outages = CellOutages.listOutages(listIncidents());
    earlier.clear();
    latest.clear();
    addIncidents(
        Stream.concat(
            incidents.stream().filter(incident -> !incident.isHostRecord()), outages.stream()));
  }

  public long getNowMillis() {
    return nowMillis;
  }

  public List<Incident> listIncidents() {
    return Stream.concat(earlier.stream(), latest.values().stream()).toList();
  }

  public long getDurationMillis(DeploymentStatus.CellAlarm alarm) {
    return getActiveMillis(Incident.Key.createForAlarm(alarm));
  }

  public long getFailedMillis(GroupReport group, ReplicaReport replica) {
    return getActiveMillis(Incident.Key.createForSlot(group, replica));
  }

  /** Returns 0 for a condition that began after the last observation. */
  private long getActiveMillis(Incident.Key key) {
    Incident incident = latest.get(key);
    return incident != null && incident.isActive()
        ? Math.max(0, nowMillis - incident.startMillis())
        : 0;
  }

  private void addIncidents(Stream<Incident> incidents) {
    incidents
        .sorted(Comparator.comparingLong(Incident::startMillis))
        .forEachOrdered(this::addIncident);
  }

  private void addIncident(Incident incident) {
    Incident previous = latest.put(incident.key(), incident);
    if (previous == null) {
      return;
    }
    if (!previous.isActive() && previous.endMillis() < incident.startMillis()) {
      earlier.add(previous);
    } else {
      boolean isActive = previous.isActive() || incident.isActive();
      latest.put(
          incident.key(),
          previous.withEnd(isActive ? 0 : Math.max(previous.endMillis(), incident.endMillis())));
    }
  }
}
