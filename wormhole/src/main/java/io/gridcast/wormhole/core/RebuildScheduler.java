package io.gridcast.wormhole.core;

import io.gridcast.wormhole.CoreSettings;
import io.gridcast.wormhole.admin.RebuildKind;
import io.gridcast.wormhole.api.AccusationReason;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.core.Command.StopCause;
import io.gridcast.wormhole.core.GroupState.Rebuild;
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
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * The coordinator's decisions on deadlines, suspects and rebuilds, derived from committed state.
 */
final class RebuildScheduler {
  private static final long SCAN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
  private static final long MAX_ANNOUNCE_MICROS = TimeUnit.SECONDS.toMicros(5);

  /** Reactive rebuilds of one group: a burst, then f in every 3 deadlines (one interval). */
  private static final int GROUP_REACTIVE_BURST = Thresholds.MAX_HOSTILE + 1;

  private static final int CELL_REACTIVE_BURST = Thresholds.SLOT_COUNT;

  /** Rebuilds that start together also load the hosts together, in each of their phases. */
  private static final long MAX_UNPLANNED_GAP_MICROS = TimeUnit.MILLISECONDS.toMicros(500);

  private static final int MAX_JOIN_BACKOFF_SHIFT = 4;

  private record SlotId(int group, int slot) {}

  private record Candidate(int slot, RebuildKind kind) {}

  private final CoreSettings settings;
  private final CellLog log;
  private final CellState state;
  private final CommandQueue queue;
  private final Function<GroupState, GroupTally> getTally;
  private final long deadlineMicros;
  private final long announceTimeoutMicros;
  private final Set<Command> unappliedCommands = new HashSet<>();

  /** The time in which a group's budget gains one reactive rebuild. */
  private final long groupTokenMicros;

  /**
   * Over a cell, suspects get as many rebuilds as the schedule makes. Each start costs its host
   * seconds of CPU, so an attacker who is detected in every group could otherwise overload it.
   */
  private final long cellTokenMicros;

  private final Map<SlotId, Long> accusedSinceNanos = new HashMap<>();
  private final int[] transferCounts = new int[Thresholds.SLOT_COUNT];
  private final int[] unplannedTransferCounts = new int[Thresholds.SLOT_COUNT];
  private long scanAtNanos = Long.MIN_VALUE;
  private long nextUnplannedNanos = Long.MIN_VALUE;
  private long nowNanos;
  private long nowMicros;

  /** The committed value, with the announcements of the current scan. */
  private long cellRefillMicros;

  RebuildScheduler(
      CoreSettings settings,
      CellLog log,
      CellState state,
      CommandQueue queue,
      Function<GroupState, GroupTally> getTally) {
    this.settings = settings;
    this.log = log;
    this.state = state;
    this.queue = queue;
    this.getTally = getTally;
    deadlineMicros = settings.getRebuildDeadline().toMillis() * 1000;
    announceTimeoutMicros = Math.min(MAX_ANNOUNCE_MICROS, deadlineMicros / 2);
    groupTokenMicros = 3 * deadlineMicros / Thresholds.MAX_HOSTILE;
    cellTokenMicros = Math.min(groupTokenMicros, 3 * deadlineMicros / settings.groups().size());
  }

  void onApplied(Command command) {
    unappliedCommands.remove(command);
  }

  /** Scans all groups, once the last scan's commands are applied. The log's timers drive it. */
  void poll(long pollNanos) {
    if (pollNanos < scanAtNanos || !unappliedCommands.isEmpty()) {
      return;
    }
    scanAtNanos = pollNanos + SCAN_INTERVAL_NANOS;
    nowNanos = pollNanos;
    nowMicros = log.getCellMicros();
    cellRefillMicros = state.reactiveRefillMicros;
    Arrays.fill(transferCounts, 0);
    Arrays.fill(unplannedTransferCounts, 0);
    if (state.rollout.hasProposal()
        && IntStream.range(0, Thresholds.SLOT_COUNT)
            .filter(log::isReachable)
            .noneMatch(state.rollout::awaitsHost)) {
      queue.addCommand(new Command.CommitPin(state.rollout.pinCount));
    }
    List<GroupState> idleGroups = new ArrayList<>();
    for (int groupId : settings.groups()) {
      GroupState group = state.groups.get(groupId);
      if (group == null) {
        continue;
      }
      for (int slot = 0; slot < Thresholds.SLOT_COUNT; slot++) {
        checkLiveness(group, slot);
        checkAccusations(group, slot);
      }
      if (group.divergence.isEmpty()) {
        getTally
            .apply(group)
            .findDivergence(group, nowNanos)
            .map(evidence -> new Command.MarkDiverged(groupId, group.checkpoint.index(), evidence))
            .ifPresent(this::proposeCommand);
      }
      if (state.rollout.canActivate(group)) {
        proposeCommand(new Command.Activate(group.id));
      }
      Rebuild rebuild = group.rebuild;
      if (rebuild == null) {
        idleGroups.add(group);
      } else {
        countTransfer(rebuild.slot(), rebuild.kind());
        advanceRebuild(group, rebuild);
      }
    }
    // Under the transfer limit, the group that has waited longest for a rebuild goes first.
    idleGroups.sort(Comparator.comparingLong(group -> group.lastTurnMicros));
    idleGroups.removeIf(this::tryPlannedTurn);
    idleGroups.forEach(this::tryUnplannedRebuild);
  }

  private void checkLiveness(GroupState group, int slotIndex) {
    SlotState slot = group.slots[slotIndex];
    boolean member = group.view.isMember(slotIndex);
    // With a fixed timeout, an overloaded host would restart its joiners for ever.
    long joinTimeoutMicros =
        deadlineMicros << Math.min(slot.joinTimeoutCount, MAX_JOIN_BACKOFF_SHIFT);
    if (slot.bootId != 0 && !log.isReachable(slotIndex)) {
      proposeCommand(
          new Command.Stop(group.id, slotIndex, slot.incarnation, StopCause.HOST_UNREACHABLE));
    } else if (slot.bootId != 0
        && !member
        && nowMicros - slot.launchedAtMicros > joinTimeoutMicros) {
      proposeCommand(
          new Command.Stop(group.id, slotIndex, slot.incarnation, StopCause.JOIN_TIMEOUT));
    }
    if (!member && !slot.overdue && nowMicros - slot.downAtMicros > deadlineMicros) {
      proposeCommand(new Command.MarkOverdue(group.id, slotIndex, slot.downAtMicros));
    }
  }

  /** The replicas of a dead host are silent too; they need a restart, not a wipe of every group. */
  private void checkAccusations(GroupState group, int slotIndex) {
    SlotState slot = group.slots[slotIndex];
    SlotId id = new SlotId(group.id, slotIndex);
    Optional<AccusationReason> reason =
        getTally.apply(group).findAccusation(group, slotIndex, nowNanos);
    if (reason.isEmpty() || !slot.suspicion.isEmpty()) {
      accusedSinceNanos.remove(id);
    } else if (log.getHeardAtNanos(slotIndex)
        > accusedSinceNanos.computeIfAbsent(id, key -> nowNanos)) {
      proposeCommand(new Command.MarkSuspect(group.id, slotIndex, slot.incarnation, reason.get()));
    }
  }

  private void advanceRebuild(GroupState group, Rebuild rebuild) {
    if (rebuild.wiped()) {
      return;
    }
    if (getTally.apply(group).countSynced(group, rebuild.slot(), rebuild.announceIndex())
        >= Thresholds.QUORUM) {
      // An unreachable host wipes on its return, so its slot uses neither permit nor turn.
      boolean reachable = log.isReachable(rebuild.slot());
      boolean usesTurn = reachable && rebuild.kind() == RebuildKind.PLANNED;
      long turnMicros = usesTurn ? Math.max(nowMicros, group.getNextTurnMicros(settings)) : 0;
      proposeCommand(
          new Command.Wipe(
              group.id, group.view.number(), rebuild.announceIndex(), turnMicros, reachable));
    } else if (nowMicros - rebuild.announcedAtMicros() > announceTimeoutMicros) {
      proposeCommand(new Command.Skip(group.id, rebuild.announceIndex()));
    }
  }

  /**
   * Returns whether the group's permit is reserved for its planned turn. An unplanned rebuild that
   * could last into the turn brings the turn forward instead, and so never postpones it.
   */
  private boolean tryPlannedTurn(GroupState group) {
    long turnMicros = group.getNextTurnMicros(settings);
    if (turnMicros == 0 || nowMicros < turnMicros - deadlineMicros - announceTimeoutMicros) {
      return false;
    }
    int slot =
        findOldestSlot(
            group, candidate -> candidate.lastMemberIncarnation > 0 || candidate.overdue);
    if (slot < 0) {
      return false;
    }
    long maxAgeMicros = settings.rebuildInterval().toMillis() * 1000 * Thresholds.SLOT_COUNT;
    boolean due =
        nowMicros >= turnMicros
            || nowMicros - group.slots[slot].rebuiltAtMicros >= maxAgeMicros
            || findUnplannedRebuild(group).isPresent();
    if (due && transferCounts[slot] < settings.maxTransfersPerHost()) {
      announceRebuild(group, new Candidate(slot, RebuildKind.PLANNED));
    }
    return true;
  }

  private void tryUnplannedRebuild(GroupState group) {
    Optional<Candidate> candidate =
        nowNanos < nextUnplannedNanos ? Optional.empty() : findUnplannedRebuild(group);
    if (candidate.isPresent()) {
      nextUnplannedNanos =
          nowNanos + Math.min(MAX_UNPLANNED_GAP_MICROS, cellTokenMicros / 4) * 1000;
      announceRebuild(group, candidate.get());
    }
  }

  private Optional<Candidate> findUnplannedRebuild(GroupState group) {
    RebuildKind kind = RebuildKind.ORDERED;
    int slot = findOldestSlot(group, candidate -> candidate.ordered);
    if (slot < 0 && isReactiveRebuildAllowed(group)) {
      kind = RebuildKind.REACTIVE;
      slot = findOldestSlot(group, candidate -> !candidate.suspicion.isEmpty());
    }
    int limit = settings.maxTransfersPerHost();
    return slot >= 0 && transferCounts[slot] < limit && unplannedTransferCounts[slot] < limit / 2
        ? Optional.of(new Candidate(slot, kind))
        : Optional.empty();
  }

  /**
   * A suspect follows the group's last rebuild after twice that one's duration. Back to back,
   * attackers would keep the group in a transfer, beside the erasure of the last directory.
   */
  private boolean isReactiveRebuildAllowed(GroupState group) {
    long lastDurationMicros = group.permitReleasedAtMicros - group.permitAcquiredAtMicros;
    return nowMicros - group.permitReleasedAtMicros
            >= Math.min(deadlineMicros, 2 * lastDurationMicros)
        && group.reactiveRefillMicros - nowMicros <= (GROUP_REACTIVE_BURST - 1) * groupTokenMicros
        && cellRefillMicros - nowMicros <= (CELL_REACTIVE_BURST - 1) * cellTokenMicros;
  }

  /** Returns the oldest removable slot that matches, or -1. Ties rotate, to spread the hosts. */
  private int findOldestSlot(GroupState group, Predicate<SlotState> filter) {
    int oldest = -1;
    for (int offset = 0; offset < Thresholds.SLOT_COUNT; offset++) {
      int index = Math.floorMod(group.id - 1 - offset, Thresholds.SLOT_COUNT);
      SlotState slot = group.slots[index];
      if (filter.test(slot)
          && nowMicros - slot.skippedAtMicros
              > Math.max(deadlineMicros, group.getRetryDelayMicros())
          && group.countMembersExcept(index) >= Thresholds.QUORUM
          && (oldest < 0 || slot.rebuiltAtMicros < group.slots[oldest].rebuiltAtMicros)) {
        oldest = index;
      }
    }
    return oldest;
  }

  private void announceRebuild(GroupState group, Candidate candidate) {
    long groupRefillMicros = group.reactiveRefillMicros;
    if (candidate.kind() == RebuildKind.REACTIVE) {
      groupRefillMicros = Math.max(groupRefillMicros, nowMicros) + groupTokenMicros;
      cellRefillMicros = Math.max(cellRefillMicros, nowMicros) + cellTokenMicros;
    }
    countTransfer(candidate.slot(), candidate.kind());
    proposeCommand(
        new Command.Announce(
            group.id, candidate.slot(), candidate.kind(), groupRefillMicros, cellRefillMicros));
  }

  private void countTransfer(int host, RebuildKind kind) {
    transferCounts[host]++;
    unplannedTransferCounts[host] += kind == RebuildKind.PLANNED ? 0 : 1;
  }

  private void proposeCommand(Command command) {
    if (queue.addCommand(command)) {
      unappliedCommands.add(command);
    }
  }
}
