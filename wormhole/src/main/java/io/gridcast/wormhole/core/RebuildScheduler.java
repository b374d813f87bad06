package io.gridcast.wormhole.core;

import io.gridcast.wormhole.CoreSettings;
import io.gridcast.wormhole.admin.Progress;
import io.gridcast.wormhole.admin.RebuildKind;
import io.gridcast.wormhole.api.AccusationReason;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.core.Command.StopCause;
import io.gridcast.wormhole.log.CellLog;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * The coordinator's decisions on deadlines, suspects and rebuilds, derived from committed state.
 */
final class RebuildScheduler {
  private static final long SCAN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  /** Reactive rebuilds of one shard: a burst, then f in every budget period. */
  private static final int SHARD_REACTIVE_BURST = Thresholds.MAX_HOSTILE + 1;

  private static final int CELL_REACTIVE_BURST = Thresholds.SLOT_COUNT;

  /** Rebuilds that start together also load the hosts together, in each of their phases. */
  private static final long MAX_UNPLANNED_GAP_MICROS = TimeUnit.MILLISECONDS.toMicros(250);

  /** A joiner gets at most T_D times 2 to this power. */
  static final int MAX_JOIN_BACKOFF_SHIFT = 4;

  /**
   * News of a host waits for its agent's report and its wormhole's probe. A dead host has been
   * silent for twice as long when its replicas are accused.
   */
  private static final long MAX_HOST_LAG_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  private record SlotId(int shard, int slot) {}

  /** A rebuild that is due. {@code turnMicros} is the planned turn that it uses up, or 0. */
  private record Candidate(
      ShardState shard, int slot, RebuildKind kind, boolean removesFirst, long turnMicros) {
    long getCreatedAtMicros() {
      return shard.slots[slot].current.createdAtMicros;
    }
  }

  private final CoreSettings settings;
  private final CellLog log;
  private final CellState state;
  private final CommandQueue queue;
  private final Function<ShardState, ShardTally> getTally;
  private final long deadlineMicros;

  /** The age at which a slot's rebuild is due, or {@code Long.MAX_VALUE / 2} without a schedule. */
  private final long dueAgeMicros;

  /** The exposure bound, less the time that a scan and a commit may take. */
  private final long killAgeMicros;

  private final Set<Command> unappliedCommands = new HashSet<>();

  /** The time in which a shard's budget gains one reactive rebuild. */
  private final long shardTokenMicros;

  /**
   * Over a cell, suspects get as many rebuilds as the schedule makes. Each start costs its host
   * seconds of CPU, so an attacker who is detected in every shard could otherwise overload it.
   */
  private final long cellTokenMicros;

  private final Map<SlotId, Long> accusedSinceNanos = new HashMap<>();
  private final TransferAdmission[] admissions = new TransferAdmission[Thresholds.SLOT_COUNT];
  private long scanAtNanos = Long.MIN_VALUE;
  private long nextUnplannedNanos = Long.MIN_VALUE;
  private long nowNanos;
  private long nowMicros;

  /** The committed value, with the rebuilds of the current scan. */
  private long cellRefillMicros;

  RebuildScheduler(
      CoreSettings settings,
      CellLog log,
      CellState state,
      CommandQueue queue,
      Function<ShardState, ShardTally> getTally) {
    this.settings = settings;
    this.log = log;
    this.state = state;
    this.queue = queue;
    this.getTally = getTally;
    deadlineMicros = settings.rebuildDeadline().toMillis() * 1000;
    long intervalMicros = settings.rebuildInterval().toMillis() * 1000;
    dueAgeMicros =
        intervalMicros == 0 ? Long.MAX_VALUE / 2 : Thresholds.SLOT_COUNT * intervalMicros;
    killAgeMicros =
        dueAgeMicros
            + deadlineMicros
            - Math.min(deadlineMicros / 8, settings.electionTimeout().toMillis() * 4000);
    long periodMicros =
        CoreSettings.computeBudgetPeriod(settings.rebuildInterval()).toMillis() * 1000;
    shardTokenMicros = periodMicros / Thresholds.MAX_HOSTILE;
    cellTokenMicros = Math.min(shardTokenMicros, periodMicros / settings.shards().size());
  }

  void onApplied(Command command) {
    unappliedCommands.remove(command);
  }

  /** Scans all shards, once the last scan's commands are applied. The log's timers drive it. */
  void poll(long pollNanos) {
    if (pollNanos < scanAtNanos || !unappliedCommands.isEmpty()) {
      return;
    }
    scanAtNanos = pollNanos + SCAN_INTERVAL_NANOS;
    nowNanos = pollNanos;
    nowMicros = log.getCellMicros();
    cellRefillMicros = state.reactiveRefillMicros;
    Arrays.setAll(
        admissions,
        host ->
            new TransferAdmission(
                settings, state.transferRates[host], admissions[host], nowMicros));
    if (state.rollout.hasProposal()
        && IntStream.range(0, Thresholds.SLOT_COUNT)
            .filter(host -> log.isReachable(host) && log.describeStall(host).isEmpty())
            .noneMatch(state.rollout::awaitsHost)) {
      queue.addCommand(new Command.CommitPin(state.rollout.pinCount));
    }
    List<Candidate> candidates = new ArrayList<>();
    for (int shardId : settings.shards()) {
      ShardState shard = state.shards.get(shardId);
      if (shard == null) {
        continue;
      }
      for (int slot = 0; slot < Thresholds.SLOT_COUNT; slot++) {
        checkLiveness(shard, slot);
        checkAccusations(shard, slot);
        if (admissions[slot].isTransferring(shard, slot, nowMicros)) {
          admissions[slot].addJoiner(shard.getStateBytes());
        }
      }
      getTally
          .apply(shard)
          .findDivergence(shard, nowNanos)
          .filter(shard::acceptsDivergence)
          .map(evidence -> new Command.MarkDiverged(shardId, shard.checkpoint.index(), evidence))
          .ifPresent(this::proposeCommand);
      if (state.rollout.canActivate(shard)) {
        proposeCommand(new Command.Activate(shard.id));
      }
      if (shard.hasRunningQuorum(log::getConnectionId)) {
        addPlannedCandidates(shard, candidates);
        addUnplannedCandidates(shard, candidates);
      }
    }
    candidates.sort(Comparator.comparingLong(Candidate::getCreatedAtMicros)); // The earliest bound.
    Set<ShardState> changedShards = new HashSet<>();
    for (Candidate candidate : candidates) {
      if (!changedShards.contains(candidate.shard) && isAdmitted(candidate)) {
        changedShards.add(candidate.shard);
        proposeRebuild(candidate);
      }
    }
  }

  /** Nobody can join without a coordinator, so an outage restarts the time. */
  private long getJoinMicros(ReplicaInstance joiner) {
    return Math.min(nowMicros - joiner.launchedAtMicros, log.getNanosSinceOutage(nowNanos) / 1000);
  }

  private void checkLiveness(ShardState shard, int slotIndex) {
    SlotState slot = shard.slots[slotIndex];
    if (log.isReachable(slotIndex) && !shard.awaitsJoiner(slotIndex)) {
      return;
    }
    for (ReplicaInstance instance : slot.listInstances()) {
      // With a fixed timeout, an overloaded host would restart its joiners for ever.
      boolean progresses =
          (instance.progress == Progress.ACTIVE
                  || nowMicros - instance.stalledAtMicros < deadlineMicros / 2)
              && shard.getMemberState(slotIndex, instance) == Member.State.JOINING;
      int shift =
          progresses
              ? MAX_JOIN_BACKOFF_SHIFT
              : Math.min(instance.joinTimeoutCount, MAX_JOIN_BACKOFF_SHIFT);
      if (instance.bootId != 0 && !log.isReachable(slotIndex)) {
        proposeCommand(
            new Command.Stop(
                shard.id, slotIndex, instance.incarnation, StopCause.HOST_UNREACHABLE));
      } else if (instance.bootId != 0
          && shard.getMemberState(slotIndex, instance) != Member.State.MEMBER
          && getJoinMicros(instance) > deadlineMicros << shift) {
        StopCause cause =
            instance.bootId == log.getConnectionId(slotIndex)
                ? StopCause.JOIN_TIMEOUT
                : StopCause.HOST_RESTARTED;
        proposeCommand(new Command.Stop(shard.id, slotIndex, instance.incarnation, cause));
      }
    }
    if (shard.awaitsJoiner(slotIndex)
        && !slot.overdue
        && !shard.isRestartSuppressed(slotIndex)
        && nowMicros - slot.deadlineStartMicros > deadlineMicros
        && !admissions[slotIndex].mayBeRefilling(shard, slotIndex, nowMicros)) {
      proposeCommand(new Command.MarkOverdue(shard.id, slotIndex, slot.deadlineStartMicros));
    }
  }

  /**
   * The replicas of a dead host or an ended boot are silent too; they need a restart, not a wipe of
   * every shard.
   */
  private void checkAccusations(ShardState shard, int slotIndex) {
    SlotState slot = shard.slots[slotIndex];
    SlotId id = new SlotId(shard.id, slotIndex);
    Optional<AccusationReason> reason =
        getTally.apply(shard).findAccusation(shard, slotIndex, nowNanos);
    if (reason.isEmpty() || !slot.suspicion.isEmpty()) {
      accusedSinceNanos.remove(id);
    } else if (log.isHeardSince(
        slotIndex, accusedSinceNanos.computeIfAbsent(id, key -> nowNanos), MAX_HOST_LAG_NANOS)) {
      long incarnation = slot.current.incarnation;
      proposeCommand(
          slot.current.bootId == log.getConnectionId(slotIndex)
              ? new Command.MarkSuspect(shard.id, slotIndex, incarnation, reason.get())
              : new Command.Stop(shard.id, slotIndex, incarnation, StopCause.HOST_RESTARTED));
    }
  }

  /**
   * A turn goes to the oldest slot that is not being rebuilt. One that has missed its turn is due
   * by its age, so the slot of an unreachable host uses none.
   */
  private void addPlannedCandidates(ShardState shard, List<Candidate> candidates) {
    long turnMicros = shard.getNextTurnMicros(settings);
    int turnSlot =
        turnMicros == 0 || nowMicros < turnMicros
            ? -1
            : findOldestSlot(
                shard,
                slot -> shard.slots[slot].rebuildKind == RebuildKind.NONE && log.isReachable(slot));
    for (int slot = 0; slot < Thresholds.SLOT_COUNT; slot++) {
      long ageMicros = nowMicros - shard.slots[slot].current.createdAtMicros;
      boolean isAtBound = ageMicros >= killAgeMicros && shard.hasQuorumExcept(slot);
      if (slot == turnSlot
          || isAtBound
          || (ageMicros >= dueAgeMicros && shard.slots[slot].rebuildKind == RebuildKind.NONE)) {
        long usedTurnMicros = slot == turnSlot ? nowMicros : 0;
        // A waiting order would replace a planned successor at the next scan.
        candidates.add(
            !isAtBound && mayStartOrder(shard, slot)
                ? createOrderCandidate(shard, slot, usedTurnMicros)
                : new Candidate(shard, slot, RebuildKind.PLANNED, isAtBound, usedTurnMicros));
      }
    }
  }

  /**
   * Orders and suspects remove a member first, one at a time. Where that is unsafe, the member is
   * swapped like any other.
   */
  private void addUnplannedCandidates(ShardState shard, List<Candidate> candidates) {
    for (int index = 0; index < Thresholds.SLOT_COUNT; index++) {
      SlotState slot = shard.slots[index];
      if ((!slot.isRebuildRequested && slot.suspicion.isEmpty())
          || hasOtherSlot(shard, index, RebuildScheduler::delaysUnplannedRebuilds)) {
        continue;
      }
      boolean mayExclude =
          shard.hasQuorumExcept(index)
              && !hasOtherSlot(shard, index, SlotState::isAwaitingReplacement);
      if (mayStartOrder(shard, index)) {
        candidates.add(createOrderCandidate(shard, index, 0));
      } else if (!slot.suspicion.isEmpty()
          && (slot.successor == null ? isReactiveRebuildAllowed(shard) : mayExclude)) {
        candidates.add(new Candidate(shard, index, RebuildKind.REACTIVE, mayExclude, 0));
      }
    }
  }

  private boolean mayStartOrder(ShardState shard, int slot) {
    return shard.slots[slot].isRebuildRequested
        && shard.hasQuorumExcept(slot)
        && !hasOtherSlot(shard, slot, RebuildScheduler::delaysUnplannedRebuilds);
  }

  private static Candidate createOrderCandidate(ShardState shard, int slot, long turnMicros) {
    boolean isComplete = shard.countMembersExcept(-1) == Thresholds.SLOT_COUNT;
    return new Candidate(shard, slot, RebuildKind.ORDERED, isComplete, turnMicros);
  }

  private static boolean delaysUnplannedRebuilds(SlotState slot) {
    return !slot.overdue
        && (slot.isAwaitingReplacement()
            || (slot.successor != null && slot.rebuildKind != RebuildKind.PLANNED));
  }

  /** Returns whether a slot of another reachable host matches. */
  private boolean hasOtherSlot(ShardState shard, int excludedSlot, Predicate<SlotState> filter) {
    return findOldestSlot(
            shard,
            slot -> slot != excludedSlot && log.isReachable(slot) && filter.test(shard.slots[slot]))
        >= 0;
  }

  private boolean isAdmitted(Candidate candidate) {
    int slot = candidate.slot;
    boolean isPlanned = candidate.kind == RebuildKind.PLANNED;
    // So close to the bound, waiting would only add the loss of a member to the transfer.
    if (nowMicros - candidate.getCreatedAtMicros() >= dueAgeMicros + deadlineMicros / 2
        || (candidate.kind == RebuildKind.REACTIVE && candidate.shard.slots[slot].successor != null)
        || !log.isReachable(slot)) {
      return true;
    }
    return (isPlanned || nowNanos >= nextUnplannedNanos)
        && (admissions[slot].isTransferring(candidate.shard, slot, nowMicros)
            || admissions[slot].tryReserveCapacity(candidate.shard.getStateBytes()));
  }

  /**
   * A suspect follows the shard's last rebuild after twice that one's duration. Back to back,
   * attackers would keep the shard in a transfer, beside the erasure of the last directory.
   */
  private boolean isReactiveRebuildAllowed(ShardState shard) {
    long lastDurationMicros = shard.rebuildFinishedAtMicros - shard.rebuildStartedAtMicros;
    return nowMicros - shard.rebuildFinishedAtMicros
            >= Math.min(deadlineMicros, 2 * lastDurationMicros)
        && shard.reactiveRefillMicros - nowMicros <= (SHARD_REACTIVE_BURST - 1) * shardTokenMicros
        && cellRefillMicros - nowMicros <= (CELL_REACTIVE_BURST - 1) * cellTokenMicros;
  }

  /** Returns the oldest slot that matches, or -1. Ties rotate, to spread the hosts. */
  private int findOldestSlot(ShardState shard, IntPredicate filter) {
    int oldest = -1;
    int shardIndex = settings.shards().indexOf(shard.id);
    for (int offset = 0; offset < Thresholds.SLOT_COUNT; offset++) {
      int index = Math.floorMod(shardIndex - 1 - offset, Thresholds.SLOT_COUNT);
      if (filter.test(index)
          && (oldest < 0
              || shard.slots[index].current.createdAtMicros
                  < shard.slots[oldest].current.createdAtMicros)) {
        oldest = index;
      }
    }
    return oldest;
  }

  private void proposeRebuild(Candidate candidate) {
    ShardState shard = candidate.shard;
    long shardRefillMicros = shard.reactiveRefillMicros;
    if (candidate.kind == RebuildKind.REACTIVE && shard.slots[candidate.slot].successor == null) {
      shardRefillMicros = Math.max(shardRefillMicros, nowMicros) + shardTokenMicros;
      cellRefillMicros = Math.max(cellRefillMicros, nowMicros) + cellTokenMicros;
    }
    if (candidate.kind != RebuildKind.PLANNED) {
      nextUnplannedNanos =
          nowNanos + Math.min(MAX_UNPLANNED_GAP_MICROS, cellTokenMicros / 4) * 1000;
    }
    admissions[candidate.slot].addJoiner(shard.getStateBytes());
    proposeCommand(
        new Command.Rebuild(
            shard.id,
            candidate.slot,
            shard.view.number(),
            candidate.kind,
            candidate.removesFirst,
            candidate.turnMicros,
            shardRefillMicros,
            cellRefillMicros));
  }

  private void proposeCommand(Command command) {
    if (queue.addCommand(command)) {
      unappliedCommands.add(command);
    }
  }
}
