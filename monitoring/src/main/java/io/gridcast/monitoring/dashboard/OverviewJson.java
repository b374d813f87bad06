package io.gridcast.monitoring.dashboard;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.gridcast.monitoring.Labels;
import io.gridcast.monitoring.status.AlarmAdvice;
import io.gridcast.monitoring.status.DeploymentStatus;
import io.gridcast.monitoring.status.GroupReport;
import io.gridcast.monitoring.status.Health;
import io.gridcast.monitoring.status.HostReport;
import io.gridcast.monitoring.status.ReplicaReport;
import io.gridcast.monitoring.status.StatusJson;
import io.gridcast.monitoring.status.Timeline;
import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.wormhole.admin.RebuildKind;
import io.gridcast.wormhole.admin.ShardStatus;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** The document that the dashboard shows, with groups in display order. Unknown values are null. */
final class OverviewJson {
  private static final int VERSION = 1;
  private static final Comparator<GroupReport> UNHEALTHY_FIRST =
      Comparator.comparing(OverviewJson::getDisplayedHealth)
          .reversed()
          .thenComparingInt(GroupReport::getTolerableFaultCount)
          .thenComparingInt(GroupReport::getMemberCount)
          .thenComparingInt(GroupReport::getGroup);

  private OverviewJson() {}

  static ObjectNode toJson(
      DeploymentStatus status, LateRequestTotals lateTotals, Timeline timeline) {
    ObjectNode root =
        StatusJson.toJson(new DeploymentStatus(status.hosts(), status.cells(), List.of()));
    root.put("version", VERSION).put("time_ms", timeline.getNowMillis());
    root.put(
        "health",
        status.groups().stream()
            .map(OverviewJson::getDisplayedHealth)
            .reduce(status.getHealth(), Health::getWorse)
            .getLabel());
    StatusJson.writeSiteLosses(status, root);
    ArrayNode alarms = root.putArray("alarms");
    for (DeploymentStatus.CellAlarm alarm : status.getAlarms()) {
      // One line for a whole shard, unlike in the status.
      Integer group = alarm.groups().size() == 1 ? alarm.groups().get(0) : null;
      ObjectNode node = alarms.addObject();
      StatusJson.writeAlarm(alarm, group, node);
      AlarmAdvice advice = AlarmAdvice.getAdvice(alarm.alarm().type());
      node.put("problem", advice.problem()).put("action", advice.action());
      node.put("since_ms", timeline.getNowMillis() - timeline.getDurationMillis(alarm));
    }

    ArrayNode groups = root.putArray("groups");
    // A cell in which no wormhole answers has no report, but its groups are the most urgent.
    listUnreportedGroups(status)
        .forEach(
            (group, cell) ->
                groups
                    .addObject()
                    .put("group", group)
                    .put("cell", cell)
                    .put("health", Health.UNKNOWN.getLabel())
                    .putArray("slots"));
    status.groups().stream()
        .sorted(UNHEALTHY_FIRST)
        .forEach(group -> writeGroup(group, lateTotals, timeline, groups.addObject()));
    return root;
  }

  /** Returns the cell of each such group, by the hosts' last known placements. */
  private static Map<Integer, Integer> listUnreportedGroups(DeploymentStatus status) {
    Map<Integer, Integer> cellsByGroup = new TreeMap<>();
    for (HostReport host : status.hosts()) {
      if (!status.cells().containsKey(host.getCell())) {
        host.shards().stream()
            .flatMap(shard -> shard.groups().stream())
            .forEach(group -> cellsByGroup.put(group, host.getCell()));
      }
    }
    status.groups().forEach(group -> cellsByGroup.remove(group.getGroup()));
    return cellsByGroup;
  }

  /** A suspect needs attention even while it is still a member. */
  private static Health getDisplayedHealth(GroupReport group) {
    boolean hasSuspect =
        group.committed().slots().stream().anyMatch(slot -> !slot.suspicion().isEmpty());
    return hasSuspect && group.isServing() ? Health.DEGRADED : group.getHealth();
  }

  private static void writeGroup(
      GroupReport group, LateRequestTotals lateTotals, Timeline timeline, ObjectNode node) {
    node.put("group", group.getGroup()).put("shard", group.getShard()).put("cell", group.cell());
    node.put("health", getDisplayedHealth(group).getLabel());
    node.put("view", group.committed().view().number());
    node.put("tolerable_faults", group.findTolerableFaultCount());
    long nextTurnMicros = group.committed().nextTurnMicros();
    if (nextTurnMicros != 0) {
      node.put("next_rebuild_s", nextTurnMicros / 1e6 - timeline.getNowMillis() / 1e3);
    }
    node.put("p50_us", group.findLatency(ReplicaCounter.LATENCY_P50_MICROS));
    node.put("p99_us", group.findLatency(ReplicaCounter.LATENCY_P99_MICROS));
    node.put("late_requests", lateTotals.findTotal(group.getGroup()));
    ArrayNode slots = node.putArray("slots");
    for (ReplicaReport replica : group.replicas()) {
      ObjectNode slot = slots.addObject();
      writeSlot(replica, slot);
      if (replica.isFailed()) {
        slot.put("failed_s", timeline.getFailedMillis(group, replica) / 1000);
      }
    }
  }

  private static void writeSlot(ReplicaReport replica, ObjectNode node) {
    ShardStatus.Slot slot = replica.committed();
    node.put("state", Labels.formatLabel(slot.state())).put("incarnation", slot.incarnation());
    node.put("age_s", slot.ageMillis() / 1000).put("rebuilds", slot.rebuildCount());
    node.put(
        "rebuild",
        slot.rebuildKind() == RebuildKind.NONE ? null : Labels.formatLabel(slot.rebuildKind()));
    node.put(
        "suspicion", slot.suspicion().isEmpty() ? null : slot.suspicion().toLowerCase(Locale.ROOT));
    node.put("progress", Labels.formatLabel(slot.progress()));
    node.put("ordered", slot.isRebuildRequested()).put("overdue", slot.overdue());
    node.put("remaining_bytes", replica.getCounter(ReplicaCounter.TRANSFER_REMAINING_BYTES));
    node.put("missing_batch", replica.getCounter(ReplicaCounter.MISSING_BATCH) != 0);
    ReplicaReport.Successor successor = replica.successor();
    if (successor != null) {
      StatusJson.writeSuccessor(successor, node.putObject("successor"));
    }
  }
}
