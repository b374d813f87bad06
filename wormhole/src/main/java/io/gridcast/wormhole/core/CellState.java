package io.gridcast.wormhole.core;

import io.gridcast.base.Decoder;
import io.gridcast.base.Digest;
import io.gridcast.base.Encodable;
import io.gridcast.base.Encoder;
import io.gridcast.wormhole.admin.AuditEvent;
import io.gridcast.wormhole.admin.Diagnostics;
import io.gridcast.wormhole.admin.RebuildKind;
import io.gridcast.wormhole.api.Fork;
import io.gridcast.wormhole.api.LogEntry;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.View;
import io.gridcast.wormhole.core.Command.Batch;
import io.gridcast.wormhole.core.Command.CommitCheckpoint;
import io.gridcast.wormhole.core.Command.GroupCommand;
import io.gridcast.wormhole.core.Command.Launch;
import io.gridcast.wormhole.core.Command.MarkOverdue;
import io.gridcast.wormhole.core.Command.MarkSuspect;
import io.gridcast.wormhole.core.Command.OrderRebuild;
import io.gridcast.wormhole.log.LogRecord;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The replicated state machine. It depends on committed records alone, never on settings. */
final class CellState {

  final Map<Integer, GroupState> groups = new LinkedHashMap<>();
  Rollout rollout = new Rollout();

  /** Each host's measured transfer rate in bytes per second, or 0. */
  final long[] transferRates = new long[Thresholds.SLOT_COUNT];

  /** When the cell's budget for reactive rebuilds is full again. */
  long reactiveRefillMicros;

  /** The time of the record that is being applied, or of the last one. */
  long nowMicros;

  /** When the cell last started after an outage of unknown length. */
  long epochMicros;

  private List<LogRecord.Boot> boots = List.of();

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

  long getEpochMicros(GroupState group) {
    return Math.max(epochMicros, group.truncatedAtMicros);
  }

  void beginRecord(LogRecord record) {
    cellIndex = record.index();
    boots = record.boots();
    previousMicros = nowMicros;
    nowMicros = record.timestampMicros();
    if (record.kind() != LogRecord.Kind.ORDINARY) {
      groups.values().forEach(group -> group.addFork(group.history.getLastIndex(), nowMicros));
    }
  }

  void applyCommand(Command command) {
    if (command instanceof GroupCommand groupCommand) {
      applyToGroup(
          groups.computeIfAbsent(groupCommand.group(), id -> new GroupState(id, nowMicros)),
          groupCommand);
    } else if (command instanceof Command.BeginEpoch epoch && epoch.epochMicros() > epochMicros) {
      epochMicros = epoch.epochMicros();
      postponeSchedule(nowMicros - previousMicros, List.of());
      if (boots.isEmpty()) {
        groups.values().forEach(this::announceEpoch);
      }
    } else if (command instanceof Command.ResumeSchedule resume && !boots.isEmpty()) {
      postponeSchedule(Math.max(0, nowMicros - previousMicros - resume.maxIdleMicros()), boots);
    } else if (command instanceof Command.SetTransferRate rate) {
      transferRates[rate.host()] = rate.bytesPerSecond();
    } else {
      rollout.applyCommand(command, groups.values());
    }
  }

  int estimateSnapshotBytes() {
    return groups.values().stream()
        .mapToInt(
            group ->
                group.history.getEncodedSize() + group.olderCheckpoints.getEncodedSize() + 4096)
        .sum();
  }

  /** The entries, which are nearly all of it, are copied only when the result is encoded. */
  Encodable captureSnapshot() {
    Encoder encoder = new Encoder(4096);
    Arrays.stream(transferRates).forEach(encoder::putLong);
    encoder
        .putLong(nowMicros)
        .putLong(epochMicros)
        .put(rollout)
        .putLong(reactiveRefillMicros)
        .putList(List.copyOf(groups.values()));
    List<Encodable> histories =
        groups.values().stream().map(group -> group.history.captureEntries()).toList();
    List<List<Fork>> forks = groups.values().stream().map(group -> group.forks).toList();
    Encoder recoveryStates = new Encoder(4096);
    groups.values().forEach(group -> group.writeRecoveryState(recoveryStates));
    return output -> {
      output.putFixedBytes(encoder.toBytes());
      histories.forEach(output::put);
      forks.forEach(output::putList);
      output.putFixedBytes(recoveryStates.toBytes());
    };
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
    groups.values().forEach(group -> group.history = EntryHistory.readFrom(decoder));
    groups.values().forEach(group -> group.forks = decoder.getList(Fork.MAX_COUNT, Fork::readFrom));
    groups.values().forEach(group -> group.restoreRecoveryState(decoder));
  }

  private void postponeSchedule(long stepMicros, List<LogRecord.Boot> survivingBoots) {
    groups.values().forEach(group -> group.postponeSchedule(stepMicros, survivingBoots));
    previousMicros = nowMicros; // A later command of this record must not repeat the step.
  }

  private void applyToGroup(GroupState group, GroupCommand command) {
    if (command instanceof Batch batch) {
      commitBatch(group, batch);
    } else if (command instanceof CommitCheckpoint commit) {
      commitCheckpoint(group, commit);
    } else if (command instanceof Launch launch) {
      new SlotLifecycle(this, group, launch.slot()).launchIncarnation(launch);
    } else if (command instanceof Command.IncarnationCommand change) {
      new SlotLifecycle(this, group, change.slot()).applyToIncarnation(change);
    } else if (command instanceof MarkSuspect mark
        && group.slots[mark.slot()].isRunning(mark.incarnation())) {
      group.slots[mark.slot()].suspicion = mark.reason().name();
      group.slots[mark.slot()].suspectIncarnation = mark.incarnation();
    } else if (command instanceof MarkOverdue mark) {
      new SlotLifecycle(this, group, mark.slot()).markOverdue(mark.deadlineStartMicros());
    } else if (command instanceof OrderRebuild order
        && group.slots[order.slot()].orderCount == order.orderCount()) {
      group.slots[order.slot()].orderCount++;
      group.slots[order.slot()].ordered = true;
    } else if (command instanceof Command.Rebuild rebuild
        && rebuild.viewNumber() == group.view.number()) {
      group.lastTurnMicros = Math.max(group.lastTurnMicros, rebuild.turnMicros());
      group.reactiveRefillMicros = rebuild.groupRefillMicros();
      reactiveRefillMicros = Math.max(reactiveRefillMicros, rebuild.cellRefillMicros());
      new SlotLifecycle(this, group, rebuild.slot())
          .startRebuild(rebuild.kind(), rebuild.removesFirst());
    } else if (command instanceof Command.Activate && rollout.canActivate(group)) {
      activateApplication(group);

    } else if (command instanceof Command.MarkDiverged mark) {
      markDiverged(group, mark);
    } else if (command instanceof Command.Replay replay && rollout.canReplay(group, replay)) {
      replayGroup(group, replay.version());
    } else if (command instanceof Command.RecoverData order) {
      new DataRecovery(this, group).applyOrder(order);
    }
  }

  /** It has no effect after a void that was appended first, or if an earlier term committed it. */
  private void commitBatch(GroupState group, Batch batch) {
    if (group.history.isOpen(batch)) {
      group.lastBatchMicros = nowMicros;
      group.history.appendEntry(
          new LogEntry.BatchCommitted(group.getNextIndex(), nowMicros, batch.digest()));
    }
  }

  private void commitCheckpoint(GroupState group, CommitCheckpoint commit) {
    if (commit.viewNumber() == group.view.number()
        && commit.checkpoint().index() > group.checkpoint.index()) {
      group.archiveCheckpoint();
      group.history.discardThrough(group.checkpoint.index());
      group.applications.headMap(group.applications.floorKey(group.checkpoint.index())).clear();
      group.checkpoint = commit.checkpoint();
      group.divergence = ContradictionTally.isMarked(group) ? group.divergence : "";
      group.history.appendEntry(
          new LogEntry.CheckpointCommitted(group.getNextIndex(), nowMicros, group.checkpoint));
    }
  }

  private void markDiverged(GroupState group, Command.MarkDiverged mark) {
    if (mark.checkpointIndex() == group.checkpoint.index()
        && group.acceptsDivergence(mark.evidence())) {
      group.divergence = mark.evidence();
      if (!mark.evidence().startsWith(Diagnostics.UNDECIDED_PREFIX)) {
        recordAudit(AuditEvent.Type.DIVERGED, group, -1, 0, RebuildKind.NONE, mark.evidence());
      }
    }
  }

  /** Every incarnation ends here, so no state or vote of the replaced versions survives. */
  private void replayGroup(GroupState group, Digest version) {
    group.applications.tailMap(group.checkpoint.index()).clear();
    group.applications.put(group.checkpoint.index(), version);
    group.replayIndex = group.checkpoint.index();
    group.addFork(group.checkpoint.index(), nowMicros);
    group.divergence = "";
    for (int index = 0; index < group.slots.length; index++) {
      new SlotLifecycle(this, group, index).stopForReplay();
    }
  }

  private void activateApplication(GroupState group) {
    Digest version = rollout.pinnedImage.manifest().getTargetApplication();
    group.applications.put(group.getNextIndex(), version);
    group.divergence = ContradictionTally.isMarked(group) ? "" : group.divergence;
    group.history.appendEntry(
        new LogEntry.ApplicationActivated(group.getNextIndex(), nowMicros, version));
  }

  /** Without a cold start no replica restarts, so no other view would carry the new epoch. */
  private void announceEpoch(GroupState group) {
    View view = group.view;
    commitView(group, new View(view.number() + 1, view.slots(), view.successors()), 0);
    Member member = view.slots().get(0);
    recordAudit(
        AuditEvent.Type.VIEW,
        group,
        0,
        member.incarnation(),
        RebuildKind.NONE,
        member.state().name());
  }

  void commitView(GroupState group, View view, long joinerSettings) {
    group.view = view;

    group.history.appendEntry(
        new LogEntry.ViewCommitted(
            group.getNextIndex(), nowMicros, getEpochMicros(group), group.view, joinerSettings));
  }

  void recordAudit(
      AuditEvent.Type type,
      GroupState group,
      int slot,
      long incarnation,
      RebuildKind kind,
      String reason) {
    auditLog.accept(
        new AuditEvent(
            cellIndex,
            nowMicros,
            type,
            group.id,
            slot,
            incarnation,
            group.view.number(),
            kind,
            reason));
  }
}
