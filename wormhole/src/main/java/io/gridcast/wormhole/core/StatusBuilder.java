package io.gridcast.wormhole.core;

import io.gridcast.wormhole.CoreSettings;
import io.gridcast.wormhole.admin.CellStatus;
import io.gridcast.wormhole.admin.Diagnostics;
import io.gridcast.wormhole.admin.Progress;
import io.gridcast.wormhole.admin.RebuildKind;
import io.gridcast.wormhole.admin.RolloutStatus;
import io.gridcast.wormhole.admin.ShardStatus;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.log.CellLog;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Derives one status report from the current state. */
final class StatusBuilder {
  private static final long RECENT_COMMIT_MICROS = TimeUnit.SECONDS.toMicros(2);

  /** A new joiner has started, and has reported a stall, within this time. */
  private static final long STALL_REPORT_MICROS = TimeUnit.SECONDS.toMicros(15);

  private final CoreSettings settings;
  private final CellLog log;
  private final CellState state;
  private final AdminCommands adminCommands;
  private final long nowMicros;

  StatusBuilder(CoreSettings settings, CellLog log, CellState state, AdminCommands adminCommands) {
    this.settings = settings;
    this.log = log;
    this.state = state;
    this.adminCommands = adminCommands;
    nowMicros = log.getCellMicros();
  }

  CellStatus buildStatus(Collection<LocalReplica> replicas, List<CellStatus.Alarm> alarms) {

    Rollout rollout = state.rollout;

    List<ShardStatus> shards = replicas.stream().map(this::buildShard).toList();
    return new CellStatus(
        log.getStatus(),
        settings.rebuildInterval().toMillis(),
        settings.rebuildDeadline().toMillis(),
        settings.getExposureBound().toMillis(),
        new RolloutStatus(
            rollout.pinnedImage.digest(),
            rollout.pinnedImage.manifest().getTargetApplication(),
            !rollout.findFailure(state.shards.values()).isEmpty(),
            rollout.pinCount,
            rollout.hasProposal(),
            rollout.refusal),
        alarms,
        shards,
        buildDiagnostics(replicas));
  }

  private Diagnostics buildDiagnostics(Collection<LocalReplica> replicas) {
    Map<Integer, String> unreachableHosts = new TreeMap<>();
    for (int host = 0; host < Thresholds.SLOT_COUNT; host++) {
      if (!log.isReachable(host)) {
        unreachableHosts.put(host, log.describeFailure(host));
      } else if (!log.describeStall(host).isEmpty()) {
        unreachableHosts.put(host, log.describeStall(host));
      }
    }
    return new Diagnostics(
        settings.host(),
        settings.maxClockSkew().toMillis(),
        log.getForkEvidence(),
        log.describeColdStart(),
        unreachableHosts,
        state.rollout.findFailure(state.shards.values()),
        Arrays.stream(state.transferRates).boxed().toList(),
        replicas.stream().map(this::diagnoseShard).toList());
  }

  private Diagnostics.Shard diagnoseShard(LocalReplica replica) {
    ShardState shard = getShard(replica);
    return new Diagnostics.Shard(
        shard.getStateBytes(),
        shard.checkpoint.index() >= shard.history.getViewIndex(),
        hasRecentCommit(shard),
        replica.imageError,
        shard.divergence,
        replica.findRecentFailure(),
        Arrays.stream(shard.slots).map(this::diagnoseSlot).toList());
  }

  private Diagnostics.Slot diagnoseSlot(SlotState slot) {
    return new Diagnostics.Slot(
        (nowMicros - slot.deadlineStartMicros) / 1_000_000,
        slot.getNewest().stopCause.name(),
        slot.current.crashCount,
        nowMicros < slot.crashLoopExpiryMicros);
  }

  private ShardState getShard(LocalReplica replica) {
    ShardState shard = state.shards.get(replica.shardId);
    return shard != null ? shard : new ShardState(replica.shardId, nowMicros);
  }

  private ShardStatus buildShard(LocalReplica replica) {
    ShardState shard = getShard(replica);
    List<ShardStatus.Slot> slots = new ArrayList<>();
    for (int slot = 0; slot < Thresholds.SLOT_COUNT; slot++) {
      slots.add(buildSlot(shard, slot));
    }
    SlotState ownSlot = shard.slots[settings.host()];
    return new ShardStatus(
        shard.id,
        shard.view,
        shard.history.getLastIndex(),
        shard.checkpoint.index(),
        shard.isThrottled(),
        isStalled(shard),
        List.copyOf(shard.applications.values()),
        slots.stream()
            .filter(slot -> slot.rebuildKind() != RebuildKind.NONE && !slot.overdue())
            .mapToInt(ShardStatus.Slot::slot)
            .findFirst()
            .orElse(-1),
        shard.getNextTurnMicros(settings),
        slots,
        replica.getStatus(ownSlot.current),
        Optional.ofNullable(ownSlot.successor).map(replica::getStatus));
  }

  /**
   * A shard needs a quorum of active members. A recent commit proves that a quorum votes, whatever
   * its members report, and then it needs only enough active ones for a client to accept a reply.
   */
  private boolean isStalled(ShardState shard) {
    long activeCount =
        IntStream.range(0, Thresholds.SLOT_COUNT)
            .filter(
                slot ->
                    shard.view.isMember(slot)
                        && shard.slots[slot].current.progress == Progress.ACTIVE)
            .count();
    return activeCount < Thresholds.QUORUM
        && shard.hasQuorumExcept(-1)
        && (activeCount <= Thresholds.MAX_HOSTILE || !hasRecentCommit(shard));
  }

  private boolean hasRecentCommit(ShardState shard) {
    return nowMicros - shard.lastBatchMicros < RECENT_COMMIT_MICROS;
  }

  private ShardStatus.Slot buildSlot(ShardState shard, int index) {
    SlotState slot = shard.slots[index];
    return new ShardStatus.Slot(
        index,
        shard.view.slots().get(index).state(),
        slot.successor == null ? slot.lastIncarnation : slot.current.incarnation,
        getAgeMillis(slot.current),
        slot.rebuildCount,
        slot.rebuildKind,
        slot.suspicion,
        slot.isRebuildRequested || adminCommands.isRebuildPending(shard, index),
        slot.overdue,
        slot.current.image.digest(),
        slot.lastKnownGoodImage.digest(),
        isRetryingJoin(shard, index) ? Progress.BLOCKED : slot.current.progress,
        slot.current.endpoint,
        Optional.ofNullable(slot.successor).map(this::buildSuccessor));
  }

  /** A blocked joiner stays so through its restart after a timeout, so its alarm has no gap. */
  private boolean isRetryingJoin(ShardState shard, int index) {
    ReplicaInstance joiner = shard.slots[index].current;
    return joiner.wasBlockedAtTimeout
        && !shard.view.isMember(index)
        && (joiner.bootId == 0 || nowMicros - joiner.launchedAtMicros < STALL_REPORT_MICROS);
  }

  private ShardStatus.Successor buildSuccessor(ReplicaInstance successor) {
    return new ShardStatus.Successor(
        successor.incarnation,
        getAgeMillis(successor),
        successor.image.digest(),
        successor.progress);
  }

  private long getAgeMillis(ReplicaInstance instance) {
    return (nowMicros - instance.createdAtMicros) / 1000;
  }
}
