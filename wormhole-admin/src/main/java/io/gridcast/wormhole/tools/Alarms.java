package io.gridcast.wormhole.tools;

import io.gridcast.wormhole.admin.CellStatus;
import io.gridcast.wormhole.admin.CellStatus.Alarm;
import io.gridcast.wormhole.admin.CellStatus.AlarmType;
import io.gridcast.wormhole.admin.CoreExport;
import io.gridcast.wormhole.admin.Diagnostics;
import io.gridcast.wormhole.admin.LogStatus;
import io.gridcast.wormhole.admin.Progress;
import io.gridcast.wormhole.admin.ShardStatus;
import io.gridcast.wormhole.admin.WormholeStatus;
import io.gridcast.wormhole.api.Budgets;
import io.gridcast.wormhole.api.Member;
import io.gridcast.wormhole.api.Thresholds;
import io.gridcast.wormhole.api.WormholeCall;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.Stream;

/** Derives the conditions that need an operator from the facts that a wormhole reports. */
public final class Alarms {
  private final CellStatus status;
  private final Diagnostics diagnostics;
  private final List<Alarm> alarms = new ArrayList<>();

  private Alarms(CellStatus status) {
    this.status = status;
    diagnostics = status.diagnostics();
  }

  public static List<Alarm> listAlarms(CellStatus status) {
    Alarms checks = new Alarms(status);
    checks.checkLog();
    checks.addUnlessEmpty(AlarmType.ROLLOUT_HALTED, -1, -1, status.diagnostics().rolloutFailure());
    checks.checkTransferRates();
    for (int index = 0; index < status.shards().size(); index++) {
      checks.checkShard(status.shards().get(index), status.diagnostics().shards().get(index));
    }
    return checks.alarms;
  }

  /** Returns {@code status} with further alarms. */
  public static WormholeStatus addAlarms(WormholeStatus status, List<Alarm> alarms) {
    CellStatus previous = status.cell();
    CellStatus cell =
        new CellStatus(
            previous.log(),
            previous.rebuildIntervalMillis(),
            previous.rebuildDeadlineMillis(),
            previous.exposureBoundMillis(),
            previous.rollout(),
            Stream.concat(previous.alarms().stream(), alarms.stream()).toList(),
            previous.shards(),
            previous.diagnostics());
    return new WormholeStatus(
        status.host(),
        status.pid(),
        status.dataDirectory(),
        cell,
        status.replicas(),
        status.channel(),
        status.receiveDropCount(),
        status.lateness(),
        status.transferBytesPerSecond());
  }

  private void checkLog() {
    LogStatus log = status.log();
    int host = diagnostics.host();
    if (log.halted()) {
      addAlarm(
          AlarmType.FORK,
          -1,
          host,
          "host=" + host + " halted, and keeps its data: " + diagnostics.forkEvidence());
    } else if (log.coordinatorHost() < 0) {
      addAlarm(
          AlarmType.NO_COORDINATOR,
          -1,
          -1,
          "no coordinator; reachableHosts=%s voter=%s diskEmpty=%s %s"
              .formatted(
                  log.reachableHosts(), log.voter(), log.diskEmpty(), diagnostics.coldStart()));
    } else if (log.stalled()) {
      addAlarm(
          AlarmType.NO_COORDINATOR,
          -1,
          -1,
          "host=%s hears coordinatorHost=%s, but its log is stalled at commitIndex=%s"
              .formatted(host, log.coordinatorHost(), log.commitIndex()));
    }
    diagnostics
        .unreachableHosts()
        .forEach(
            (peer, cause) ->
                addAlarm(AlarmType.HOST_UNREACHABLE, -1, peer, "host=" + peer + " " + cause));
    long offsetMillis = log.clockOffsetMicros() / 1000;
    if (Math.abs(offsetMillis) > diagnostics.maxClockSkewMillis()) {
      addAlarm(
          AlarmType.CLOCK_SKEW,
          -1,
          host,
          "the agreed time differs from this host's wall clock by offsetMillis=" + offsetMillis);
    }
  }

  /**
   * Each state must fit T_D, and all of them the 7 intervals in which a host rebuilds each once.
   */
  private void checkTransferRates() {
    LongSummaryStatistics sizes =
        diagnostics.shards().stream().mapToLong(Diagnostics.Shard::stateBytes).summaryStatistics();
    long roundMillis = Thresholds.SLOT_COUNT * status.rebuildIntervalMillis();
    long requiredRate =
        1000
            * Math.max(
                sizes.getMax() / status.rebuildDeadlineMillis(),
                roundMillis == 0 ? 0 : sizes.getSum() / roundMillis);
    for (int host = 0; host < Thresholds.SLOT_COUNT; host++) {
      long rate = diagnostics.transferRates().get(host);
      if (rate > 0 && rate < requiredRate) {
        addAlarm(
            AlarmType.TRANSFER_TOO_SLOW,
            -1,
            host,
            "host=%s measured bytesPerSecond=%s; rebuilds need %s"
                .formatted(host, rate, requiredRate));
      }
    }
  }

  private void checkShard(ShardStatus shard, Diagnostics.Shard facts) {
    int id = shard.shard();
    if (shard.throttled()) {
      addAlarm(
          AlarmType.THROTTLED,
          id,
          -1,
          "no checkpoint since index=" + shard.checkpointIndex() + "; batches are held back");
    }
    addUnlessEmpty(AlarmType.IMAGE_REFUSED, id, diagnostics.host(), facts.imageError());
    if (facts.divergence().startsWith(CoreExport.UNDECIDED_PREFIX)) {
      addAlarm(
          AlarmType.DIVERGENCE_UNDECIDED,
          id,
          -1,
          "no checkpoint of shard=%s can commit; either its replicas diverged or a minority is hostile: %s"
              .formatted(id, facts.divergence().substring(CoreExport.UNDECIDED_PREFIX.length())));
    } else if (!facts.divergence().isEmpty()) {
      addAlarm(
          AlarmType.DIVERGED,
          id,
          -1,
          "the replicas of shard=" + id + " diverged: " + facts.divergence());
    }
    facts
        .failure()
        .ifPresent(report -> alarms.add(createFailureAlarm(id, diagnostics.host(), report)));
    for (ShardStatus.Slot slot : shard.slots()) {
      checkSlot(id, slot, facts.slots().get(slot.slot()));
    }
    if (shard.stalled()) {
      List<Integer> activeSlots = listSlots(shard, true, Progress.ACTIVE);
      addAlarm(
          AlarmType.STALLED,
          id,
          -1,
          "shard=%s makes no progress: activeSlots=%s, quorum=%s"
              .formatted(id, activeSlots, Thresholds.QUORUM));
    }
    if (!facts.hasRecentCommit()) {
      checkIdleQuorum(shard);
    }
    checkJoiners(shard);
  }

  /** Progress is each member's own claim, and an idle shard has no commit that would confirm it. */
  private void checkIdleQuorum(ShardStatus shard) {
    List<Integer> activeSlots = listSlots(shard, true, Progress.ACTIVE);
    List<Integer> blockedSlots = listSlots(shard, true, Progress.BLOCKED);
    int minVoterCount = activeSlots.size() - Thresholds.MAX_HOSTILE;
    int maxVoterCount =
        activeSlots.size()
            + (blockedSlots.size() > Thresholds.MAX_HOSTILE ? 0 : blockedSlots.size());
    if (minVoterCount < Thresholds.QUORUM && maxVoterCount >= Thresholds.QUORUM) {
      addAlarm(
          AlarmType.STALL_UNDECIDED,
          shard.shard(),
          -1,
          ("shard=%s is idle, and whether it can commit depends on the claims of members that may"
                  + " be hostile: activeSlots=%s blockedSlots=%s quorum=%s")
              .formatted(shard.shard(), activeSlots, blockedSlots, Thresholds.QUORUM));
    }
  }

  /** One of the blocked joiners must be correct, so that hostile ones cannot raise the alarm. */
  private void checkJoiners(ShardStatus shard) {
    List<Integer> blockedSlots = listSlots(shard, false, Progress.BLOCKED);
    long memberCount =
        shard.slots().stream().filter(slot -> slot.state() == Member.State.MEMBER).count();
    if (memberCount < Thresholds.QUORUM && blockedSlots.size() > Thresholds.MAX_HOSTILE) {
      addAlarm(
          AlarmType.DATA_MISSING,
          shard.shard(),
          -1,
          ("no reachable replica has the committed data of shard=%s: blockedSlots=%s"
                  + " checkpointIndex=%s lastIndex=%s; its directories may be old, empty or"
                  + " another shard's")
              .formatted(shard.shard(), blockedSlots, shard.checkpointIndex(), shard.lastIndex()));
    }
  }

  private static List<Integer> listSlots(ShardStatus shard, boolean isMember, Progress progress) {
    return shard.slots().stream()
        .filter(
            slot ->
                (slot.state() == Member.State.MEMBER) == isMember && slot.progress() == progress)
        .map(ShardStatus.Slot::slot)
        .toList();
  }

  public static Alarm createFailureAlarm(int shard, int slot, WormholeCall.FailureReport report) {
    AlarmType type = report.diverged() ? AlarmType.REPLICA_DIVERGED : AlarmType.APPLICATION_FAILED;
    String cause =
        report.diverged()
            ? "the replica diverged from the committed checkpoint"
            : "an application call failed";
    return new Alarm(type, shard, slot, cause + ": shard=" + shard + " " + report.location());
  }

  private void checkSlot(int shard, ShardStatus.Slot slot, Diagnostics.Slot facts) {
    if (slot.overdue()) {
      String cause =
          slot.successor().isEmpty()
              ? "not a member for downSeconds="
              : "its successor is not ready after seconds=";
      addAlarm(
          AlarmType.OVERDUE,
          shard,
          slot.slot(),
          cause + facts.waitSeconds() + ", lastStop=" + facts.lastStop());
    }
    long boundMillis = status.exposureBoundMillis();
    if (boundMillis > 0 && slot.ageMillis() + Budgets.LEASE_NANOS / 1_000_000 > boundMillis) {
      addAlarm(
          AlarmType.EXPOSURE_EXCEEDED,
          shard,
          slot.slot(),
          "ageMillis=" + slot.ageMillis() + " plus one lease exceeds boundMillis=" + boundMillis);
    }
    if (slot.suspicion().equals(AlarmType.CRASH_LOOP.name())) {
      addAlarm(AlarmType.CRASH_LOOP, shard, slot.slot(), "crashCount=" + facts.crashCount());
    } else if (facts.hasRecentCrashLoop()) {
      addAlarm(
          AlarmType.CRASH_LOOP,
          shard,
          slot.slot(),
          "a replica was in a crash loop in the last 5 minutes, and its directory was discarded");
    }
  }

  private void addUnlessEmpty(AlarmType type, int shard, int slot, String message) {
    if (!message.isEmpty()) {
      addAlarm(type, shard, slot, message);
    }
  }

  private void addAlarm(AlarmType type, int shard, int slot, String message) {
    alarms.add(new Alarm(type, shard, slot, message));
  }
}
