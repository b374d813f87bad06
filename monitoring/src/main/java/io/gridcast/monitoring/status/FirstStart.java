package io.gridcast.monitoring.status;

import io.gridcast.wormhole.admin.CellStatus;
import io.gridcast.wormhole.admin.Progress;
import io.gridcast.wormhole.admin.ShardStatus;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.Thresholds;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Recognizes the conditions of a cell, shard or slot that has never served. Not thread-safe. */
final class FirstStart {
  private final Set<Integer> startedCells = new HashSet<>();

  void markStarted(int cell) {
    startedCells.add(cell);
  }

  void recordStatus(DeploymentStatus status) {
    status
        .cells()
        .forEach(
            (cell, cellStatus) -> {
              if (!isForming(cellStatus)) {
                markStarted(cell);
              }
            });
  }

  /** Returns whether the subject of {@code key} has not yet had its first start. */
  boolean isAwaited(Incident.Key key, DeploymentStatus status) {
    CellStatus cell = status.cells().get(key.cell());
    if (key.shard() < 0 || cell == null) {
      return !startedCells.contains(key.cell());
    }
    return cell.shards().stream()
        .filter(shard -> shard.shard() == key.shard())
        .anyMatch(
            shard ->
                key.type().equals(Incident.OUTAGE)
                    ? isForming(shard)
                    : key.type().equals(Incident.SLOT_FAILURE)
                        && isStarting(shard.slots().get(key.slot())));
  }

  private static boolean isForming(CellStatus cell) {
    return !cell.shards().isEmpty() && cell.shards().stream().allMatch(FirstStart::isForming);
  }

  /** No replica has ended, so the shard has never had more members than now. */
  private static boolean isForming(ShardStatus shard) {
    List<ShardStatus.Slot> started =
        shard.slots().stream().filter(slot -> !isStarting(slot)).toList();
    return started.size() < Thresholds.QUORUM
        && started.stream()
            .allMatch(
                slot ->
                    isFirst(slot)
                        && slot.progress() == Progress.ACTIVE
                        && slot.state() == Member.State.MEMBER);
  }

  private static boolean isStarting(ShardStatus.Slot slot) {
    return isFirst(slot) && (slot.incarnation() == 0 || slot.state() == Member.State.JOINING);
  }

  private static boolean isFirst(ShardStatus.Slot slot) {
    return slot.incarnation() <= 1 && slot.rebuildCount() == 0 && slot.suspicion().isEmpty();
  }
}
