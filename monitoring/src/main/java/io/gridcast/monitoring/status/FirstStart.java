package io.gridcast.monitoring.status;

import io.gridcast.wormhole.admin.CellStatus;
import io.gridcast.wormhole.admin.ShardStatus;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.Thresholds;
import java.util.HashSet;
import java.util.Set;

/**
 * Remembers which cells, shards and slots have served. A status alone cannot tell, since a first
 * incarnation is down both before it joins and after it ends. Not thread-safe.
 */
final class FirstStart {
  /** An index that does not apply is -1. */
  private record Subject(int cell, int shard, int slot) {}

  private final Set<Subject> started = new HashSet<>();

  void markStarted(int cell) {
    started.add(new Subject(cell, -1, -1));
  }

  void recordCell(int cell, CellStatus status) {
    for (ShardStatus shard : status.shards()) {
      int memberCount = 0;
      boolean hasLaterReplica = false;
      for (ShardStatus.Slot slot : shard.slots()) {
        boolean isMember = slot.state() == Member.State.MEMBER;
        boolean isLater =
            slot.incarnation() > 1 || slot.rebuildCount() > 0 || !slot.suspicion().isEmpty();
        if (isMember || isLater) {
          started.add(new Subject(cell, shard.shard(), slot.slot()));
        }
        memberCount += isMember ? 1 : 0;
        hasLaterReplica |= isLater;
      }
      if (memberCount >= Thresholds.QUORUM || hasLaterReplica) {
        started.add(new Subject(cell, shard.shard(), -1));
        markStarted(cell);
      }
    }
  }

  /** Returns whether the subject of {@code key} has not yet had its first start. */
  boolean isAwaited(Incident.Key key) {
    boolean isAlarm =
        !key.type().equals(Incident.OUTAGE) && !key.type().equals(Incident.SLOT_FAILURE);
    if (isAlarm && key.shard() >= 0) {
      return false;
    }
    return !started.contains(new Subject(key.cell(), key.shard(), isAlarm ? -1 : key.slot()));
  }
}
