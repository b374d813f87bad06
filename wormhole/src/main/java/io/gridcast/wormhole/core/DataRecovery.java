package io.gridcast.wormhole.core;

import io.gridcast.wormhole.admin.AuditEvent;
import io.gridcast.wormhole.admin.RebuildKind;
import io.gridcast.wormhole.admin.ShardRecovery;
import io.gridcast.wormhole.admin.ShardRecovery.Step;
import io.gridcast.wormhole.api.Checkpoint;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.log.CellLog;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The state machine's transitions for a shard whose committed data no running replica supplies.
 *
 * <p>A step needs the same report from every slot that runs. A correct replica reports an entry as
 * missing only after it has verified all earlier ones by digest, and has searched its directories.
 * So no step discards an entry that one correct replica can apply, whatever the others or the
 * network do. A hostile replica can only prevent a step, until the operator stops its host.
 */
final class DataRecovery {
  private final CellState cell;
  private final ShardState shard;

  DataRecovery(CellState cell, ShardState shard) {
    this.cell = cell;
    this.shard = shard;
  }

  /** Returns the next step. A slot counts only with what it has reported in its host's boot. */
  ShardRecovery planStep(CellLog log) {
    Map<Integer, Long> missingIndexes = new TreeMap<>();
    int servingCount = 0;
    for (int slot = 0; slot < Thresholds.SLOT_COUNT; slot++) {
      ReplicaInstance instance = shard.slots[slot].current;
      boolean isCurrentBoot = instance.lastBootId == log.getConnectionId(slot);
      if (log.isReachable(slot) || instance.bootId != 0) {
        missingIndexes.put(slot, isCurrentBoot ? getMissingIndex(slot) : 0);
        servingCount +=
            isCurrentBoot && shard.view.isMember(slot) && instance.missingIndex == 0 ? 1 : 0;
      }
    }
    Step step = servingCount >= Thresholds.QUORUM ? Step.NONE : selectStep(missingIndexes.values());
    long lastIndex = shard.history.getLastIndex();
    if (step != Step.TRUNCATE_LOG) {
      return new ShardRecovery(
          step, missingIndexes, shard.getJoinCheckpoint().index(), lastIndex, 0);
    }
    long missingIndex = missingIndexes.values().iterator().next();
    OlderCheckpoints.Entry fallback = shard.olderCheckpoints.fallback;
    return new ShardRecovery(
        step,
        missingIndexes,
        missingIndex - 1,
        lastIndex,
        fallback != null && !shard.canReplayFrom(fallback.checkpoint())
            ? fallback.timestampMicros()
            : shard.history.getEntry(missingIndex).timestampMicros());
  }

  /** Each step changes the view, so an order takes effect at most once. */
  void applyOrder(Command.RecoverData order) {
    if (!isApplicable(order)) {
      return;
    }
    if (order.missingIndex() > shard.getJoinCheckpoint().index()) {
      stopInstances(instance -> true);
      truncateLog(order.missingIndex() - 1);
    } else {
      OlderCheckpoints.Entry older = findOlderCheckpoint().orElseThrow();
      stopInstances(instance -> true);
      shard.olderCheckpoints.fallback = older;
      shard.applications.put(older.checkpoint().index(), older.application());
    }
  }

  /** Also checks the slots that have started since the order was given. */
  boolean isApplicable(Command.RecoverData order) {
    List<Long> missingIndexes =
        IntStream.range(0, Thresholds.SLOT_COUNT)
            .filter(
                slot ->
                    shard.slots[slot].current.bootId != 0
                        || getMissingIndex(slot) == order.missingIndex())
            .mapToObj(this::getMissingIndex)
            .toList();
    Step step = selectStep(missingIndexes);
    return order.viewNumber() == shard.view.number()
        && (step == Step.RESTORE_OLDER_CHECKPOINT || step == Step.TRUNCATE_LOG)
        && missingIndexes.get(0) == order.missingIndex();
  }

  /**
   * A returning host may hold a newer checkpoint, whose nodes an older one's restore would free.
   */
  void cancelFallback() {
    OlderCheckpoints.Entry fallback = shard.olderCheckpoints.fallback;
    if (fallback != null) {
      shard.olderCheckpoints.fallback = null;
      stopInstances(instance -> instance.joinCheckpoint.equals(fallback.checkpoint()));
    }
  }

  private Step selectStep(Collection<Long> missingIndexes) {
    if (missingIndexes.size() < Thresholds.QUORUM || Set.copyOf(missingIndexes).size() > 1) {
      return Step.WAIT;
    }
    long missingIndex = missingIndexes.iterator().next();
    Checkpoint checkpoint = shard.getJoinCheckpoint();
    long maxIndex =
        shard.canReplayFrom(checkpoint) ? shard.history.getLastIndex() : checkpoint.index() + 1;
    if (missingIndex == 0 || missingIndex > maxIndex) {
      return Step.WAIT;
    } else if (missingIndex > checkpoint.index()) {
      return Step.TRUNCATE_LOG;
    }
    return findOlderCheckpoint().isPresent() ? Step.RESTORE_OLDER_CHECKPOINT : Step.IMPOSSIBLE;
  }

  /**
   * Returns 0 unless the slot's instance, and a successor that has data, lack the same entry. The
   * instance searches the directory of a successor that its host has not launched.
   */
  private long getMissingIndex(int slotIndex) {
    SlotState slot = shard.slots[slotIndex];
    long checkpointIndex = shard.getJoinCheckpoint().index();
    // A replica that is stuck before the checkpoint lacks that checkpoint too.
    long[] indexes =
        slot.listInstances().stream()
            .filter(
                instance ->
                    instance.equals(slot.current)
                        || (!instance.wipePending && slot.hasLaunchedSuccessor()))
            .mapToLong(instance -> instance.missingIndex)
            .map(index -> index == 0 ? 0 : Math.max(index, checkpointIndex))
            .distinct()
            .toArray();
    return indexes.length == 1 ? indexes[0] : 0;
  }

  /** Any directory holds the empty state, so that is a fallback only with the entries after it. */
  private Optional<OlderCheckpoints.Entry> findOlderCheckpoint() {
    return shard
        .olderCheckpoints
        .findNewestBefore(shard.getJoinCheckpoint().index())
        .filter(older -> older.checkpoint().index() > 0 || shard.canReplayFrom(older.checkpoint()))
        .filter(older -> cell.rollout.pinnedImage.hasApplication(older.application()));
  }

  private void stopInstances(Predicate<ReplicaInstance> filter) {
    for (int slot = 0; slot < Thresholds.SLOT_COUNT; slot++) {
      new SlotLifecycle(cell, shard, slot).stopForRecovery(filter);
    }
  }

  /** The discarded views are committed again, so that the view numbers stay consecutive. */
  private void truncateLog(long keptIndex) {
    EntryHistory history = shard.history;
    long lastIndex = history.getLastIndex();
    List<LogEntry> discardedEntries =
        LongStream.rangeClosed(Math.max(keptIndex + 1, history.getFirstIndex()), lastIndex)
            .mapToObj(history::getEntry)
            .toList();
    boolean discardsCheckpointCommit =
        discardedEntries.stream().anyMatch(LogEntry.CheckpointCommitted.class::isInstance);
    shard.history = history.copyThrough(keptIndex);
    shard.applications.tailMap(keptIndex, false).clear();
    shard.replayIndex = shard.replayIndex > keptIndex ? -1 : shard.replayIndex;
    shard.addOwnFork(keptIndex);
    // A kept command must expire, since its claim may be among the discarded entries.
    shard.truncatedAtMicros = cell.nowMicros;
    cell.recordAudit(
        AuditEvent.Type.LOG_TRUNCATED,
        shard,
        -1,
        0,
        RebuildKind.NONE,
        (keptIndex + 1) + ".." + lastIndex);
    if (discardsCheckpointCommit) {
      shard.checkpoint = shard.getJoinCheckpoint();
      shard.olderCheckpoints.fallback = null;
      shard.olderCheckpoints.discardFrom(shard.checkpoint.index());
      // A replica learns from this entry which checkpoint its votes must name.
      shard.history.appendEntry(
          new LogEntry.CheckpointCommitted(shard.getNextIndex(), cell.nowMicros, shard.checkpoint));
    }
    for (LogEntry entry : discardedEntries) {
      if (entry instanceof LogEntry.ViewCommitted change) {
        cell.commitView(shard, change.view(), change.joinerSettings());
      }
    }
  }
}
