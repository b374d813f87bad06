package io.gridcast.wormhole.core;

import io.gridcast.base.Digest;
import io.gridcast.wormhole.admin.AuditEvent;
import io.gridcast.wormhole.admin.Progress;
import io.gridcast.wormhole.admin.RebuildKind;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.core.Command.StopCause;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/** The state machine's transitions for one slot: starts, stops, admissions and rebuilds. */
final class SlotLifecycle {
  static final String CRASH_LOOP = "CRASH_LOOP";

  /** An occupant is wiped after this many crashes, each within the window of the one before. */
  private static final int CRASH_LOOP_COUNT = 3;

  private static final long CRASH_WINDOW_MICROS = TimeUnit.MINUTES.toMicros(1);

  /**
   * The exclusion ends a crash loop at once, so its report must last for monitoring to sample it.
   */
  private static final long CRASH_LOOP_REPORT_MICROS = TimeUnit.MINUTES.toMicros(5);

  private final CellState cell;
  private final ShardState shard;
  private final int index;
  private final SlotState slot;

  SlotLifecycle(CellState cell, ShardState shard, int index) {
    this.cell = cell;
    this.shard = shard;
    this.index = index;
    slot = shard.slots[index];
  }

  void applyToIncarnation(Command.IncarnationCommand command) {
    Occupant occupant = slot.isRunning(command.incarnation()) ? slot.current : slot.getNewest();
    if (!occupant.isRunning(command.incarnation())) {
      return;
    }
    Member.State state = shard.getMemberState(index, occupant);
    if (command instanceof Command.Join join && state == Member.State.DOWN) {
      addJoiner(occupant, join);
    } else if (command instanceof Command.Admit admit
        && state == Member.State.JOINING
        && admit.syncedIndex() >= occupant.requiredIndex) {
      if (occupant.wipePending) {
        moveRebuildToOtherEndpoint(occupant);
      } else if (occupant.equals(slot.current)) {
        admitJoiner();
      } else {
        replaceOccupant(occupant, StopCause.SWAPPED);
      }
    } else if (command instanceof Command.Stop stop) {
      stopIncarnation(occupant, stop.cause());
    } else if (command instanceof Command.SetMissingIndex report) {
      occupant.missingIndex = report.missingIndex();
    } else if (command instanceof Command.SetProgress report) {
      if (occupant.progress == Progress.ACTIVE) {
        occupant.stalledAtMicros = cell.nowMicros;
      }
      occupant.progress = report.progress();
      slot.stateBytes = state == Member.State.MEMBER ? report.stateBytes() : slot.stateBytes;
    }
  }

  void launchIncarnation(Command.Launch launch) {
    Occupant occupant = slot.findOnEndpoint(launch.endpoint());
    if (occupant == null
        || slot.lastIncarnation != launch.lastIncarnation()
        || cell.rollout.pinCount == 0) {
      return;
    }
    if (occupant.bootId != 0) {
      stopIncarnation(occupant, StopCause.HOST_RESTARTED);
    }
    boolean hostReturned =
        occupant.lastBootId != launch.bootId() || occupant.stopCause == StopCause.HOST_UNREACHABLE;
    if (hostReturned) {
      occupant.missingIndex = 0;
      new DataRecovery(cell, shard).cancelFallback();
    }
    if (slot.mayLaunch(launch.endpoint(), launch.bootId())) {
      occupant.image = cell.rollout.selectImage(shard, index, occupant, hostReturned);
      if (!occupant.image.equals(cell.rollout.pinnedImage) && !shard.canRun(occupant.image)) {
        discardFirstApplication();
      }
      occupant.incarnation = ++slot.lastIncarnation;
      occupant.lastBootId = launch.bootId();
      occupant.bootId = launch.bootId();
      occupant.launchedAtMicros = cell.nowMicros;
      occupant.createdAtMicros = occupant.wipePending ? cell.nowMicros : occupant.createdAtMicros;
    }
  }

  /** Every incarnation ends here, and the crashes that the replaced version caused are void. */
  void stopForReplay() {
    slot.suspicion = slot.suspicion.equals(CRASH_LOOP) ? "" : slot.suspicion;
    slot.crashLoopExpiryMicros = 0;
    for (Occupant occupant : slot.listOccupants()) {
      stopIncarnation(occupant, StopCause.REPLAY);
      occupant.crashCount = 0;
    }
  }

  void stopForRecovery(Predicate<Occupant> filter) {
    for (Occupant occupant : slot.listOccupants()) {
      if (filter.test(occupant)) {
        occupant.missingIndex = 0;
        if (occupant.bootId != 0) {
          stopIncarnation(occupant, StopCause.DATA_RECOVERY);
        }
      }
    }
  }

  void markOverdue(long deadlineStartMicros) {
    if (!slot.overdue
        && shard.awaitsJoiner(index)
        && slot.deadlineStartMicros == deadlineStartMicros) {
      slot.overdue = true;
      recordAudit(AuditEvent.Type.OVERDUE, slot.lastIncarnation, "DEADLINE");
    }
  }

  void startRebuild(RebuildKind kind, boolean removesFirst) {
    StopCause cause =
        removesFirst && kind == RebuildKind.PLANNED ? StopCause.EXPOSURE_BOUND : StopCause.REBUILD;
    if (slot.successor != null && kind != RebuildKind.ORDERED) {
      if (removesFirst) {
        replaceOccupant(slot.successor, cause);
      }
      return;
    }
    if (slot.successor != null) {
      stopIncarnation(slot.successor, cause);
    }
    // The directory of the last member is kept, so one that no member has used is wiped instead.
    boolean isVacated = slot.isVacated();
    Occupant successor =
        new Occupant(isVacated ? slot.current.endpoint : 1 - slot.current.endpoint, cell.nowMicros);
    successor.wipePending = true;
    slot.successor = successor;
    slot.rebuildKind = kind;
    slot.rebuildCount++;
    slot.rolloutFailure = kind == RebuildKind.REACTIVE ? slot.rolloutFailure : "";
    slot.ordered &= kind != RebuildKind.ORDERED;
    slot.deadlineStartMicros = slot.overdue ? slot.deadlineStartMicros : cell.nowMicros;
    slot.provenImage = shard.view.isMember(index) ? slot.current.image : slot.provenImage;
    String reason = kind == RebuildKind.REACTIVE ? slot.suspicion : "NONE";
    if (removesFirst
        || isVacated
        || (!shard.view.isMember(index) && shard.hasQuorumExcept(index))) {
      replaceOccupant(successor, cause);
    }
    recordAudit(AuditEvent.Type.REBUILD_STARTED, slot.lastIncarnation, reason);
  }

  private void addJoiner(Occupant occupant, Command.Join join) {
    if (shard.applications.isEmpty()) {
      selectFirstApplication(occupant);
    }
    if (occupant.isRunning(join.incarnation())) {
      occupant.wipePending &= join.isWipeDeferred();
      occupant.joinIndex = shard.getNextIndex();
      occupant.requiredIndex = occupant.joinIndex;
      occupant.joinCheckpoint = shard.getJoinCheckpoint();
      commitView(occupant, Member.State.JOINING, join.key(), join.settings(), "");
    }
  }

  /** The shard falls back before its first member, so the next joiner selects the version again. */
  private void discardFirstApplication() {
    shard.applications.clear();
    for (int otherIndex = 0; otherIndex < shard.slots.length; otherIndex++) {
      Occupant other = shard.slots[otherIndex].current;
      if (shard.getMemberState(otherIndex, other) == Member.State.JOINING) {
        new SlotLifecycle(cell, shard, otherIndex).stopIncarnation(other, StopCause.REBUILD);
      }
    }
  }

  /**
   * Takes the first joiner's version, so that no replay needs one that never started. After a pin
   * during the cell's first start, the incarnations that do not fit it start again.
   */
  private void selectFirstApplication(Occupant joiner) {
    Digest version = joiner.image.manifest().getTargetApplication();
    if (!cell.rollout.pinnedImage.hasApplication(version)) {
      stopIncarnation(joiner, StopCause.REBUILD);
      return;
    }
    shard.applications.put(0L, version);
    for (int otherIndex = 0; otherIndex < shard.slots.length; otherIndex++) {
      Occupant other = shard.slots[otherIndex].current;
      if (other.bootId != 0 && !shard.canRun(other.image)) {
        new SlotLifecycle(cell, shard, otherIndex).stopIncarnation(other, StopCause.REBUILD);
      }
    }
  }

  /**
   * The directory whose wipe was deferred now holds all committed data, so the other one is
   * obsolete, as after an admission. The rebuild wipes that one, and reads this one.
   */
  private void moveRebuildToOtherEndpoint(Occupant joiner) {
    Occupant successor = new Occupant(1 - joiner.endpoint, cell.nowMicros);
    successor.wipePending = true;
    replaceOccupant(successor, StopCause.DATA_RECOVERY);
  }

  private void admitJoiner() {
    commitView(slot.current, Member.State.MEMBER, shard.view.slots().get(index).key(), 0, "");
    slot.current.joinTimeoutCount = 0;
    slot.overdue &= slot.successor != null;
    if (shard.hasQuorumExcept(-1)) {
      shard.olderCheckpoints.fallback = null; // The members have synced the last checkpoint.
    }
    if (slot.isVacated()) {
      recordAudit(AuditEvent.Type.REBUILD_FINISHED, slot.current.incarnation, "NONE");
      slot.rebuildKind = RebuildKind.NONE;
      shard.rebuildStartedAtMicros = slot.deadlineStartMicros;
      shard.rebuildFinishedAtMicros = cell.nowMicros;
    }
  }

  /** A predecessor is restarted only if the shard lacks a quorum without it. */
  private void stopIncarnation(Occupant occupant, StopCause cause) {
    Occupant successor = occupant.equals(slot.current) ? slot.successor : null;
    if (successor != null && shard.hasQuorumExcept(index)) {
      replaceOccupant(successor, cause);
      return;
    }
    if (successor != null && successor.bootId != 0) {
      stopIncarnation(successor, StopCause.REBUILD); // See SlotState.mayLaunch.
    }
    recordEnd(occupant, cause);
    commitRemoval(occupant, cause);
  }

  /** Ends the current occupant for good. Its successor votes once it has synced through here. */
  private void replaceOccupant(Occupant successor, StopCause cause) {
    boolean isInView = shard.view.hasSuccessor(index);
    recordEnd(slot.current, cause);
    if (!isInView) {
      commitRemoval(slot.current, cause);
    }
    slot.current = successor;
    slot.successor = null;
    if (isInView) {
      successor.requiredIndex = shard.getNextIndex();
      commitView(
          successor,
          Member.State.JOINING,
          shard.view.successors().get(index).key(),
          0,
          ":" + cause);
    }
    if (!slot.suspicion.isEmpty()) {
      // It names the accused incarnation, which may have been restarted since.
      cell.recordAudit(
          AuditEvent.Type.EXCLUDED,
          shard,
          index,
          slot.suspectIncarnation,
          RebuildKind.REACTIVE,
          slot.suspicion);
      slot.suspicion = "";
    }
  }

  private void recordEnd(Occupant occupant, StopCause cause) {
    long nowMicros = cell.nowMicros;
    occupant.bootId = 0;
    occupant.stopCause = cause;
    occupant.missingIndex = cause == StopCause.JOIN_TIMEOUT ? occupant.missingIndex : 0;
    occupant.wasBlockedAtTimeout =
        cause == StopCause.JOIN_TIMEOUT
            && shard.getMemberState(index, occupant) == Member.State.JOINING
            && occupant.progress == Progress.BLOCKED;
    occupant.progress = Progress.ACTIVE;
    if (shard.getMemberState(index, occupant) == Member.State.MEMBER) {
      slot.stateBytes = shard.getStateBytes(); // A false size must not outlast its sender.
      slot.deadlineStartMicros = slot.successor == null ? nowMicros : slot.deadlineStartMicros;
      if ((cause != StopCause.CRASHED && cause != StopCause.MALFORMED_CALL)
          || !shard.canRun(slot.provenImage)
          || nowMicros - occupant.launchedAtMicros >= CRASH_WINDOW_MICROS) {
        slot.provenImage = occupant.image;
      }
    } else if (cause == StopCause.CRASHED
        || cause == StopCause.IMAGE_REFUSED
        || cause == StopCause.JOIN_TIMEOUT) {
      cell.rollout.recordFailure(shard, index, occupant);
    }
    occupant.joinTimeoutCount += cause == StopCause.JOIN_TIMEOUT ? 1 : 0;
    if (cause == StopCause.CRASHED) {
      occupant.crashCount =
          nowMicros - occupant.crashedAtMicros < CRASH_WINDOW_MICROS ? occupant.crashCount + 1 : 1;
      occupant.crashedAtMicros = nowMicros;
      if (occupant.crashCount >= CRASH_LOOP_COUNT) {
        slot.crashLoopExpiryMicros = nowMicros + CRASH_LOOP_REPORT_MICROS;
        recordFault(occupant, CRASH_LOOP);
      }
    } else if (cause == StopCause.MALFORMED_CALL) {
      recordFault(occupant, cause.name());
    } else if (cause == StopCause.DISK_FULL
        && slot.rebuildKind != RebuildKind.NONE
        && occupant.equals(slot.getNewest())) {
      occupant.wipePending = true; // It has never voted, and its next launch needs admission.
    }
  }

  private void recordFault(Occupant occupant, String reason) {
    cell.rollout.recordFailure(shard, index, occupant);
    if (occupant.equals(slot.current)) {
      slot.suspicion = reason;
      slot.suspectIncarnation = occupant.incarnation;
    } else { // It is no evidence against the predecessor, and no vote depends on its directory.
      occupant.wipePending = true;
      occupant.crashCount = 0;
    }
  }

  private void commitRemoval(Occupant occupant, StopCause cause) {
    if (shard.getMemberState(index, occupant) != Member.State.DOWN) {
      commitView(occupant, Member.State.DOWN, VerificationKey.NONE, 0, ":" + cause);
    }
  }

  private void commitView(
      Occupant occupant,
      Member.State state,
      VerificationKey key,
      long joinerSettings,
      String reasonSuffix) {
    Member member = new Member(state, occupant.incarnation, key, occupant.endpoint);
    boolean isCurrent = occupant.equals(slot.current);
    cell.commitView(
        shard,
        isCurrent
            ? shard.view.replaceSlot(index, member)
            : shard.view.replaceSuccessor(index, state == Member.State.DOWN ? Member.NONE : member),
        joinerSettings);
    recordAudit(
        isCurrent ? AuditEvent.Type.VIEW : AuditEvent.Type.SUCCESSOR,
        occupant.incarnation,
        state + reasonSuffix);
  }

  private void recordAudit(AuditEvent.Type type, long incarnation, String reason) {
    cell.recordAudit(type, shard, index, incarnation, slot.rebuildKind, reason);
  }
}
