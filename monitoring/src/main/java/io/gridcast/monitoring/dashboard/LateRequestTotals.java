package io.gridcast.monitoring.dashboard;

import io.gridcast.monitoring.status.DeploymentStatus;
import io.gridcast.monitoring.status.GroupReport;
import io.gridcast.monitoring.status.ReplicaReport;
import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.wormhole.admin.LocalStatus;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Counts each group's late requests across rebuilds and moves, which reset a replica's counter. A
 * group's total is the (f+1)-th highest of its slots' totals, and never falls. Thread-safe.
 */
final class LateRequestTotals {
  /** Far above any true count, and keeps a false one from overflowing a sum. */
  static final long MAX_REPORTED_COUNT = 1L << 40;

  private final Map<Integer, Map<Integer, SlotTotal>> slotsByGroup = new HashMap<>();

  /** The highest count that one incarnation has reported. */
  private record Reading(long incarnation, long count) {}

  private static final class SlotTotal {
    /** A shard's replica keeps its count while the group is in another shard. */
    final Map<Integer, Reading> readingsByShard = new HashMap<>();

    int shard = -1;
    long total;

    long getTotal() {
      return total;
    }
  }

  synchronized void recordStatus(DeploymentStatus status) {
    for (GroupReport group : status.groups()) {
      Long earlierTotal = findTotal(group.getGroup());
      group.replicas().forEach(replica -> recordReplica(group, replica, earlierTotal));
    }
  }

  /** Returns null until f+1 slots have reported. */
  synchronized @Nullable Long findTotal(int group) {
    return ReplicaReport.findCorroboratedValue(
        slotsByGroup.getOrDefault(group, Map.of()).values().stream().map(SlotTotal::getTotal));
  }

  private void recordReplica(
      GroupReport group, ReplicaReport replica, @Nullable Long earlierTotal) {
    LocalStatus local = replica.local();
    if (local == null
        || !replica.isMember()
        || local.incarnation() != replica.committed().incarnation()) {
      return;
    }
    SlotTotal slot =
        slotsByGroup
            .computeIfAbsent(group.getGroup(), key -> new HashMap<>())
            .computeIfAbsent(replica.committed().slot(), key -> new SlotTotal());
    Reading previous = slot.readingsByShard.get(group.getShard());
    boolean isSameReplica = previous != null && previous.incarnation() == local.incarnation();
    if (!isSameReplica || slot.shard != group.getShard()) {
      // A successor continues from the group's total: with the slot's own, successive liars would
      // add up to f+1. The first replica of a slot has counted that total's requests itself.
      slot.total = slot.shard < 0 || earlierTotal == null ? 0 : earlierTotal;
      slot.shard = group.getShard();
    }
    long previousCount = previous != null && isSameReplica ? previous.count() : 0;
    long count =
        Math.max(
            previousCount,
            Math.min(group.getCounter(replica, ReplicaCounter.LATE_REQUESTS), MAX_REPORTED_COUNT));
    slot.total += count - previousCount;
    slot.readingsByShard.put(group.getShard(), new Reading(local.incarnation(), count));
  }
}
