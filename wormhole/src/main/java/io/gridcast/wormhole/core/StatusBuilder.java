package io.gridcast.wormhole.core;

import io.gridcast.wormhole.CoreSettings;
import io.gridcast.wormhole.admin.CellStatus;
import io.gridcast.wormhole.admin.CellStatus.Alarm;
import io.gridcast.wormhole.admin.CellStatus.AlarmType;
import io.gridcast.wormhole.admin.GroupStatus;
import io.gridcast.wormhole.admin.LogStatus;
import io.gridcast.wormhole.admin.Progress;
import io.gridcast.wormhole.admin.RebuildKind;
import io.gridcast.wormhole.admin.RolloutStatus;
import io.gridcast.wormhole.api.Budgets;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.WormholeCall.FailureReport;
import io.gridcast.wormhole.log.CellLog;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Derives one status report, with its alarms, from the current state. */
final class StatusBuilder {
  private static final long RECENT_COMMIT_MICROS = TimeUnit.SECONDS.toMicros(2);

  private final CoreSettings settings;
  private final CellLog log;
  private final CellState state;
  private final OperatorOrders orders;
  private final long nowMicros;
  private final List<Alarm> alarms = new ArrayList<>();

  StatusBuilder(CoreSettings settings, CellLog log, CellState state, OperatorOrders orders) {
    this.settings = settings;
    this.log = log;
    this.state = state;
    this.orders = orders;
    nowMicros = log.getCellMicros();
  }

  CellStatus buildStatus(Collection<LocalReplica> replicas) {
    LogStatus logStatus = log.getStatus();
    addLogAlarms(logStatus);
    Rollout rollout = state.rollout;
    if (!rollout.failure.isEmpty()) {
      alarms.add(new Alarm(AlarmType.ROLLOUT_HALTED, -1, -1, rollout.failure));
    }
    checkTransferRates();
    List<GroupStatus> groups = replicas.stream().map(this::buildGroup).toList();
    return new CellStatus(
        logStatus,
        settings.rebuildInterval().toMillis(),
        settings.getRebuildDeadline().toMillis(),
        settings.getExposureBound().toMillis(),
        new RolloutStatus(
            rollout.pinnedImage.digest(),
            rollout.pinnedImage.manifest().getTargetApplication(),
            !rollout.failure.isEmpty(),
            rollout.pinCount,
            rollout.hasProposal(),
            rollout.refusal),
        alarms,
        groups);
  }

  private void addLogAlarms(LogStatus status) {
    if (status.halted()) {
      alarms.add(
          new Alarm(
              AlarmType.FORK,
              -1,
              settings.host(),
              "host=" + settings.host() + " halted, and keeps its data: " + log.getForkEvidence()));
    } else if (status.coordinatorHost() < 0) {
      alarms.add(
          new Alarm(
              AlarmType.NO_COORDINATOR,
              -1,
              -1,
              "no coordinator; reachableHosts="
                  + status.reachableHosts()
                  + " voter="
                  + status.voter()
                  + " diskEmpty="
                  + status.diskEmpty()
                  + " "
                  + log.describeColdStart()));
    }
    for (int host = 0; host < Thresholds.SLOT_COUNT; host++) {
      if (!log.isReachable(host)) {
        alarms.add(
            new Alarm(
                AlarmType.HOST_UNREACHABLE,
                -1,
                host,
                "host=" + host + " " + log.describeFailure(host)));
      }
    }
    long offsetMillis = status.clockOffsetMicros() / 1000;
    if (Math.abs(offsetMillis) > settings.maxClockSkew().toMillis()) {
      alarms.add(
          new Alarm(
              AlarmType.CLOCK_SKEW,
              -1,
              settings.host(),
              "the agreed time differs from this host's wall clock by offsetMillis="
                  + offsetMillis));
    }
  }

  /**
   * Each state must fit T_D, and all of them the 7 intervals in which a host rebuilds each once.
   */
  private void checkTransferRates() {
    LongSummaryStatistics sizes =
        state.groups.values().stream().mapToLong(GroupState::getStateBytes).summaryStatistics();
    long roundMillis = Thresholds.SLOT_COUNT * settings.rebuildInterval().toMillis();
    long requiredRate =
        1000
            * Math.max(
                sizes.getMax() / settings.getRebuildDeadline().toMillis(),
                roundMillis == 0 ? 0 : sizes.getSum() / roundMillis);
    for (int host = 0; host < Thresholds.SLOT_COUNT; host++) {
      long rate = state.transferRates[host];
      if (rate > 0 && rate < requiredRate) {
        String message =
            "host=%s measured bytesPerSecond=%s; rebuilds need %s"
                .formatted(host, rate, requiredRate);
        alarms.add(new Alarm(AlarmType.TRANSFER_TOO_SLOW, -1, host, message));
      }
    }
  }

  private GroupStatus buildGroup(LocalReplica replica) {
    GroupState group =
        state.groups.getOrDefault(replica.groupId, new GroupState(replica.groupId, nowMicros));
    if (group.isThrottled()) {
      alarms.add(
          new Alarm(
              AlarmType.THROTTLED,
              group.id,
              -1,
              "no checkpoint since index=" + group.checkpoint.index() + "; batches are held back"));
    }
    if (!replica.imageError.isEmpty()) {
      alarms.add(new Alarm(AlarmType.IMAGE_REFUSED, group.id, settings.host(), replica.imageError));
    }
    addApplicationAlarms(group, replica);
    List<GroupStatus.Slot> slots = new ArrayList<>();
    for (int slot = 0; slot < Thresholds.SLOT_COUNT; slot++) {
      slots.add(buildSlot(group, slot));
    }
    SlotState ownSlot = group.slots[settings.host()];
    return new GroupStatus(
        group.id,
        group.view,
        group.history.getLastIndex(),
        group.checkpoint.index(),
        group.isThrottled(),
        checkStall(group),
        List.copyOf(group.applications.values()),
        slots.stream()
            .filter(slot -> slot.rebuildKind() != RebuildKind.NONE && !slot.overdue())
            .mapToInt(GroupStatus.Slot::slot)
            .findFirst()
            .orElse(-1),
        group.getNextTurnMicros(settings),
        slots,
        replica.getStatus(ownSlot.current),
        Optional.ofNullable(ownSlot.successor).map(replica::getStatus));
  }

  private void addApplicationAlarms(GroupState group, LocalReplica replica) {
    if (!group.divergence.isEmpty()) {
      String message = "the replicas of group=" + group.id + " diverged: " + group.divergence;
      alarms.add(new Alarm(AlarmType.DIVERGED, group.id, -1, message));
    }
    FailureReport report = replica.findRecentFailure().orElse(null);
    if (report != null) {
      AlarmType type =
          report.diverged() ? AlarmType.REPLICA_DIVERGED : AlarmType.APPLICATION_FAILED;
      String cause =
          report.diverged()
              ? "the replica diverged from the committed checkpoint"
              : "an application call does not return, or ends the replica";
      String message = cause + ": group=" + group.id + " " + report.location();
      alarms.add(new Alarm(type, group.id, settings.host(), message));
    }
  }

  /**
   * A group needs a quorum of active members. A recent commit proves that a quorum votes, whatever
   * its members report, and then it needs only enough active ones for a client to accept a reply.
   */
  private boolean checkStall(GroupState group) {
    List<Integer> activeSlots =
        IntStream.range(0, Thresholds.SLOT_COUNT)
            .filter(
                slot ->
                    group.view.isMember(slot)
                        && group.slots[slot].current.progress == Progress.ACTIVE)
            .boxed()
            .toList();
    if (activeSlots.size() >= Thresholds.QUORUM
        || !group.hasQuorumExcept(-1)
        || (activeSlots.size() > Thresholds.MAX_HOSTILE
            && nowMicros - group.lastBatchMicros < RECENT_COMMIT_MICROS)) {
      return false;
    }
    alarms.add(
        new Alarm(
            AlarmType.STALLED,
            group.id,
            -1,
            "group="
                + group.id
                + " makes no progress: activeSlots="
                + activeSlots
                + ", quorum="
                + Thresholds.QUORUM));
    return true;
  }

  private GroupStatus.Slot buildSlot(GroupState group, int index) {
    SlotState slot = group.slots[index];
    long ageMillis = getAgeMillis(slot.current);
    long boundMillis = settings.getExposureBound().toMillis();
    if (slot.overdue) {
      alarms.add(
          new Alarm(
              AlarmType.OVERDUE,
              group.id,
              index,
              (slot.successor == null
                      ? "not a member for downSeconds="
                      : "its successor is not ready after seconds=")
                  + (nowMicros - slot.deadlineStartMicros) / 1_000_000
                  + ", lastStop="
                  + slot.getNewest().stopCause));
    }

    if (boundMillis > 0 && ageMillis + Budgets.LEASE_NANOS / 1_000_000 > boundMillis) {
      alarms.add(
          new Alarm(
              AlarmType.EXPOSURE_EXCEEDED,
              group.id,
              index,
              "ageMillis=" + ageMillis + " plus one lease exceeds boundMillis=" + boundMillis));
    }
    if (slot.suspicion.equals(SlotLifecycle.CRASH_LOOP)) {
      alarms.add(
          new Alarm(
              AlarmType.CRASH_LOOP, group.id, index, "crashCount=" + slot.current.crashCount));
    }
    return new GroupStatus.Slot(
        index,
        group.view.slots().get(index).state(),
        slot.successor == null ? slot.lastIncarnation : slot.current.incarnation,
        ageMillis,
        slot.rebuildCount,
        slot.rebuildKind,
        slot.suspicion,
        slot.ordered || orders.isRebuildPending(group, index),
        slot.overdue,
        slot.current.image.digest(),
        slot.provenImage.digest(),
        slot.current.progress,
        slot.current.endpoint,
        Optional.ofNullable(slot.successor).map(this::buildSuccessor));
  }

  private GroupStatus.Successor buildSuccessor(Occupant successor) {
    return new GroupStatus.Successor(
        successor.incarnation,
        getAgeMillis(successor),
        successor.image.digest(),
        successor.progress);
  }

  private long getAgeMillis(Occupant occupant) {
    return (nowMicros - occupant.createdAtMicros) / 1000;
  }
}
