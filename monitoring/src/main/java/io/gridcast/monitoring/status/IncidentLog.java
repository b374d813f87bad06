package io.gridcast.monitoring.status;

import io.gridcast.monitoring.Labels;
import io.gridcast.provisioning.bundle.HostBundle;
import io.gridcast.wormhole.admin.ShardStatus;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Derives incidents from successive statuses. Not thread-safe. */
public final class IncidentLog {
  /** For each type, so that a replica that fails repeatedly cannot evict an outage. */
  private static final int MAX_ENDED_COUNT = 50;

  /** After a longer one, the observer was stopped or paused. */
  private static final long MAX_OBSERVATION_INTERVAL_MILLIS = 6000;

  private static final String OFFLINE_REASON = "The host is not known to follow a coordinator.";

  private final Map<Incident.Key, Incident> active = new LinkedHashMap<>();
  private final Map<String, Deque<Incident>> endedByType = new LinkedHashMap<>();
  private final FirstStart firstStart = new FirstStart();

  /** The active incidents that only wait for a first start. They are dropped at their end. */
  private final Set<Incident.Key> provisionalKeys = new HashSet<>();

  private long observedMillis;

  /** Whether the last observation was that of an earlier process. */
  private boolean isRestored;

  /**
   * Continues the earlier log of a host of {@code cell}, last observed at {@code
   * lastObservedMillis}.
   */
  void restoreIncidents(int cell, List<Incident> incidents, long lastObservedMillis) {
    isRestored = true;
    firstStart.markStarted(cell);
    observedMillis = lastObservedMillis;
    incidents.forEach(
        incident ->
            addEndedIncident(
                incident.isActive() ? incident.withEnd(lastObservedMillis) : incident));
  }

  public void recordStatus(DeploymentStatus status, long nowMillis) {
    recordConditions(status, collectReasons(status), nowMillis);
  }

  /** Like {@link #recordStatus}, and records when {@code host}, the observer, was offline. */
  void recordOwnStatus(DeploymentStatus status, HostBundle host, long nowMillis) {
    if (hasObservationGap(nowMillis)) {
      // A host's processes end with its launcher, but they run on while that is paused.
      Incident.Key key =
          Incident.Key.createForHost(
              isRestored ? Incident.HOST_OFFLINE : Incident.HOST_PAUSED, host);
      addEndedIncident(new Incident(key, OFFLINE_REASON, observedMillis, nowMillis));
    }
    isRestored = false;
    Map<Incident.Key, String> reasons = collectReasons(status);
    if (status.hosts().stream().noneMatch(HostReport::hasCoordinator)) {
      reasons.put(Incident.Key.createForHost(Incident.HOST_OFFLINE, host), OFFLINE_REASON);
    }
    recordConditions(status, reasons, nowMillis);
  }

  long getObservedMillis() {
    return observedMillis;
  }

  private void recordConditions(
      DeploymentStatus status, Map<Incident.Key, String> reasons, long nowMillis) {
    long endMillis = hasObservationGap(nowMillis) ? observedMillis : nowMillis;
    for (Incident incident : List.copyOf(active.values())) {
      if (!reasons.containsKey(incident.key())) {
        active.remove(incident.key());
        if (!provisionalKeys.remove(incident.key())) {
          addEndedIncident(incident.withEnd(endMillis));
        }
      }
    }
    status.cells().forEach(firstStart::recordCell);
    reasons.forEach(
        (key, reason) -> {
          boolean isNew = active.putIfAbsent(key, new Incident(key, reason, nowMillis, 0)) == null;
          if (!firstStart.isAwaited(key)) {
            provisionalKeys.remove(key);
          } else if (isNew) {
            provisionalKeys.add(key);
          }
        });
    observedMillis = nowMillis;
  }

  private boolean hasObservationGap(long nowMillis) {
    return observedMillis != 0 && nowMillis - observedMillis > MAX_OBSERVATION_INTERVAL_MILLIS;
  }

  private void addEndedIncident(Incident incident) {
    Deque<Incident> ended =
        endedByType.computeIfAbsent(incident.key().type(), type -> new ArrayDeque<>());
    ended.add(incident);
    if (ended.size() > MAX_ENDED_COUNT) {
      ended.remove();
    }
  }

  public List<Incident> listIncidents() {
    return Stream.concat(
            endedByType.values().stream().flatMap(Deque::stream), active.values().stream())
        .toList();
  }

  private static Map<Incident.Key, String> collectReasons(DeploymentStatus status) {
    Map<Incident.Key, String> reasons = new LinkedHashMap<>();
    status
        .getAlarms()
        .forEach(
            alarm ->
                reasons.put(
                    Incident.Key.createForAlarm(alarm),
                    AlarmAdvice.getAdvice(alarm.alarm().type()).problem()));
    for (HostReport host : status.hosts()) {
      // A single host whose own wormhole does not answer knows nothing about its cell.
      if (status.hosts().size() > 1 && !status.cells().containsKey(host.getCell())) {
        reasons.put(
            Incident.Key.createForCell(Incident.UNOBSERVED, host.getCell()),
            "No host of the cell answers the dashboard.");
      }
    }
    for (GroupReport shard : status.listShards()) {
      if (shard.logState() == CellLogState.STOPPED) {
        reasons.put(
            Incident.Key.createForCell(Incident.OUTAGE, shard.cell()),
            "The cell's log commits nothing.");
      } else if (shard.isCurrent() && shard.isShardStopped()) {
        reasons.put(
            new Incident.Key(Incident.OUTAGE, shard.cell(), shard.getShard(), -1),
            describeOutage(shard));
      }
      for (ReplicaReport replica : shard.replicas()) {
        if (replica.isFailed() && shard.logState() != CellLogState.UNKNOWN) {
          reasons.put(Incident.Key.createForSlot(shard, replica), describeFailure(replica));
        }
      }
    }
    return reasons;
  }

  private static String describeOutage(GroupReport shard) {
    if (shard.committed().throttled()) {
      return "Messages are held back until a checkpoint commits.";
    }
    return shard.committed().stalled()
        ? "Too few members make progress."
        : "Fewer than 4 replicas are members.";
  }

  private static String describeFailure(ReplicaReport replica) {
    ShardStatus.Slot slot = replica.committed();
    if (!slot.suspicion().isEmpty()) {
      return "The replica is a suspect: " + slot.suspicion().toLowerCase(Locale.ROOT) + ".";
    }
    return slot.overdue()
        ? "The slot's rebuild is overdue."
        : "The replica is "
            + Labels.formatLabel(replica.isMember() ? slot.progress() : slot.state())
            + ".";
  }
}
