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

  /** Reactive rebuilds of one group: a burst, then f in every 3 deadlines (one interval). */
  private static final int GROUP_REACTIVE_BURST = Thresholds.MAX_HOSTILE + 1;

  private static final int CELL_REACTIVE_BURST = Thresholds.SLOT_COUNT;

  /** Rebuilds that start together also load the hosts together, in each of their phases. */
  private static final long MAX_UNPLANNED_GAP_MICROS = TimeUnit.MILLISECONDS.toMicros(250);

  /** A joiner gets at most T_D times 2 to this power. */
  static final int MAX_JOIN_BACKOFF_SHIFT = 4;

  private record SlotId(int group, int slot) {}

  /** A rebuild that is due. {@code turnMicros} is the planned turn that it uses up, or 0. */
  private record Candidate(
      GroupState group, int slot, RebuildKind kind, boolean removesFirst, long turnMicros) {
    long getCreatedAtMicros() {
      return group.slots[slot].current.createdAtMicros;
    }
  }

  private final CoreSettings settings;
  private final CellLog log;
  private final CellState state;
  private final CommandQueue queue;
  private final Function<GroupState, GroupTally> getTally;
  private final long deadlineMicros;

  /** The age at which a slot's rebuild is due, or {@code Long.MAX_VALUE / 2} without a schedule. */
  private final long dueAgeMicros;

  /** The exposure bound, less the time that a scan and a commit may take. */
  private final long killAgeMicros;

  private final Set<Command> unappliedCommands = new HashSet<>();

  /** The time in which a group's budget gains one reactive rebuild. */
  private final long groupTokenMicros;

  /**
   * Over a cell, suspects get as many rebuilds as the schedule makes. Each start costs its host
   * seconds of CPU, so an attacker who is detected in every group could otherwise overload it.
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
      Function<GroupState, GroupTally> getTally) {
    this.settings = settings;
    this.log = log;
    this.state = state;
    this.queue = queue;
    this.getTally = getTally;
    deadlineMicros = settings.getRebuildDeadline().toMillis() * 1000;
    long intervalMicros = settings.rebuildInterval().toMillis() * 1000;
    dueAgeMicros =
        intervalMicros == 0 ? Long.MAX_VALUE / 2 : Thresholds.SLOT_COUNT * intervalMicros;
    killAgeMicros =
        dueAgeMicros
            + deadlineMicros
            - Math.min(deadlineMicros / 8, settings.electionTimeout().toMillis() * 4000);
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
    for (int groupId : settings.groups()) {
      GroupState group = state.groups.get(groupId);
      if (group == null) {
        continue;
      }
      for (int slot = 0; slot < Thresholds.SLOT_COUNT; slot++) {
        checkLiveness(group, slot);
        checkAccusations(group, slot);
        if (admissions[slot].isTransferring(group, slot, nowMicros)) {
          admissions[slot].addJoiner(group.getStateBytes());
        }
      }
      getTally
          .apply(group)
          .findDivergence(group, nowNanos)
          .filter(group::acceptsDivergence)
          .map(evidence -> new Command.MarkDiverged(groupId, group.checkpoint.index(), evidence))
          .ifPresent(this::proposeCommand);
      if (state.rollout.canActivate(group)) {
        proposeCommand(new Command.Activate(group.id));
      }
      if (group.hasRunningQuorum(log::getLastBootId)) {
        addPlannedCandidates(group, candidates);
        addUnplannedCandidates(group, candidates);
      }
    }
    candidates.sort(Comparator.comparingLong(Candidate::getCreatedAtMicros)); // The earliest bound.
    Set<GroupState> changedGroups = new HashSet<>();
    for (Candidate candidate : candidates) {
      if (!changedGroups.contains(candidate.group) && isAdmitted(candidate)) {
        changedGroups.add(candidate.group);
        proposeRebuild(candidate);
      }
    }
  }

  /** Nobody can join without a coordinator, so an outage restarts the time. */
  private long getJoinMicros(Occupant joiner) {
    return Math.min(nowMicros - joiner.launchedAtMicros, log.getNanosSinceOutage(nowNanos) / 1000);
  }

  private void checkLiveness(GroupState group, int slotIndex) {
    SlotState slot = group.slots[slotIndex];
    if (log.isReachable(slotIndex) && !group.awaitsJoiner(slotIndex)) {
      return;
    }
    for (Occupant occupant : slot.listOccupants()) {
      // With a fixed timeout, an overloaded host would restart its joiners for ever.
      boolean progresses =
          (occupant.progress == Progress.ACTIVE
                  || nowMicros - occupant.stalledAtMicros < deadlineMicros / 2)
              && group.getMemberState(slotIndex, occupant) == Member.State.JOINING;
      int shift =
          progresses
              ? MAX_JOIN_BACKOFF_SHIFT
              : Math.min(occupant.joinTimeoutCount, MAX_JOIN_BACKOFF_SHIFT);
      if (occupant.bootId != 0 && !log.isReachable(slotIndex)) {
        proposeCommand(
            new Command.Stop(
                group.id, slotIndex, occupant.incarnation, StopCause.HOST_UNREACHABLE));
      } else if (occupant.bootId != 0
          && group.getMemberState(slotIndex, occupant) != Member.State.MEMBER
          && getJoinMicros(occupant) > deadlineMicros << shift) {
        StopCause cause =
            occupant.bootId == log.getLastBootId(slotIndex)
                ? StopCause.JOIN_TIMEOUT
                : StopCause.HOST_RESTARTED;
        proposeCommand(new Command.Stop(group.id, slotIndex, occupant.incarnation, cause));
      }
    }
    if (group.awaitsJoiner(slotIndex)
        && !slot.overdue
        && !group.isRestartSuppressed(slotIndex)
        && nowMicros - slot.deadlineStartMicros > deadlineMicros) {
      proposeCommand(new Command.MarkOverdue(group.id, slotIndex, slot.deadlineStartMicros));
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
      proposeCommand(
          new Command.MarkSuspect(group.id, slotIndex, slot.current.incarnation, reason.get()));
    }
  }

  /**
   * A turn goes to the oldest slot that is not being rebuilt. One that has missed its turn is due
   * by its age, so the slot of an unreachable host uses none.
   */
  private void addPlannedCandidates(GroupState group, List<Candidate> candidates) {
    long turnMicros = group.getNextTurnMicros(settings);
    int turnSlot =
        turnMicros == 0 || nowMicros < turnMicros
            ? -1
            : findOldestSlot(
                group,
                slot -> group.slots[slot].rebuildKind == RebuildKind.NONE && log.isReachable(slot));
    for (int slot = 0; slot < Thresholds.SLOT_COUNT; slot++) {
      long ageMicros = nowMicros - group.slots[slot].current.createdAtMicros;
      boolean isAtBound = ageMicros >= killAgeMicros && group.hasQuorumExcept(slot);
      if (slot == turnSlot
          || isAtBound
          || (ageMicros >= dueAgeMicros && group.slots[slot].rebuildKind == RebuildKind.NONE)) {
        long usedTurnMicros = slot == turnSlot ? nowMicros : 0;
        // A waiting order would replace a planned successor at the next scan.
        candidates.add(
            !isAtBound && mayStartOrder(group, slot)
                ? createOrderCandidate(group, slot, usedTurnMicros)
                : new Candidate(group, slot, RebuildKind.PLANNED, isAtBound, usedTurnMicros));
      }
    }
  }

  /**
   * Orders and suspects remove a member first, one at a time. Where that is unsafe, the member is
   * swapped like any other.
   */
  private void addUnplannedCandidates(GroupState group, List<Candidate> candidates) {
    for (int index = 0; index < Thresholds.SLOT_COUNT; index++) {
      SlotState slot = group.slots[index];
      if ((!slot.ordered && slot.suspicion.isEmpty())
          || hasOtherSlot(group, index, RebuildScheduler::delaysUnplannedRebuilds)) {
        continue;
      }
      boolean mayExclude =
          group.hasQuorumExcept(index) && !hasOtherSlot(group, index, SlotState::isVacated);
      if (mayStartOrder(group, index)) {
        candidates.add(createOrderCandidate(group, index, 0));
      } else if (!slot.suspicion.isEmpty()
          && (slot.successor == null ? isReactiveRebuildAllowed(group) : mayExclude)) {
        candidates.add(new Candidate(group, index, RebuildKind.REACTIVE, mayExclude, 0));
      }
    }
  }

  private boolean mayStartOrder(GroupState group, int slot) {
    return group.slots[slot].ordered
        && group.hasQuorumExcept(slot)
        && !hasOtherSlot(group, slot, RebuildScheduler::delaysUnplannedRebuilds);
  }

  private static Candidate createOrderCandidate(GroupState group, int slot, long turnMicros) {
    boolean isComplete = group.countMembersExcept(-1) == Thresholds.SLOT_COUNT;
    return new Candidate(group, slot, RebuildKind.ORDERED, isComplete, turnMicros);
  }

  private static boolean delaysUnplannedRebuilds(SlotState slot) {
    return !slot.overdue
        && (slot.isVacated()
            || (slot.successor != null && slot.rebuildKind != RebuildKind.PLANNED));
  }

  /** Returns whether a slot of another reachable host matches. */
  private boolean hasOtherSlot(GroupState group, int excludedSlot, Predicate<SlotState> filter) {
    return findOldestSlot(
            group,
            slot -> slot != excludedSlot && log.isReachable(slot) && filter.test(group.slots[slot]))
        >= 0;
  }

  private boolean isAdmitted(Candidate candidate) {
    int slot = candidate.slot;
    boolean isPlanned = candidate.kind == RebuildKind.PLANNED;
    // So close to the bound, waiting would only add the loss of a member to the transfer.
    if (nowMicros - candidate.getCreatedAtMicros() >= dueAgeMicros + deadlineMicros / 2
        || (candidate.kind == RebuildKind.REACTIVE && candidate.group.slots[slot].successor != null)
        || !log.isReachable(slot)) {
      return true;
    }
    return (isPlanned || nowNanos >= nextUnplannedNanos)
        && (admissions[slot].isTransferring(candidate.group, slot, nowMicros)
            || admissions[slot].requestRoom(candidate.group.getStateBytes()));
  }

  /**
   * A suspect follows the group's last rebuild after twice that one's duration. Back to back,
   * attackers would keep the group in a transfer, beside the erasure of the last directory.
   */
  private boolean isReactiveRebuildAllowed(GroupState group) {
    long lastDurationMicros = group.rebuildFinishedAtMicros - group.rebuildStartedAtMicros;
    return nowMicros - group.rebuildFinishedAtMicros
            >= Math.min(deadlineMicros, 2 * lastDurationMicros)
        && group.reactiveRefillMicros - nowMicros <= (GROUP_REACTIVE_BURST - 1) * groupTokenMicros
        && cellRefillMicros - nowMicros <= (CELL_REACTIVE_BURST - 1) * cellTokenMicros;
  }

  /** Returns the oldest slot that matches, or -1. Ties rotate, to spread the hosts. */
  private int findOldestSlot(GroupState group, IntPredicate filter) {
    int oldest = -1;
    for (int offset = 0; offset < Thresholds.SLOT_COUNT; offset++) {
      int index = Math.floorMod(group.id - 1 - offset, Thresholds.SLOT_COUNT);
      if (filter.test(index)
          && (oldest < 0
              || group.slots[index].current.createdAtMicros
                  < group.slots[oldest].current.createdAtMicros)) {
        oldest = index;
      }
    }
    return oldest;
  }

  private void proposeRebuild(Candidate candidate) {
    GroupState group = candidate.group;
    long groupRefillMicros = group.reactiveRefillMicros;
    if (candidate.kind == RebuildKind.REACTIVE && group.slots[candidate.slot].successor == null) {
      groupRefillMicros = Math.max(groupRefillMicros, nowMicros) + groupTokenMicros;
      cellRefillMicros = Math.max(cellRefillMicros, nowMicros) + cellTokenMicros;
    }
    if (candidate.kind != RebuildKind.PLANNED) {
      nextUnplannedNanos =
          nowNanos + Math.min(MAX_UNPLANNED_GAP_MICROS, cellTokenMicros / 4) * 1000;
    }
    admissions[candidate.slot].addJoiner(group.getStateBytes());
    proposeCommand(
        new Command.Rebuild(
            group.id,
            candidate.slot,
            group.view.number(),
            candidate.kind,
            candidate.removesFirst,
            candidate.turnMicros,
            groupRefillMicros,
            cellRefillMicros));
  }

  private void proposeCommand(Command command) {
    if (queue.addCommand(command)) {
      unappliedCommands.add(command);
    }
  }
}
