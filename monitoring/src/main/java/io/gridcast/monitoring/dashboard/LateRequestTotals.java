package io.gridcast.monitoring.dashboard;

import io.gridcast.monitoring.status.DeploymentStatus;
import io.gridcast.monitoring.status.GroupReport;
import io.gridcast.monitoring.status.ReplicaReport;
import io.gridcast.protocol.ReplicaCounter;
import io.gridcast.wormhole.admin.ShardStatus;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Counts each group's late requests across rebuilds, which reset a replica's counter. A group's
 * total is the (f+1)-th highest of its slots' totals, and never falls. Thread-safe.
 */
final class LateRequestTotals {
  /** Far above any true count, and keeps a false one from overflowing a sum. */
  static final long MAX_REPORTED_COUNT = 1L << 40;

  private final Map<Integer, Map<Integer, SlotTotal>> slotsByGroup = new HashMap<>();

  private static final class SlotTotal {
    long incarnation = -1;
    long earlierCount;
    long currentCount;

    long getTotal() {
      return earlierCount + currentCount;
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
    ShardStatus.Local local = replica.local();
    if (local == null
        || !replica.isMember()
        || local.incarnation() != replica.committed().incarnation()) {
      return;
    }
    SlotTotal slot =
        slotsByGroup
            .computeIfAbsent(group.getGroup(), key -> new HashMap<>())
            .computeIfAbsent(replica.committed().slot(), key -> new SlotTotal());
    if (local.incarnation() != slot.incarnation) {
      // A successor continues from the group's total: with the slot's own, successive liars would
      // add up to f+1. The first replica of a slot has counted that total's requests itself.
      slot.earlierCount = slot.incarnation < 0 || earlierTotal == null ? 0 : earlierTotal;
      slot.currentCount = 0;
      slot.incarnation = local.incarnation();
    }
    long count =
        Math.min(group.getCounter(replica, ReplicaCounter.LATE_REQUESTS), MAX_REPORTED_COUNT);
    slot.currentCount = Math.max(slot.currentCount, count);
  }
}
