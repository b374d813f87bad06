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

  /** An instance is wiped after this many crashes, each within the window of the one before. */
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
    ReplicaInstance instance =
        slot.isRunning(command.incarnation()) ? slot.current : slot.getNewest();
    if (!instance.isRunning(command.incarnation())) {
      return;
    }
    Member.State state = shard.getMemberState(index, instance);
    if (command instanceof Command.Join join && state == Member.State.DOWN) {
      addJoiner(instance, join);
    } else if (command instanceof Command.Admit admit
        && state == Member.State.JOINING
        && admit.syncedIndex() >= instance.requiredIndex) {
      if (instance.wipePending) {
        moveRebuildToOtherEndpoint(instance);
      } else if (instance.equals(slot.current)) {
        admitJoiner();
      } else {
        replaceInstance(instance, StopCause.SWAPPED);
      }
    } else if (command instanceof Command.Stop stop) {
      stopIncarnation(instance, stop.cause());
    } else if (command instanceof Command.SetMissingIndex report) {
      instance.missingIndex = report.missingIndex();
    } else if (command instanceof Command.SetProgress report) {
      if (instance.progress == Progress.ACTIVE) {
        instance.stalledAtMicros = cell.nowMicros;
      }
      instance.progress = report.progress();
      slot.stateBytes = state == Member.State.MEMBER ? report.stateBytes() : slot.stateBytes;
    }
  }

  void launchIncarnation(Command.Launch launch) {
    ReplicaInstance instance = slot.findOnEndpoint(launch.endpoint());
    if (instance == null
        || slot.lastIncarnation != launch.lastIncarnation()
        || cell.rollout.pinCount == 0) {
      return;
    }
    if (instance.bootId != 0) {
      stopIncarnation(instance, StopCause.HOST_RESTARTED);
    }
    boolean hostReturned =
        instance.lastBootId != launch.bootId() || instance.stopCause == StopCause.HOST_UNREACHABLE;
    if (hostReturned) {
      instance.missingIndex = 0;
      new DataRecovery(cell, shard).cancelFallback();
    }
    if (slot.mayLaunch(launch.endpoint(), launch.bootId())) {
      instance.image = cell.rollout.selectImage(shard, index, instance, hostReturned);
      if (!instance.image.equals(cell.rollout.pinnedImage) && !shard.canRun(instance.image)) {
        discardFirstApplication();
      }
      instance.incarnation = ++slot.lastIncarnation;
      instance.lastBootId = launch.bootId();
      instance.bootId = launch.bootId();
      instance.launchedAtMicros = cell.nowMicros;
      instance.createdAtMicros = instance.wipePending ? cell.nowMicros : instance.createdAtMicros;
    }
  }

  /** Every incarnation ends here, and the crashes that the replaced version caused are void. */
  void stopForReplay() {
    slot.suspicion = slot.suspicion.equals(CRASH_LOOP) ? "" : slot.suspicion;
    slot.crashLoopExpiryMicros = 0;
    for (ReplicaInstance instance : slot.listInstances()) {
      stopIncarnation(instance, StopCause.REPLAY);
      instance.crashCount = 0;
    }
  }

  void stopForRecovery(Predicate<ReplicaInstance> filter) {
    for (ReplicaInstance instance : slot.listInstances()) {
      if (filter.test(instance)) {
        instance.missingIndex = 0;
        if (instance.bootId != 0) {
          stopIncarnation(instance, StopCause.DATA_RECOVERY);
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
        replaceInstance(slot.successor, cause);
      }
      return;
    }
    if (slot.successor != null) {
      stopIncarnation(slot.successor, cause);
    }
    // The directory of the last member is kept, so one that no member has used is wiped instead.
    boolean isAwaitingReplacement = slot.isAwaitingReplacement();
    ReplicaInstance successor =
        new ReplicaInstance(
            isAwaitingReplacement ? slot.current.endpoint : 1 - slot.current.endpoint,
            cell.nowMicros);
    successor.wipePending = true;
    slot.successor = successor;
    slot.rebuildKind = kind;
    slot.rebuildCount++;
    slot.rolloutFailure = kind == RebuildKind.REACTIVE ? slot.rolloutFailure : "";
    slot.isRebuildRequested &= kind != RebuildKind.ORDERED;
    slot.deadlineStartMicros = slot.overdue ? slot.deadlineStartMicros : cell.nowMicros;
    slot.lastKnownGoodImage =
        shard.view.isMember(index) ? slot.current.image : slot.lastKnownGoodImage;
    String reason = kind == RebuildKind.REACTIVE ? slot.suspicion : "NONE";
    if (removesFirst
        || isAwaitingReplacement
        || (!shard.view.isMember(index) && shard.hasQuorumExcept(index))) {
      replaceInstance(successor, cause);
    }
    recordAudit(AuditEvent.Type.REBUILD_STARTED, slot.lastIncarnation, reason);
  }

  private void addJoiner(ReplicaInstance instance, Command.Join join) {
    if (shard.applications.isEmpty()) {
      selectFirstApplication(instance);
    }
    if (instance.isRunning(join.incarnation())) {
      instance.wipePending &= join.isWipeDeferred();
      instance.joinIndex = shard.getNextIndex();
      instance.requiredIndex = instance.joinIndex;
      instance.joinCheckpoint = shard.getJoinCheckpoint();
      commitView(instance, Member.State.JOINING, join.key(), join.settings(), "");
    }
  }

  /** The shard falls back before its first member, so the next joiner selects the version again. */
  private void discardFirstApplication() {
    shard.applications.clear();
    for (int otherIndex = 0; otherIndex < shard.slots.length; otherIndex++) {
      ReplicaInstance other = shard.slots[otherIndex].current;
      if (shard.getMemberState(otherIndex, other) == Member.State.JOINING) {
        new SlotLifecycle(cell, shard, otherIndex).stopIncarnation(other, StopCause.REBUILD);
      }
    }
  }

  /**
   * Takes the first joiner's version, so that no replay needs one that never started. After a pin
   * during the cell's first start, the incarnations that do not fit it start again.
   */
  private void selectFirstApplication(ReplicaInstance joiner) {
    Digest version = joiner.image.manifest().getTargetApplication();
    if (!cell.rollout.pinnedImage.hasApplication(version)) {
      stopIncarnation(joiner, StopCause.REBUILD);
      return;
    }
    shard.applications.put(0L, version);
    for (int otherIndex = 0; otherIndex < shard.slots.length; otherIndex++) {
      ReplicaInstance other = shard.slots[otherIndex].current;
      if (other.bootId != 0 && !shard.canRun(other.image)) {
        new SlotLifecycle(cell, shard, otherIndex).stopIncarnation(other, StopCause.REBUILD);
      }
    }
  }

  /**
   * The directory whose wipe was deferred now holds all committed data, so the other one is
   * obsolete, as after an admission. The rebuild wipes that one, and reads this one.
   */
  private void moveRebuildToOtherEndpoint(ReplicaInstance joiner) {
    ReplicaInstance successor = new ReplicaInstance(1 - joiner.endpoint, cell.nowMicros);
    successor.wipePending = true;
    replaceInstance(successor, StopCause.DATA_RECOVERY);
  }

  private void admitJoiner() {
    commitView(slot.current, Member.State.MEMBER, shard.view.slots().get(index).key(), 0, "");
    slot.current.joinTimeoutCount = 0;
    slot.overdue &= slot.successor != null;
    if (shard.hasQuorumExcept(-1)) {
      shard.olderCheckpoints.fallback = null; // The members have synced the last checkpoint.
    }
    if (slot.isAwaitingReplacement()) {
      recordAudit(AuditEvent.Type.REBUILD_FINISHED, slot.current.incarnation, "NONE");
      slot.rebuildKind = RebuildKind.NONE;
      shard.rebuildStartedAtMicros = slot.deadlineStartMicros;
      shard.rebuildFinishedAtMicros = cell.nowMicros;
    }
  }

  /** A predecessor is restarted only if the shard lacks a quorum without it. */
  private void stopIncarnation(ReplicaInstance instance, StopCause cause) {
    ReplicaInstance successor = instance.equals(slot.current) ? slot.successor : null;
    if (successor != null && shard.hasQuorumExcept(index)) {
      replaceInstance(successor, cause);
      return;
    }
    if (successor != null && successor.bootId != 0) {
      stopIncarnation(successor, StopCause.REBUILD); // See SlotState.mayLaunch.
    }
    recordEnd(instance, cause);
    commitRemoval(instance, cause);
  }

  /** Ends the current instance for good. Its successor votes once it has synced through here. */
  private void replaceInstance(ReplicaInstance successor, StopCause cause) {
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

  private void recordEnd(ReplicaInstance instance, StopCause cause) {
    long nowMicros = cell.nowMicros;
    instance.bootId = 0;
    instance.stopCause = cause;
    instance.missingIndex = cause == StopCause.JOIN_TIMEOUT ? instance.missingIndex : 0;
    instance.wasBlockedAtTimeout =
        cause == StopCause.JOIN_TIMEOUT
            && shard.getMemberState(index, instance) == Member.State.JOINING
            && instance.progress == Progress.BLOCKED;
    instance.progress = Progress.ACTIVE;
    if (shard.getMemberState(index, instance) == Member.State.MEMBER) {
      slot.stateBytes = shard.getStateBytes(); // A false size must not outlast its sender.
      slot.deadlineStartMicros = slot.successor == null ? nowMicros : slot.deadlineStartMicros;
      if ((cause != StopCause.CRASHED && cause != StopCause.MALFORMED_CALL)
          || !shard.canRun(slot.lastKnownGoodImage)
          || nowMicros - instance.launchedAtMicros >= CRASH_WINDOW_MICROS) {
        slot.lastKnownGoodImage = instance.image;
      }
    } else if (cause == StopCause.CRASHED
        || cause == StopCause.IMAGE_REFUSED
        || cause == StopCause.JOIN_TIMEOUT) {
      cell.rollout.recordFailure(shard, index, instance);
    }
    instance.joinTimeoutCount += cause == StopCause.JOIN_TIMEOUT ? 1 : 0;
    if (cause == StopCause.CRASHED) {
      instance.crashCount =
          nowMicros - instance.crashedAtMicros < CRASH_WINDOW_MICROS ? instance.crashCount + 1 : 1;
      instance.crashedAtMicros = nowMicros;
      if (instance.crashCount >= CRASH_LOOP_COUNT) {
        slot.crashLoopExpiryMicros = nowMicros + CRASH_LOOP_REPORT_MICROS;
        recordFault(instance, CRASH_LOOP);
      }
    } else if (cause == StopCause.MALFORMED_CALL) {
      recordFault(instance, cause.name());
    } else if (cause == StopCause.DISK_FULL
        && slot.rebuildKind != RebuildKind.NONE
        && instance.equals(slot.getNewest())) {
      instance.wipePending = true; // It has never voted, and its next launch needs admission.
    }
  }

  private void recordFault(ReplicaInstance instance, String reason) {
    cell.rollout.recordFailure(shard, index, instance);
    if (instance.equals(slot.current)) {
      slot.suspicion = reason;
      slot.suspectIncarnation = instance.incarnation;
    } else { // It is no evidence against the predecessor, and no vote depends on its directory.
      instance.wipePending = true;
      instance.crashCount = 0;
    }
  }

  private void commitRemoval(ReplicaInstance instance, StopCause cause) {
    if (shard.getMemberState(index, instance) != Member.State.DOWN) {
      commitView(instance, Member.State.DOWN, VerificationKey.NONE, 0, ":" + cause);
    }
  }

  private void commitView(
      ReplicaInstance instance,
      Member.State state,
      VerificationKey key,
      long joinerSettings,
      String reasonSuffix) {
    Member member = new Member(state, instance.incarnation, key, instance.endpoint);
    boolean isCurrent = instance.equals(slot.current);
    cell.commitView(
        shard,
        isCurrent
            ? shard.view.replaceSlot(index, member)
            : shard.view.replaceSuccessor(index, state == Member.State.DOWN ? Member.NONE : member),
        joinerSettings);
    recordAudit(
        isCurrent ? AuditEvent.Type.VIEW : AuditEvent.Type.SUCCESSOR,
        instance.incarnation,
        state + reasonSuffix);
  }

  private void recordAudit(AuditEvent.Type type, long incarnation, String reason) {
    cell.recordAudit(type, shard, index, incarnation, slot.rebuildKind, reason);
  }
}
