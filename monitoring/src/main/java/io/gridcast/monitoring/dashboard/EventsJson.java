package io.gridcast.monitoring.dashboard;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.gridcast.monitoring.Labels;
import io.gridcast.monitoring.status.DeploymentStatus;
import io.gridcast.monitoring.status.HostHistory;
import io.gridcast.monitoring.status.Incident;
import io.gridcast.monitoring.status.PlacementHistory;
import io.gridcast.monitoring.status.Timeline;
import io.gridcast.wormhole.admin.AuditEvent;
import io.gridcast.wormhole.admin.RebuildKind;
import io.gridcast.wormhole.admin.ShardStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Writes the page's list of events, newest first. A rebuild is one entry from start to finish. */
final class EventsJson {
  private static final int MAX_COUNT_PER_KIND = 100;

  private EventsJson() {}

  /** An incident that began at {@code firstPollMillis} may have begun before the dashboard ran. */
  static void writeEvents(
      DeploymentStatus status,
      List<HostHistory> histories,
      Map<Integer, PlacementHistory> placementsByCell,
      Timeline timeline,
      long firstPollMillis,
      ArrayNode array) {
    List<ObjectNode> nodes = new ArrayList<>();
    for (Incident incident : timeline.listIncidents()) {
      nodes.add(
          writeIncident(incident, array.objectNode())
              .put("start_known", incident.startMillis() != firstPollMillis));
    }
    Map<Integer, Integer> cellsByShard = new HashMap<>();
    placementsByCell.forEach(
        (cell, placements) ->
            placements.shards().forEach(shard -> cellsByShard.put(shard.id(), cell)));
    Map<List<Integer>, ObjectNode> startedRebuilds = new HashMap<>();
    for (AuditEvent event : mergeEvents(histories)) {
      List<Integer> slot = List.of(event.shard(), event.slot());
      ObjectNode started =
          event.type() == AuditEvent.Type.REBUILD_FINISHED ? startedRebuilds.remove(slot) : null;
      if (started != null) {
        started.put("end_ms", event.timestampMicros() / 1000);
        continue;
      }
      ObjectNode node =
          writeEvent(event, array.objectNode()).put("cell", cellsByShard.get(event.shard()));
      nodes.add(node);
      if (event.type() == AuditEvent.Type.REBUILD_STARTED) {
        startedRebuilds.put(slot, node);
      }
    }
    for (ShardStatus shard :
        status.cells().values().stream().flatMap(cell -> cell.shards().stream()).toList()) {
      for (ShardStatus.Slot slot : shard.slots()) {
        ObjectNode started = startedRebuilds.get(List.of(shard.shard(), slot.slot()));
        if (started != null) {
          started.put("active", slot.rebuildKind() != RebuildKind.NONE);
        }
      }
    }
    nodes.sort(
        Comparator.<ObjectNode>comparingLong(node -> node.path("time_ms").asLong()).reversed());
    Map<String, Integer> countsByKind = new HashMap<>();
    for (ObjectNode node : nodes) {
      if (countsByKind.merge(node.path("kind").asText(), 1, Integer::sum) <= MAX_COUNT_PER_KIND) {
        array.add(node);
        writeGroups(placementsByCell.get(node.path("cell").asInt(-1)), node);
      }
    }
  }

  /** Adds the groups that the event's shard held when the event began. */
  private static void writeGroups(@Nullable PlacementHistory placements, ObjectNode node) {
    ArrayNode groups = node.putArray("groups");
    if (placements != null) {
      placements
          .listGroups(node.path("shard").asInt(-1), node.path("time_ms").asLong())
          .forEach(groups::add);
    }
  }

  private static List<AuditEvent> mergeEvents(List<HostHistory> histories) {
    return histories.stream()
        .flatMap(history -> history.events().stream())
        .distinct()
        .sorted(
            Comparator.comparingLong(AuditEvent::timestampMicros)
                .thenComparingLong(AuditEvent::viewNumber))
        .toList();
  }

  private static ObjectNode writeIncident(Incident incident, ObjectNode node) {
    Incident.Key key = incident.key();
    String kind =
        switch (key.type()) {
          case Incident.OUTAGE, Incident.UNOBSERVED -> key.type();
          case Incident.SLOT_FAILURE, "host_unreachable" -> "failure";
          default -> "alarm";
        };
    node.put("kind", kind).put("reason", incident.reason()).put("cell", key.cell());
    node.put("time_ms", incident.startMillis()).put("active", incident.isActive());
    node.put("end_ms", incident.isActive() ? null : Long.valueOf(incident.endMillis()));
    return writeLocation(key.shard(), key.slot(), node);
  }

  private static ObjectNode writeEvent(AuditEvent event, ObjectNode node) {
    String reason = event.reason().toLowerCase(Locale.ROOT).replace('_', ' ');
    switch (event.type()) {
      case EXCLUDED ->
          node.put("kind", "exclusion").put("reason", "Removed from the view: " + reason + ".");
      case REBUILD_STARTED ->
          node.put("kind", "rebuild")
              .put(
                  "reason",
                  switch (event.kind()) {
                    case REACTIVE -> "Replaces a suspect: " + reason + ".";
                    case ORDERED -> "Ordered by an operator or the host.";
                    case PLANNED, NONE -> "Planned.";
                  });
      case REBUILD_FINISHED -> node.put("kind", "rebuild").put("reason", "Finished.");
      default ->
          node.put("kind", "alarm").put("reason", Labels.formatLabel(event.type()) + ": " + reason);
    }
    return writeLocation(
        event.shard(), event.slot(), node.put("time_ms", event.timestampMicros() / 1000));
  }

  private static ObjectNode writeLocation(int shard, int slot, ObjectNode node) {
    return node.put("shard", shard < 0 ? null : Integer.valueOf(shard))
        .put("slot", slot < 0 ? null : Integer.valueOf(slot));
  }
}
