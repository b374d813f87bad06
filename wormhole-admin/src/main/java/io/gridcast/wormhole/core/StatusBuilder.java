package io.gridcast.wormhole.core;

import io.gridcast.base.Decoder;
import io.gridcast.wormhole.CoreSettings;
import io.gridcast.wormhole.admin.CellStatus;
import io.gridcast.wormhole.admin.CoreExport;
import io.gridcast.wormhole.admin.Diagnostics;
import io.gridcast.wormhole.admin.Progress;
import io.gridcast.wormhole.admin.RebuildKind;
import io.gridcast.wormhole.admin.RolloutStatus;
import io.gridcast.wormhole.admin.ShardStatus;
import io.gridcast.wormhole.admin.WormholeExport;
import io.gridcast.wormhole.admin.WormholeStatus;
import io.gridcast.wormhole.api.DataFileWatcher;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.tools.CoreSettingsRules;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Derives a status from what a wormhole has exported. */
public final class StatusBuilder {
  private static final long RECENT_COMMIT_MICROS = TimeUnit.SECONDS.toMicros(2);

  /** A new joiner has started, and has reported a stall, within this time. */
  private static final long STALL_REPORT_MICROS = TimeUnit.SECONDS.toMicros(15);

  private final CoreExport export;
  private final CoreSettings settings;
  private final CellState state = new CellState(event -> {});
  private final long nowMicros;

  private StatusBuilder(CoreExport export) {
    this.export = export;
    settings = export.settings();
    nowMicros = export.nowMicros();
    state.restoreSummary(new Decoder(export.state()));
  }

  public static CellStatus buildStatus(CoreExport export) {
    return new StatusBuilder(export).buildCellStatus(List.of());
  }

  public static WormholeStatus buildStatus(WormholeExport export) {
    int host = export.core().settings().host();
    CellStatus cell =
        new StatusBuilder(export.core())
            .buildCellStatus(
                export.fileState() == DataFileWatcher.State.INTACT
                    ? List.of()
                    : List.of(CellStatus.Alarm.createForFiles(export.fileState(), -1, host)));
    List<WormholeExport.ReplicaProcess> replicas = new ArrayList<>();
    for (int index = 0; index < cell.shards().size(); index++) {
      ShardStatus.Slot slot = cell.shards().get(index).slots().get(host);
      int firstIndex = index * Member.ENDPOINT_COUNT;
      replicas.add(export.processes().get(firstIndex + slot.endpoint()));
      if (slot.successor().isPresent()) {
        replicas.add(export.processes().get(firstIndex + 1 - slot.endpoint()));
      }
    }
    return new WormholeStatus(
        host,
        export.pid(),
        export.dataDirectory(),
        cell,
        replicas,
        export.channel(),
        0,
        export.lateness(),
        export.transferBytesPerSecond());
  }

  private CellStatus buildCellStatus(List<CellStatus.Alarm> alarms) {
    Rollout rollout = state.rollout;
    List<ShardStatus> shards = export.shards().stream().map(this::buildShard).toList();
    return new CellStatus(
        export.log(),
        settings.rebuildInterval().toMillis(),
        settings.rebuildDeadline().toMillis(),
        CoreSettingsRules.getExposureBound(settings).toMillis(),
        new RolloutStatus(
            rollout.pinnedImage.digest(),
            rollout.pinnedImage.manifest().getTargetApplication(),
            !rollout.findFailure(state.shards.values()).isEmpty(),
            rollout.pinCount,
            rollout.hasProposal(),
            rollout.refusal),
        alarms,
        shards,
        buildDiagnostics());
  }

  private Diagnostics buildDiagnostics() {
    return new Diagnostics(
        settings.host(),
        settings.maxClockSkew().toMillis(),
        export.forkEvidence(),
        export.coldStart(),
        export.unreachableHosts(),
        state.rollout.findFailure(state.shards.values()),
        Arrays.stream(state.transferRates).boxed().toList(),
        export.shards().stream().map(this::diagnoseShard).toList());
  }

  private Diagnostics.Shard diagnoseShard(CoreExport.Shard replica) {
    ShardState shard = getShard(replica);
    return new Diagnostics.Shard(
        shard.getStateBytes(),
        shard.checkpoint.index() >= replica.viewIndex(),
        hasRecentCommit(shard),
        replica.imageError(),
        shard.divergence,
        replica.failure(),
        Arrays.stream(shard.slots).map(this::diagnoseSlot).toList());
  }

  private Diagnostics.Slot diagnoseSlot(SlotState slot) {
    return new Diagnostics.Slot(
        (nowMicros - slot.deadlineStartMicros) / 1_000_000,
        slot.getNewest().stopCause.name(),
        slot.current.crashCount,
        nowMicros < slot.crashLoopExpiryMicros);
  }

  private ShardState getShard(CoreExport.Shard replica) {
    ShardState shard =
        state.shards.getOrDefault(replica.shard(), new ShardState(replica.shard(), nowMicros));
    shard.history = new EntryHistory(replica.lastIndex() + 1); // The entries are not exported.
    return shard;
  }

  private ShardStatus buildShard(CoreExport.Shard replica) {
    ShardState shard = getShard(replica);
    List<ShardStatus.Slot> slots = new ArrayList<>();
    for (int slot = 0; slot < Thresholds.SLOT_COUNT; slot++) {
      slots.add(buildSlot(shard, slot, (replica.pendingOrderMask() & 1 << slot) != 0));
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
        replica.endpoints().get(ownSlot.current.endpoint),
        Optional.ofNullable(ownSlot.successor)
            .map(successor -> replica.endpoints().get(successor.endpoint)));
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

  private ShardStatus.Slot buildSlot(ShardState shard, int index, boolean hasPendingOrder) {
    SlotState slot = shard.slots[index];
    return new ShardStatus.Slot(
        index,
        shard.view.slots().get(index).state(),
        slot.successor == null ? slot.lastIncarnation : slot.current.incarnation,
        getAgeMillis(slot.current),
        slot.rebuildCount,
        slot.rebuildKind,
        slot.suspicion,
        slot.isRebuildRequested || hasPendingOrder,
        slot.overdue,
        slot.current.image.digest(),
        slot.lastKnownGoodImage.digest(),
        getProgress(shard, index),
        slot.current.endpoint,
        Optional.ofNullable(slot.successor).map(this::buildSuccessor));
  }

  /** The log keeps a member's last report when its host can no longer vote or report. */
  private Progress getProgress(ShardState shard, int index) {
    if (export.log().isCurrent()
        && shard.view.isMember(index)
        && export.unreachableHosts().containsKey(index)) {
      return Progress.SILENT;
    }
    return isRetryingJoin(shard, index) ? Progress.BLOCKED : shard.slots[index].current.progress;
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
