package io.gridcast.wormhole.core;

import io.gridcast.wormhole.admin.AuditEvent;
import io.gridcast.wormhole.admin.Progress;
import io.gridcast.wormhole.admin.RebuildKind;
import io.gridcast.wormhole.api.Decoder;
import io.gridcast.wormhole.api.Digest;
import io.gridcast.wormhole.api.Encoder;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.VerificationKey;
import io.gridcast.wormhole.api.WormholeCall;
import io.gridcast.wormhole.core.Command.Admit;
import io.gridcast.wormhole.core.Command.Announce;
import io.gridcast.wormhole.core.Command.Batch;
import io.gridcast.wormhole.core.Command.CommitCheckpoint;
import io.gridcast.wormhole.core.Command.GroupCommand;
import io.gridcast.wormhole.core.Command.Join;
import io.gridcast.wormhole.core.Command.Launch;
import io.gridcast.wormhole.core.Command.MarkOverdue;
import io.gridcast.wormhole.core.Command.MarkSuspect;
import io.gridcast.wormhole.core.Command.OrderRebuild;
import io.gridcast.wormhole.core.Command.Skip;
import io.gridcast.wormhole.core.Command.Stop;
import io.gridcast.wormhole.core.Command.StopCause;
import io.gridcast.wormhole.core.Command.Wipe;
import io.gridcast.wormhole.core.GroupState.Rebuild;
import io.gridcast.wormhole.log.LogRecord;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The replicated state machine. It depends on committed records alone, never on settings. */
final class CellState {
  static final String CRASH_LOOP = "CRASH_LOOP";

  /** A slot is a suspect after this many crashes, each within the window of the one before. */
  private static final int CRASH_LOOP_COUNT = 3;

  private static final long CRASH_WINDOW_MICROS = TimeUnit.MINUTES.toMicros(1);

  final Map<Integer, GroupState> groups = new TreeMap<>();
  Rollout rollout = new Rollout();

  /** Each host's measured transfer rate in bytes per second, or 0. */
  final long[] transferRates = new long[Thresholds.SLOT_COUNT];

  /** When the cell's budget for reactive rebuilds is full again. */
  long reactiveRefillMicros;

  /** The time of the record that is being applied, or of the last one. */
  long nowMicros;

  /** When the cell last started after an outage of unknown length. */
  long epochMicros;

  private final Consumer<AuditEvent> auditLog;
  private long cellIndex;
  private long previousMicros;

  CellState(Consumer<AuditEvent> auditLog) {
    this.auditLog = auditLog;
  }

  /** Returns the group, which is in its initial state if no command has named it yet. */
  GroupState getGroup(int id) {
    GroupState group = groups.get(id);
    return group != null ? group : new GroupState(id, nowMicros);
  }

  void beginRecord(LogRecord record) {
    cellIndex = record.index();
    previousMicros = nowMicros;
    nowMicros = record.timestampMicros();
  }

  void applyCommand(Command command) {
    if (command instanceof GroupCommand groupCommand) {
      applyToGroup(
          groups.computeIfAbsent(groupCommand.group(), id -> new GroupState(id, nowMicros)),
          groupCommand);
    } else if (command instanceof Command.BeginEpoch epoch && epoch.epochMicros() > epochMicros) {
      epochMicros = epoch.epochMicros();
      groups.values().forEach(group -> group.postponeSchedule(nowMicros - previousMicros));
    } else if (command instanceof Command.SetTransferRate rate) {
      transferRates[rate.host()] = rate.bytesPerSecond();
    } else {
      rollout.applyCommand(command, groups.values());
    }
  }

  int estimateSnapshotBytes() {
    return groups.values().stream().mapToInt(group -> group.history.getEncodedSize() + 4096).sum();
  }

  void writeSnapshot(Encoder encoder) {
    Arrays.stream(transferRates).forEach(encoder::putLong);
    encoder
        .putLong(nowMicros)
        .putLong(epochMicros)
        .put(rollout)
        .putLong(reactiveRefillMicros)
        .putList(List.copyOf(groups.values()));
  }

  void restoreSnapshot(Decoder decoder) {
    Arrays.setAll(transferRates, host -> decoder.getLong());
    nowMicros = decoder.getLong();
    epochMicros = decoder.getLong();
    rollout = Rollout.readFrom(decoder);
    reactiveRefillMicros = decoder.getLong();
    groups.clear();
    decoder
        .getList(Integer.MAX_VALUE, GroupState::readFrom)
        .forEach(group -> groups.put(group.id, group));
  }

  private void applyToGroup(GroupState group, GroupCommand command) {
    if (command instanceof Batch batch) {
      commitBatch(group, batch.vote());
    } else if (command instanceof CommitCheckpoint commit) {
      commitCheckpoint(group, commit);
    } else if (command instanceof Launch launch) {
      launchIncarnation(group, launch);
    } else if (command instanceof Join join) {
      addJoiner(group, join);
    } else if (command instanceof Admit admit) {
      admitJoiner(group, admit);
    } else if (command instanceof Stop stop
        && group.slots[stop.slot()].isRunning(stop.incarnation())) {
      stopIncarnation(group, stop.slot(), stop.cause());
    } else if (command instanceof MarkSuspect mark
        && group.slots[mark.slot()].isRunning(mark.incarnation())) {
      group.slots[mark.slot()].suspicion = mark.reason().name();
      group.slots[mark.slot()].suspectIncarnation = mark.incarnation();
    } else if (command instanceof MarkOverdue mark) {
      markOverdue(group, mark);
    } else if (command instanceof OrderRebuild order
        && group.slots[order.slot()].orderCount == order.orderCount()) {
      group.slots[order.slot()].orderCount++;
      group.slots[order.slot()].ordered = true;
    } else if (command instanceof Announce announce && group.rebuild == null) {
      announceRebuild(group, announce);
    } else if (command instanceof Wipe wipe && wipe.viewNumber() == group.view.number()) {
      findAnnouncement(group, wipe.announceIndex())
          .ifPresent(rebuild -> wipeSlot(group, rebuild, wipe));
    } else if (command instanceof Command.Activate && rollout.canActivate(group)) {
      activateApplication(group);
    } else if (command instanceof Command.SetProgress report
        && group.slots[report.slot()].isRunning(report.incarnation())) {
      group.slots[report.slot()].progress = report.progress();
    } else if (command instanceof Command.MarkDiverged mark) {
      markDiverged(group, mark);
    } else if (command instanceof Command.Replay replay && rollout.canReplay(group, replay)) {
      replayGroup(group, replay.version());
    } else if (command instanceof Skip skip) {
      findAnnouncement(group, skip.announceIndex())
          .ifPresent(rebuild -> skipRebuild(group, rebuild));
    }
  }

  /** A view that was appended first voids the batch, because its view number no longer matches. */
  private void commitBatch(GroupState group, WormholeCall.Vote vote) {
    if (group.isOpen(vote)
        && (vote.isDirect() || vote.number() == group.nextNumbers[vote.lane()])) {
      if (!vote.isDirect()) {
        group.nextNumbers[vote.lane()]++;
      }
      group.lastBatchMicros = nowMicros;
      group.history.appendEntry(
          new LogEntry.BatchCommitted(
              group.getNextIndex(), nowMicros, vote.lane(), vote.number(), vote.digest()));
    }
  }

  private void commitCheckpoint(GroupState group, CommitCheckpoint commit) {
    if (commit.viewNumber() == group.view.number()
        && commit.checkpoint().index() > group.checkpoint.index()) {
      group.history.discardThrough(group.checkpoint.index());
      group.applications.headMap(group.applications.floorKey(group.checkpoint.index())).clear();
      group.checkpoint = commit.checkpoint();
      group.divergence = "";
      group.history.appendEntry(
          new LogEntry.CheckpointCommitted(group.getNextIndex(), nowMicros, group.checkpoint));
    }
  }

  private void markDiverged(GroupState group, Command.MarkDiverged mark) {
    if (mark.checkpointIndex() == group.checkpoint.index() && group.divergence.isEmpty()) {
      group.divergence = mark.evidence();
      auditLog.accept(
          new AuditEvent(
              cellIndex,
              nowMicros,
              AuditEvent.Type.DIVERGED,
              group.id,
              -1,
              0,
              group.view.number(),
              RebuildKind.NONE,
              mark.evidence()));
    }
  }

  /** Every incarnation ends here, so no state or vote of the replaced versions survives. */
  private void replayGroup(GroupState group, Digest version) {
    group.applications.tailMap(group.checkpoint.index()).clear();
    group.applications.put(group.checkpoint.index(), version);
    group.divergence = "";
    for (int index = 0; index < group.slots.length; index++) {
      stopIncarnation(group, index, StopCause.REPLAY);
      SlotState slot = group.slots[index];
      slot.crashCount = 0;
      slot.suspicion = slot.suspicion.equals(CRASH_LOOP) ? "" : slot.suspicion;
    }
  }

  private void activateApplication(GroupState group) {
    Digest version = rollout.pinnedImage.manifest().getTargetApplication();
    group.applications.put(group.getNextIndex(), version);
    group.history.appendEntry(
        new LogEntry.ApplicationActivated(group.getNextIndex(), nowMicros, version));
  }

  private void launchIncarnation(GroupState group, Launch launch) {
    SlotState slot = group.slots[launch.slot()];
    if (slot.incarnation == launch.incarnation() && rollout.pinCount > 0) {
      if (slot.bootId != 0) {
        stopIncarnation(group, launch.slot(), StopCause.HOST_RESTARTED);
      }
      boolean hostReturned =
          slot.lastBootId != launch.bootId() || slot.stopCause == StopCause.HOST_UNREACHABLE;
      slot.image = rollout.selectImage(group, launch.slot(), hostReturned);
      slot.incarnation++;
      slot.lastBootId = launch.bootId();
      slot.bootId = launch.bootId();
      slot.launchedAtMicros = nowMicros;
    }
  }

  private void addJoiner(GroupState group, Join join) {
    SlotState slot = group.slots[join.slot()];
    if (group.applications.isEmpty() && slot.isRunning(join.incarnation())) {
      selectFirstApplication(group, join.slot());
    }
    if (slot.isRunning(join.incarnation())
        && group.view.slots().get(join.slot()).state() == Member.State.DOWN) {

      slot.wipePending = false;
      slot.joinIndex = group.getNextIndex();
      slot.joinCheckpoint = group.checkpoint;
      commitView(group, join.slot(), Member.State.JOINING, join.key(), join.settings(), "");
    }
  }

  /**
   * Takes the first joiner's version, so that no replay needs one that never started. After a pin
   * during the cell's first start, the incarnations that do not fit it start again.
   */
  private void selectFirstApplication(GroupState group, int joinerSlot) {
    Digest version = group.slots[joinerSlot].image.manifest().getTargetApplication();
    if (!rollout.pinnedImage.hasApplication(version)) {
      stopIncarnation(group, joinerSlot, StopCause.REBUILD);
      return;
    }
    group.applications.put(0L, version);
    for (int slot = 0; slot < group.slots.length; slot++) {
      if (group.slots[slot].bootId != 0 && !group.canRun(group.slots[slot].image)) {
        stopIncarnation(group, slot, StopCause.REBUILD);
      }
    }
  }

  private void admitJoiner(GroupState group, Admit admit) {
    SlotState slot = group.slots[admit.slot()];
    Member joiner = group.view.slots().get(admit.slot());
    if (slot.isRunning(admit.incarnation()) && joiner.state() == Member.State.JOINING) {
      commitView(group, admit.slot(), Member.State.MEMBER, joiner.key(), 0, "");
      if (slot.rebuildKind != RebuildKind.NONE) {
        recordAudit(
            AuditEvent.Type.REBUILD_FINISHED, group, admit.slot(), slot.rebuildKind, "NONE");
      }
      slot.lastMemberIncarnation = slot.incarnation;
      slot.joinTimeoutCount = 0;
      slot.rebuildKind = RebuildKind.NONE;
      slot.overdue = false;
      releasePermitOfSlot(group, admit.slot());
    }
  }

  private void stopIncarnation(GroupState group, int slotIndex, StopCause cause) {
    SlotState slot = group.slots[slotIndex];
    slot.bootId = 0;
    slot.stopCause = cause;
    slot.progress = Progress.ACTIVE;
    if (group.view.isMember(slotIndex)) {
      slot.downAtMicros = nowMicros;
      if (cause != StopCause.CRASHED
          || !group.canRun(slot.provenImage)
          || nowMicros - slot.launchedAtMicros >= CRASH_WINDOW_MICROS) {
        slot.provenImage = slot.image;
      }
    } else if (cause == StopCause.CRASHED
        || cause == StopCause.IMAGE_REFUSED
        || cause == StopCause.JOIN_TIMEOUT) {
      rollout.recordFailure(group, slotIndex);
    }
    slot.joinTimeoutCount += cause == StopCause.JOIN_TIMEOUT ? 1 : 0;
    if (cause == StopCause.CRASHED) {
      slot.crashCount =
          nowMicros - slot.crashedAtMicros < CRASH_WINDOW_MICROS ? slot.crashCount + 1 : 1;
      slot.crashedAtMicros = nowMicros;
      if (slot.crashCount >= CRASH_LOOP_COUNT) {
        rollout.recordFailure(group, slotIndex);
        slot.suspicion = CRASH_LOOP;
        slot.suspectIncarnation = slot.incarnation;
      }
    }
    if (group.view.slots().get(slotIndex).state() != Member.State.DOWN) {
      commitView(group, slotIndex, Member.State.DOWN, VerificationKey.NONE, 0, ":" + cause);
    }
  }

  private void markOverdue(GroupState group, MarkOverdue mark) {
    SlotState slot = group.slots[mark.slot()];
    if (!slot.overdue
        && !group.view.isMember(mark.slot())
        && slot.downAtMicros == mark.downAtMicros()) {
      slot.overdue = true;
      releasePermitOfSlot(group, mark.slot());
      recordAudit(AuditEvent.Type.OVERDUE, group, mark.slot(), slot.rebuildKind, "DEADLINE");
    }
  }

  private void announceRebuild(GroupState group, Announce announce) {
    group.rebuild =
        new Rebuild(announce.slot(), announce.kind(), group.getNextIndex(), nowMicros, false);
    group.history.appendEntry(
        new LogEntry.RebuildAnnounced(group.getNextIndex(), nowMicros, announce.slot()));
    group.reactiveRefillMicros = announce.groupRefillMicros();
    reactiveRefillMicros = Math.max(reactiveRefillMicros, announce.cellRefillMicros());
  }

  private void wipeSlot(GroupState group, Rebuild rebuild, Wipe wipe) {
    SlotState slot = group.slots[rebuild.slot()];
    slot.rebuildKind = rebuild.kind();
    stopIncarnation(group, rebuild.slot(), StopCause.REBUILD);
    boolean reactive = rebuild.kind() == RebuildKind.REACTIVE;
    if (reactive) {
      // It names the accused incarnation, which may have been restarted since.
      auditLog.accept(
          new AuditEvent(
              cellIndex,
              nowMicros,
              AuditEvent.Type.EXCLUDED,
              group.id,
              rebuild.slot(),
              slot.suspectIncarnation,
              group.view.number(),
              rebuild.kind(),
              slot.suspicion));
    }
    recordAudit(
        AuditEvent.Type.REBUILD_STARTED,
        group,
        rebuild.slot(),
        rebuild.kind(),
        reactive ? slot.suspicion : "NONE");
    slot.wipePending = true;
    slot.rebuiltAtMicros = nowMicros;
    slot.rebuildCount++;
    slot.suspicion = "";
    slot.crashCount = 0;
    slot.skippedAtMicros = 0;
    slot.ordered &= rebuild.kind() != RebuildKind.ORDERED;
    group.lastTurnMicros = Math.max(group.lastTurnMicros, wipe.turnMicros());
    group.releaseRebuildPermit(nowMicros);
    if (wipe.keepsPermit()) {
      slot.downAtMicros = nowMicros;
      slot.overdue = false;
      group.rebuild =
          new Rebuild(
              rebuild.slot(),
              rebuild.kind(),
              rebuild.announceIndex(),
              rebuild.announcedAtMicros(),
              true);
    }
  }

  private void skipRebuild(GroupState group, Rebuild rebuild) {
    group.slots[rebuild.slot()].skippedAtMicros = nowMicros;
    group.releaseRebuildPermit(nowMicros);
    recordAudit(
        AuditEvent.Type.REBUILD_SKIPPED, group, rebuild.slot(), rebuild.kind(), "TOO_FEW_REPORTS");
  }

  private static Optional<Rebuild> findAnnouncement(GroupState group, long announceIndex) {
    return Optional.ofNullable(group.rebuild)
        .filter(rebuild -> !rebuild.wiped() && rebuild.announceIndex() == announceIndex);
  }

  private void releasePermitOfSlot(GroupState group, int slot) {
    if (group.rebuild != null && group.rebuild.wiped() && group.rebuild.slot() == slot) {
      group.releaseRebuildPermit(nowMicros);
    }
  }

  private void commitView(
      GroupState group,
      int slot,
      Member.State state,
      VerificationKey key,
      long joinerSettings,
      String reasonSuffix) {
    group.view =
        group.view.replaceSlot(slot, new Member(state, group.slots[slot].incarnation, key));
    Arrays.fill(group.nextNumbers, 0);
    group.history.appendEntry(
        new LogEntry.ViewCommitted(
            group.getNextIndex(), nowMicros, epochMicros, group.view, joinerSettings));
    recordAudit(
        AuditEvent.Type.VIEW, group, slot, group.slots[slot].rebuildKind, state + reasonSuffix);
  }

  private void recordAudit(
      AuditEvent.Type type, GroupState group, int slot, RebuildKind kind, String reason) {
    auditLog.accept(
        new AuditEvent(
            cellIndex,
            nowMicros,
            type,
            group.id,
            slot,
            group.slots[slot].incarnation,
            group.view.number(),
            kind,
            reason));
  }
}
